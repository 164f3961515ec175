<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lineal</groupId>
    <artifactId>lineal-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>lineal-cli</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-backup</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-transfer</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <version>1.6.8</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-admin</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-verify</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <version>3.6.3</version>
        <executions>
          <execution>
            <goals>
              <goal>enforce</goal>
            </goals>
            <configuration>
              <rules>
                <bannedDependencies>
                  <message>The server archive must not depend on the test tools or on RocksDB.</message>
                  <excludes>
                    <exclude>io.lineal:lineal-bench</exclude>
                    <exclude>io.lineal:lineal-check</exclude>
                    <exclude>io.lineal:lineal-cluster</exclude>
                    <exclude>org.rocksdb</exclude>
                  </excludes>
                </bannedDependencies>
              </rules>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <!-- These libraries publish no jar for Linux on aarch64, only one for all platforms. -->
              <target>
                <delete dir="${project.build.directory}/linux-jars"/>
                <macrodef name="copyForLinux">
                  <attribute name="artifact"/>
                  <attribute name="nativeFiles"/>
                  <sequential>
                    <local name="name"/>
                    <basename property="name" file="${@{artifact}:jar}" suffix=".jar"/>
                    <zip destfile="${project.build.directory}/linux-jars/${name}-linux.jar">
                      <zipfileset src="${@{artifact}:jar}" excludes="**/*.so,**/*.a,**/*.dll,**/*.dylib,**/*.jnilib"/>
                      <zipfileset src="${@{artifact}:jar}" includes="@{nativeFiles}"/>
                    </zip>
                  </sequential>
                </macrodef>
                <copyForLinux artifact="org.xerial.snappy:snappy-java" nativeFiles="**/Linux/x86_64/*,**/Linux/aarch64/*"/>
                <copyForLinux artifact="at.yawk.lz4:lz4-java" nativeFiles="**/linux/amd64/*,**/linux/aarch64/*"/>
                <copyForLinux artifact="com.github.luben:zstd-jni" nativeFiles="linux/amd64/*,linux/aarch64/*"/>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <configuration>
          <finalName>lineal-${project.version}</finalName>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
