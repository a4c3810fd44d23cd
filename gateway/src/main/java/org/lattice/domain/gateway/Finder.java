package org.lattice.domain.gateway;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.Tunnel;
import org.lattice.domain.passage.Tunnels;
import org.lattice.domain.proto.PassageProto.Offer;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;

/**
 * Finds a gateway a copy on another node, for each shard to which it has no sound passage. It asks
 * all of the shard's seats, and takes a follower if one serves. A doubtful passage is left only for
 * one that has answered, so a shard that is slow everywhere costs no resumes. See
 * journal/remote-passages.md.
 */
final class Finder implements Tunnels.Owner {
  private static final long TICK_NANOS = 100 * MILLI;

  /** How long the first offer waits for a better one. */
  private static final long CHOICE_NANOS = 10 * MILLI;

  private static final long DIAL_NANOS = SECOND;

  /** This node's copies are back from a split about as soon as any. */
  private static final long OWN_SPLIT_NANOS = 500 * MILLI;

  /** For so long, a copy that has said that it does not serve is believed. */
  private static final long IDLE_NANOS = SECOND;

  /** A copy that has become the leader is left only after this, since it may hand over again. */
  private static final long LEADER_NANOS = 5 * SECOND;

  // Each gateway brings about a thousand resumes, and all see a better copy at the same moment. So
  // those that could stay leave a leader's copy, or a slow node's, at some time within these.
  private static final int LEAVING_LEADER_MILLIS = 20_000;
  private static final int LEAVING_SLOW_MILLIS = 5000;

  /** Even a cold copy takes so many in a moment. */
  private static final int FEW_SESSIONS = 30;

  // Ticks are counted, so that this thread's own pause is no silence of the others.
  private static final int TICKS_UNTIL_CUT_OFF = 3;
  private static final int TICKS_UNTIL_HOPELESS = 15;

  private final Routes routes;
  private final Loop loop;
  private final Tunnels tunnels;
  private final int address;
  private final Supplier<ShardMap> maps;
  private final Alarm tick;
  private final Alarm soon;
  private final Map<Integer, Search> searches = new TreeMap<>();
  private long ownSplitEndsNanos;
  private int unansweredTicks;
  private int unservedTicks = TICKS_UNTIL_HOPELESS;

  Finder(Routes routes, Siblings mesh, int address, Supplier<ShardMap> maps) {
    this.routes = routes;
    this.loop = routes.gateway().loop();
    this.tunnels = new Tunnels(loop, mesh, Tunnel.Limits.PASSAGE, this);
    this.address = address;
    this.maps = maps;
    this.tick = new Alarm(loop, this::tick);
    this.soon = new Alarm(loop, () -> look(false));
    this.ownSplitEndsNanos = loop.nanos();
  }

  void start() {
    tunnels.listen();
    lookSoon();
  }

  /**
   * With one shard and three nodes, clients are better off at another node than passed on to it.
   * That also keeps tunnels from a sibling of the release before.
   */
  boolean isAtWork() {
    ShardMap map = maps.get();
    return map.shards().size() > 1
        || map.pending() != null
        || map.members().size() > ShardMap.SEATS;
  }

  /** No other node answers. */
  boolean isCutOff() {
    return unansweredTicks >= TICKS_UNTIL_CUT_OFF;
  }

  boolean hasGivenUp() {
    return !routes.isAnySound()
        && (unservedTicks >= TICKS_UNTIL_HOPELESS || (!routes.serves() && isCutOff()));
  }

  /** Whether most copies of each shard without a passage say that they do not serve. */
  boolean lacksOnlyStoppedShards() {
    List<ShardMap.Shard> lacking =
        shards().stream().filter(shard -> routes.toShard(shard.number()) == null).toList();
    return !lacking.isEmpty() && lacking.stream().allMatch(this::isStopped);
  }

