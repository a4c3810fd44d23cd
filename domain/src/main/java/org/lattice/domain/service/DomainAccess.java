package org.lattice.domain.service;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.setup.Settings;
import org.lattice.replication.ReplicatedLog;

/**
 * How a call reaches a node's {@link Services}, which come and go with its store. Used on the loop.
 */
public interface DomainAccess {
  /**
   * Makes a call, or fails it at once with {@link UnavailableException} if this node may not
   * answer.
   */
  <T> CompletableFuture<T> call(Function<Services, CompletableFuture<T>> call);

  /** A call that reads state which includes the domain's latest commit. */
  default <T> CompletableFuture<T> read(Function<Services, T> reader) {
    return call(services -> services.calls().read(() -> reader.apply(services)));
  }

  /** As {@link #read}, but repeats a short step until it completes the result. */
  default <T> CompletableFuture<T> readInSteps(BiConsumer<Services, CompletableFuture<T>> step) {
    return call(services -> services.calls().readInSteps(result -> step.accept(services, result)));
  }

  /** Completes once the loop need not wait for the disk. That is usually at once. */
  default CompletableFuture<Void> readAhead(Need need) {
    Services services = services();
    if (services == null || !services.ledger().readAhead().isOn()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> read = services.calls().start();
    services.ledger().readAhead().with(need, () -> read.complete(null));
    return read;
  }

  /** Throws if whoever asked for a change may have given up, and so have made later ones. */
  default void requireCaller() {}

  /** The same access for one caller, whose {@link #requireCaller} is this check. */
  default DomainAccess forCaller(Runnable check) {
    return new CallersAccess(this, check);
  }

  /**
   * The same access for a call whose {@link #read} has just ended. This store has all that was
   * committed when the call began, so its further reads of it ask no other node.
   */
  default DomainAccess caughtUp() {
    return new CaughtUpAccess(this, services());
  }

  /** Null while the store is being rebuilt. */
  @Nullable Services services();

  Settings settings();

  ReplicatedLog.Status logStatus();

  ClientInput connect(ClientLink link);
}
