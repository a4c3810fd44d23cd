package org.lattice.domain.shard;

import static com.google.common.base.Preconditions.checkArgument;

import org.lattice.domain.proto.ShardProto.Holding;
import org.lattice.platform.Senders;

/** The {@linkplain ShardKey keys} from one up to, but excluding, another. */
public record KeyRange(long from, long to) {
  public static final KeyRange ALL = new KeyRange(0, ShardKey.END);
  public static final KeyRange NONE = new KeyRange(0, 0);

  public KeyRange {
    checkArgument(0 <= from && from <= to && to <= ShardKey.END, "keys %s to %s", from, to);
  }

  public static KeyRange of(Holding holding) {
    return new KeyRange(holding.getFrom(), holding.getTo());
  }

  public Holding heldBy(int shard) {
    return Holding.newBuilder().setShard(shard).setFrom(from).setTo(to).build();
  }

  public boolean contains(long key) {
    return from <= key && key < to;
  }

  public boolean isEmpty() {
    return from == to;
  }

  public boolean hasFollowed() {
    return !isEmpty() && from < ShardKey.FIRST_HOSTED;
  }

  public boolean hasHosted() {
    return !isEmpty() && to > ShardKey.FIRST_HOSTED;
  }

  /** Those whose home has these keys. */
  public Senders peers() {
    return new Senders(Math.min(from, ShardKey.FIRST_HOSTED), Math.min(to, ShardKey.FIRST_HOSTED));
  }

  public boolean overlaps(KeyRange other) {
    return from < other.to && other.from < to;
  }

  /** Whether a shard with the other's keys has split since. Keys only ever shrink. */
  public boolean supersedes(KeyRange other) {
    return overlaps(other) && to - from < other.to - other.from;
  }

  /** Whether both sides of a split at this key would hold some. */
  public boolean canSplitAt(long key) {
    return from < key && key < to;
  }

  /** Where the last of so many equal parts begins. Hosted and followed keys are parted first. */
  public long lastPart(int parts) {
    return canSplitAt(ShardKey.FIRST_HOSTED)
        ? ShardKey.FIRST_HOSTED
        : to - Math.ceilDiv(to - from, parts);
  }

  public KeyRange below(long key) {
    return new KeyRange(from, key);
  }

  public KeyRange startingAt(long key) {
    return new KeyRange(key, to);
  }
}
