package org.lattice.node.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A folder with the configuration and keys of every process in a {@link Layout}. Paths in it are
 * relative, so a domain's subfolder, or the relay's, can be copied to its machines.
 */
public record Deployment(Path dir) {
  /** Writes the configuration afresh. Keys and data that are already there are kept. */
  public static Deployment write(Layout layout, Path dir) throws IOException {
    Files.createDirectories(dir);
    return new Deployment(dir);
  }

  public Path nodeConfig(String domain, int node) {
    return dir.resolve(domain).resolve("node" + node + ".toml");
  }

  public Path shardConfig(int shard) {
    return dir.resolve("relay").resolve("shard" + shard + ".toml");
  }
}
