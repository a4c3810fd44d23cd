package org.lattice.relay;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;

/**
 * Which shard serves each domain: the one it is pinned to, or else one chosen by its name.
 *
 * @param spread the domains whose nodes may use any other shard too
 */
public record Placement(int shards, Map<String, Integer> pinned, Set<String> spread) {
  public Placement {
    pinned = Map.copyOf(pinned);
    spread = Set.copyOf(spread);
    if (shards < 1 || pinned.values().stream().anyMatch(shard -> shard < 0 || shard >= shards)) {
      throw new IllegalArgumentException("every domain needs one of the " + shards + " shards");
    }
  }

  public int shardOf(String domain) {
    Integer shard = pinned.get(domain);
    if (shard != null) {
      return shard;
    }
    CRC32 checksum = new CRC32();
    checksum.update(domain.getBytes(US_ASCII));
    return (int) (checksum.getValue() % shards);
  }
}
