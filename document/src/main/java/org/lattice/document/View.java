package org.lattice.document;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The items that positions count: those stamped at or before a base, and one writer's own. Walks
 * skip every subtree with no stamp after the base.
 *
 * <p>A view can remember how many items it sees in each branch. Other writers' inserts never change
 * those counts, so a backlog on one base shares a single walk.
 */
final class View {
  /** The writer of a view that sees nothing after its base. */
  static final int NO_WRITER = -1;

  static final int NOT_FOUND = -1;

  /** A walk that enters this many children of a branch makes it list its inserts. */
  private static final int BUSY_CHILDREN = 4;

  /** A view that has read this many listed inserts serves many edits, and had better remember. */
  private static final int MOST_LISTED_READS = 32_768;

  private final int base;
  private final int writer;
  private boolean remembers;
  private int listedReads;
  private @Nullable IdentityHashMap<Object, Integer> seenByBranch;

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

  int rememberedBranches() {
    return seenByBranch == null ? 0 : seenByBranch.size();
  }

  void addSeen(Branch branch, int count) {
    if (seenByBranch != null) {
      seenByBranch.computeIfPresent(branch.identity(), (_, seen) -> seen + count);
    }
  }

  /** The position directly after the {@code count}th seen item from {@code from} on. */
  int after(Node root, int from, int count) {
    remaining = count;
    return count == 0 ? from : walk(root, from);
  }

  private int walk(Node node, int from) {
    if (node instanceof Branch branch) {
      return remembers && from == 0 ? walkWhole(branch) : walkBranch(branch, from);
    }
    return walkLeaf((Leaf) node, from);
  }

  private int walkWhole(Branch branch) {
    Integer seen = seenByBranch == null ? null : seenByBranch.get(branch.identity());
    if (seen != null && seen < remaining) {
      remaining -= seen;
      return NOT_FOUND;
    }
    int before = remaining;
    int found = walkBranch(branch, 0);
    if (found == NOT_FOUND) {
      if (seenByBranch == null) {
        seenByBranch = new IdentityHashMap<>();
      }
      seenByBranch.put(branch.identity(), before - remaining);
    }
    return found;
  }

  private int walkBranch(Branch branch, int from) {
    RecentInserts recent = from == 0 ? countRecent(branch) : null;
    int entered = 0;
    for (int i = 0, start = 0; i < branch.childCount(); start += branch.size(i++)) {
      int skipped = Math.max(from - start, 0);
      int items = branch.size(i) - skipped;
      if (items <= 0) {
        continue;
      }
      if (branch.newest(i) <= base) {
        if (items >= remaining) {
          return start + skipped + remaining;
        }
        remaining -= items;
      } else if (recent != null && recent.knows(i, base) && items - recent.unseen(i) < remaining) {
        remaining -= items - recent.unseen(i);
      } else {
        if (++entered == BUSY_CHILDREN && !remembers && branch.recent() == null) {
          branch.startListingInserts();
        }
        int found = walk(branch.child(i), skipped);
        if (found != NOT_FOUND) {
          return start + found;
        }
      }
    }
    return NOT_FOUND;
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
    int seen = leaf.countSeen(from, this);
    if (seen < remaining) {
      remaining -= seen;
      return NOT_FOUND;
    }
    return seen == leaf.size - from ? from + remaining : leaf.afterSeen(from, remaining, this);
  }

  /** The first unseen item from {@code from} up to {@code to}, or else {@code to}. */
  int firstUnseen(Node node, int from, int to) {
    switch (node) {
      case Leaf leaf -> {
        for (int i = from; i < to; i++) {
          if (!sees(leaf.version(i), leaf.writer(i))) {
            return i;
          }
        }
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