  private boolean isStopped(ShardMap.Shard shard) {
    Search search = searches.get(shard.number());
    long idle = search == null ? 0 : otherSeats(shard).stream().filter(search::isIdle).count();
    return 2 * (idle + (hasSeat(shard) ? 1 : 0)) > shard.nodes().size();
  }

  void lookSoon() {
    unservedTicks = routes.isAnySound() ? 0 : unservedTicks;
    soon.within(0);
    tick.within(TICK_NANOS);
  }

  /** For a passage that it has dialed, whose copy has now said that it serves. */
  boolean stillWants(Passage passage) {
    searches.remove(passage.shard());
    return wants(passage.shard(), false);
  }

  void stopped(Passage passage, ToGateway.Stopped.Why why) {
    Search search = searches.get(passage.shard());
    if (search != null && passage.equals(search.dialed)) {
      search.dialed = null;
    }
    if (passage.isLocal() && why == ToGateway.Stopped.Why.SPLITTING) {
      ownSplitEndsNanos = loop.nanos() + OWN_SPLIT_NANOS;
    }
    lookSoon();
  }

  @Override
  public void noted(int from, ByteString note) {
    unansweredTicks = 0;
    Search search = searches.get(Mesh.partOf(from));
    if (search != null) {
      search.offered(from, Stored.parse(Offer.parser(), note.toByteArray()));
    }
  }

  private void tick() {
    tick.after(isAtWork() || !routes.isWhole() ? TICK_NANOS : SECOND);
    routes.useOwnCopies();
    unansweredTicks = searches.isEmpty() ? 0 : unansweredTicks + 1;
    unservedTicks = routes.isAnySound() ? 0 : Math.min(TICKS_UNTIL_HOPELESS, unservedTicks + 1);
    look(true);
    if (unansweredTicks > 1) {
      // One shard's nodes may be down, and this one not cut off at all.
      maps.get().shards().forEach(this::ask);
    }
    if (isCutOff()) {
      routes.gateway().heartbeats().warn();
    }
    routes.lookForMissedNews();
    routes.sendAwayIfHopeless();
  }

  private void look(boolean askAgain) {
    Set<Integer> wanted = new HashSet<>();
    for (ShardMap.Shard shard : isAtWork() ? shards() : List.<ShardMap.Shard>of()) {
      boolean forksHere = hasSeat(shard) && loop.nanos() - ownSplitEndsNanos < 0;
      if (!forksHere && wants(shard.number(), false)) {
        wanted.add(shard.number());
        if (askAgain || !searches.containsKey(shard.number())) {
          searches.computeIfAbsent(shard.number(), Search::new).begin(shard);
        }
      }
    }
    for (Search search : List.copyOf(searches.values())) {
      if (!wanted.contains(search.shard)) {
        search.hangUp();
        searches.remove(search.shard);
      }
    }
  }

  /**
   * The map lists a child last of all, so it is looked for once its parent is seen to have split.
   */
  private List<ShardMap.Shard> shards() {
    ShardMap map = maps.get();
    List<ShardMap.Shard> all = new ArrayList<>(map.shards());
    Split split = map.pending();
    Passage parent = split == null ? null : routes.toShard(split.getParent());
    if (split != null && parent != null && !parent.keys().contains(split.getKey())) {
      all.add(requireNonNull(map.seating(split.getChild())));
    }
    return all;
  }

  /** Whether a copy of the shard that serves, and leads or not, is better than the present one. */
  private boolean wants(int shard, boolean leads) {
    Passage present = routes.toShard(shard);
    if (present == null || !present.isSound(loop.nanos())) {
      return true;
    }
    if (!present.isLocal() && routes.gateway().isSlow(present.node())) {
      return true;
    }
    return !leads && !present.isLocal() && present.leadingNanos() > LEADER_NANOS;
  }

  /** For how long a better copy must have been on offer. */
  private long staggerNanos(int shard) {
    Passage present = routes.toShard(shard);
    if (present == null || !present.isSound(loop.nanos()) || present.isStuck(loop.nanos())) {
      return 0;
    }
    boolean slow = routes.gateway().isSlow(present.node());
    int mostMillis = slow ? LEAVING_SLOW_MILLIS : LEAVING_LEADER_MILLIS;
    return Math.floorMod(Routes.liking(address, shard), mostMillis) * MILLI;
  }

