package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.lattice.document.Refusal;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.lead.HostHeads;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;

/**
 * Lets a call say that a version, a message or a participant is not there only once that is sure. A
 * caller may have learnt of it from another domain, or before a restore. So the copy must first
 * hold all that its host had at some time after the call began. Otherwise the call is unavailable.
 */
record Absence(DomainAccess domain, String address, String conversation) {
  private static final long PATIENCE_NANOS = 5 * SECOND;
  private static final long LOOK_NANOS = 10 * MILLI;

  /** Makes the attempt, and makes it again if it fails for what later history could change. */
  <T> CompletableFuture<T> confirm(
      Predicate<Throwable> mayChange, Supplier<CompletableFuture<T>> attempt) {
    return attempt
        .get()
        .exceptionallyCompose(
            failure ->
                mayChange.test(cause(failure))
                    ? domain
                        .call(services -> await(services, cause(failure)))
                        .thenCompose(sure -> sure ? attempt.get() : confirm(mayChange, attempt))
                    : failedFuture(failure));
  }

  /** Whether a call failed for want of a version, a message or access. */
  static boolean isReason(Throwable cause) {
    return cause instanceof NoSuchVersionException
        || DeniedException.hasCode(cause, Refusal.NO_MESSAGE)
        || DeniedException.hasCode(cause, DeniedException.NOT_FOUND);
  }

  static Throwable cause(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Completes with true once nothing is lacking, or with false once what was missed is here. */
  private CompletableFuture<Boolean> await(Services services, Throwable missed) {
    Ledger ledger = services.ledger();
    ConversationCopy copy = ledger.conversation(conversation);
    if (copy.hosted()) {
      return ledger.isRecovering()
          ? failedFuture(new UnavailableException("the server is recovering from a backup"))
          : completedFuture(true);
    }
    boolean listed = ledger.access().lists(copy, address);
    if (services.views().isShutOut(copy, address) || (!listed && !ledger.trusts(copy.host()))) {
      return completedFuture(true);
    }
    Predicate<ConversationCopy> arrived =
        missed instanceof NoSuchVersionException later
            ? now -> now.version() >= later.version()
            : now -> !listed && ledger.access().lists(now, address);
    Wait wait = new Wait(this, services, arrived);
    wait.look();
    return wait.done;
  }

  private static final class Wait {
    final CompletableFuture<Boolean> done;
    private final Absence of;
    private final Services services;
    private final Predicate<ConversationCopy> arrived;
    private final long deadlineNanos;
    private final HostHeads.Question question;

    Wait(Absence of, Services services, Predicate<ConversationCopy> arrived) {
      CompletableFuture<Boolean> result = services.calls().start();
      this.done = result;
      this.of = of;
      this.services = services;
      this.arrived = arrived;
      this.deadlineNanos = services.loop().nanos() + PATIENCE_NANOS;
      this.question =
          services
              .views()
              .hostHeads()
              .ask(of.conversation, of.address, () -> !result.isDone(), () -> {});
    }

    void look() {
      ConversationCopy copy = services.ledger().conversation(of.conversation);
      Access access = services.ledger().access();
      Stop stop = copy.stop();
      if (stop != null && (access.lists(copy, of.address) || question.takesPart())) {
        fail("this copy is stopped, and may lack later changes: " + stop.getReason());
      } else if (arrived.test(copy)) {
        done.complete(false);
      } else if (question.endsBy(copy.version())
          // Were a stranger to wait only for this copy, the wait would show that there is one.
          && (access.wasInvited(copy, of.address)
              || !services.views().targets().mayBeBehind(copy.id()))) {
        done.complete(true);
      } else if (services.loop().nanos() - deadlineNanos >= 0) {
        fail(
            "what the call names has not arrived from %s, which may have it"
                .formatted(copy.host()));
      } else {
        services.calls().loopOf(done).schedule(LOOK_NANOS, this::look);
      }
    }

    private void fail(String reason) {
      done.completeExceptionally(new UnavailableException(reason));
    }
  }
}
