<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lineal</groupId>
    <artifactId>lineal-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>lineal-bench</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-verify</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-transfer</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>../workloads</directory>
        <targetPath>workloads</targetPath>
        <includes>
          <include>peak.toml</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
