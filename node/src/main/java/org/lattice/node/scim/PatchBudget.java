package org.lattice.node.scim;

import com.unboundid.scim2.common.exceptions.BadRequestException;
import tools.jackson.databind.JsonNode;

/**
 * Bounds the work and the memory of one PATCH. A short operation can give a long value to each of
 * an attribute's thousands of parts, so the size of the result cannot be checked afterwards alone.
 */
final class PatchBudget {
  static final int MOST_OPERATIONS = 10_000;

  /** One can name about a thousand members. */
  private static final int MOST_PATH_CHARS = 64 << 10;

  /** Only a filter of members is not evaluated, and so may be long and deep. */
  private static final int MOST_APPLIED_PATH_CHARS = 1 << 10;

  private static final int MOST_CHARS_OF_PATHS = 1 << 20;
  private static final int MOST_OPERATION_WORK = 256 << 10;
  private static final int MOST_WORK = 16 << 20;

  private int operations;
  private int pathChars;
  private long work;

  /** Before a path is parsed. */
  void read(String path) throws BadRequestException {
    pathChars += path.length();
    if (path.length() > MOST_PATH_CHARS || pathChars > MOST_CHARS_OF_PATHS) {
      throw BadRequestException.invalidPath(
          "A path is at most 64 KiB, and a call's paths 1 MiB together.");
    }
    if (++operations > MOST_OPERATIONS) {
      throw BadRequestException.invalidSyntax(
          "A call may change at most " + MOST_OPERATIONS + " attributes.");
    }
  }

  /**
   * Before an operation is applied. One that {@code searches} may meet every part of a resource.
   */
  void apply(int chars, JsonNode value, boolean searches, JsonNode resource)
      throws BadRequestException {
    if (chars > MOST_APPLIED_PATH_CHARS) {
      throw BadRequestException.invalidPath("A path is at most 1 KiB, unless it names members.");
    }
    long own = (chars + (long) value.toString().length()) * (searches ? objectsIn(resource) : 1);
    work += own + resource.toString().length();
    if (own > MOST_OPERATION_WORK || work > MOST_WORK) {
      throw BadRequestException.invalidValue(
          "This changes too much at once. A resource is at most 16 KiB.");
    }
  }

  private static long objectsIn(JsonNode json) {
    long count = json.isObject() ? 1 : 0;
    for (JsonNode part : json) {
      count += objectsIn(part);
    }
    return count;
  }
}
