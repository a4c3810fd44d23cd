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

  /** The list takes under three bytes for each of the branch's items. */
  private static final int ITEMS_PER_ENTRY = 4;

  // A stamp is the version above the writer. A span is the child above the items less one.
  private static final int VERSION_SHIFT = 32;
  private static final int CHILD_SHIFT = 7;
  private static final int ITEMS_MASK = Leaf.MAX_ITEMS - 1;

  // A copy shares these, which is safe since entries are only ever added at the end.
  private long[] stamps;
  private short[] spans;

  private int size;

  /** Every insert after this version is listed. */
  private int since;

  /** For each child, the version at which it split. Earlier entries may mean its other half. */
  private final int[] splitAt;

  private final int[] unseen = new int[Branch.MAX_CHILDREN];
  private int oldestBaseAsked = Integer.MAX_VALUE;

  RecentInserts(int since) {
    this(new long[LEAST_ENTRIES], new short[LEAST_ENTRIES], since, new int[Branch.MAX_CHILDREN]);
  }

  private RecentInserts(long[] stamps, short[] spans, int since, int[] splitAt) {
    this.stamps = stamps;
    this.spans = spans;
    this.since = since;
    this.splitAt = splitAt;
  }

  RecentInserts copy() {
    RecentInserts copy = new RecentInserts(stamps, spans, since, splitAt.clone());
    copy.size = size;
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
      if ((int) stamps[i] != writer) {
        unseen[childOf(i)] += (spans[i] & ITEMS_MASK) + 1;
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
    if (size == stamps.length) {
      if (oldestBaseAsked == Integer.MAX_VALUE) {
        return false;
      }
      makeRoom(Math.clamp(branchItems / ITEMS_PER_ENTRY, LEAST_ENTRIES, MOST_ENTRIES));
    }
    // On a client, other people's inserts have version 0, and every view sees them.
    if (stamp.version() > since) {
      stamps[size] =
          stamp.view().misplaces()
              ? pack(Misplacement.listedVersion(stamp), Misplacement.listedWriter(stamp))
              : pack(stamp.version(), stamp.writer());
      spans[size++] = (short) (child << CHILD_SHIFT | (items - 1));
    }
    return true;
  }

  private static long pack(int version, int writer) {
    return (long) version << VERSION_SHIFT | Integer.toUnsignedLong(writer);
  }

  private void makeRoom(int mostEntries) {
    int first = Math.max(firstAfter(oldestBaseAsked), size - mostEntries / 2);
    if (first > 0) {
      since = (int) (stamps[first - 1] >>> VERSION_SHIFT);
    }
    size -= first;
    int end = first + Math.max(2 * size, LEAST_ENTRIES);
    stamps = Arrays.copyOfRange(stamps, first, end);
    spans = Arrays.copyOfRange(spans, first, end);
    oldestBaseAsked = Integer.MAX_VALUE;
  }

  /** A child whose largest stamp was {@code newest} has become two. */
  void childSplit(int child, int newest) {
    spans = spans.clone();
    for (int i = 0; i < size; i++) {
      spans[i] += (short) (childOf(i) > child ? 1 << CHILD_SHIFT : 0);
    }
    splitAt[child] = Math.max(splitAt[child], newest);
    System.arraycopy(splitAt, child, splitAt, child + 1, splitAt.length - child - 1);
  }

  /** The list for a branch that holds only the children {@code from} up to {@code to}. */
  RecentInserts part(int from, int to) {
    int[] splits = Arrays.copyOfRange(splitAt, from, from + Branch.MAX_CHILDREN);
    RecentInserts part =
        new RecentInserts(new long[stamps.length], new short[spans.length], since, splits);
    for (int i = 0; i < size; i++) {
      if (childOf(i) >= from && childOf(i) < to) {
        part.stamps[part.size] = stamps[i];
        part.spans[part.size++] = (short) (spans[i] - (from << CHILD_SHIFT));
      }
    }
    return part;
  }

  private int childOf(int entry) {
    return spans[entry] >> CHILD_SHIFT;
  }

  private int firstAfter(int version) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (stamps[middle] >>> VERSION_SHIFT > version) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
