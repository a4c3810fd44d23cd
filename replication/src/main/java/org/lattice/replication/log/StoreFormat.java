package org.lattice.replication.log;

/**
 * The format of a store's rows, which the state machine raises. The store's mark and each of its
 * dumps begin with it, so an earlier release can neither open, copy nor restore a later store.
 */
public final class StoreFormat {
  /** The latest that this release reads and writes. */
  public static final int NEWEST = 7;

  /** That of release 0.3.0. A store that has never been raised has this one, or an earlier. */
  public static final int UNRAISED = 3;

  /** What such a store's mark and dumps say. */
  private static final int UNRAISED_TAG = 1;

  private StoreFormat() {}

  public static int tag(int format) {
    return format <= UNRAISED ? UNRAISED_TAG : format;
  }

  public static boolean isKnownTag(int tag) {
    return tag == UNRAISED_TAG || (tag > UNRAISED && tag <= NEWEST);
  }
}
