package org.lattice.domain.placing;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.shard.ShardMap.Shard;

/**
 * The changes to a domain's list of nodes. One that an operator may not make throws, saying why.
 */
public final class Membership {
  private static final long ABSENT_NANOS = 10 * SECOND;
  private static final long ERASING_NANOS = 30 * SECOND;

  private Membership() {}

  /** A repeat changes nothing. */
  public static ShardMap add(ShardMap map, Member newcomer) {
    checkState(
        map.holding(0).nodes().size() == ShardMap.SEATS,
        "a domain of one node cannot grow; restore its backup on three");
    for (Member member : map.members()) {
      boolean sameUrl = member.getUrl().equals(newcomer.getUrl());
      boolean sameAddress = member.getAddress().equals(newcomer.getAddress());
      if (sameUrl && sameAddress && !member.getDraining()) {
        return map;
      }
      checkState(
          !sameUrl && !sameAddress,
          "node %s has that %s",
          member.getNode(),
          sameUrl ? "URL" : "address");
    }
    return map.adding(newcomer);
  }

  /** Begins or ends a node's draining. */
  public static ShardMap drain(ShardMap map, Roll roll, int node, boolean draining) {
    Member member = map.member(node);
    checkArgument(member != null, "there is no node %s", node);
    ShardMap next = map.withMember(member.toBuilder().setDraining(draining).build());
    if (draining && !member.getDraining()) {
      checkMayLeave(new Nodes(map, roll), new Nodes(next, roll), node);
    }
    return next;
  }

  private static void checkMayLeave(Nodes with, Nodes without, int node) {
    List<Integer> left = without.available();
    checkState(
        left.size() >= ShardMap.SEATS,
        "each shard needs three nodes, and only %s that answer would be left; add one first",
        left.size());
    checkState(
        without.zones() >= ShardMap.SEATS || with.zones() < ShardMap.SEATS,
        "it is the last in its zone, so two copies of each shard would share one; add a node there first");
    Map<Integer, Long> promised = new HashMap<>();
    for (Shard shard : with.map().shards()) {
      if (shard.nodes().contains(node)) {
        long bytes = with.bytesToHold(shard);
        Optional<Integer> taker =
            left.stream()
                .filter(other -> !shard.nodes().contains(other))
                .filter(other -> with.hasRoom(other, promised.getOrDefault(other, 0L) + bytes))
                .findFirst();
        checkState(taker.isPresent(), "no other node has disk space for shard %s", shard.number());
        promised.merge(taker.orElseThrow(), bytes, Long::sum);
      }
    }
  }

  /**
   * Takes each node's word on itself, and removes those that have been drained.
   *
   * @param unchangedNanos for how long the map has been as it is
   */
  static ShardMap refresh(Nodes nodes, long unchangedNanos) {
    return nodes
        .map()
        .withMembers(
            nodes.map().members().stream()
                .filter(
                    member ->
                        !member.getDraining() || !isEmpty(nodes, member.getNode(), unchangedNanos))
                .map(member -> asReported(nodes.roll(), member))
                .toList());
  }

  private static Member asReported(Roll roll, Member member) {
    NodeReport report = roll.report(member.getNode());
    return report == null
        ? member
        : report.getSelf().toBuilder().setDraining(member.getDraining()).build();
  }

  private static boolean isEmpty(Nodes nodes, int node, long unchangedNanos) {
    NodeReport report = nodes.roll().report(node);
    return nodes.map().shards().stream()
            .noneMatch(
                shard ->
                    shard.nodes().contains(node)
                        || shard.hasGuest(node)
                        || (shard.move() != null && shard.move().getFrom() == node))
        && (report == null
            ? nodes.roll().silentNanos(node) > ABSENT_NANOS
            : hasLeft(nodes, report, unchangedNanos));
  }

  /** One whose disk has failed may never take the map, or never erase its copies. */
  private static boolean hasLeft(Nodes nodes, NodeReport report, long unchangedNanos) {
    ShardMap map = nodes.map();
    boolean needless =
        report.getCopiesList().stream().noneMatch(copy -> map.expects(copy.getShard()))
            || (unchangedNanos > ERASING_NANOS
                && map.shards().stream().allMatch(shard -> nodes.roll().canSpare(shard, -1)));
    return (unchangedNanos > ABSENT_NANOS && ShardMap.isNewer(map.stamp(), report.getStamp()))
        || (needless && report.getClients() == 0);
  }
}
