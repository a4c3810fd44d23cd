package org.lattice.document;

import java.lang.ref.WeakReference;
import java.util.List;

/**
 * Many operations, which stay decoded only while someone uses them. Decoded, small ones take a
 * dozen times their bytes, and every share of memory counts a delta or an entry by its bytes.
 */
final class LooseOps {
  /** A keystroke's stay decoded. */
  static final int LEAST_BYTES = 128;

  private final byte[] array;
  private final int from;
  private final int to;
  private final int field;
  private volatile WeakReference<List<Op>> decoded;

  /** That part of the array has the operations, as a repeated field. */
  LooseOps(List<Op> ops, byte[] array, int from, int to, int field) {
    this.array = array;
    this.from = from;
    this.to = to;
    this.field = field;
    this.decoded = new WeakReference<>(ops);
  }

  List<Op> get() {
    List<Op> ops = decoded.get();
    if (ops == null) {
      ops = new CanonicalReader(array, from, to).ops(field);
      decoded = new WeakReference<>(ops);
    }
    return ops;
  }
}
