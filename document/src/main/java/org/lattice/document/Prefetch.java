package org.lattice.document;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the memory that some changes are about to touch, and changes nothing. With hundreds of
 * writers, each edit follows its own chain of pointers and misses the cache at every one. Taking
 * one step along all the chains at a time lets the processor wait for many misses at once.
 */
final class Prefetch {
  /** Fewer have too few misses to overlap. */
  static final int LEAST_CHANGES = 8;

  private Prefetch() {}

  /** Returns a meaningless sum. Keep it, or the compiler drops the reads. */
  static int of(MessageTable table, List<Change> changes) {
    long[] messages = new long[changes.size()];
    int[] positions = new int[messages.length];
    int count = 0;
    for (int i = 0; i < messages.length; i++) {
      List<Op> ops = changes.get(i).ops();
      if (!ops.isEmpty() && ops.getFirst() instanceof Op.Edit edit) {
        messages[count] = edit.message();
        // Not rebased, and so only near the place.
        positions[count++] = edit.steps().getFirst().keep();
      }
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table.touch(messages[i]);
    }
    @Nullable Message[] found = new Message[count];
    for (int i = 0; i < count; i++) {
      found[i] = table.get(messages[i]);
    }
    @Nullable Extent[] reached = new Extent[count];
    for (int i = 0; i < count; i++) {
      Message message = found[i];
      reached[i] = message == null ? null : message.items.top();
    }
    while (count > 0) {
      for (int i = 0; i < count; i++) {
        Extent extent = reached[i];
        sum += extent == null ? 0 : extent.size;
      }
      for (int i = 0; i < count; i++) {
        sum += reached[i] instanceof Node node ? node.touch(positions[i]) : 0;
      }
      int deeper = 0;
      for (int i = 0; i < count; i++) {
        if (reached[i] instanceof Branch branch) {
          int child = 0;
          int offset = positions[i];
          while (offset > branch.size(child) && child + 1 < branch.childCount()) {
            offset -= branch.size(child++);
          }
          positions[deeper] = offset;
          reached[deeper++] = branch.child(child);
        }
      }
      count = deeper;
    }
    return sum;
  }
}
