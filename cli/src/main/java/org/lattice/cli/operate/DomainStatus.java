package org.lattice.cli.operate;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.domain.shard.ShardMap;
import org.lattice.node.admin.NodeStatus;
import org.lattice.node.admin.Placement;
import org.lattice.node.shards.ShardLoops;
import org.lattice.protocol.Protocols;

/** What each of a domain's nodes says of itself, and what that adds up to. */
record DomainStatus(String domain, List<Answer> nodes) {
  /** A node's status, or else why there is none. */
  record Answer(
      int node, URI url, String state, @Nullable NodeStatus status, @Nullable String error) {}

  /** That of a serving root, or failing that, the latest that any node knows. */
  @Nullable Placement placement() {
    return rootsPlacement().or(() -> latest(statuses())).orElse(null);
  }

  /** Any other node may have an empty or an old disk, and so a map that lacks copies. */
  private Optional<Placement> rootsPlacement() {
    return latest(statuses().filter(DomainStatus::servesRoot));
  }

  private static boolean servesRoot(NodeStatus node) {
    return serves(node, ShardMap.ROOT);
  }

  private static boolean serves(NodeStatus node, int shard) {
    return node.shards().stream().anyMatch(copy -> copy.shard() == shard && copy.serving());
  }

  /** From the node that hears most. */
  private static Optional<Placement> latest(Stream<NodeStatus> among) {
    return among
        .map(NodeStatus::placement)
        .filter(Objects::nonNull)
        .max(
            comparingLong(Placement::version)
                .thenComparingLong(
                    one -> one.nodes().stream().filter(Placement.Node::answering).count()));
  }

  /** The nodes that share a shard with this one. Unless a serving root says which, any may. */
  List<Integer> siblingsOf(int node) {
    return rootsPlacement()
        .map(placement -> placement.siblingsOf(node))
        .orElseGet(() -> nodes.stream().map(Answer::node).filter(other -> other != node).toList());
  }

  /** Whether the serving root has no such node, and so knows nothing of what it holds. */
  boolean disowns(int node) {
    return rootsPlacement()
        .filter(placement -> placement.nodes().stream().noneMatch(one -> one.node() == node))
        .isPresent();
  }

  /** A node whose history has split from the leader's serves no clients, but keeps the log. */
  private static boolean takesPart(NodeStatus node) {
    return node.serving() || !node.split().isEmpty();
  }

  /**
   * Whether a sibling keeps every shard that it shares with the node, though others may be down.
   */
  boolean standsInFor(int sibling, int node) {
    return statuses()
        .anyMatch(one -> one.node() == sibling && (takesPart(one) || servesShared(one, node)));
  }

  private boolean servesShared(NodeStatus sibling, int node) {
    Optional<Placement> placement = rootsPlacement();
    return ShardLoops.blamesAShard(sibling.state())
        && placement.isPresent()
        && placement.get().shardsOn(node).stream()
            .filter(shard -> shard.nodes().contains(sibling.node()))
            .allMatch(shard -> serves(sibling, shard.shard()));
  }

  /** Another node that keeps any shard going. */
  Optional<Integer> activeBeside(int node) {
    return statuses()
        .filter(one -> takesPart(one) || one.shards().stream().anyMatch(NodeStatus.Shard::serving))
        .map(NodeStatus::node)
        .filter(other -> other != node)
        .findFirst();
  }

  /** A node that serves every shard, or failing that, the root. */
  Optional<URI> fittest() {
    return first(NodeStatus::serving)
        .or(() -> first(one -> servesRoot(one) && ShardLoops.blamesAShard(one.state())));
  }

  private Optional<URI> first(Predicate<NodeStatus> wanted) {
    return nodes.stream()
        .filter(one -> one.status() != null && wanted.test(one.status()))
        .map(Answer::url)
        .findFirst();
  }

  boolean isApart(int node, int other) {
    return statuses()
        .anyMatch(
            one -> one.node() == node && one.problems().contains("not connected to node " + other));
  }

  /** One of the node's shards that is being split, or of which another copy is being moved. */
  Optional<Placement.Shard> movingBeside(int node) {
    return Optional.ofNullable(placement()).stream()
        .flatMap(placement -> placement.shardsOn(node).stream())
        .filter(shard -> shard.splitting() || (shard.move() != null && shard.move().from() != node))
        .findFirst();
  }

