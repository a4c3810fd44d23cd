package org.lattice.domain.current;

import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Inquiry;

/**
 * How far a host has a conversation, asked on behalf of one account. The answer is one that the
 * host gave after it was asked. A server that is the host needs none, unless it is recovering.
 */
public final class HostQuestion {
  private final Ledger ledger;
  private final Targets targets;
  private final String conversation;
  private final String address;

  /** The account had left when it asked, so that it needs no answer to be denied. */
  private final boolean shutOut;

  /** The lowest answer. A host may take back a claim. */
  private long head = Long.MAX_VALUE;

  private boolean saidToTakePart;

  HostQuestion(
      Ledger ledger, Targets targets, String conversation, String address, boolean shutOut) {
    this.ledger = ledger;
    this.targets = targets;
    this.conversation = conversation;
    this.address = address;
    this.shutOut = shutOut;
  }

  /** Whether the host is known to have had nothing after this version. */
  public boolean endsBy(long version) {
    return copy().hosted() ? !ledger.isRecovering(copy()) : head <= version;
  }

  /** As {@link #endsBy}, but a stranger waits for all of the host's copies, lest this one show. */
  public boolean isFinal(long version) {
    return endsBy(version)
        && !ledger.invitations().isAwaited(address, conversation)
        && !ledger.invitations().isBeingJudged(address, conversation)
        && (ledger.access().wasInvited(copy(), address) || !targets.mayBeBehind(conversation));
  }

  /** Whether the account may be told that what the history lacks by this version is not there. */
  public boolean allowsDenial(long version) {
    ConversationCopy copy = copy();
    return shutOut
        || (isFinal(version) && !Access.isDeclining(copy, address))
        || !(copy.hosted() || ledger.mayTrust(copy.host()) || ledger.access().lists(copy, address));
  }

  /** Whether the account may know of a copy that lacks its invitation. That grants no access. */
  public boolean takesPart() {
    return saidToTakePart && (copy().stop() != null || !ledger.access().isBarred(copy(), address));
  }

  void take(Inquiry answer) {
    saidToTakePart |= answer.getTakesPart();
    head = answer.hasVersion() ? Math.min(head, answer.getVersion()) : head;
  }

  private ConversationCopy copy() {
    return ledger.conversation(conversation);
  }
}
