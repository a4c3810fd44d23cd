package org.lattice.document;

/** A subtree of an {@link ItemTree}, with the totals that let a walk skip it. */
abstract sealed class Node extends Extent permits Branch, Leaf {
  /** Changes items {@code from} up to {@code to}; returns the change in attribute weight. */
  interface Update {
    long apply(Leaf leaf, int from, int to);
  }

  /** Only a tree of this generation may change the node; a later fork copies it first. */
  int generation;

  abstract boolean isFull();

  /** Moves the later items to a new node, to make room for an insertion at {@code position}. */
  abstract Node split(int position, Insertion insertion);

  /** Takes as many of the insertion's items as fit one leaf, and returns how many. Not if full. */
  abstract int insert(int position, Insertion insertion);

  abstract long update(int from, int to, Update update);

  /** For {@link Prefetch}: reads what an insert near a position would. */
  abstract int touch(int position);

  abstract Node copy();

  final Node writableBy(int generation) {
    if (this.generation == generation) {
      return this;
    }
    Node copy = copy();
    copy.generation = generation;
    return copy;
  }
}
