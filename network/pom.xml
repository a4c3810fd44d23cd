<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.lattice</groupId>
    <artifactId>lattice</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>lattice-network</artifactId>
  <description>Sockets and TLS, shared by the node, the relay and the client.</description>

  <dependencies>
    <dependency>
      <groupId>org.lattice</groupId>
      <artifactId>lattice-platform</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tomlj</groupId>
      <artifactId>tomlj</artifactId>
      <version>2.2.0</version>
    </dependency>
  </dependencies>
</project>
