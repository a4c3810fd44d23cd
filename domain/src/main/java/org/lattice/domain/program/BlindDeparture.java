package org.lattice.domain.program;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.NoRoomException;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Departures;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Denial;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.domain.service.Services;
import org.lattice.protocol.Version;

/**
 * Leaves a followed conversation that is too large for this node. A session would need the document
 * to recognise a repeat, so this searches the history instead. The delta is the one that a node
 * with more memory makes, unless that names an heir.
 */
final class BlindDeparture {
  private static final long LOOK_NANOS = 100 * MILLI;

  private final Services services;
  private final Ledger ledger;
  private final Write.Caller caller;
  private final String conversation;
  private final Delta delta;
  private final long startNanos;
  private final WriterSearch search;
  private boolean resting;

  BlindDeparture(Services services, Write.Caller caller, WriterId writer, String conversation) {
    this.services = services;
    this.ledger = services.ledger();
    this.caller = caller;
    this.conversation = conversation;
    List<Op> ops = List.of(new Op.RemoveParticipant(caller.address()));
    this.delta =
        Delta.of(writer, 1, 0, Conversation.firstHash(conversation), ByteString.EMPTY, ops);
    this.search = new WriterSearch(writer);
    this.startNanos = services.loop().nanos();
  }

  CompletableFuture<Outcome> start() {
    return services.calls().inSteps(this::isRested, this::step);
  }

  private boolean isRested(Runnable later) {
    if (!resting) {
      return true;
    }
    resting = false;
    services.loop().schedule(LOOK_NANOS, later);
    return false;
  }

  private void step(CompletableFuture<Outcome> result) {
    ConversationCopy copy = ledger.conversation(conversation);
    try {
      Outcome outcome = search.isInVain(copy) ? submit(copy) : search(copy);
      if (outcome != null) {
        result.complete(outcome);
      }
    } catch (DeniedException denied) {
      result.completeExceptionally(denied);
    }
  }

  private @Nullable Outcome search(ConversationCopy copy) {
    Version version = search.step(ledger, copy);
    if (version == null) {
      return null;
    }
    boolean isHandBack = !version.writer().equals(delta.writer());
    requireSameRequest(isHandBack || isDeparture(version.entry().delta()));
    return new Outcome.Saved(version.number(), version.hash());
  }

  private @Nullable Outcome submit(ConversationCopy copy) {
    Outcome refused = refusal(copy);
    resting = true;
    long waitedNanos = services.loop().nanos() - startNanos;
    boolean waits = waitedNanos < caller.waitMillis() * MILLI;
    if (refused != null) {
      Outcome outcome =
          DismissalOutcome.unsaved(ledger, copy, copy.version(), delta.writer(), refused);
      return waits && outcome instanceof Outcome.Held ? null : outcome;
    }
    Delta held = copy.outbox().find(delta.writer(), 1);
    if (held != null) {
      requireSameRequest(isDeparture(held));
      return waits ? null : new Outcome.Held();
    }
    // One who is leaving is not listed, so this takes no share of the outbox worth counting.
    if (!ledger.access().lists(copy, caller.address())) {
      throw new NoRoomException(conversation);
    }
    services.leadership().send(hold(copy.version()));
    if (waitedNanos > Submission.GIVE_UP_NANOS) {
      throw Submission.unanswered();
    }
    return null;
  }

  private @Nullable Outcome refusal(ConversationCopy copy) {
    Refusals refusals = ledger.refusals();
    Denial denial = refusals.denial(copy, delta.writer());
    if (denial != null) {
      requireSameRequest(Denials.isOf(denial, new Change.Plain(delta.ops())));
      throw Denials.answer(denial);
    }
    var refusal = refusals.of(copy, delta.writer());
    if (refusal == null) {
      return null;
    }
    ByteString link = refusals.refusedLink(copy, delta);
    requireSameRequest(
        link == null
            || link.equals(delta.link())
            || refusals.refusedHeir(copy, delta.writer()) != null);
    return new Outcome.Refused(refusal.getCode(), refusal.getReason());
  }

  private Command hold(long seen) {
    return Command.newBuilder()
        .setConversation(conversation)
        .setToken(Tokens.key(caller.token()))
        .setHold(
            Hold.newBuilder()
                .setDelta(delta.bytes())
                .setCommitFirst(true)
                .setSeenVersion(seen)
                .setTimeMs(services.loop().wallMillis()))
        .build();
  }

  private static boolean isDeparture(Delta first) {
    return first.baseVersion() == 0 && Departures.is(first);
  }

  private static void requireSameRequest(boolean same) {
    if (!same) {
      throw Submission.keyReused();
    }
  }
}
