package org.lattice.domain.service;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.domain.setup.Settings;
import org.lattice.replication.ReplicatedLog;

/** See {@link DomainAccess#caughtUp}. */
record CaughtUpAccess(DomainAccess domain, @Nullable Services caughtUpServices)
    implements DomainAccess {
  @Override
  public <T> CompletableFuture<T> read(Function<Services, T> reader) {
    return call(
        services ->
            services.equals(caughtUpServices)
                ? services.calls().readNow(() -> reader.apply(services))
                : domain.read(reader));
  }

  @Override
  public <T> CompletableFuture<T> call(Function<Services, CompletableFuture<T>> call) {
    return domain.call(call);
  }

  @Override
  public void requireCaller() {
    domain.requireCaller();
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
