package org.lattice.replication.log;

import java.util.Arrays;
import java.util.Objects;

/** The term and address of each of a run of entries, in twelve bytes apiece. */
final class EntryIndex {
  private long[] addresses = new long[64];
  private int[] terms = new int[64];
  private long first;
  private int count;

  boolean isEmpty() {
    return count == 0;
  }

  long first() {
    return first;
  }

  long last() {
    return first + count - 1;
  }

  int term(long index) {
    return terms[slot(index)];
  }

  long address(long index) {
    return addresses[slot(index)];
  }

  /** Adds an entry, in place of any with that index or a higher one. */
  void put(long index, int term, long address) {
    if (count == 0 || index < first) {
      first = index;
    }
    int slot = (int) Objects.checkIndex(index - first, count + 1L);
    if (slot == terms.length) {
      addresses = Arrays.copyOf(addresses, slot * 2);
      terms = Arrays.copyOf(terms, slot * 2);
    }
    addresses[slot] = address;
    terms[slot] = term;
    count = slot + 1;
  }

  /** The first entry at or after an address, or one past the last. */
  long firstAtOrAfter(long address) {
    int found = Arrays.binarySearch(addresses, 0, count, address);
    return first + (found >= 0 ? found : -found - 1);
  }

  void dropBefore(long index) {
    int dropped = slot(index);
    count -= dropped;
    first = index;
    addresses = Arrays.copyOfRange(addresses, dropped, dropped + 2 * count);
    terms = Arrays.copyOfRange(terms, dropped, dropped + 2 * count);
  }

  private int slot(long index) {
    return (int) Objects.checkIndex(index - first, (long) count);
  }
}
