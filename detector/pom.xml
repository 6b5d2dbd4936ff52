<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.waveline</groupId>
    <artifactId>waveline-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>waveline-detector</artifactId>
  <description>The deterministic analysis step of one window.</description>

  <properties>
    <!-- These tests only compute, so their classes run in one JVM for every four cores. -->
    <forkCount>0.25C</forkCount>
    <hasConcurrentTests>true</hasConcurrentTests>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.waveline</groupId>
      <artifactId>waveline-drain</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.waveline</groupId>
      <artifactId>waveline-coverage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.waveline</groupId>
      <artifactId>waveline-common</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.waveline</groupId>
      <artifactId>waveline-window</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.waveline</groupId>
      <artifactId>waveline-coverage</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.waveline</groupId>
      <artifactId>waveline-flow</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
