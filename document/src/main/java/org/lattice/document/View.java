package org.lattice.document;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The items that positions count: those stamped at or before a base, and one writer's own. Walks
 * skip every subtree with no stamp after the base.
 *
 * <p>A view can remember how many items it sees in each subtree. Other writers' inserts never
 * change those counts, so a backlog on one base shares a single walk.
 */
final class View {
  /** The writer of a view that sees nothing after its base. */
  static final int NO_WRITER = -1;

  static final int NOT_FOUND = -1;

  /** A walk that enters this many children of a branch makes it list its inserts. */
  private static final int BUSY_CHILDREN = 4;

  /** A view that has read this many listed inserts serves many edits, and had better remember. */
  private static final int MOST_LISTED_READS = 2 * RecentInserts.MOST_ENTRIES;

  private final int base;
  private final int writer;
  private boolean remembers;
  private boolean misplaces;
  private int listedReads;

  /** For each branch, the items seen in each child, or -1 where they are not counted yet. */
  private @Nullable IdentityHashMap<Object, int[]> seenByBranch;

  /** During a walk: the seen items still to pass. */
  private int remaining;

  View(int base, int writer) {
    this.base = base;
    this.writer = writer;
  }

  int base() {
    return base;
  }

  int writer() {
    return writer;
  }

  boolean sees(int version, int itemWriter) {
    return version <= base || itemWriter == writer;
  }

  /** From now on, each insert that this view sees must carry it in its {@link Stamp}. */
  void startRemembering() {
    remembers = true;
  }

  /** From now on, the inserts that carry it are listed as release 0.2.0 listed them. */
  void startMisplacing() {
    misplaces = true;
  }

  boolean misplaces() {
    return misplaces;
  }

  int rememberedBranches() {
    return seenByBranch == null ? 0 : seenByBranch.size();
  }

  void addSeen(Branch branch, int child, int count) {
    int[] seen = seenByBranch == null ? null : seenByBranch.get(branch.identity());
    if (seen != null && seen.length == branch.childCount() && seen[child] >= 0) {
      seen[child] += count;
    }
  }

  /** A branch only ever gains children, so their number tells whether one has split. */
  private int[] remembered(Branch branch) {
    if (seenByBranch == null) {
      seenByBranch = new IdentityHashMap<>();
    }
    int[] seen = seenByBranch.get(branch.identity());
    if (seen == null || seen.length != branch.childCount()) {
      seen = new int[branch.childCount()];
      RecentInserts recent = countRecent(branch);
      for (int i = 0; i < seen.length; i++) {
        seen[i] = recent != null && recent.knows(i, base) ? branch.size(i) - recent.unseen(i) : -1;
      }
      seenByBranch.put(branch.identity(), seen);
    }
    return seen;
  }

  /** The position directly after the {@code count}th seen item from {@code from} on. */
  int after(Node root, int from, int count) {
    if (count > root.size - from) {
      return NOT_FOUND;
    }
    remaining = count;
    return count == 0 ? from : walk(root, from);
  }

  private int walk(Node node, int from) {
    return node instanceof Branch branch ? walkBranch(branch, from) : walkLeaf((Leaf) node, from);
  }

  private int walkBranch(Branch branch, int from) {
    RecentInserts recent = from == 0 && !remembers ? countRecent(branch) : null;
    int[] seen = remembers ? remembered(branch) : null;
    int entered = 0;
    for (int i = 0, start = 0, size; i < branch.childCount(); i++, start += size) {
      size = branch.size(i);
      int skipped = from > start ? from - start : 0;
      if (skipped >= size) {
        continue;
      }
      int known = -1;
      if (branch.newest(i) <= base) {
        known = size - skipped;
        if (known >= remaining) {
          return start + skipped + remaining;
        }
      } else if (seen != null && skipped == 0) {
        known = seen[i];
      } else if (recent != null && recent.knows(i, base)) {
        known = size - recent.unseen(i);
      }
      if (known >= 0 && known < remaining) {
        remaining -= known;
        continue;
      }
      if (++entered == BUSY_CHILDREN && branch.recent() == null && mayUseList(branch)) {
        branch.startListingInserts();
      }
      int before = remaining;
      int found = walk(branch.child(i), skipped);
      if (found != NOT_FOUND) {
        return start + found;
      }
      if (seen != null && skipped == 0) {
        seen[i] = before - remaining;
      }
    }
    return NOT_FOUND;
  }

  /** A backlog from long ago is the only one of its kind, and no list would ever reach it. */
  private boolean mayUseList(Branch branch) {
    return !remembers || branch.newest - base < RecentInserts.MOST_ENTRIES;
  }

  /** The branch's list, counted for this view, or null if it is of no use. */
  private @Nullable RecentInserts countRecent(Branch branch) {
    RecentInserts recent = branch.recent();
    if (recent == null || listedReads > MOST_LISTED_READS || !recent.reaches(base)) {
      return null;
    }
    listedReads += recent.count(this);
    return recent;
  }

  private int walkLeaf(Leaf leaf, int from) {
    int end = leaf.afterSeen(from, remaining, this);
    if (end <= leaf.size) {
      return end;
    }
    remaining = end - leaf.size;
    return NOT_FOUND;
  }

  /** The first unseen item from {@code from} up to {@code to}, or else {@code to}. */
  int firstUnseen(Node node, int from, int to) {
    switch (node) {
      case Leaf leaf -> {
        return Math.min(leaf.stretchEnd(from, this, true), to);
      }
      case Branch branch -> {
        for (int i = 0, start = 0; start < to; start += branch.size(i++)) {
          if (branch.newest(i) > base && from < start + branch.size(i)) {
            int end = Math.min(to - start, branch.size(i));
            int found = firstUnseen(branch.child(i), Math.max(from - start, 0), end);
            if (found < end) {
              return start + found;
            }
          }
        }
      }
    }
    return to;
  }
}
