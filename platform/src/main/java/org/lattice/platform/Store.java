package org.lattice.platform;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's sorted keys and values. Keys compare as unsigned bytes, and those that start with a zero
 * byte belong to the replicated log. A crash keeps some prefix of the batches written, each whole.
 */
public interface Store {
  byte @Nullable [] get(byte[] key);

  /** Visits the rows from {@code from} up to but excluding {@code to}, in order. */
  void scan(byte[] from, byte[] to, Visitor visitor);

  /** As {@link #scan}, for rows that may be too large to bring into the heap. */
  default void scanSizes(byte[] from, byte[] to, SizeVisitor visitor) {
    scan(from, to, (key, value) -> visitor.visit(key, value.length));
  }

  void write(Batch batch);

  /**
   * Gives back the space of deleted rows, which may go on in the background, and then writes the
   * batch. Closing the store, or a later call, abandons both.
   */
  default void compact(Batch afterwards) {
    write(afterwards);
  }

  /**
   * Threads that can read rows into the caches ahead of the loop. Null while the node's data is
   * small enough to stay there.
   */
  default @Nullable Worker readers() {
    return null;
  }

  /** Receives the rows of a scan. */
  interface Visitor {
    /** Returns whether to go on. */
    boolean visit(byte[] key, byte[] value);
  }

  interface SizeVisitor {
    /** Returns whether to go on. */
    boolean visit(byte[] key, int valueBytes);
  }

  /** Changes that take effect together, in order. */
  final class Batch {
    private final List<byte[]> keys = new ArrayList<>();
    private final List<byte @Nullable []> values = new ArrayList<>();

    public Batch put(byte[] key, byte[] value) {
      keys.add(key);
      values.add(value);
      return this;
    }

    public Batch delete(byte[] key) {
      keys.add(key);
      values.add(null);
      return this;
    }

    public int size() {
      return keys.size();
    }

    public byte[] key(int i) {
      return keys.get(i);
    }

    /** Null for a deletion. */
    public byte @Nullable [] value(int i) {
      return values.get(i);
    }
  }
}
