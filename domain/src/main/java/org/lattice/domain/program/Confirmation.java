package org.lattice.domain.program;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.service.Services;

/**
 * A call's wait for the hosts' word on some copies. A copy that is known to be behind is shown as
 * such. One that lacks only that word is waited for, so that it does not seem to be behind.
 */
final class Confirmation {
  private static final long LONGEST_NANOS = 12 * SECOND;
  private static final long LOOK_NANOS = 20 * MILLI;

  private final Services services;
  private final String address;
  private final List<String> conversations;
  private final CompletableFuture<Void> done;
  private final long startNanos;

  private Confirmation(Services services, String address, List<String> conversations) {
    this.services = services;
    this.address = address;
    this.conversations = conversations;
    this.done = services.calls().start();
    this.startNanos = services.loop().nanos();
  }

  /** Completes once each copy is as fresh as a short wait can make it, and its status is known. */
  static CompletableFuture<Void> of(Services services, String address, List<String> conversations) {
    Confirmation wait = new Confirmation(services, address, conversations);
    services.views().prepareRead(conversations, address, wait::look);
    return wait.done;
  }

  private void look() {
    var _ =
        services
            .learnTargets(conversations)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    done.completeExceptionally(failure);
                  } else if (isAnswerDue()) {
                    services.calls().loopOf(done).schedule(LOOK_NANOS, this::look);
                  } else {
                    done.complete(null);
                  }
                });
  }

  private boolean isAnswerDue() {
    return services.loop().nanos() - startNanos < LONGEST_NANOS
        && conversations.stream().anyMatch(id -> services.views().isAnswerDue(id, address));
  }
}
