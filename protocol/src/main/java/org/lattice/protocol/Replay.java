package org.lattice.protocol;

import com.google.protobuf.ByteString;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Refusal;

/** Repeats a host's work on a segment: the chain, base hashes, numbering, rights and rebases. */
public final class Replay {
  private Replay() {}

  /**
   * Moves the document to the segment's end. On failure it may stand anywhere in between.
   *
   * @param earlierHashes the history hash at each version before the segment
   * @param excused whether to take a version that release 0.2.0 may have rebased wrongly
   */
  public static void onto(
      Conversation document,
      Segment segment,
      LongFunction<ByteString> earlierHashes,
      Predicate<Version> excused)
      throws BadHistoryException {
    long start = document.version();
    if (start < segment.after()
        || start > segment.end()
        || !document.continueFrom(segment.hashAt(start))) {
      throw new BadHistoryException("the history does not continue from version " + start);
    }
    for (Version version : segment.versionsAfter(start)) {
      Delta delta = version.entry().delta();
      long base = delta.baseVersion();
      if (base >= version.number()
          || !(delta.isBlank() || isBased(delta, document, segment, earlierHashes))) {
        throw new BadHistoryException(
            "version " + version.number() + " was written against another history");
      }
      try {
        document.replay(version.entry(), () -> excused.test(version));
      } catch (Refusal refusal) {
        throw new BadHistoryException(
            "version %d is not allowed (%s: %s)"
                .formatted(version.number(), refusal.code(), refusal.getMessage()));
      }
    }
  }

  /** Nobody need know the hash of an erased version, and so any is taken. */
  private static boolean isBased(
      Delta delta, Conversation document, Segment segment, LongFunction<ByteString> earlierHashes) {
    long base = delta.baseVersion();
    ByteString hash = base >= segment.after() ? segment.hashAt(base) : earlierHashes.apply(base);
    return hash.equals(delta.baseHash())
        || Blanks.isStandIn(hash)
        || document.erased().covers(base);
  }
}
