package org.lattice.document;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry as clients need it: a writer's delta, and when the host ordered it.
 *
 * @param ops rebased, so they apply to the version before
 */
public record Change(String author, long writer, long number, long timeMillis, List<Op> ops) {
  // The fields of lattice.client.Change.
  private static final int AUTHOR_FIELD = 1;
  private static final int WRITER_FIELD = 2;
  private static final int NUMBER_FIELD = 3;
  static final int TIME_FIELD = 4;
  static final int OPS_FIELD = 5;

  /**
   * Reads what {@link Entry#writeChange} writes, several times faster than the generated classes.
   * Returns null for anything else, which may still be valid: a newer server may add fields.
   */
  public static @Nullable Change readCanonical(byte[] bytes, int from, int to) {
    CanonicalReader in = new CanonicalReader(bytes, from, to);
    try {
      Change change =
          new Change(
              in.text(AUTHOR_FIELD),
              in.integer(WRITER_FIELD),
              in.integer(NUMBER_FIELD),
              in.integer(TIME_FIELD),
              in.ops(OPS_FIELD));
      return in.position() == to ? change : null;
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  public boolean isBy(WriterId id) {
    return writer == id.id() && author.equals(id.author());
  }
}
