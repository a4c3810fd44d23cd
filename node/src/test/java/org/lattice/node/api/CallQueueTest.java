package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lattice.domain.budget.Budget;
import org.lattice.network.NettyLoop;
import org.lattice.node.http.Response;
import org.lattice.platform.StorageException;

@Timeout(60)
class CallQueueTest {
  private static final CallQueue.Cost WHOLE_SHARE =
      new CallQueue.Cost(Budget.USUAL.calls().shareBytes(), 0);

  private boolean broken = true;

  private CallQueue.Cost cost() {
    if (broken) {
      throw StorageException.unreadable("a row", new IOException());
    }
    return WHOLE_SHARE;
  }

  @Test
  void readsThatWaitForOtherHostsLeaveRoomForALocalOne() {
    try (var loop = new NettyLoop("test", NettyLoop::halt)) {
      CallQueue queue = new CallQueue(loop, Budget.USUAL);
      var followed = new CallQueue.Cost(2 << 20, 0, 2 << 20);
      var local = new CallQueue.Cost(2 << 20, 0);
      var host = new CompletableFuture<Response>();
      CallQueue.Start atOnce = _ -> Response.empty(204).now();
      List<Boolean> answered =
          loop.call(
              () -> {
                for (int i = 0; i < 100; i++) {
                  var _ = queue.run("user" + i, 0, () -> followed, _ -> host);
                }
                boolean meanwhile = queue.run("amy", 0, () -> local, atOnce).isDone();
                host.complete(Response.empty(204));
                return List.of(meanwhile, queue.run("bea", 0, () -> followed, atOnce).isDone());
              });
      assertThat(answered).containsExactly(true, true);
    }
  }

  @Test
  void aCallWhoseCostCannotBeReadFailsAndKeepsNothing() {
    try (var loop = new NettyLoop("test", NettyLoop::halt)) {
      CallQueue queue = new CallQueue(loop, Budget.USUAL);
      CompletableFuture<Response> failed =
          loop.call(() -> queue.run("amy", 0, this::cost, _ -> Response.empty(204).now()));
      assertThat(failed).isCompletedExceptionally();

      broken = false;

      CompletableFuture<Response> next =
          loop.call(() -> queue.run("amy", 0, this::cost, _ -> Response.empty(204).now()));
      assertThat(next).isCompleted();
    }
  }
}
