package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.lattice.document.Refusal;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;

/**
 * Lets a call say that a version, a message or a participant is not there only once that is sure. A
 * caller may have learnt of it from another domain, or before a restore. So the copy must first
 * hold all that its host had at some time after the call began. Otherwise the call is unavailable.
 */
record Absence(DomainAccess domain, String address, String conversation) {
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
    ConversationCopy copy = services.ledger().conversation(conversation);
    Access access = services.ledger().access();
    boolean listed = access.lists(copy, address);
    Predicate<ConversationCopy> arrived =
        missed instanceof NoSuchVersionException later
            ? now -> now.version() >= later.version()
            : now -> !listed && access.lists(now, address);
    return services.copies().awaitHostHead(copy, address, arrived);
  }
}
