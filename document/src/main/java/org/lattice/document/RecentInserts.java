package org.lattice.document;

import java.util.Arrays;

/**
 * A busy {@link Branch}'s latest inserts, oldest first. Hundreds of writers leave new stamps in
 * nearly every leaf, so a walk could skip none of them. One pass over this list tells it how many
 * items a view misses in each child, and it enters only the child that it needs.
 */
final class RecentInserts {
  private static final int LEAST_ENTRIES = 16;
  static final int MOST_ENTRIES = 32_768;

  /** The list takes at most two bytes for each of the branch's items. */
  private static final int ITEMS_PER_ENTRY = 4;

  // From the top, an entry holds the version, the writer, the child, and the items less one.
  private static final int VERSION_SHIFT = 32;
  private static final int WRITER_SHIFT = 12;
  private static final int CHILD_SHIFT = 7;
  private static final int CHILD_MASK = Branch.MAX_CHILDREN - 1;
  private static final int ITEMS_MASK = Leaf.MAX_ITEMS - 1;

  /** A copy shares this, which is safe since entries are only ever added at the end. */
  private long[] entries;

  private int size;

  /** Every insert after this version is listed. */
  private int since;

  /** For each child, the version at which it split. Earlier entries may mean its other half. */
  private final int[] splitAt;

  private final int[] unseen = new int[Branch.MAX_CHILDREN];
  private int oldestBaseAsked = Integer.MAX_VALUE;

  RecentInserts(int since) {
    this(new long[LEAST_ENTRIES], 0, since, new int[Branch.MAX_CHILDREN]);
  }

  private RecentInserts(long[] entries, int size, int since, int[] splitAt) {
    this.entries = entries;
    this.size = size;
    this.since = since;
    this.splitAt = splitAt;
  }

  RecentInserts copy() {
    RecentInserts copy = new RecentInserts(entries, size, since, splitAt.clone());
    copy.oldestBaseAsked = oldestBaseAsked;
    return copy;
  }

  /** Whether the list reaches back to a base. Asking makes it grow until it does. */
  boolean reaches(int base) {
    oldestBaseAsked = Math.min(oldestBaseAsked, base);
    return since <= base;
  }

  /** Counts for {@link #unseen}, and returns how many entries that read. */
  int count(View view) {
    Arrays.fill(unseen, 0);
    int writer = view.writer();
    int first = firstAfter(view.base());
    for (int i = first; i < size; i++) {
      int entry = (int) entries[i];
      if (entry >>> WRITER_SHIFT != writer) {
        unseen[(entry >>> CHILD_SHIFT) & CHILD_MASK] += (entry & ITEMS_MASK) + 1;
      }
    }
    return size - first;
  }

  boolean knows(int child, int base) {
    return splitAt[child] <= base;
  }

  /** The items of a child that the view last counted does not see. */
  int unseen(int child) {
    return unseen[child];
  }

  /** Notes an insert into one leaf. Returns false instead if nobody uses the list any longer. */
  boolean add(Stamp stamp, int child, int items, int branchItems) {
    if (size == entries.length) {
      if (oldestBaseAsked == Integer.MAX_VALUE) {
        return false;
      }
      makeRoom(Math.clamp(branchItems / ITEMS_PER_ENTRY, LEAST_ENTRIES, MOST_ENTRIES));
    }
    // On a client, other people's inserts have version 0, and every view sees them.
    if (stamp.version() > since) {
      entries[size++] =
          (long) stamp.version() << VERSION_SHIFT
              | (long) stamp.writer() << WRITER_SHIFT
              | (long) child << CHILD_SHIFT
              | (items - 1);
    }
    return true;
  }

  private void makeRoom(int mostEntries) {
    int first = Math.max(firstAfter(oldestBaseAsked), size - mostEntries / 2);
    if (first > 0) {
      since = (int) (entries[first - 1] >>> VERSION_SHIFT);
    }
    size -= first;
    entries = Arrays.copyOfRange(entries, first, first + Math.max(2 * size, LEAST_ENTRIES));
    oldestBaseAsked = Integer.MAX_VALUE;
  }

  /** A child whose largest stamp was {@code newest} has become two. */
  void childSplit(int child, int newest) {
    entries = entries.clone();
    for (int i = 0; i < size; i++) {
      entries[i] += childOf(entries[i]) > child ? 1 << CHILD_SHIFT : 0;
    }
    splitAt[child] = Math.max(splitAt[child], newest);
    System.arraycopy(splitAt, child, splitAt, child + 1, splitAt.length - child - 1);
  }

  /** The list for a branch that holds only the children {@code from} up to {@code to}. */
  RecentInserts part(int from, int to) {
    int[] splits = Arrays.copyOfRange(splitAt, from, from + Branch.MAX_CHILDREN);
    RecentInserts part = new RecentInserts(new long[entries.length], 0, since, splits);
    for (int i = 0; i < size; i++) {
      if (childOf(entries[i]) >= from && childOf(entries[i]) < to) {
        part.entries[part.size++] = entries[i] - (from << CHILD_SHIFT);
      }
    }
    return part;
  }

  private static int childOf(long entry) {
    return ((int) entry >>> CHILD_SHIFT) & CHILD_MASK;
  }

  private int firstAfter(int version) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (entries[middle] >>> VERSION_SHIFT > version) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
