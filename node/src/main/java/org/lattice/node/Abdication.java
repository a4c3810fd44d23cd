package org.lattice.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.Shards;
import org.lattice.domain.gateway.Balance;
import org.lattice.domain.shard.ShardMap;
import org.lattice.network.NettyLoop;
import org.lattice.network.TcpSiblings;
import org.lattice.replication.ReplicatedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands over a stopping node's leaderships, so that no shard has to miss its leader and elect, and
 * its clients, so that they do not all reach its siblings at once.
 */
record Abdication(int node, NettyLoop loop, Shards shards, TcpSiblings siblings) {
  private static final Logger LOG = LoggerFactory.getLogger(Abdication.class);

  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);
  private static final int LONGEST_MOVE_SECONDS = 30;

  /** The siblings take so many at once without delaying anyone. */
  private static final int FEW_CLIENTS = 200;

  /** Fewer move if the siblings are stopping too, or the clients do not heed the request. */
  private static final int LEAST_MOVES_PER_SECOND = 20;

  private enum Leader {
    SELF,
    NONE,
    ANOTHER
  }

  void run() throws InterruptedException {
    shards.announceStop();
    Balance balance = shards.root().domain().balance();
    if (balance.clients() > FEW_CLIENTS) {
      loop.execute(balance::leave);
      handOver(); // Now too, since whoever stops the node may lose patience.
      awaitMoves(balance);
    }
    handOver();
  }

  private static void awaitMoves(Balance balance) throws InterruptedException {
    for (int second = 0; second < LONGEST_MOVE_SECONDS; second++) {
      int before = balance.clients();
      SECONDS.sleep(1);
      if (balance.clients() <= FEW_CLIENTS || before - balance.clients() < LEAST_MOVES_PER_SECOND) {
        return;
      }
    }
  }

  private void handOver() throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE_NANOS;
    List<Shards.Copy> led =
        shards.copies().stream()
            .filter(copy -> leaderOf(copy) == Leader.SELF && loop.call(() -> hasSuccessor(copy)))
            .toList();
    if (!led.isEmpty()) {
      LOG.info("Stepping down from {} shards: this node is stopping", led.size());
    }
    led.forEach(copy -> copy.loop().execute(copy.log()::stepDown));
    while (led.stream().anyMatch(copy -> leaderOf(copy) != Leader.ANOTHER)
        && System.nanoTime() - deadline < 0) {
      Thread.sleep(5);
    }
  }

  /** Blocks. */
  private static Leader leaderOf(Shards.Copy copy) {
    return CompletableFuture.supplyAsync(
            () -> {
              int seat = copy.log().status().leader();
              if (seat == ReplicatedLog.NO_LEADER) {
                return Leader.NONE;
              }
              return seat == copy.post().seats().own() ? Leader.SELF : Leader.ANOTHER;
            },
            copy.loop()::execute)
        .join();
  }

  /** With one sibling left, the shard has no majority once this node goes, whoever leads. */
  private boolean hasSuccessor(Shards.Copy copy) {
    ShardMap.Shard placed = shards.map().seating(copy.shard());
    return placed != null
        && placed.nodes().size() > 1
        && placed.nodes().stream().allMatch(other -> other == node || isReached(other));
  }

  private boolean isReached(int other) {
    return shards.map().hasChanged()
        ? shards.roll().report(other) != null
        : siblings.isConnected(other);
  }
}
