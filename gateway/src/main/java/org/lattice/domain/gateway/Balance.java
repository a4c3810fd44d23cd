package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lattice.domain.gateway.Spread.Move;
import org.lattice.domain.proto.LedgerProto.NodeLoad;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * Tells the other nodes how loaded this one is, and asks its clients to move as {@link Spread}
 * decides. Those that stay are invited to keep {@link Standbys}.
 */
public final class Balance {
  private static final long TICK_NANOS = 50 * MILLI;
  private static final int TICKS_PER_REPORT = 5;

  /** While no node has its share of a crowd, they tell each other nothing. */
  private static final long QUIET_TICK_NANOS = SECOND;

  private static final long FRESH_NANOS = 1200 * MILLI;

  /** The {@link Roll} hears from each node only once a second. */
  private static final long FRESH_IN_ROLL_NANOS = 1800 * MILLI;

  /** A draining node asks its clients to move for this long, and then sends the rest away. */
  private static final long DRAIN_NANOS = 60 * SECOND;

  private static final int SENT_AWAY_PER_TICK = 20;

  /** A slow node that is kept from running for this much of the time is emptied in haste. */
  private static final double HARDLY_RUNS_SHARE = 0.7;

  /** A sibling that has been missing this much longer is not just slow. */
  private static final int TICKS_UNTIL_FAILED = 10;

  private static final int CALLS_PER_TICK = 100;
  private static final double HASTY_MOVES_PER_SECOND = 100;

  /** An election, or a sibling's clients coming over, fills a node for a moment. */
  private static final long OVERLOAD_NANOS = 3 * SECOND;

  /** A node counts as busy within half a second, and as idle only over several. */
  private static final double RISE_PER_TICK = 0.1;

  private static final double FALL_PER_TICK = 0.025;

  private final Settings settings;
  private final Loop loop;
  private final List<Gateway> gateways;
  private final Neighbours neighbours;
  private final Consumer<NodeLoad> siblings;
  private final Alarm tick;
  private final Map<Integer, Report> reports = new TreeMap<>();
  private final Map<Integer, Integer> ticksAway = new HashMap<>();
  private final Map<Integer, Intake> intakes = new HashMap<>();
  private NodeList nodes;
  private boolean leading;
  private boolean leaving;
  private long stayingNanos;

  /** It starts high, because a node that has just begun to serve is slow at everything. */
  private double busy = Spread.FULL;

  private long easyNanos;

  private final Map<Integer, Double> owedMoves = new HashMap<>();
  private double owedInvitations;
  private long ticks;
  private long tickedNanos;

  /** Since the tick before. A slow node has few. */
  private long tickNanos;

  private boolean siblingAway;

  private record Report(NodeLoad nodeLoad, long nanos) {}

  /** The root's steers all of the node's gateways. Another shard's has none, and is idle. */
  public Balance(
      Settings settings,
      Loop loop,
      List<Gateway> gateways,
      Neighbours neighbours,
      Consumer<NodeLoad> siblings) {
    this.neighbours = neighbours;
    this.nodes = NodeList.of(settings, List.of());
    this.stayingNanos = loop.nanos();
    this.easyNanos = loop.nanos();
    this.settings = settings;
    this.loop = loop;
    this.gateways = gateways;
    this.siblings = siblings;
    this.tick = new Alarm(loop, this::tick);
    if (!gateways.isEmpty()) {
      loop.execute(this::tick);
    }
  }

  /** Of this node's copy of the root. */
  public void changed(boolean serving, boolean nowLeading) {
    leading = nowLeading;
    if (serving && !gateways.isEmpty()) {
      tick.within(TICK_NANOS);
    }
  }

  /** The node is about to stop. It takes no more clients, and asks its own to move. */
  public void leave() {
    leaving = true;
    tick.within(0);
  }

  /** Adds what other nodes' balances go by, once the map has changed. */
  public NodeReport.Builder describe(NodeReport.Builder report) {
    report.setClients(clients()).setMostClients(settings.budget().mostConnections());
    return serves() ? report.setClientsBusy(busy) : report;
  }

  /** From a sibling of the root, until the map has changed. */
  public void heard(int node, NodeLoad nodeLoad) {
    reports.put(node, new Report(nodeLoad, loop.nanos()));
  }

