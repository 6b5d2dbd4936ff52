<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.waveline</groupId>
    <artifactId>waveline-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>waveline-fabric</artifactId>
  <description>Topology, routing history, ECMP and path tracing.</description>

  <dependencies>
    <dependency>
      <groupId>io.waveline</groupId>
      <artifactId>waveline-common</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>io.waveline</groupId>
      <artifactId>waveline-common</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
