<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lineal</groupId>
    <artifactId>lineal-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>lineal-sdk-test</artifactId>
  <description>Tests of the SDKs, the feed over HTTP and the TypeScript example. They need npm and pip.</description>

  <dependencies>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-cluster</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-cli</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
