package org.lattice.domain.members;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;
import org.lattice.replication.copy.Rebuild;

/**
 * Tells every other node how this one stands, and gives the map to any that lacks it. That needs no
 * leader, so the root's own seats learn of each other too. Used on the root's loop.
 */
public final class Gossip implements Siblings.Receiver {
  /** In the {@link Mesh}. */
  public static final int PART = 99_999;

  private final int self;
  private final Siblings mesh;
  private final OwnMap own;
  private final Roll roll;
  private final Fence fence;
  private final Rivals rivals;
  private final Supplier<NodeReport.Builder> reports;
  private final BooleanSupplier upgraded;
  private final Alarm next;

  /**
   * It is silent while the map is the first one, unless no sibling can run release 0.3.0, or this
   * node is empty.
   */
  public Gossip(
      Loop loop,
      int self,
      Siblings mesh,
      OwnMap own,
      Roll roll,
      Fence fence,
      Supplier<NodeReport.Builder> reports,
      BooleanSupplier upgraded) {
    this.self = self;
    this.mesh = mesh;
    this.own = own;
    this.roll = roll;
    this.fence = fence;
    this.rivals = new Rivals(loop, self, own, roll);
    this.reports = reports;
    this.upgraded = upgraded;
    this.next = new Alarm(loop, this::tellAll);
  }

  public void start() {
    mesh.listen(this);
    tellSoon();
  }

  public void tellSoon() {
    next.within(0);
  }

  @Override
  public void receive(int address, byte[] message) {
    int node = Mesh.nodeOf(address);
    NodeReport report = Stored.parse(NodeReport.parser(), message);
    if (fence.hasOutlivedRestore()) {
      return;
    }
    if (report.hasMap() && !isOfAnotherMuster(report)) {
      own.fromNode(new ShardMap(report.getMap()));
    }
    rivals.heard(node, report);
    fence.heard(node, report, rivals.listsThisNode(report));
    boolean kin = own.isKin(report.getStamp());
    // Nothing else is sent to a node that this one's map lacks, by a restore or an old disk.
    boolean behind =
        kin && ShardMap.isNewer(report.getStamp(), own.get().stamp()) && !report.hasMap();
    if (report.getAsks()
        || (behind && own.get().member(node) == null)
        || (!kin && self < ShardMap.SEATS && node >= ShardMap.SEATS)) {
      tell(node, ownReport(), report, !kin && own.get().member(node) != null);
    }
    if (!kin) {
      roll.disconnected(node);
      return;
    }
    if (report.getRooted()) {
      own.vouchedFor(report.getStamp().getOrigin());
    }
    if (own.get().member(node) != null) {
      roll.heard(node, report.toBuilder().clearMap().build());
    } else if (lacksMap(report) && node < ShardMap.SEATS + own.get().row().getAdded()) {
      tell(node, ownReport(), report, true); // It has been removed.
    }
  }

  @Override
  public void disconnected(int address) {
    roll.disconnected(Mesh.nodeOf(address));
  }

  private void tellAll() {
    next.after(fence.lacksLease() ? SECOND / 4 : SECOND);
    NodeReport report = ownReport().toBuilder().setAsks(fence.lacksLease()).build();
    roll.heard(self, report);
    if (fence.hasOutlivedRestore()) {
      return;
    }
    fence.asking();
    if (roll.seat(self, own.get().holding(0)).getReady()) {
      own.rootServes();
    }
    if (Rebuild.isDescribedBy(roll.seat(self, own.get().holding(0)).getState())) {
      own.stopAwaitingRoot();
    }
    boolean mapped = own.get().hasChanged();
    // Nobody speaks first to a node that was removed. Emptied, it would offer the seat that it had.
    boolean unclaimed = own.get().stamp().getOrigin() == 0;
    for (Member member : own.get().members()) {
      NodeReport rival = rivals.report(member.getNode());
      if (rival != null) {
        tell(member.getNode(), report, rival, true);
      } else if (member.getNode() != self && (mapped || unclaimed || upgraded.getAsBoolean())) {
        NodeReport its = roll.report(member.getNode());
        tell(member.getNode(), report, its, mapped && (its == null || lacksMap(its)));
      }
    }
    if (self >= ShardMap.SEATS) {
      own.formerFounders().forEach(founder -> tell(founder.getNode(), report, null, false));
    }
  }

  /** A root that serves hears of any true one from its own log. */
  private boolean isOfAnotherMuster(NodeReport report) {
    long mustered = own.get().stamp().getMusteredMs();
    return mustered != 0
        && mustered != report.getStamp().getMusteredMs()
        && roll.seat(self, own.get().holding(0)).getReady();
  }

  private boolean lacksMap(NodeReport report) {
    return ShardMap.isNewer(own.get().stamp(), report.getStamp());
  }

  private NodeReport ownReport() {
    return reports
        .get()
        .setStamp(own.get().stamp())
        .setNewestFormat(Stored.FORMAT)
        .setSentNanos(fence.nanos())
        .setRooted(own.isRooted())
        .build();
  }

  /** {@code its} is that node's last report. */
  private void tell(int node, NodeReport report, @Nullable NodeReport its, boolean withMap) {
    NodeReport.Builder told = report.toBuilder();
    if (its != null) {
      told.setEchoNanos(its.getSentNanos());
    }
    boolean mayBeEmpty = its == null || its.getStamp().getOrigin() == 0;
    if (withMap
        && (!mayBeEmpty || fence.mayGiveMapToEmptyNode(node, roll.hasServingRoot(own.get())))) {
      told.setMap(own.get().row());
    }
    mesh.send(Mesh.address(node, PART), told.build().toByteArray());
  }
}
