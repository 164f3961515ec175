<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>distribution</id>
  <fileSets>
    <fileSet>
      <directory>${project.basedir}/..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>journal/**</include>
        <include>workloads/**</include>
      </includes>
    </fileSet>
    <fileSet>
      <directory>${project.basedir}/../lineal-migration/target/linux-jars</directory>
      <outputDirectory>lib</outputDirectory>
    </fileSet>
  </fileSets>
  <componentDescriptors>
    <componentDescriptor>../../../lineal-cli/src/assembly/server-files.xml</componentDescriptor>
  </componentDescriptors>
</assembly>
