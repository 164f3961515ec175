<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lineal</groupId>
    <artifactId>lineal-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>lineal-migration</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-store</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <version>9.9.3</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <!-- RocksDB publishes no jar for Linux on aarch64, only one for all platforms. -->
              <target>
                <zip destfile="${project.build.directory}/linux-jars/rocksdbjni-linux.jar">
                  <zipfileset src="${org.rocksdb:rocksdbjni:jar}" excludes="*.so,*.dll,*.jnilib"/>
                  <zipfileset src="${org.rocksdb:rocksdbjni:jar}" includes="*-linux64.so,*-linux-aarch64.so"/>
                </zip>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
