package org.lattice.domain.program;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.rewind.HeldVersions;

/**
 * A {@link Write} is recognised by making its delta again. This finds its first try where a cut or
 * an erasure has taken the hash on which that was based.
 */
record FirstTry(Ledger ledger, Conversation document, WriterId writer) {
  /** The one with which to make the delta. */
  ByteString baseHash(long base) {
    ByteString hash = HeldVersions.baseHash(ledger, document, base);
    Delta first = hash.equals(Blanks.UNKNOWN) ? unsaved() : null;
    return first != null && first.baseVersion() == base ? first.baseHash() : hash;
  }

  /**
   * What became of it, if its delta cannot be made again. Any request that may have had that base
   * then passes for it.
   */
  @Nullable Outcome onLostBase(long base) {
    if (document.lastNumber(writer) > 0) {
      return null;
    }
    ConversationCopy copy = copy();
    boolean cut =
        copy.retreatIndex() != 0 && base >= ledger.cache().restores().firstAmbiguous(copy);
    Delta held = copy.outbox().find(writer, 1);
    if (held != null) {
      boolean lost =
          cut
              && held.baseVersion() == base
              && (base > copy.version()
                  || !Blanks.agree(ledger.histories().hashAt(copy, base), held.baseHash()));
      return lost ? new Outcome.Held() : null;
    }
    var refusal = ledger.refusals().of(copy, writer);
    return refusal != null
            && ((cut && refusal.getCode().equals(Refusal.BAD_BASE))
                || (document.erased().covers(base) && unsaved() == null))
        ? new Outcome.Refused(refusal.getCode(), refusal.getReason())
        : null;
  }

  private @Nullable Delta unsaved() {
    Delta held = copy().outbox().find(writer, 1);
    return held != null ? held : ledger.refusals().kept(copy(), writer, 1);
  }

  private ConversationCopy copy() {
    return ledger.conversation(document.id());
  }
}
