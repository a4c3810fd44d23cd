<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.lattice</groupId>
    <artifactId>lattice</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>lattice-domain</artifactId>
  <description>What a server does, free of sockets, clocks and threads.</description>

  <dependencies>
    <dependency>
      <groupId>org.lattice</groupId>
      <artifactId>lattice-features</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.lattice</groupId>
      <artifactId>lattice-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.lattice</groupId>
      <artifactId>lattice-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