  /** A copy that would keep this gateway's clients waiting replaces only one that has failed. */
  private boolean mayReplace(Passage present, int seat, Offer offer) {
    boolean poor =
        isSlow(seat)
            || routes.gateway().isRobbed(Mesh.nodeOf(seat))
            || (offer.getCold() && present.sessions() > FEW_SESSIONS);
    return present.node() != Mesh.nodeOf(seat) && !(poor && present.isSound(loop.nanos()));
  }

  private boolean isSlow(int seat) {
    return routes.gateway().isSlow(Mesh.nodeOf(seat));
  }

  private boolean hasSeat(ShardMap.Shard shard) {
    return shard.nodes().contains(Mesh.nodeOf(address));
  }

  private List<Integer> otherSeats(ShardMap.Shard shard) {
    return shard.addresses().stream()
        .filter(seat -> Mesh.nodeOf(seat) != Mesh.nodeOf(address))
        .toList();
  }

  private void ask(ShardMap.Shard shard) {
    otherSeats(shard).forEach(seat -> tunnels.note(seat, ByteString.EMPTY));
  }

  /** Asks, chooses among the offers, and dials. It begins again until it is ended. */
  private final class Search {
    private final int shard;
    private final Alarm choice = new Alarm(loop, this::choose);

    /** Whether each copy that serves leads. */
    private final Map<Integer, Boolean> offers = new TreeMap<>();

    /** When each last said that it does not. */
    private final Map<Integer, Long> idleNanos = new TreeMap<>();

    private @Nullable Passage dialed;
    private long dialedNanos;

    // When a better copy was first on offer without a break, and when last.
    private long firstBetterNanos;
    private long lastBetterNanos = loop.nanos() - IDLE_NANOS;

    private int unanswered;

    Search(int shard) {
      this.shard = shard;
    }

    void begin(ShardMap.Shard placed) {
      if (dialed != null && loop.nanos() - dialedNanos > DIAL_NANOS) {
        hangUp();
      }
      unanswered = otherSeats(placed).size();
      ask(placed);
    }

    boolean isIdle(int seat) {
      Long said = idleNanos.get(seat);
      return said != null && loop.nanos() - said < IDLE_NANOS;
    }

    void offered(int from, Offer offer) {
      if (!offer.getServes()) {
        idleNanos.put(from, loop.nanos());
      }
      Passage present = routes.toShard(shard);
      if (dialed == null
          && offer.getServes()
          && (present == null || mayReplace(present, from, offer))
          && !routes.isOutdated(new KeyRange(offer.getFromKey(), offer.getToKey()))) {
        offers.put(from, offer.getLeads());
      }
      choice.within(--unanswered > 0 ? CHOICE_NANOS : 0);
    }

    void hangUp() {
      choice.cancel();
      if (dialed != null) {
        var _ = dialed.abandon();
        dialed = null;
      }
    }

    private void choose() {
      offers.entrySet().stream()
          .filter(offer -> wants(shard, offer.getValue()))
          .min(
              Comparator.comparing((Map.Entry<Integer, Boolean> offer) -> isSlow(offer.getKey()))
                  .thenComparing(Map.Entry::getValue)
                  .thenComparingInt(offer -> Routes.liking(address, offer.getKey())))
          .ifPresent(best -> dialInTurn(best.getKey()));
      offers.clear();
    }

    private void dialInTurn(int seat) {
      long now = loop.nanos();
      firstBetterNanos = now - lastBetterNanos < IDLE_NANOS ? firstBetterNanos : now;
      lastBetterNanos = now;
      if (now - firstBetterNanos >= staggerNanos(shard)) {
        dialed = Passage.through(tunnels.open(seat), routes);
        dialedNanos = now;
      }
    }
  }
}
