package org.lattice.document;

/**
 * A leaf's last few inserts. A live writer has missed only a few in any one leaf, so adding those
 * up is much quicker than reading every item's stamp.
 */
final class RecentInserts {
  private static final int MAX_INSERTS = 12;
  private static final int FIELDS = 3;

  /** Version, writer and item count, newest first. A row of zeros ends the list. */
  private final int[] rows = new int[FIELDS * (MAX_INSERTS + 1)];

  /** Every insert after this version has a row. */
  private int floor;

  RecentInserts(int floor) {
    this.floor = floor;
  }

  /** Versions must not decrease. */
  void add(Stamp stamp, int count) {
    int last = FIELDS * (MAX_INSERTS - 1);
    floor = Math.max(floor, rows[last]);
    System.arraycopy(rows, 0, rows, FIELDS, last);
    rows[0] = stamp.version();
    rows[1] = stamp.writer();
    rows[2] = count;
  }

  boolean covers(View view) {
    return view.base() >= floor;
  }

  /** How many of the leaf's items a view does not see, if this {@link #covers} it. */
  int countUnseen(View view) {
    int unseen = 0;
    for (int row = 0; rows[row] > view.base(); row += FIELDS) {
      unseen += rows[row + 1] == view.writer() ? 0 : rows[row + 2];
    }
    return unseen;
  }
}
