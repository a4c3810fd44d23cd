package org.lattice.domain.placing;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Handicap;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.shard.ShardMap.Shard;

/** What the map and the nodes' reports together say of each node. */
record Nodes(ShardMap map, Roll roll) {
  /** Longer than a reboot, since the node's copies are then made again from nothing. */
  static final long DEAD_NANOS = 600 * SECOND;

  /** A younger process has compiled too little of its code to lead well. */
  private static final long WARM_MILLIS = 30_000;

  /** The others take over a lost node's work well within this. */
  private static final long LOSS_NANOS = 60 * SECOND;

  private static final int BUSY_EDITS_PER_SECOND = 500;
  private static final long SPARE_BYTES = 512 << 20;

  /** Those that may be given copies. */
  List<Integer> available() {
    return map.members().stream().map(Member::getNode).filter(this::isAvailable).toList();
  }

  boolean isAvailable(int node) {
    return roll.report(node) != null && !isLeaving(node) && !roll.isStopping(node);
  }

  boolean mayLead(int node) {
    NodeReport report = roll.report(node);
    return report != null
        && report.getUpMillis() >= WARM_MILLIS
        && !report.getSlow()
        && isAvailable(node);
  }

  Handicap handicap(Shard shard, int node) {
    return Handicap.of(map, roll, shard, node);
  }

  boolean isLeaving(int node) {
    Member member = map.member(node);
    return member == null || member.getDraining() || roll.silentNanos(node) > DEAD_NANOS;
  }

  int cores(int node) {
    NodeReport report = roll.report(node);
    Member member = report == null ? map.member(node) : report.getSelf();
    return member == null ? 1 : Math.max(1, member.getCores());
  }

  /** The share of its cores that it uses. */
  double busy(int node) {
    NodeReport report = roll.report(node);
    return report == null ? 1 : report.getBusy();
  }

  /** The share of the last seconds for which it was kept from running. */
  double stalled(int node) {
    NodeReport report = roll.report(node);
    return report == null ? 1 : report.getStalled();
  }

  /** Whether an interruption would hold up many. */
  boolean areBusy() {
    return map.shards().stream().mapToLong(this::editsPerSecond).sum() >= BUSY_EDITS_PER_SECOND;
  }

  boolean haveJustLostOne() {
    return map.members().stream()
        .map(Member::getNode)
        .anyMatch(node -> roll.report(node) == null && roll.silentNanos(node) < LOSS_NANOS);
  }

  boolean shareZone(int node, int other) {
    return !zone(node).isEmpty() && zone(node).equals(zone(other));
  }

  /** Of its largest copy. */
  long bytes(Shard shard) {
    return shard.nodes().stream()
        .mapToLong(node -> roll.seat(node, shard).getBytes())
        .max()
        .orElse(0);
  }

  int editsPerSecond(Shard shard) {
    return shard.nodes().stream()
        .mapToInt(node -> roll.seat(node, shard).getEditsPerSecond())
        .max()
        .orElse(0);
  }

  /** Whether the node's disk can take that much more. One that does not say is taken to. */
  boolean hasRoom(int node, long bytes) {
    NodeReport report = roll.report(node);
    return report == null || !report.hasFreeBytes() || report.getFreeBytes() >= bytes + SPARE_BYTES;
  }

  /** A compaction may need a copy's size again. */
  long bytesToHold(Shard shard) {
    return 2 * bytes(shard);
  }

  /** Of the nodes that may be given copies. */
  long zones() {
    return available().stream().map(this::zone).filter(zone -> !zone.isEmpty()).distinct().count();
  }

  private String zone(int node) {
    Member member = map.member(node);
    return member == null ? "" : member.getZone();
  }
}