  /** Any one node can be stopped. */
  boolean allServing() {
    // The root's leader may be of a release that lists no shards.
    return serving() == nodes.size()
        && leader().isPresent()
        && Optional.ofNullable(placement()).stream()
            .flatMap(placement -> placement.shards().stream().skip(1))
            .allMatch(one -> leaderOf(shards().getOrDefault(one.shard(), List.of())).isPresent());
  }

  boolean hasProblems() {
    return keysDiffer() || statuses().anyMatch(status -> !status.problems().isEmpty());
  }

  private boolean keysDiffer() {
    return statuses().map(NodeStatus::keysDigest).distinct().count() > 1;
  }

  /** One line, to show progress. */
  String brief() {
    return nodes.stream().map(a -> "node " + a.node() + ": " + a.state()).collect(joining("; "));
  }

  String describe() {
    StringBuilder text = new StringBuilder(headline()).append("\n\n").append(nodeTable());
    Placement placement = placement();
    if (placement != null && (placement.shards().size() > 1 || nodes.size() > ShardMap.SEATS)) {
      text.append(PlacementText.zones(placement)).append('\n').append(shardTable(placement));
    }
    for (Answer answer : nodes) {
      NodeStatus status = answer.status();
      for (String problem :
          status == null ? List.of(String.valueOf(answer.error())) : status.problems()) {
        text.append("node ").append(answer.node()).append(": ").append(problem).append('\n');
      }
    }
    if (keysDiffer()) {
      text.append(
          statuses()
              .map(status -> "node " + status.node() + " " + status.keysDigest())
              .collect(
                  joining(
                      ", ",
                      "The nodes hold different keys or trust files (",
                      "). Only the leader's apply: update them all.\n")));
    }
    if (statuses().findAny().isEmpty()) {
      text.append(
          "These are the nodes in this machine's files. If others were added, run this on one of those.\n");
    }
    describeUpgrade(text);
    describeRelays(text);
    leader().ifPresent(leader -> describeFederation(leader, text));
    return text.toString();
  }

  private void describeUpgrade(StringBuilder text) {
    if (statuses().anyMatch(NodeStatus::upgrading)
        || statuses().map(NodeStatus::release).distinct().count() > 1) {
      text.append(
          statuses()
              .map(
                  status ->
                      "node %d runs %s"
                          .formatted(
                              status.node(),
                              Objects.requireNonNullElse(status.release(), "an earlier release")))
              .collect(
                  joining(
                      ", ",
                      "The upgrade is not finished: ",
                      ".\nAny node can still go back. Once all are upgraded, run lattice finish-upgrade.\n")));
    }
  }

  private void describeRelays(StringBuilder text) {
    Map<String, List<String>> connected = new LinkedHashMap<>();
    Map<String, Long> peers = new HashMap<>();
    for (NodeStatus status : statuses().toList()) {
      for (NodeStatus.Relay relay : status.relays()) {
        List<String> numbers = connected.computeIfAbsent(relay.address(), _ -> new ArrayList<>());
        if (relay.connected()) {
          numbers.add(String.valueOf(status.node()));
        }
        peers.merge(relay.address(), relay.peers(), Long::sum);
      }
    }
    Table table = new Table("RELAY", "CONNECTED NODES", "PEERS");
    connected.forEach(
        (address, numbers) ->
            table.add(
                address,
                numbers.isEmpty() ? "none" : String.join(", ", numbers),
                peers.getOrDefault(address, 0L)));
    if (!connected.isEmpty()) {
      text.append('\n').append(table);
    }
  }

  private Stream<NodeStatus> statuses() {
    return nodes.stream().map(Answer::status).filter(Objects::nonNull);
  }

  private long serving() {
    return statuses().filter(NodeStatus::serving).count();
  }

  private Optional<NodeStatus> leader() {
    return statuses().filter(NodeStatus::leading).max(comparingLong(NodeStatus::term));
  }

  private String headline() {
    return "%s: %d of %d nodes serving, %s%s"
        .formatted(
            domain,
            serving(),
            nodes.size(),
            leader().map(l -> "node " + l.node() + " leads term " + l.term()).orElse("no leader"),
            hasProblems() ? ", with problems" : "");
  }

  private Table nodeTable() {
    Table table = new Table("NODE", "URL", "CLIENTS", "OPEN", "LAG", "STATE");
    for (Answer answer : nodes) {
      NodeStatus status = answer.status();
      String lag =
          leader()
              .map(leader -> leader.log().siblingLagEntries().get(answer.node()))
              .map(String::valueOf)
              .orElse("-");
      table.add(
          answer.node(),
          answer.url(),
          status == null ? "-" : status.counters().clients(),
          status == null ? "-" : status.counters().openConversations(),
          lag,
          answer.state() + (isDraining(answer.node()) ? ", draining" : ""));
    }
    return table;
  }

