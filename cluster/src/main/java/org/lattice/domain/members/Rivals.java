package org.lattice.domain.members;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Loop;

/**
 * The nodes that go by a map of another origin than this one's, and when they are right. Neither a
 * count of restores nor a clock says which origin is the later. But every setup and restore takes
 * the three founders, so their word does. Used on the root's loop.
 */
final class Rivals {
  private static final long ALONE_NANOS = 3 * SECOND;

  private final int self;
  private final OwnMap own;
  private final Roll kin;
  private final Roll others;

  Rivals(Loop loop, int self, OwnMap own, Roll kin) {
    this.self = self;
    this.own = own;
    this.kin = kin;
    this.others = new Roll(loop);
  }

  /** Null unless that node is one, and has lately been heard. */
  @Nullable NodeReport report(int node) {
    NodeReport report = others.report(node);
    return report == null || own.isKin(report.getStamp()) ? null : report;
  }

  /** By an old disk's map, a founder may hear too few of the root's seats to be repaired. */
  void heard(int node, NodeReport report) {
    others.heard(node, report);
    if (report.hasMap() && !own.isKin(report.getStamp())) {
      ShardMap told = new ShardMap(report.getMap());
      if (!kin.hasServingRoot(own.get())
          && (self < ShardMap.SEATS
              ? prevails(told)
              : listsThisNode(report) && isAlone() && serves(told))) {
        own.overrule(told);
      }
    }
  }

  /** Its number may be another machine's there. */
  boolean listsThisNode(NodeReport report) {
    return report.getMap().getMembersList().stream()
        .anyMatch(member -> member.getNode() == self && own.isConfigured(member));
  }

  /** Several added nodes that agree may be the ones with the right disks. */
  private boolean isAlone() {
    return own.get().members().stream()
            .filter(member -> member.getNode() != self)
            .mapToLong(member -> kin.silentNanos(member.getNode()))
            .min()
            .orElse(ALONE_NANOS)
        >= ALONE_NANOS;
  }

  /** Both other founders go by it, or it {@link #serves}. */
  private boolean prevails(ShardMap told) {
    long origin = told.stamp().getOrigin();
    return origins(own.get()).equals(List.of(origin, origin)) || serves(told);
  }

  /** Its root serves, and such founders as it has agree. */
  private boolean serves(ShardMap told) {
    List<Long> heard = origins(told);
    return others.hasServingRoot(told)
        && heard.stream().allMatch(its -> its == told.stamp().getOrigin())
        && (!heard.isEmpty() || otherFounders(told).findAny().isEmpty());
  }

  /** Those of the map's other founders, but for any that are absent or empty. */
  private List<Long> origins(ShardMap map) {
    return otherFounders(map).mapToObj(others::origin).filter(origin -> origin != 0).toList();
  }

  private IntStream otherFounders(ShardMap map) {
    return IntStream.range(0, ShardMap.SEATS)
        .filter(node -> node != self && map.member(node) != null);
  }
}
