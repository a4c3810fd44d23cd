package org.lattice.domain.service;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.domain.setup.Settings;
import org.lattice.replication.ReplicatedLog;

/** See {@link DomainAccess#forCaller}. */
record CallersAccess(DomainAccess domain, Runnable check) implements DomainAccess {
  @Override
  public void requireCaller() {
    check.run();
  }

  @Override
  public <T> CompletableFuture<T> call(Function<Services, CompletableFuture<T>> call) {
    return domain.call(call);
  }

  @Override
  public <T> CompletableFuture<T> read(Function<Services, T> reader) {
    return domain.read(reader);
  }

  @Override
  public @Nullable Services services() {
    return domain.services();
  }

  @Override
  public Settings settings() {
    return domain.settings();
  }

  @Override
  public ReplicatedLog.Status logStatus() {
    return domain.logStatus();
  }

  @Override
  public ClientInput connect(ClientLink link) {
    return domain.connect(link);
  }
}
