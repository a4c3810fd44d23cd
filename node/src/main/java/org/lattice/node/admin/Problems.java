package org.lattice.node.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.domain.placing.Obstacles;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Roll;
import org.lattice.network.monitor.Problem;
import org.lattice.network.monitor.ProblemLog;
import org.lattice.protocol.Protocols;
import org.lattice.relay.RelayClient;

/** What an operator should look into. The status, the metrics and the log all get this one list. */
final class Problems {
  private static final long LOOK_NANOS = SECONDS.toNanos(2);

  /** Longer than an election, or than repairing a burst of loss. */
  private static final double SLOW_SAVE_SECONDS = 5;

  /** Nodes load changed files at different moments. */
  private static final long UNLIKE_KEYS_NANOS = SECONDS.toNanos(10);

  static final int MOST_NAMED = 10;

  private final Machinery node;
  private final ShardReports reports;
  private final ProblemLog log = new ProblemLog();
  private final PlacementLog placementLog = new PlacementLog();
  private final SecretWatch secrets;
  private long unlikeKeysNanos;

  Problems(Machinery node) {
    this.node = node;
    this.reports = new ShardReports(node.shards());
    this.secrets = new SecretWatch(node.config(), node.loop());
  }

  /** Keeps looking, on the loop, so that the log has a problem even if nobody asks. */
  void watch() {
    long dueNanos = node.loop().nanos() + LOOK_NANOS;
    node.loop()
        .schedule(
            LOOK_NANOS,
            () -> {
              secrets.look();
              unlikeKeysNanos = hasOtherKeysThanRoot() ? unlikeKeysNanos + LOOK_NANOS : 0;
              var _ = reports.look(dueNanos).thenAccept(all -> log.update(in(all)));
              placementLog.update(node.placement());
              watch();
            });
  }

  CompletableFuture<NodeStatus> status() {
    return reports.gather().thenApply(all -> NodeStatus.of(node, all, this));
  }

  /** By host. Edits for one that is blocked or untrusted wait because the operator chose so. */
  SortedMap<String, Double> saveWaitSeconds(List<ShardReport> shards) {
    SortedMap<String, Double> seconds = new TreeMap<>(Map.of(node.config().domain(), 0.0));
    for (ShardReport shard : shards) {
      shard.saveWaitSeconds().forEach((host, wait) -> seconds.merge(host, wait, Math::max));
    }
    seconds.keySet().removeIf(host -> !node.keys().welcomes(host) && !node.keys().isRetired(host));
    return seconds;
  }

  List<Problem> in(List<ShardReport> shards) {
    List<Problem> problems = new ArrayList<>();
    addConnections(problems);
    if (shards.getFirst().status().log().leading()) {
      Obstacles.standing(node.shards().map(), node.shards().roll(), node.config().splitLimits())
          .forEach(text -> problems.add(new Problem(text, "")));
    }
    List<String> diverged = ShardReport.join(shards, ShardReport::diverged);
    if (!diverged.isEmpty()) {
      problems.add(
          new Problem(
              "this node serves nobody, as it holds other histories than the leader's",
              some(diverged)));
    }
    List<String> parked = ShardReport.join(shards, ShardReport::parked);
    if (!parked.isEmpty()) {
      problems.add(
          new Problem(
              "conversations are parked after an internal error (lattice resume)", some(parked)));
    }
    List<String> tooLarge = ShardReport.join(shards, ShardReport::tooLarge);
    if (!tooLarge.isEmpty()) {
      problems.add(
          new Problem("conversations are too large for this node's memory", some(tooLarge)));
    }
    if (unlikeKeysNanos > UNLIKE_KEYS_NANOS
        || shards.stream().anyMatch(ShardReport::hasOtherKeysThanLeader)) {
      problems.add(new Problem("this node and the leader hold different keys or trust files", ""));
    }
    problems.addAll(node.keys().problems(Instant.now()));
    problems.addAll(secrets.problems());
    saveWaitSeconds(shards)
        .forEach(
            (host, seconds) -> {
              if (seconds >= SLOW_SAVE_SECONDS && node.keys().isRetired(host)) {
                problems.add(
                    new Problem(
                        "the federation's directory has retired "
                            + host
                            + ", and edits for it are held",
                        "ask the keeper, or accept it with lattice trust block"));
              } else if (seconds >= SLOW_SAVE_SECONDS) {
                problems.add(
                    new Problem(
                        "saves to " + host + " are slow",
                        String.format(Locale.ROOT, "an edit has waited %.0f s", seconds)));
              }
            });
    addDomain(problems, shards.stream().filter(shard -> shard.status().log().leading()).toList());
    return problems;
  }

