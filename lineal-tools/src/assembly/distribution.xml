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
  </fileSets>
  <componentDescriptors>
    <componentDescriptor>../../../lineal-cli/src/assembly/server-files.xml</componentDescriptor>
  </componentDescriptors>
</assembly>
