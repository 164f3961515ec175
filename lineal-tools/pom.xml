<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lineal</groupId>
    <artifactId>lineal-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>lineal-tools</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-check</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-migration</artifactId>
    </dependency>
    <dependency>
      <groupId>redis.clients</groupId>
      <artifactId>jedis</artifactId>
      <version>8.0.2</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.lettuce</groupId>
      <artifactId>lettuce-core</artifactId>
      <version>7.9.0.RELEASE</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- These tests mostly wait for their clusters, so one class runs for every 10 cores. A
               class that needs fixed ports takes its own, above the range that Ports searches. -->
          <forkCount>0.1C</forkCount>
          <environmentVariables>
            <LINEAL_NO_PINNING>1</LINEAL_NO_PINNING>
          </environmentVariables>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <configuration>
          <finalName>lineal-tools-${project.version}</finalName>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
