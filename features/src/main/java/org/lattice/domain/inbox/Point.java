package org.lattice.domain.inbox;

/** How far a {@link Walk} has come. Points have the same order in every shard. */
public record Point(long rank, String conversation) implements Comparable<Point> {
  /** Stands for the rank in the walk's second part. */
  static final long BY_ID = -1;

  static final Point TOP = new Point(Long.MAX_VALUE, "");

  /** Where the second part begins. */
  static final Point LATE = new Point(BY_ID, "");

  @Override
  public int compareTo(Point other) {
    int byRank = Long.compare(other.rank, rank);
    return byRank != 0 ? byRank : conversation.compareTo(other.conversation);
  }
}
