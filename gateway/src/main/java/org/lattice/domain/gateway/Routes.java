package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.passage.ToGateway.Stopped;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Goodbye;

/**
 * The passage that is in use for each key, by what the copies themselves say, and the clients that
 * wait for one. They are sent away once another node may be quicker.
 *
 * <p>A key has one passage at a time, so a writer's deltas never race each other to the leader.
 */
final class Routes {
  static final String NOT_SERVING = "this node is not serving";

  private static final long PATIENCE_NANOS = SECOND;

  /** For a shard that every node is likely to lack: it splits, or none of its copies serves. */
  private static final long LONG_PATIENCE_NANOS = 5 * SECOND;

  /** Each comes back at some node, so they are sent away no faster than that is cheap. */
  private static final int MOST_SENT_AWAY_PER_LOOK = 10;

  /** This node's own copy is turned to again once it has been sound for so long. */
  private static final long RETURN_NANOS = 3 * SECOND;

  private static final long LOOK_NANOS = 100 * MILLI;

  private final Gateway gateway;
  private final Settings settings;
  private final Loop loop;
  private final Alarm look;
  private final InboxWatches watches;

  /** In order of their keys. */
  private final List<Passage> used = new ArrayList<>();

  /** To this node's copies that serve, while others are used in their place. */
  private final Set<Passage> spare = new LinkedHashSet<>();

  /** Since when each has waited. */
  private final Map<Connection, Long> waiting = new LinkedHashMap<>();

  /** Messages that must not reach a shard from inside its own call. */
  private final Queue<Runnable> unsent = new ArrayDeque<>();

  /** Null if the gateway is only for one shard's programs. */
  private @Nullable Finder finder;

  /** By shard. */
  private volatile Map<Integer, Integer> otherNodes = Map.of();

  private volatile boolean serves;
  private boolean whole;
  private boolean mayMissNews;
  private long splitEndsNanos;
  private int receiving;

  Routes(Gateway gateway, Settings settings, Loop loop) {
    this.gateway = gateway;
    this.settings = settings;
    this.loop = loop;
    this.look = new Alarm(loop, this::lookAtTheWaiting);
    this.watches = new InboxWatches(loop);
    this.splitEndsNanos = loop.nanos();
  }

  void setFinder(Finder other) {
    finder = other;
  }

  Gateway gateway() {
    return gateway;
  }

  InboxWatches watches() {
    return watches;
  }

  /**
   * Where a token is checked, if its connection needs no shard in particular. All have the
   * accounts.
   */
  @Nullable Passage home(ByteString tokenKey) {
    long now = loop.nanos();
    int account = Tokens.name(tokenKey).hashCode();
    return used.stream()
        .filter(passage -> !passage.isFull())
        .max(
            Comparator.comparing((Passage passage) -> passage.isSound(now))
                .thenComparing(Passage::isLocal)
                .thenComparingInt(passage -> liking(account, passage.shard())))
        .orElse(null);
  }

  /** As if drawn for each pair, so that those who take what they like best spread evenly. */
  static int liking(int chooser, int choice) {
    return Hashing.murmur3_32_fixed(chooser).hashInt(choice).asInt();
  }

  /** Null while there is none, or it is full. */
  @Nullable Passage to(String conversation) {
    long key = ShardKey.of(conversation, settings.domain());
    for (int i = 0; i < used.size(); i++) {
      Passage passage = used.get(i);
      if (passage.keys().contains(key)) {
        return passage.isFull() ? null : passage;
      }
    }
    return null;
  }

  @Nullable Passage toShard(int shard) {
    return used.stream().filter(passage -> passage.shard() == shard).findAny().orElse(null);
  }

  /** For any thread. */
  OptionalInt otherNodeOf(int shard) {
    Integer node = otherNodes.get(shard);
    return node == null ? OptionalInt.empty() : OptionalInt.of(node);
  }

  /** Whether every key has a passage. */
  boolean isWhole() {
    return whole;
  }

  /** Whether some shard without a passage may be serving other nodes. */
  boolean mayMissNews() {
    return mayMissNews;
  }

  void lookForMissedNews() {
    boolean before = mayMissNews;
    mayMissNews = !whole && (finder == null || !finder.lacksOnlyStoppedShards());
    if (mayMissNews && !before) {
      watches.all().forEach(this::await);
    }
  }

  /** Whether a copy with these keys has yet to apply a split whose child is in use. */
  boolean isOutdated(KeyRange keys) {
    return used.stream().anyMatch(passage -> keys.canSplitAt(passage.keys().from()));
  }

  /** Nothing serves here, and nothing is about to. */
  boolean isHopeless() {
    return !isSplitting()
        && ((finder != null && finder.isAtWork()) ? finder.hasGivenUp() : used.isEmpty());
  }

  boolean isAllStuck() {
    long now = loop.nanos();
    return !used.isEmpty() && used.stream().allMatch(passage -> passage.isStuck(now));
  }

  boolean isAnySound() {
    long now = loop.nanos();
    return used.stream().anyMatch(passage -> passage.isSound(now));
  }

  /** For any thread. */
  boolean serves() {
    return serves;
  }

  /** Its copy serves. */
  void started(Passage passage) {
    if (passage.isLocal()) {
      spare.add(passage);
      useOwnCopies();
    } else if (finder != null && finder.stillWants(passage) && !isOutdated(passage.keys())) {
      use(passage);
    } else {
      var _ = passage.abandon();
    }
    findSoon();
  }

