<?xml version="1.0" encoding="UTF-8"?>
<!-- The files of the server archive, which the tools archive has too. -->
<component xmlns="http://maven.apache.org/ASSEMBLY-COMPONENT/2.2.0">
  <fileSets>
    <fileSet>
      <directory>${project.basedir}/..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>bin/lineal</include>
      </includes>
      <fileMode>0755</fileMode>
    </fileSet>
    <fileSet>
      <directory>${project.basedir}/..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>CHANGELOG.md</include>
        <include>LICENSE</include>
        <include>README.md</include>
        <include>bin/common.sh</include>
        <include>deploy/**</include>
        <include>docs/**</include>
        <include>examples/*/README.md</include>
        <include>examples/*/pom.xml</include>
        <include>examples/*/src/**</include>
      </includes>
    </fileSet>
    <fileSet>
      <directory>${project.basedir}/../lineal-cli/target/linux-jars</directory>
      <outputDirectory>lib</outputDirectory>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <excludes>
        <!-- linux-jars has copies without the native libraries of other platforms. -->
        <exclude>org.rocksdb:rocksdbjni</exclude>
        <exclude>org.xerial.snappy:snappy-java</exclude>
        <exclude>at.yawk.lz4:lz4-java</exclude>
        <exclude>com.github.luben:zstd-jni</exclude>
        <exclude>io.netty:*:jar:osx-*:*</exclude>
        <exclude>io.netty:*:jar:windows-*:*</exclude>
        <!-- Only compilers need these. -->
        <exclude>com.google.code.findbugs:jsr305</exclude>
        <exclude>com.google.errorprone:error_prone_annotations</exclude>
        <exclude>com.google.guava:listenablefuture</exclude>
        <exclude>com.google.j2objc:j2objc-annotations</exclude>
        <exclude>org.apache.yetus:audience-annotations</exclude>
        <exclude>org.checkerframework:checker-qual</exclude>
      </excludes>
    </dependencySet>
  </dependencySets>
</component>
