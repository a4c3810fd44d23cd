package org.lattice.document;

import org.jspecify.annotations.Nullable;

/**
 * One open editor of an author. It numbers its deltas 1, 2, 3.
 *
 * <p>Ids are random, so they are hash enough. The order keeps a hash map quick if someone chooses
 * ids that collide.
 */
public record WriterId(String author, long id) implements Comparable<WriterId> {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WriterId that && id == that.id && author.equals(that.author);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public int compareTo(WriterId other) {
    return id == other.id ? author.compareTo(other.author) : Long.compare(id, other.id);
  }
}
