package org.lattice.domain.news;

/** A place in a shard's log. It means the same at each of its copies, and at its children's. */
public record NewsMark(long era, long index) implements Comparable<NewsMark> {
  /** Before all that any copy remembers. */
  public static final NewsMark UNKNOWN = new NewsMark(-1, -1);

  @Override
  public int compareTo(NewsMark other) {
    return era != other.era ? Long.compare(era, other.era) : Long.compare(index, other.index);
  }
}
