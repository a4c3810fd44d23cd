package org.lattice.node.admin;

import static java.util.Comparator.comparingInt;

import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.placing.Placer;
import org.lattice.domain.proto.ShardProto;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.network.Addresses;
import org.lattice.network.monitor.MetricsPage;
import org.lattice.node.NodeConfig;

/**
 * A domain's nodes and where its shards are, as one node has last heard.
 *
 * @param version rises with each change. At 0 the nodes do not report to each other yet, so only
 *     this one counts as answering and serving
 * @param settled every copy serves, and nothing is being split or is left to be moved
 */
public record Placement(long version, boolean settled, List<Node> nodes, List<Shard> shards) {
  /** {@code cores} is 0 until the node has been heard. */
  public record Node(
      int node,
      URI url,
      String address,
      String zone,
      int cores,
      boolean draining,
      boolean answering,
      boolean slow,
      double stalledShare) {}

  /**
   * Where one shard is.
   *
   * @param serving those of its nodes whose copy does
   * @param leader -1 if none is known
   * @param bytes of the leader's store
   * @param busyShare of the time, for which the leader's thread has work
   */
  public record Shard(
      int shard,
      List<Integer> nodes,
      List<Integer> serving,
      int leader,
      long bytes,
      int editsPerSecond,
      double busyShare,
      boolean splitting,
      @Nullable Move move) {}

  /** The bytes are 0 unless the store is being copied. */
  public record Move(int from, int to, String stage, long copiedBytes, long bytes) {
    public double copiedShare() {
      return bytes > 0
          ? Math.min(1, (double) copiedBytes / bytes)
          : stage.equals("copying") ? 0 : 1;
    }
  }

  /** What adds a node. */
  public record NewNode(@Nullable String url, @Nullable String address) {
    public static NewNode of(NodeConfig config) {
      return new NewNode(config.self().url().toString(), Addresses.format(config.self().address()));
    }
  }

  /** On the root's loop. */
  static Placement of(ShardMap map, Roll roll) {
    return new Placement(
        map.stamp().getVersion(),
        Placer.isSettled(map, roll),
        map.members().stream().map(member -> nodeOf(member, roll)).toList(),
        map.shards().stream()
            .map(shard -> shardOf(map, shard, roll))
            .sorted(comparingInt(Shard::shard))
            .toList());
  }

  public int cores() {
    return nodes.stream().mapToInt(node -> Math.max(1, node.cores())).sum();
  }

  public List<Shard> shardsOn(int node) {
    return shards.stream().filter(shard -> shard.nodes().contains(node)).toList();
  }

  /** Those that share a shard with it, in order. */
  public List<Integer> siblingsOf(int node) {
    return shardsOn(node).stream()
        .flatMap(shard -> shard.nodes().stream())
        .filter(other -> other != node)
        .distinct()
        .sorted()
        .toList();
  }

  /** As that node shows it. */
  void addTo(MetricsPage page, int node) {
    page.add("lattice_nodes", "That the domain has.", nodes.size());
    page.add("lattice_shards", "That the domain has.", shards.size());
    page.add(
        "lattice_draining",
        "1 while the node is being drained.",
        nodes.stream().anyMatch(one -> one.node() == node && one.draining()));
    page.add(
        "lattice_draining_nodes",
        "That are being drained, also if they are down.",
        nodes.stream().filter(Node::draining).count());
    for (Node own : nodes) {
      if (own.node() == node) {
        page.add("lattice_slow", "1 while the node leaves its work to quicker ones.", own.slow());
        page.add(
            "lattice_stalled_ratio",
            "The share of the last 5 s for which it was kept from running.",
            own.stalledShare());
      }
    }
    var all = page.by("shard", shards, shard -> Integer.toString(shard.shard()));
    all.add("lattice_shard_bytes", "Of its leader's store.", Shard::bytes);
    all.add("lattice_shard_splitting", "1 while it is being split.", s -> s.splitting() ? 1 : 0);
    // Until the map has changed, a sibling may be of a release that does not report.
    var known =
        page.by(
            "shard", version > 0 ? shards : List.of(), shard -> Integer.toString(shard.shard()));
    known.add("lattice_shard_serving_copies", "As this node has heard.", s -> s.serving().size());
    known.add("lattice_shard_leader", "That node's number, or -1.", Shard::leader);
    Map<String, Double> copied = new TreeMap<>();
    for (Shard shard : shards) {
      if (shard.move() != null) {
        copied.put(Integer.toString(shard.shard()), shard.move().copiedShare());
      }
    }
    page.add("lattice_moves", "Copies that are being moved.", copied.size());
    page.add(
        "lattice_shard_moved_ratio", "How much of a moving copy has arrived.", "shard", copied);
  }

  static Node nodeOf(Member member, Roll roll) {
    ShardProto.NodeReport report = roll.report(member.getNode());
    Member told = report == null ? member : report.getSelf();
    return new Node(
        member.getNode(),
        URI.create(member.getUrl()),
        member.getAddress(),
        told.getZone(),
        told.getCores(),
        member.getDraining(),
        report != null,
        report != null && report.getSlow(),
        report == null ? 0 : report.getStalled());
  }

  private static Shard shardOf(ShardMap map, ShardMap.Shard shard, Roll roll) {
    CopyReport leader = roll.seat(roll.leader(shard), shard);
    ShardProto.Split split = map.pending();
    return new Shard(
        shard.number(),
        shard.nodes(),
        shard.nodes().stream().filter(node -> roll.seat(node, shard).getReady()).toList(),
        roll.leader(shard),
        leader.getBytes(),
        leader.getEditsPerSecond(),
        leader.getBusy(),
        split != null && split.getParent() == shard.number(),
        shard.move() == null ? null : moveOf(shard.number(), shard.move(), roll));
  }

  private static Move moveOf(int shard, ShardProto.Move move, Roll roll) {
    CopyReport guest = roll.copy(move.getTo(), shard, CopyReport.Role.GUEST);
    return new Move(
        move.getFrom(),
        move.getTo(),
        move.getStage().name().toLowerCase(Locale.ROOT),
        guest.getCopiedBytes(),
        guest.getBytes());
  }
}
