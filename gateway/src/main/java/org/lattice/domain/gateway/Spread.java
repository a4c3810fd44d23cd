package org.lattice.domain.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.lattice.domain.proto.LedgerProto.NodeLoad;

/**
 * Decides which of a node's clients should be elsewhere. A move costs a handshake and a resume, so
 * clients stay unless this node must be emptied, is overloaded or nearly full, or the spread is far
 * from even. See journal/clients-that-stay.md.
 *
 * <p>Evening out never takes a node as far as being overloaded or nearly full, so no move undoes
 * another.
 */
final class Spread {
  /** More than the whole thread, because a busy node still has room: its writes carry more each. */
  static final double FULL = 1.35;

  /** Past this share of its thread a node is overloaded, and under the next it is at ease. */
  static final double OVERLOADED = 0.75;

  private static final double AT_EASE = 0.6;

  /** Smaller differences in how busy nodes are count as noise. */
  private static final double MUCH_BUSIER = 0.2;

  private static final double BUSIER = 0.05;

  /** Every keystroke waits for the leader of a single shard, so it counts as this much busier. */
  private static final double LEADING = 0.15;

  /** Of the most clients that a node can have. */
  private static final double NEARLY_FULL = 0.9;

  private static final double ROOMY = 0.8;

  /** A node that must be emptied fills the others further, or it would keep its clients. */
  private static final double ROOMY_IN_NEED = 0.88;

  /** Within this fraction of its share, a node has neither too many nor too few. */
  private static final double UNEVEN = 0.15;

  /** The part of a surplus that moves in a second. */
  private static final double QUICKLY = 0.2;

  private static final double SLOWLY = 0.07;

  /** To a node that is idle, from all others together. */
  private static final double MOST_MOVES_PER_SECOND = 350;

  private static final double LEAST_EASING_PER_SECOND = 150;

  /** Even an overloaded node counts as having this much, for when all are. */
  private static final double LEAST_ROOM = 0.02;

  /** An {@code urgent} one takes those who type or watch typing first, and any other the idle. */
  record Move(int node, double perSecond, boolean urgent) {}

  private final NodeLoad own;
  private final Map<Integer, NodeLoad> takers;
  private final Map<Integer, NodeLoad> takersInNeed;
  private final List<NodeLoad> all;
  private final boolean oneLeads;
  private final boolean sparesLeader;
  private final double meanClients;

  /** {@code siblings} are those that serve, and are neither draining nor slow. */
  Spread(NodeLoad own, Map<Integer, NodeLoad> siblings) {
    this.own = own;
    this.takers = Maps.filterValues(siblings, load -> fill(load) < ROOMY);
    this.takersInNeed = Maps.filterValues(siblings, load -> fill(load) < ROOMY_IN_NEED);
    this.all = new ArrayList<>(siblings.values());
    all.add(own);
    this.oneLeads = all.stream().filter(NodeLoad::getLeads).count() == 1;
    this.sparesLeader = oneLeads && all.size() > 2;
    this.meanClients =
        (double) all.stream().mapToInt(NodeLoad::getClients).sum()
            / (all.size() - (sparesLeader ? 1 : 0));
  }

  /** The siblings that have room for more sockets. */
  Map<Integer, NodeLoad> takers() {
    return takers;
  }

  /** All of them, as fast as the others can take them. */
  List<Move> emptying() {
    // Or the first taker would get all of a few.
    double part = 1 + (double) own.getClients() / Math.max(1, takersInNeed.size());
    return takersInNeed.entrySet().stream()
        .map(to -> new Move(to.getKey(), Math.min(part, mostPerSecond(to.getValue())), true))
        .toList();
  }

  /**
   * For a node that still does a good part of its work. Each move takes from the time that it
   * lacks, and the first to go, who are the busy ones, relieve it most. Each taker gets as many as
   * it has room, since some have just been given this node's leaderships, and others are robbed
   * too.
   */
  List<Move> easing() {
    double perSecond = Math.max(LEAST_EASING_PER_SECOND, SLOWLY * own.getClients());
    double rooms = takersInNeed.keySet().stream().mapToDouble(this::room).sum();
    return emptying().stream()
        .map(
            move ->
                new Move(
                    move.node(),
                    Math.min(perSecond * room(move.node()) / rooms, move.perSecond()),
                    true))
        .toList();
  }

  private double room(int taker) {
    return Math.max(LEAST_ROOM, OVERLOADED - requireNonNull(takersInNeed.get(taker)).getBusy());
  }

  /**
   * {@code overloaded} is whether this node has been so for longer than a failover takes. A {@code
   * resting} sibling is given only what relieves this node.
   */
  List<Move> settling(boolean overloaded, IntPredicate resting) {
    var moves = new ArrayList<Move>();
    takers.forEach(
        (node, to) -> {
          double relief = Math.max(overloaded ? forLoad(to) : 0, forRoom(to));
          double evening = resting.test(node) ? 0 : forEvenness(to);
          double perSecond = Math.min(Math.max(relief, evening), mostPerSecond(to));
          if (perSecond > 0) {
            moves.add(new Move(node, perSecond, relief > 0 || isSpared(own)));
          }
        });
    return moves;
  }

  static double mostPerSecond(NodeLoad to) {
    return MOST_MOVES_PER_SECOND * Math.clamp(FULL - to.getBusy(), 0, 1);
  }

  private double forLoad(NodeLoad to) {
    double gap = busy(own) - busy(to);
    long givers = all.stream().filter(load -> load.getBusy() > OVERLOADED).count();
    double perSecond = Math.min(QUICKLY * gap * own.getClients(), mostPerSecond(to));
    return gap > MUCH_BUSIER ? perSecond / Math.max(givers, takers.size()) : 0;
  }

  private double forRoom(NodeLoad to) {
    double surplus = own.getClients() - NEARLY_FULL * mostClients(own);
    return surplus > 0 ? Math.min(QUICKLY * surplus, mostPerSecond(to) / 2) : 0;
  }

  /** Those that have a surplus make up each one's lack together, in proportion. */
  private double forEvenness(NodeLoad to) {
    double lack = -surplus(to);
    boolean uneven = surplus(own) > UNEVEN * share(own) || lack > UNEVEN * share(to);
    boolean able = to.getBusy() < AT_EASE || busy(to) < busy(own) + BUSIER;
    if (surplus(own) <= 0 || lack <= 0 || !uneven || !able) {
      return 0;
    }
    double surpluses = all.stream().mapToDouble(load -> Math.max(0, surplus(load))).sum();
    double perSecond = Math.min((isSpared(own) ? QUICKLY : SLOWLY) * lack, mostPerSecond(to));
    return perSecond * surplus(own) / surpluses;
  }

  private double surplus(NodeLoad load) {
    return load.getClients() - share(load);
  }

  private double share(NodeLoad load) {
    return isSpared(load) ? 0 : meanClients;
  }

  private double busy(NodeLoad load) {
    return load.getBusy() + (oneLeads && load.getLeads() ? LEADING : 0);
  }

  /** If it fails, its successor then has enough to do without its clients. */
  private boolean isSpared(NodeLoad load) {
    return sparesLeader && load.getLeads();
  }

  private double fill(NodeLoad load) {
    return (double) load.getClients() / mostClients(load);
  }

  /** Release 0.5.0 does not say, and is taken to be like this node. */
  private int mostClients(NodeLoad load) {
    return load.getMostClients() > 0 ? load.getMostClients() : own.getMostClients();
  }
}
