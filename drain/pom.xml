<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.waveline</groupId>
    <artifactId>waveline-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>waveline-drain</artifactId>
  <description>Decides whether a link is safe to drain, and follows the states of a drain.</description>

  <dependencies>
    <dependency>
      <groupId>io.waveline</groupId>
      <artifactId>waveline-window</artifactId>
      <version>${project.version}</version>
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
