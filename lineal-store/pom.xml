<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lineal</groupId>
    <artifactId>lineal-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>lineal-store</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-encryption</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-files</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>at.yawk.lz4</groupId>
      <artifactId>lz4-java</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- Publishes RecordStoreContract for other implementations of RecordStore. -->
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
