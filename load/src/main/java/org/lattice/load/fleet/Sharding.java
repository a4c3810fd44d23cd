package org.lattice.load.fleet;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.lattice.load.support.BenchException;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.admin.AdminClient.RefusedException;
import org.lattice.node.admin.Placement;
import org.lattice.node.admin.ShardKeys;
import org.lattice.node.admin.Splitting;

/** Splits one domain, and adds and drains its nodes, through some of its nodes. Calls block. */
public final class Sharding {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(50);

  private final String domain;
  private final List<AdminClient> nodes;

  // As the node that was asked last has them.
  private ShardKeys map = new ShardKeys(false, List.of());
  private Placement placement = new Placement(0, false, List.of(), List.of());

  private interface Attempt {
    /** Returns whether it is done. */
    boolean make() throws IOException, InterruptedException;
  }

  public Sharding(String domain, List<AdminClient> nodes) {
    this.domain = domain;
    this.nodes = nodes;
  }

  /** Makes the root and so many equal hosted shards. */
  public void splitInto(int hosted) throws InterruptedException {
    splitInto(hosted, 1);
  }

  /** After that, makes so many equal homes of the root. */
  public void divideHomes(int homes) throws InterruptedException {
    if (homes > 1 && map.shards().size() == 1) {
      throw new BenchException("--homes needs --shards for " + domain);
    }
    splitInto(0, homes);
  }

  private void splitInto(int hosted, int homes) throws InterruptedException {
    await(
        "split",
        () -> {
          new Splitting(nodes.getFirst(), _ -> {}).into(hosted, homes);
          return true;
        });
    awaitServing();
  }

  /** Once any earlier split is over, begins to halve the widest shard of hosted conversations. */
  public void beginSplit() throws InterruptedException {

    awaitServing();
    int before = map.shards().size();
    int widest =
        Collections.max(
                map.shards().stream().filter(shard -> shard.keys().hasHosted()).toList(),
                comparingLong(shard -> shard.to() - shard.from()))
            .shard();
    // A call that fails may still take effect, so only the map tells.
    await(
        "begin a split",
        () -> {
          map = nodes.getFirst().shardKeys();
          if (map.splitting() || map.shards().size() > before) {
            return true;
          }
          nodes.getFirst().splitOff(widest, 2, before);
          return false;
        });
  }

  public void add(NodeConfig newcomer) throws InterruptedException {
    await(
        "add a node",
        () -> nodes.getFirst().addNode(Placement.NewNode.of(newcomer)).node() == newcomer.index());
  }

  public void beginDrain(int node) throws InterruptedException {
    await(
        "drain node " + node,
        () -> {
          nodes.getFirst().setDraining(node, true);
          return true;
        });
  }

  public void awaitRemoval(int node) throws InterruptedException {
    await(
        "remove node " + node,
        () -> allSay(now -> now.nodes().stream().noneMatch(one -> one.node() == node)));
  }

  /** Until no split, move or drain is under way, and every copy serves. */
  public void awaitServing() throws InterruptedException {
    await("serve every shard", () -> allSay(Sharding::serves));
  }

  /** Until the domain has placed its copies and leaders too. Returns each shard's leader. */
  public List<Integer> awaitSettled() throws InterruptedException {
    await("settle", () -> allSay(Placement::settled));
    return placement.shards().stream().map(Placement.Shard::leader).toList();
  }

  private static boolean serves(Placement placement) {
    return placement.version() == 0
        || (placement.nodes().stream().noneMatch(Placement.Node::draining)
            && placement.shards().stream()
                .allMatch(
                    one ->
                        one.move() == null
                            && one.leader() >= 0
                            && one.serving().equals(one.nodes())));
  }

  private boolean allSay(Predicate<Placement> wanted) throws IOException {
    for (AdminClient node : nodes) {
      map = node.shardKeys();
      placement = node.placement();
      if (map.splitting() || !wanted.test(placement)) {
        return false;
      }
    }
    return true;
  }

  private void await(String what, Attempt attempt) throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      String obstacle;
      try {
        if (attempt.make()) {
          return;
        }
        obstacle = map + ", " + placement;
      } catch (IOException e) {
        // An earlier attempt's split may conflict with this one's.
        if (e instanceof RefusedException no && no.status() != 503 && no.status() != 409) {
          throw new BenchException("%s cannot %s: %s".formatted(domain, what, e.getMessage()), e);
        }
        obstacle = String.valueOf(e.getMessage());
      }
      if (System.nanoTime() - deadline > 0) {
        throw new BenchException(
            "%s did not %s in %d s: %s".formatted(domain, what, PATIENCE.toSeconds(), obstacle));
      }
      Thread.sleep(POLL);
    }
  }
}