  private boolean isDraining(int node) {
    return Optional.ofNullable(placement()).stream()
        .flatMap(placement -> placement.nodes().stream())
        .anyMatch(one -> one.node() == node && one.draining());
  }

  /** By shard, the copies of the nodes that answered. */
  private SortedMap<Integer, List<NodeStatus.Shard>> shards() {
    return statuses()
        .flatMap(status -> status.shards().stream())
        .collect(groupingBy(NodeStatus.Shard::shard, TreeMap::new, toList()));
  }

  private static Optional<NodeStatus.Shard> leaderOf(List<NodeStatus.Shard> copies) {
    return copies.stream()
        .filter(NodeStatus.Shard::leading)
        .max(comparingLong(NodeStatus.Shard::term));
  }

  private Table shardTable(Placement placement) {
    Table table =
        new Table("SHARD", "LEADER", "NODES", "SERVING", "SIZE", "EDITS/S", "BUSY", "UNDER WAY");
    for (Placement.Shard shard : placement.shards()) {
      List<NodeStatus.Shard> copies = shards().getOrDefault(shard.shard(), List.of());
      table.add(
          shard.shard(),
          leaderOf(copies).map(leader -> "node " + leader.leader()).orElse("-"),
          PlacementText.numbers(shard.nodes()),
          copies.stream().filter(NodeStatus.Shard::serving).count(),
          Progress.megabytes(shard.bytes()),
          shard.editsPerSecond(),
          Math.round(100 * shard.busyShare()) + "%",
          PlacementText.move(shard));
    }
    return table;
  }

  private static String stateOf(PeerStatus peer) {
    if (peer.protocol() != Protocols.FEDERATION) {
      return "incompatible";
    }
    if (!peer.reachable()) {
      return "unreachable";
    }
    if (peer.stoppedCopies() > 0) {
      return peer.stoppedCopies() + " stopped";
    }
    return peer.settled() ? "in step" : "exchanging";
  }

  private <T> List<T> gather(Function<NodeStatus, List<T>> part, Function<T, String> name) {
    Map<String, T> all = new TreeMap<>();
    statuses()
        .filter(one -> one.leading() || one.shards().stream().anyMatch(NodeStatus.Shard::leading))
        .flatMap(one -> part.apply(one).stream())
        .forEach(one -> all.putIfAbsent(name.apply(one), one));
    return List.copyOf(all.values());
  }

  private void describeFederation(NodeStatus leader, StringBuilder text) {
    List<PeerStatus> inTouch = gather(NodeStatus::peers, PeerStatus::domain);
    List<String> untrusted = gather(NodeStatus::untrusted, name -> name);
    var stops = gather(NodeStatus::stopped, stop -> stop.conversation());
    Table peers =
        new Table("PEER", "STATE", "ROUND TRIP", "LOSS", "OUTBOX", "LAG", "UNSENT", "LAST ERROR");
    for (PeerStatus peer : inTouch) {
      peers.add(
          peer.domain(),
          stateOf(peer),
          String.format(Locale.ROOT, "%.0f ms", peer.roundTripMillis()),
          String.format(Locale.ROOT, "%.1f%%", 100 * peer.loss()),
          peer.outbox(),
          peer.missing(),
          peer.unsent(),
          peer.lastError());
    }
    text.append('\n').append(inTouch.isEmpty() ? "No other domain is in touch.\n" : peers);
    if (!untrusted.isEmpty()) {
      text.append("Invited, but sent nothing until lattice trust add: ")
          .append(String.join(", ", untrusted))
          .append('\n');
    }

    if (!stops.isEmpty()) {
      Table stopped = new Table("STOPPED CONVERSATION", "WAITS FOR", "REASON");
      stops.forEach(
          s -> stopped.add(s.conversation(), s.fork() ? "lattice resume" : "its host", s.reason()));
      text.append('\n').append(stopped);
    }
    if (!leader.unreported().isEmpty()) {
      text.append("\nRestored from a backup. Earlier conversations take no edits")
          .append(" until these domains report,\nor until lattice end-recovery: ")
          .append(String.join(", ", leader.unreported()))
          .append('\n');
    }
  }
}
