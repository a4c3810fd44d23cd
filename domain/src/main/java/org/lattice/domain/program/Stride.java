package org.lattice.domain.program;

/** How far one turn of the loop goes through unsaved deltas. */
final class Stride {
  private static final int ROWS = 512;
  private static final int LISTED_BYTES = 64 << 10;

  private int rowsLeft = ROWS;
  private long bytesLeft;

  Stride(long bytes) {
    bytesLeft = bytes;
  }

  static Stride ofListing() {
    return new Stride(LISTED_BYTES);
  }

  boolean goesOnAfter(int bytes) {
    rowsLeft--;
    bytesLeft -= bytes;
    return !isOver();
  }

  boolean isOver() {
    return rowsLeft <= 0 || bytesLeft <= 0;
  }
}
