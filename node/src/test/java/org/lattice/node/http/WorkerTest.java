package org.lattice.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lattice.network.NettyLoop;

@Timeout(60)
class WorkerTest {
  @Test
  void oneAccountsJobsDoNotAllGoBeforeAnothers() {
    List<String> order = new CopyOnWriteArrayList<>();
    var busy = new CompletableFuture<Boolean>();
    try (var loop = new NettyLoop("test", NettyLoop::halt)) {
      Worker worker = new Worker(loop, "test", 10);
      var _ = worker.run(busy::join);
      var jobs =
          Stream.of("amy", "amy", "amy", "bob")
              .map(owner -> worker.runFor(owner, () -> order.add(owner)))
              .toList();
      busy.complete(true);
      jobs.forEach(CompletableFuture::join);
    }
    assertThat(order).containsExactly("amy", "bob", "amy", "amy");
  }
}
