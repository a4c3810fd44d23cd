package org.lattice.replication;

import static com.google.common.base.Verify.verify;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The one true history, kept outside the nodes. Whatever a node applies must match or extend it.
 */
final class History {
  /** An entry starts with the term that proposed it and its number in that term. */
  static final int HEAD_BYTES = 16;

  private final NavigableMap<Long, Integer> hashes = new TreeMap<>();
  private final Map<Long, Long> appliedInTerm = new HashMap<>();
  private final Map<Long, Integer> leaders = new HashMap<>();

  synchronized long lastIndex() {
    return hashes.isEmpty() ? 0 : hashes.lastKey();
  }

  synchronized int size() {
    return hashes.size();
  }

  synchronized void leads(int node, long term) {
    verify(leaders.computeIfAbsent(term, _ -> node) == node, "two leaders in term %s", term);
  }

  synchronized void applies(long previousIndex, long index, byte[] entry) {
    Long next = hashes.higherKey(previousIndex);
    if (next != null) {
      verify(next == index, "entry %s was applied where others applied %s", index, next);
      holds(index, Arrays.hashCode(entry));
      return;
    }
    ByteBuffer head = ByteBuffer.wrap(entry);
    long term = head.getLong();
    long number = head.getLong();
    verify(appliedInTerm.merge(term, 1L, Long::sum) == number, "term %s skipped a proposal", term);
    hashes.put(index, Arrays.hashCode(entry));
  }

  synchronized void holds(long index, int hash) {
    verify(Integer.valueOf(hash).equals(hashes.get(index)), "entry %s differs", index);
  }

  synchronized int countUpTo(long index) {
    return hashes.headMap(index, true).size();
  }

  synchronized History copyUpTo(long index) {
    History copy = new History();
    copy.hashes.putAll(hashes.headMap(index, true));
    return copy;
  }

  /** An operator gave up the entries after an index. */
  synchronized void rollBackTo(long index) {
    hashes.tailMap(index, false).clear();
  }
}