  private void tick() {
    tickNanos = Math.clamp(loop.nanos() - tickedNanos, 0, QUIET_TICK_NANOS / 2);
    tickedNanos = loop.nanos();
    ShardMap map = neighbours.map();
    follow(NodeList.of(settings, map.members()));
    gatherReports(map);
    watchIntakes();
    int all = clients();
    int most = all;
    for (Report report : reports.values()) {
      all += report.nodeLoad().getClients();
      most = Math.max(most, report.nodeLoad().getClients());
    }
    Set<Integer> slow = nodesThat(neighbours.roll()::isSlow);
    Set<Integer> robbed = nodesThat(neighbours.roll()::isRobbed);
    gateways.forEach(gateway -> gateway.setPoorNodes(slow, robbed));
    boolean draining = leaving || isDraining(settings.node());
    stayingNanos = draining ? stayingNanos : loop.nanos();
    int size = nodes.numbers().size();
    if (!serves() || (!draining && slow.isEmpty() && (long) most * size < settings.crowd())) {
      busy = serves() ? busy + (busiestShare() - busy) / 2 : Spread.FULL;
      easyNanos = loop.nanos();
      setSiblingAway(false);
      ticksAway.clear();
      tick.after(QUIET_TICK_NANOS);
      return;
    }
    NodeLoad own = measure(leading && map.shards().size() == 1);
    if (ticks++ % TICKS_PER_REPORT == 0 && !map.hasChanged()) {
      siblings.accept(own);
    }
    var fit = new TreeMap<Integer, NodeLoad>();
    reports.forEach((node, report) -> fit.put(node, report.nodeLoad()));
    fit.keySet().removeIf(node -> isDraining(node) || slow.contains(node));
    Spread spread = new Spread(own, fit);
    if (draining || slow.contains(settings.node())) {
      drain(draining || hardlyRuns() ? spread.emptying() : spread.easing());
    } else if (all >= settings.crowd()) {
      List<Move> moves =
          spread.settling(
              loop.nanos() - easyNanos > OVERLOAD_NANOS,
              node -> intake(node).isResting(loop.nanos()));
      moves.stream().map(this::paced).forEach(this::move);
      // Two nodes that are left alone, or that take clients in haste, have no time for standbys.
      if (reports.size() > 1 && moves.stream().noneMatch(Balance::isHasty)) {
        invite(List.copyOf(spread.takers().entrySet()));
      }
    }
    setSiblingAway(reports.size() == 1);
    callStandbys();
    tick.after(TICK_NANOS);
  }

  private Set<Integer> nodesThat(Predicate<Integer> are) {
    return nodes.numbers().stream().filter(are).collect(Collectors.toUnmodifiableSet());
  }

  private void follow(NodeList now) {
    if (!now.equals(nodes)) {
      nodes = now;
      gateways.forEach(gateway -> gateway.setNodes(now));
    }
  }

  private void gatherReports(ShardMap map) {
    reports
        .values()
        .removeIf(report -> map.hasChanged() || loop.nanos() - report.nanos() > FRESH_NANOS);
    if (!map.hasChanged()) {
      return;
    }
    Roll roll = neighbours.roll();
    int leader = map.shards().size() == 1 ? roll.leader(map.shards().getFirst()) : -1;
    for (int node : nodes.numbers()) {
      NodeReport report = roll.report(node);
      if (node != settings.node()
          && report != null
          && report.hasClientsBusy()
          && roll.silentNanos(node) < FRESH_IN_ROLL_NANOS) {
        NodeLoad.Builder its =
            NodeLoad.newBuilder()
                .setClients(report.getClients())
                .setBusy(report.getClientsBusy())
                .setMostClients(report.getMostClients());
        heard(node, its.setLeads(node == leader).build());
      }
    }
  }

  private void watchIntakes() {
    Roll roll = neighbours.roll();
    for (int node : nodes.numbers()) {
      NodeReport report = roll.report(node);
      if (report != null) {
        intake(node).heard(report, roll.isRobbed(node), loop.nanos());
      }
    }
  }

  private Intake intake(int node) {
    return intakes.computeIfAbsent(node, _ -> new Intake(loop.nanos()));
  }

  private Move paced(Move move) {
    double perSecond = intake(move.node()).pace(move.perSecond(), loop.nanos());
    return new Move(move.node(), perSecond, move.urgent());
  }

  private boolean serves() {
    return gateways.stream().allMatch(Gateway::serves);
  }

  private boolean isDraining(int node) {
    Member member = neighbours.map().member(node);
    return member != null && member.getDraining();
  }

  public int clients() {
    return gateways.stream().mapToInt(Gateway::clients).sum();
  }

