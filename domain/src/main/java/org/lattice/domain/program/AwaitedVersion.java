package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.concurrent.CompletableFuture;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.service.DomainAccess;
import org.lattice.platform.Loop;

/**
 * Waits for a version of a followed conversation that has not arrived. A program may have learnt of
 * it from another domain, while this one was not watching the conversation.
 */
final class AwaitedVersion {
  private static final long PATIENCE_NANOS = 5 * SECOND;
  private static final long LOOK_NANOS = 10 * MILLI;

  private AwaitedVersion() {}

  /** Completes once the version is here, or the host has said that it has no such version. */
  static CompletableFuture<?> of(
      DomainAccess domain, String address, String conversation, long version) {
    return domain.call(
        services -> {
          ConversationCopy copy = services.ledger().conversation(conversation);
          if (copy.hosted() || copy.version() >= version || !copy.locals().contains(address)) {
            return completedFuture(true);
          }
          Leadership leadership = services.leadership();
          long deadlineNanos = services.loop().nanos() + PATIENCE_NANOS;
          CompletableFuture<Long> head = leadership.hostHead(conversation, PATIENCE_NANOS);
          CompletableFuture<Boolean> done = services.calls().start();
          Loop loop = services.loop();
          new Runnable() {
            @Override
            public void run() {
              long needed = Math.min(version, head.getNow(version));
              ConversationCopy now = services.ledger().conversation(conversation);
              if (now.version() >= needed || now.stop() != null) {
                done.complete(true);
              } else if (loop.nanos() - deadlineNanos >= 0) {
                done.completeExceptionally(
                    new UnavailableException(
                        "version %d has not arrived from %s".formatted(version, now.host())));
              } else {
                loop.schedule(LOOK_NANOS, this);
              }
            }
          }.run();
          return done;
        });
  }
}
