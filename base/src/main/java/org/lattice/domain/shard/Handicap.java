package org.lattice.domain.shard;

import static java.util.Comparator.comparing;
import static java.util.Comparator.reverseOrder;

import java.util.Comparator;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.NodeReport;

/**
 * What a node lacks for leading a shard, the gravest first. It only ever counts against another
 * node's, so a lack that all share changes nothing. What a node does not report, it does not lack.
 *
 * @param partedLeaders how many leaders it cannot reach, of the shards that this one deals with
 */
public record Handicap(boolean keyEnded, int relays, long partedLeaders)
    implements Comparable<Handicap> {
  private static final Comparator<Handicap> ORDER =
      comparing(Handicap::keyEnded)
          .thenComparing(Handicap::relays, reverseOrder())
          .thenComparingLong(Handicap::partedLeaders);

  public static Handicap of(ShardMap map, Roll roll, ShardMap.Shard shard, int node) {
    CopyReport seat = roll.seat(node, shard);
    NodeReport report = roll.report(node);
    long parted =
        report == null
            ? 0
            : report.getUnreachedList().stream()
                .map(map::shard)
                .filter(other -> other != null && other.number() != shard.number())
                .filter(other -> shard.keys().hasFollowed() || other.keys().hasFollowed())
                .count();
    return new Handicap(
        seat.getKeyEnded(), seat.hasRelays() ? seat.getRelays() : Integer.MAX_VALUE, parted);
  }

  public boolean isWorseThan(Handicap other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Handicap other) {
    return ORDER.compare(this, other);
  }
}
