package org.lattice.domain.ledger;

import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Standing;
import org.lattice.document.WriterId;

/** What this domain knows of its own accounts' right to a conversation, beyond the document. */
public final class Access {
  /** Until this format is active, a server shows all its participants the whole history. */
  public static final int FORMAT_THAT_HIDES = Newcomers.FIRST_FORMAT;

  private final Invitations invitations;
  private final Newcomers newcomers;

  Access(Invitations invitations, Newcomers newcomers) {
    this.invitations = invitations;
    this.newcomers = newcomers;
  }

  /**
   * Whether the account may read the conversation, and have it in its inbox. A departure leaves the
   * outbox before the document has it, so a document that lags counts only for those still listed.
   */
  public boolean admits(ConversationCopy copy, Conversation document, String address) {
    return !copy.isErased()
        && document.role(address) != null
        && (document.version() >= copy.version || copy.locals.contains(address))
        && !isLeaving(copy, address)
        && !isBarred(copy, address);
  }

  /**
   * The first version whose document an admitted account may read. It may read the changes after
   * that one. No earlier document or change may reach it, by any call.
   */
  public long readsFrom(ConversationCopy copy, String address) {
    return Math.max(followsFrom(copy, address), copy.hiddenBefore());
  }

  private long followsFrom(ConversationCopy copy, String address) {
    long joined = newcomers.joinedAt(copy, address);
    boolean all =
        joined == 0 || newcomers.isShared(copy) || newcomers.isIntact(copy, address, joined);
    return all ? 0 : joined;
  }

  /**
   * As {@link #readsFrom}, but for text that is still to be made blank. It reads one row for most.
   */
  public boolean mayRead(ConversationCopy copy, String address, long version) {
    return version >= newcomers.joinedAt(copy, address) || version >= followsFrom(copy, address);
  }

  /** Whether people may read what was deleted before they were added. */
  public boolean sharesHistory(ConversationCopy copy) {
    return newcomers.isShared(copy);
  }

  /** Whether the account seems to be admitted. Only the checked document can say that it is. */
  public boolean lists(ConversationCopy copy, String address) {
    return copy.locals.contains(address) && !isLeaving(copy, address) && !isBarred(copy, address);
  }

  /** Whether the account ever took part. Nothing that another is told may depend on the copy. */
  public boolean wasInvited(ConversationCopy copy, String address) {
    return !copy.isErased() && tookPart(copy, address);
  }

  /** The same, but it stays true of an erased conversation. */
  public boolean tookPart(ConversationCopy copy, String address) {
    return (copy.locals.contains(address) || invitations.wasInvited(address, copy.id()))
        && !isBarred(copy, address);
  }

  /**
   * Whether the invitation is declined, or was meant for someone else, being older than the
   * account, or may be.
   */
  public boolean isBarred(ConversationCopy copy, String address) {
    if (copy.unbarred.contains(address)) {
      return false;
    }
    boolean barred =
        invitations.predatesAccount(address, copy.id())
            || invitations.isAwaited(address, copy.id())
            || invitations.isDeclined(address, copy.id());
    // An address without an account is barred as soon as it gets one.
    if (!barred
        && copy.locals.contains(address)
        && invitations.standing(address) != Standing.UNKNOWN) {
      copy.unbarred.add(address);
    }
    return barred;
  }

  /**
   * Whether the account is barred, but may have written here before a block, or before a restore
   * lost it.
   */
  public static boolean mayBeLost(Ledger ledger, ConversationCopy copy, String address) {
    if (copy.version == 0 || copy.isErased() || !ledger.access().isBarred(copy, address)) {
      return false;
    }
    long beganMillis = ledger.invitations().beganMillis();
    return ledger.cache().restores().any()
        || ledger.invitations().isDeclinedAfterTakingPart(address, copy.id())
        || beganMillis == 0
        || ledger.histories().after(copy, 0).entries().getFirst().timeMillis() < beganMillis;
  }

  /** Whether the account's departure is in the outbox. */
  public static boolean isLeaving(ConversationCopy copy, String address) {
    for (WriterId writer : copy.outbox.writers()) {
      if (writer.author().equals(address) && isLeaving(copy, writer)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether that is the server's, which the host refuses if another has added the account since.
   */
  public static boolean isDeclining(ConversationCopy copy, String address) {
    return copy.stop() == null
        && copy.outbox.writers().stream()
            .filter(writer -> writer.author().equals(address))
            .map(writer -> copy.outbox.find(writer, 1))
            .anyMatch(first -> first != null && Declining.is(first));
  }

  /** Whether the last that the outbox holds of a writer is its author's departure. */
  public static boolean isLeaving(ConversationCopy copy, WriterId writer) {
    Delta last = copy.outbox.find(writer, copy.outbox.lastNumber(writer));
    return last != null
        && last.ops().getLast() instanceof Op.RemoveParticipant removal
        && removal.address().equals(writer.author());
  }
}
