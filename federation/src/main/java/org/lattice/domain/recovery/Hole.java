package org.lattice.domain.recovery;

import org.lattice.domain.ledger.Keys;

/** Hosted versions whose block lacks an author's signature, on some node. */
record Hole(String conversation, long after, long end) {
  static Hole of(byte[] key) {
    return new Hole(
        Keys.name(key, 1),
        Keys.number(key, key.length - 2 * Long.BYTES),
        Keys.number(key, key.length - Long.BYTES));
  }

  byte[] key() {
    return Keys.HOLE.of(conversation, after, end);
  }
}
