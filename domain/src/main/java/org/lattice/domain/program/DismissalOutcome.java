package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.HandBacks;
import org.lattice.domain.ledger.Ledger;
import org.lattice.platform.Loop;

/** What became of a dismissal, which is what became of its {@link HandBacks hand-back} if any. */
record DismissalOutcome(Reads reads, Loop loop, WriterId dismissal, long waitUntilNanos) {
  private static final long LOOK_NANOS = 100 * MILLI;

  static @Nullable Outcome handedBack(Ledger ledger, Conversation document, WriterId dismissal) {
    for (WriterId writer : HandBacks.writersAfter(dismissal)) {
      if (document.lastNumber(writer) > 0) {
        long version = document.lastVersion(writer);
        return new Outcome.Saved(
            version, ledger.histories().hashAt(ledger.conversation(document.id()), version));
      }
    }
    return null;
  }

  /** {@code first} is the outcome of the dismissal's own delta. */
  CompletableFuture<Outcome> after(String conversation, Outcome first) {
    if (!(first instanceof Outcome.Refused refused && HandBacks.mayMend(refused.code()))) {
      return completedFuture(first);
    }
    return reads
        .startUnchecked(
            conversation,
            (services, document) -> completedFuture(now(services.ledger(), document, first)))
        .thenCompose(
            outcome -> {
              if (!(outcome instanceof Outcome.Held) || loop.nanos() - waitUntilNanos >= 0) {
                return completedFuture(outcome);
              }
              CompletableFuture<Void> pause = new CompletableFuture<>();
              loop.schedule(LOOK_NANOS, () -> pause.complete(null));
              return pause.thenCompose(_ -> after(conversation, first));
            });
  }

  private Outcome now(Ledger ledger, Conversation document, Outcome first) {
    Outcome saved = handedBack(ledger, document, dismissal);
    return saved != null
        ? saved
        : unsaved(ledger, ledger.conversation(document.id()), document.version(), dismissal, first);
  }

  /** Of one that was refused, and has no hand-back in the history up to {@code seen}. */
  static Outcome unsaved(
      Ledger ledger, ConversationCopy copy, long seen, WriterId dismissal, Outcome first) {
    Outcome last = first;
    for (WriterId writer : HandBacks.writersAfter(dismissal)) {
      var refusal = ledger.refusals().of(copy, writer);
      if (refusal != null) {
        last = new Outcome.Refused(refusal.getCode(), refusal.getReason());
        if (!HandBacks.crossedARole(ledger, copy, writer)) {
          return last;
        }
      }
    }
    return HandBacks.mayFollow(ledger, copy, seen, dismissal) ? new Outcome.Held() : last;
  }
}