  /** A copy hears only its own shard's leader, and a node may have no copy. */
  private boolean hasOtherKeysThanRoot() {
    Roll roll = node.shards().roll();
    int leader = roll.leader(node.shards().map().holding(0));
    NodeReport its = leader < 0 ? null : roll.report(leader);
    return its != null
        && !its.getKeysDigest().isEmpty()
        && !its.getKeysDigest().equals(node.keys().fullDigest());
  }

  private void addConnections(List<Problem> problems) {
    Placement placement = node.placement();
    for (Placement.Node other : placement.nodes()) {
      if (!other.answering()
          && (placement.version() > 0 || !node.siblings().isConnected(other.node()))
          && other.node() != node.config().index()) {
        problems.add(new Problem("not connected to node " + other.node(), ""));
      }
      if (other.slow()) {
        problems.add(
            new Problem(
                "node "
                    + other.node()
                    + " is slow, and leaves its leaderships and clients to others",
                "it is kept from running "
                    + Math.round(100 * other.stalledShare())
                    + "% of the time"));
      }
    }
    for (RelayClient relay : node.relays()) {
      String why = relay.problem();
      if (why != null) {
        String which = node.relays().size() > 1 ? " at " + relay.address() : "";
        problems.add(new Problem("not connected to the relay" + which, why));
      }
    }
  }

  /** Only a shard's leader reports these, so that each is reported once. */
  private void addDomain(List<Problem> problems, List<ShardReport> led) {
    List<String> unreported = ShardReport.join(led, shard -> shard.status().unreported());
    if (!unreported.isEmpty()) {
      problems.add(
          new Problem(
              "the restore waits for other domains, and our earlier conversations take no edits",
              some(unreported)));
    }
    List<String> doubts = ShardReport.join(led, ShardReport::doubts);
    if (!doubts.isEmpty()) {
      problems.add(
          new Problem(
              "a restore has locked accounts or left roles in doubt (lattice accounts doubts)",
              some(doubts)));
    }
    List<Inspector.Stopped> stopped = ShardReport.join(led, shard -> shard.status().stopped());
    if (!stopped.isEmpty()) {
      var ids = stopped.stream().map(Inspector.Stopped::conversation).toList();
      problems.add(new Problem("conversations are stopped", some(ids)));
    }
    for (PeerStatus peer : ShardReport.join(led, shard -> shard.status().peers())) {
      if (node.keys().welcomes(peer.domain())) {
        addPeer(problems, peer);
      }
    }
  }

  private static void addPeer(List<Problem> problems, PeerStatus peer) {
    String name = peer.domain();
    if (peer.protocol() != Protocols.FEDERATION) {
      problems.add(
          new Problem(
              name + " speaks another federation protocol",
              "version " + peer.protocol() + ", and we speak " + Protocols.FEDERATION));
    } else if (!peer.reachable()) {
      String silence = "silent for " + peer.silentMillis() / 1000 + " s";
      problems.add(
          new Problem(
              name + " does not answer", peer.silentMillis() > 0 ? silence : peer.lastError()));
    }
    if (peer.stoppedCopies() > 0) {
      problems.add(
          new Problem(
              name + " has stopped following conversations of ours",
              peer.stoppedCopies() + " of them; its operator can see why"));
    }
  }

  private static String some(List<String> names) {
    return names.size() <= MOST_NAMED
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, MOST_NAMED)) + " and more";
  }
}
