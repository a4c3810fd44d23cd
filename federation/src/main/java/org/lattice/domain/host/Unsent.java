package org.lattice.domain.host;

import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.HistoryCursor;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.ReadAhead;
import org.lattice.domain.link.PeerChannel;
import org.lattice.protocol.proto.FederationProto.Want;

/** A conversation with versions that one peer has not been sent, or a want that is unanswered. */
final class Unsent {
  final String conversation;

  /** The peer has, or has been sent, the versions up to this one. */
  long sent;

  /** It only rises, except that a live one which turns out to be large becomes urgent. */
  Urgency urgency = Urgency.NONE;

  /** The log index of the first change that the peer has not been told of, or 0. */
  long unnamedIndex;

  @Nullable Want want;
  @Nullable HistoryCursor cursor;

  /** Someone has asked for it, and it lacks so little that it goes before any backlog. */
  boolean brief;

  /** When it joined its queue. */
  long queuedNanos;

  /** Its feed has let go of it. */
  boolean finished;

  /** In rising order. */
  enum Urgency {
    /** It is in no queue yet. */
    NONE(""),
    /** Nobody watches it. It waits for the link's next gathered packet. */
    GATHERING(""),
    /** Nobody watches it, and it goes when bulk may. */
    DUE("wait_to_send_bulk"),
    /** Someone waits, but it could fill the link. */
    URGENT("wait_to_send_urgent"),
    /** Someone waits, and it is small. */
    LIVE("wait_to_send_live");

    final String stage;

    Urgency(String stage) {
      this.stage = stage;
    }
  }

  Unsent(String conversation, long sent) {
    this.conversation = conversation;
    this.sent = sent;
  }

  /** Whether its next step needs no wait for the disk. What nobody asked for has just changed. */
  boolean isAtHand(Ledger ledger, PeerChannel link, Runnable later) {
    ReadAhead readAhead = ledger.readAhead();
    if (want == null || !readAhead.isOn()) {
      return true;
    }
    if (!readAhead.has(Need.row(conversation), ReadAhead.Haste.BULK, later)) {
      return false;
    }
    ConversationCopy copy = ledger.conversation(conversation);
    cursor = cursor == null ? new HistoryCursor(readAhead) : cursor;
    return sent >= HistoryFeed.readable(copy, link) || cursor.has(copy, sent, later);
  }
}
