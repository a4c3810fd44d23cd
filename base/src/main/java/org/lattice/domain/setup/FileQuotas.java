package org.lattice.domain.setup;

/** How many bytes of files one of its accounts, or one other domain, can make a shard store. */
public record FileQuotas(long accountBytes, long peerBytes) {
  public static final FileQuotas USUAL = new FileQuotas(10L << 30, 100L << 30);
}
