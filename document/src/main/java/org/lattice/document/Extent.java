package org.lattice.document;

/** A stretch of a message's items, and what is known of it without looking inside. */
abstract sealed class Extent permits Node, PackedItems, EncodedItems {
  /** Items, deleted ones included. */
  int size;

  /** Items that nobody has deleted. */
  int live;

  /** The largest stamp of any item. */
  int newest;

  /** About the heap that it takes, but for the text of attributes. */
  abstract long heapBytes();
}