  void useOwnCopies() {
    long now = loop.nanos();
    for (Passage own : List.copyOf(spare)) {
      Passage present = toShard(own.shard());
      if (!isOutdated(own.keys())
          && (present == null
              || own.soundNanos(now) >= RETURN_NANOS
              || (own.isSound(now) && !present.isSound(now)))) {
        use(own);
      }
    }
  }

  /** One that has already stopped may yet go into repair. */
  void stopped(Passage passage, Stopped.Why why) {
    List<Part> lost = drop(passage);
    spare.remove(passage);
    changed();
    if (why == Stopped.Why.SPLITTING && !whole) {
      splitEndsNanos = loop.nanos() + LONG_PATIENCE_NANOS;
    }
    if (finder != null) {
      finder.stopped(passage, why);
    }
    lost.forEach(Part::lost);
    sendAwayIfHopeless();
    if (why == Stopped.Why.REPAIRING && !reachesOut()) {
      List.copyOf(waiting.keySet()).forEach(Routes::sendAway);
    }
  }

  /** Some copy may soon stop serving. */
  void doubted() {
    if (reachesOut()) {
      findSoon();
    } else {
      gateway.heartbeats().warn();
    }
  }

  void sendAwayIfHopeless() {
    if (isHopeless()) {
      gateway.standbys().dropAll();
      gateway.connections().all().forEach(Routes::sendAway);
    }
  }

  /** It needs a shard that cannot take it. A program's call is simply made again. */
  void await(Connection connection) {
    if (connection.isProgram() && !connection.dealings().watchesInbox()) {
      sendAway(connection);
    } else if (!connection.isClosed()) {
      waiting.putIfAbsent(connection, loop.nanos());
      look.within(LOOK_NANOS);
    }
  }

  void forget(Connection connection) {
    waiting.remove(connection);
  }

  /** Brackets the handling of a shard's message. */
  void beginReceiving() {
    receiving++;
  }

  void endReceiving() {
    receiving--;
  }

  /** Whether a message can be sent at once. Otherwise it must go {@link #afterwards}. */
  boolean isClear() {
    return receiving == 0 && unsent.isEmpty();
  }

  void afterwards(Runnable send) {
    unsent.add(send);
    if (unsent.size() == 1) {
      loop.execute(this::sendUnsent);
    }
  }

  private void sendUnsent() {
    while (!unsent.isEmpty()) {
      unsent.element().run();
      unsent.remove();
    }
  }

  /** In place of any that has some of its keys. */
  private void use(Passage passage) {
    List<Part> lost = new ArrayList<>();
    for (Passage old : List.copyOf(used)) {
      if (old.keys().contains(passage.keys().from())) {
        lost.addAll(drop(old));
        if (old.isLocal()) {
          old.send(new ToShard.Reset());
          spare.add(old);
        }
      }
    }
    spare.remove(passage);
    used.add(passage);
    used.sort(Comparator.comparingLong(each -> each.keys().from()));
    changed();
    // The answer to Reset says where the copy is now, so it must not come before the watch is
    // asked.
    beginReceiving();
    passage.send(new ToShard.Reset());
    watches.begin(passage);
    endReceiving();
    lost.forEach(Part::lost);
    settleTheWaiting();
  }

  private List<Part> drop(Passage passage) {
    used.remove(passage);
    watches.end(passage);
    return passage.abandon();
  }

  private void changed() {
    long covered = 0;
    for (Passage passage : used) {
      covered = passage.keys().from() == covered ? passage.keys().to() : covered;
    }
    serves = !used.isEmpty();
    whole = covered == ShardKey.END;
    otherNodes =
        used.stream()
            .filter(passage -> !passage.isLocal())
            .collect(Collectors.toMap(Passage::shard, Passage::node));
    if (whole) {
      splitEndsNanos = loop.nanos();
    }
    lookForMissedNews();
  }

  private void findSoon() {
    if (finder != null) {
      finder.lookSoon();
    }
  }

  private boolean reachesOut() {
    return finder != null && finder.isAtWork() && !finder.isCutOff();
  }

  private boolean isSplitting() {
    return loop.nanos() - splitEndsNanos < 0;
  }

  private void settleTheWaiting() {
    for (Connection connection : List.copyOf(waiting.keySet())) {
      if (connection.dealings().settle()) {
        waiting.remove(connection);
      }
    }
  }

  /** With every key served, they wait only for room, which no other node has more of. */
  private void lookAtTheWaiting() {
    settleTheWaiting();
    if (!whole && !isSplitting()) {
      long tiredSince = loop.nanos() - (reachesOut() ? LONG_PATIENCE_NANOS : PATIENCE_NANOS);
      waiting.entrySet().stream()
          .filter(since -> since.getValue() - tiredSince <= 0)
          .limit(reachesOut() ? MOST_SENT_AWAY_PER_LOOK : Long.MAX_VALUE)
          .forEach(since -> sendAway(since.getKey()));
    }
    if (!waiting.isEmpty()) {
      look.within(LOOK_NANOS);
    }
  }

  private static void sendAway(Connection connection) {
    connection.goodbye(Goodbye.Cause.UNAVAILABLE, NOT_SERVING);
  }
}