  private void setSiblingAway(boolean away) {
    if (away != siblingAway) {
      siblingAway = away;
      gateways.forEach(gateway -> gateway.post(() -> gateway.heartbeats().setSiblingAway(away)));
    }
  }

  private void callStandbys() {
    // A node that hears from few is more likely cut off itself.
    boolean inMajority =
        2 * (reports.size() + 1) > nodes.numbers().size() && nodes.placeOf(settings.node()) >= 0;
    for (int node : nodes.numbers()) {
      if (!inMajority || node == settings.node() || reports.containsKey(node)) {
        ticksAway.remove(node);
      } else if (ticksAway.merge(node, 1, Integer::sum) > TICKS_UNTIL_FAILED) {
        int each = Math.ceilDiv(CALLS_PER_TICK, gateways.size());
        int place = nodes.placeOf(node);
        String url = nodes.urlOf(settings.node());
        gateways.forEach(gateway -> gateway.post(() -> gateway.standbys().call(place, each, url)));
      }
    }
  }

  private NodeLoad measure(boolean leads) {
    double share = busiestShare();
    busy += (share - busy) * (share > busy ? RISE_PER_TICK : FALL_PER_TICK);
    busy = leaving ? Spread.FULL : busy;
    easyNanos = share > Spread.OVERLOADED ? easyNanos : loop.nanos();
    return NodeLoad.newBuilder()
        .setClients(clients())
        .setMostClients(settings.budget().mostConnections())
        .setBusy(busy)
        .setLeads(leads)
        .build();
  }

  /**
   * A node is as busy as the busiest thread that every client needs. Other threads compete with
   * that for cores, so a fuller machine counts by half.
   *
   * <p>Threads in a healthy domain wait for each other everywhere, so only their processor time
   * counts. By that, a robbed node would seem the idlest. So it goes by the clock, as do those that
   * carry a slow one's work. See journal/several-robbed-nodes.md.
   */
  private double busiestShare() {
    Roll roll = neighbours.roll();
    boolean byTheClock =
        roll.isRobbed(settings.node()) || nodes.numbers().stream().anyMatch(roll::isSlow);
    double share = neighbours.map().shards().size() == 1 ? Gateway.busyShare(loop, byTheClock) : 0;
    for (Gateway gateway : gateways) {
      share = Math.max(share, gateway.busyShare(byTheClock));
    }
    NodeReport own = roll.report(settings.node());
    return own == null ? share : Math.max(share, (share + own.getBusy()) / 2);
  }

  private boolean hardlyRuns() {
    NodeReport own = neighbours.roll().report(settings.node());
    return own != null && own.getStalled() >= HARDLY_RUNS_SHARE;
  }

  /** A node that is only slow sends nobody away. */
  private void drain(List<Move> moves) {
    gateways.forEach(gateway -> gateway.post(gateway.standbys()::dropAll));
    if (loop.nanos() - stayingNanos < DRAIN_NANOS) {
      moves.forEach(this::move);
    } else {
      gateways.forEach(
          gateway -> gateway.post(() -> gateway.connections().sendAway(SENT_AWAY_PER_TICK)));
    }
  }

  private static boolean isHasty(Move move) {
    return move.perSecond() > HASTY_MOVES_PER_SECOND;
  }

  private void move(Move move) {
    double owed = owedMoves.getOrDefault(move.node(), 0.0) + move.perSecond() * tickNanos / SECOND;
    owedMoves.put(move.node(), owed % 1);
    if (owed >= 1) {
      String url = nodes.urlOf(move.node());
      Gateway fullest = Collections.max(gateways, Comparator.comparingInt(Gateway::clients));
      fullest.post(() -> fullest.connections().askToMove((int) owed, move.urgent(), url));
    }
  }

  /** To each sibling in turn, so that they would share this node's clients. */
  private void invite(List<Map.Entry<Integer, NodeLoad>> siblings) {
    Gateway gateway = gateways.get((int) (ticks / Math.max(1, siblings.size()) % gateways.size()));
    long quick = settings.quickClients() * siblings.size() / 2 / gateways.size();
    for (int i = 0; i < siblings.size(); i++) {
      var next = siblings.get((int) ((ticks + i) % siblings.size()));
      owedInvitations +=
          Spread.mostPerSecond(next.getValue()) * TICK_NANOS / SECOND / siblings.size();
      int invitations = (int) owedInvitations;
      String url = nodes.urlOf(next.getKey());
      gateway.post(() -> gateway.connections().inviteStandbys(invitations, quick, url));
      owedInvitations %= 1;
    }
  }
}
