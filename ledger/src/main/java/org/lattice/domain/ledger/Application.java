package org.lattice.domain.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Denial;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.domain.proto.LedgerProto.LeadersHead;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.protocol.proto.FederationProto;

/**
 * One log entry's commands for one conversation. The outcome depends on nothing but its copy, those
 * commands and the rows as of that entry, so every node reaches the same one, whenever it last
 * flushed. The commands that change no history are decided here.
 */
final class Application {
  /** A log entry has room for fewer commands than these bits can count. */
  private static final int HOLD_BITS = 20;

  private final Effects effects;
  private final Ledger ledger;
  private final ConversationCopy copy;
  private final long startVersion;
  private final long roundMillis;
  private @Nullable Ordering ordering;
  private @Nullable Appending appending;
  private @Nullable Erasing erasing;
  private int holds;

  Application(Ledger ledger, ConversationCopy copy, long index, Round round) {
    this.effects = new Effects(ledger, copy, index, round);
    this.ledger = ledger;
    this.copy = copy;
    this.roundMillis = round.getTimeMs();
    this.startVersion = copy.version;
  }

  long startVersion() {
    return startVersion;
  }

  /** Another has had so many commands for this conversation, at the same log index. */
  void skipHolds(int commands) {
    holds = commands;
  }

  void apply(Command command) {
    if (copy.isErased() && !command.hasErasure() && !command.hasLeadersHead()) {
      erasing().turnDown(command);
      return;
    }
    switch (command.getKindCase()) {
      case ORDER -> ordering().order(command.getOrder());
      case HOLD -> hold(command.getHold());
      case APPEND -> {
        closeSegment();
        appending().append(command.getAppend());
      }
      case REFUSAL -> refusedByHost(command.getRefusal());
      case DENIAL -> deny(command.getDenial());
      case STOP -> appending().stop(command.getStop());
      case RESUME -> appending().resume(command.getResume());
      case ROOTS_AGREE -> appending().rootsAgree();
      case VERDICT -> appending().judge(command.getVerdict());
      case CHECKED -> appending().checked(command.getChecked());
      case LEADERS_HEAD -> compare(command.getLeadersHead());
      case ERASURE -> {
        closeSegment();
        erasing().apply(command.getErasure());
      }
      case BLANKING -> {
        closeSegment();
        new MessageErasing(effects).apply(command.getBlanking());
      }
      case UNPARK -> {} // It came twice.
      case ROWS, SPLIT, KIND_NOT_SET ->
          throw new IllegalStateException("unknown command at " + effects.index);
    }
  }

  void finish() {
    closeSegment();
    if (appending != null) {
      appending.finish();
    }
    if (erasing != null) {
      erasing.finish();
    }
  }

  private Erasing erasing() {
    if (erasing == null) {
      erasing = new Erasing(effects);
    }
    return erasing;
  }

  private Ordering ordering() {
    if (ordering == null) {
      ordering = new Ordering(effects);
    }
    return ordering;
  }

  private Appending appending() {
    if (appending == null) {
      appending = new Appending(effects, startVersion, roundMillis);
    }
    return appending;
  }

  private void closeSegment() {
    if (ordering != null) {
      ordering.closeSegment();
    }
  }

  private void hold(Hold hold) {
    Delta delta = Stored.delta(hold.getDelta());
    if (effects.alreadyRefused(delta, hold.getTimeMs()) || hold.getSeenVersion() > copy.version) {
      return;
    }
    WriterId writer = delta.writer();
    long last = copy.outbox.lastNumber(writer);
    if (last == 0 ? OwnDeltas.continues(ledger, copy, hold, delta) : delta.number() == last + 1) {
      effects.touch();
      copy.outbox.add(delta, (effects.index << HOLD_BITS) + holds++, effects.format >= 5);
      ledger.meet(copy.host());
      effects.announce(listener -> listener.held(copy, writer));
    }
  }

  private void refusedByHost(FederationProto.Refusal refusal) {
    WriterId writer = Refusals.writer(refusal);
    if (copy.hosted() && ledger.documents().of(copy).lastNumber(writer) >= refusal.getNumber()) {
      return; // The leader decided on it while another delta of that number was on its way.
    }
    List<Delta> refused = copy.outbox.refused(writer, refusal.getNumber());
    effects.touch();
    ledger.refusals().record(copy, refusal);
    refused.forEach(delta -> effects.keep(delta, refusal, copy.timeMillis));
    if (effects.format >= 5) {
      refused.forEach(delta -> HandBacks.noteRefused(effects, delta, refusal.getCode()));
    }
    effects.announce(listener -> listener.refused(copy, refusal));
  }

  private void deny(Denial denial) {
    closeSegment();
    FederationProto.Refusal refusal = denial.getRefusal();
    WriterId writer = Refusals.writer(refusal);
    if (ledger.refusals().of(copy, writer) == null
        && !OwnDeltas.mayHaveWritten(ledger, copy, denial.getSeenVersion(), writer)) {
      effects.touch();
      ledger.refusals().deny(copy, denial);
      effects.announce(listener -> listener.refused(copy, refusal));
    }
  }

  private void compare(LeadersHead head) {
    ledger.divergences().compare(copy, head);
    effects.announce(listener -> listener.compared(copy, head));
  }
}
