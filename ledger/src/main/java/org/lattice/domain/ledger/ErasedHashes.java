package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.function.Predicate;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;

/**
 * What a hash says of a version in an erased span. Nothing: the true one is gone, or soon will be,
 * and comparing with it meanwhile would confirm guesses at the text. So the number alone must name
 * the version, which it does unless it is {@linkplain Restores#firstAmbiguous ambiguous}. A
 * stand-in was given out after the erasure, and so passes even then.
 */
public final class ErasedHashes {
  /** From this format on, a host refuses a base that is both erased and ambiguous. */
  public static final int FIRST_FORMAT = 7;

  private ErasedHashes() {}

  /** The version's hash, or {@link Blanks#UNKNOWN}, which is the same before and after a scrub. */
  public static ByteString at(Ledger ledger, Conversation document, long version) {
    if (document.erased().covers(version)) {
      return Blanks.UNKNOWN;
    }
    ByteString hash = ledger.histories().hashAt(ledger.conversation(document.id()), version);
    return Blanks.isStandIn(hash) ? Blanks.UNKNOWN : hash;
  }

  /**
   * Whether someone who has that number, with a hash that is no stand-in, has this history's
   * version.
   */
  public static boolean isOurs(
      Ledger ledger, Conversation document, long version, Predicate<ByteString> isTheirs) {
    ByteString own = at(ledger, document, version);
    return own.equals(Blanks.UNKNOWN)
        ? version < ledger.cache().restores().firstAmbiguous(ledger.conversation(document.id()))
        : isTheirs.test(own);
  }

  /**
   * At a host, alike on every node. A writer has left any lost branch behind once it has built on a
   * version that was ordered after that was lost.
   */
  static boolean mayBeOnLostBranch(Effects effects, Conversation document, Delta delta) {
    ConversationCopy copy = effects.copy;
    if (copy.reorderedFrom == 0
        || effects.format < FIRST_FORMAT
        || delta.baseVersion() < copy.reorderedFrom
        || !document.erased().covers(delta.baseVersion())
        || Blanks.isStandIn(delta.baseHash())) {
      return false;
    }
    return Restores.lieBetween(copy.freshIndex, effects.index)
        || document.lastBase(delta.writer()) < Math.max(copy.freshVersion, copy.reorderedFrom);
  }
}
