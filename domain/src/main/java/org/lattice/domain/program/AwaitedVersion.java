package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.concurrent.CompletableFuture;
import org.lattice.domain.Domain;
import org.lattice.domain.UnavailableException;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Book;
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
  static CompletableFuture<?> of(Domain domain, String address, String conversation, long version) {
    return domain.call(
        live -> {
          Book book = live.ledger().library().get(conversation);
          if (book.hosted() || book.version() >= version || !book.locals().contains(address)) {
            return completedFuture(true);
          }
          Leadership leadership = live.leadership();
          long deadlineNanos = live.loop().nanos() + PATIENCE_NANOS;
          CompletableFuture<Long> head = leadership.hostHead(conversation, PATIENCE_NANOS);
          CompletableFuture<Boolean> done = live.call();
          Loop loop = live.loop();
          new Runnable() {
            @Override
            public void run() {
              long needed = Math.min(version, head.getNow(version));
              Book now = live.ledger().library().get(conversation);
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
