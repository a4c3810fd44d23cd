package org.lattice.replication.log;

/** Data from a newer release is not damage, and must not be repaired. */
final class Formats {
  private Formats() {}

  static void check(String what, int found, int known) {
    if (found != known) {
      throw new IllegalStateException(
          what + " has format " + found + ", and this release reads only format " + known);
    }
  }
}
