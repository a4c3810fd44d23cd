package org.lattice.domain.gateway;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeRangeMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.lattice.domain.inbox.NewsMark;
import org.lattice.domain.inbox.Notice;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/**
 * A gateway's watchers of inboxes. Every shard is given their addresses, and nothing else of them.
 *
 * <p>No news is missed, because the gateway knows how far in each shard's log it has been told, and
 * asks the next copy for the rest. None outruns a revocation, because it is held until a shard at
 * which the watcher has a session has heard of as many changes of accounts as the teller had.
 */
final class InboxWatches {
  private static final long GAP_NANOS = 250 * MILLI;
  private static final long DELAY_NANOS = 400 * MILLI;
  private static final int ADDRESSES_PER_MESSAGE = 1024;
  private static final int MOST_HELD = 1 << 18;

  private final Loop loop;
  private final Batcher batcher;
  private final SetMultimap<String, Connection> watchers = LinkedHashMultimap.create(16, 1);

  // What the shards have yet to be told.
  private final Set<String> added = new LinkedHashSet<>();
  private final Set<String> removed = new LinkedHashSet<>();

  /** By key, how far the watchers have been told. */
  private final RangeMap<Long, NewsMark> told = TreeRangeMap.create();

  /** The exceptions: those added by these, for which no copy has yet looked back. */
  private final Map<Passage, Queue<Asked>> asked = new LinkedHashMap<>();

  /** For each notice, the {@link ToGateway.Accounts} that it waits for. */
  private final Map<Connection, Map<Notice, Long>> held = new LinkedHashMap<>();

  private long serial;
  private int heldCount;

  private record Asked(long serial, NewsMark since) {}

  InboxWatches(Loop loop) {
    this.loop = loop;
    this.batcher = new Batcher(loop, GAP_NANOS, this::tellShards);
  }

  void add(Connection connection) {
    String address = connection.address();
    if (!watchers.containsKey(address) && !removed.remove(address)) {
      added.add(address);
      batcher.request();
    }
    watchers.put(address, connection);
  }

  void remove(Connection connection) {
    String address = connection.address();
    Map<Notice, Long> own = held.remove(connection);
    heldCount -= own == null ? 0 : own.size();
    if (watchers.remove(address, connection)
        && !watchers.containsKey(address)
        && !added.remove(address)) {
      removed.add(address);
      batcher.request();
    }
  }

  List<Connection> all() {
    return List.copyOf(watchers.values());
  }

  void begin(Passage passage) {
    tellShards();
    asked.put(passage, new ArrayDeque<>());
    ask(passage, watchers.keySet(), List.of());
  }

  void end(Passage passage) {
    Queue<Asked> open = asked.remove(passage);
    if (open != null && !open.isEmpty()) {
      told.put(range(passage), open.element().since());
    }
  }

  void heard(Passage passage, ToGateway.Through through) {
    Queue<Asked> open = asked.get(passage);
    if (open != null) {
      tellShards();
      open.removeIf(one -> one.serial() <= through.serial());
      told.put(range(passage), through.mark());
    }
  }

  void heard(ToGateway.News news) {
    for (Connection connection : watchers.get(news.address())) {
      if (connection.dealings().accountsIndex() >= news.accounts()) {
        news.notices().forEach(notice -> tell(connection, notice));
      } else if (heldCount < MOST_HELD) {
        Map<Notice, Long> own = held.computeIfAbsent(connection, _ -> new LinkedHashMap<>(2));
        for (Notice notice : news.notices()) {
          heldCount += own.putIfAbsent(notice, news.accounts()) == null ? 1 : 0;
        }
      } else {
        connection.goodbye(Goodbye.Cause.UNAVAILABLE, "the token cannot be checked now");
      }
    }
  }

  /** Some shard has heard of more changes of accounts. */
  void release() {
    List.copyOf(held.keySet()).forEach(this::release);
  }

  void release(Connection connection) {
    Map<Notice, Long> own = held.get(connection);
    if (own == null) {
      return;
    }
    long index = connection.dealings().accountsIndex();
    for (var each = own.entrySet().iterator(); each.hasNext(); ) {
      var news = each.next();
      if (news.getValue() <= index) {
        tell(connection, news.getKey());
        each.remove();
        heldCount--;
      }
    }
    if (own.isEmpty()) {
      held.remove(connection);
    }
  }

  void hearAgain(Connection connection, String conversation) {
    Tidings tidings = connection.dealings().tidings;
    Notice missed = tidings == null ? null : tidings.hearAgain(conversation);
    if (missed != null) {
      tell(connection, missed);
    }
  }

  private void tell(Connection connection, Notice notice) {
    Tidings tidings = connection.dealings().tidings;
    if (tidings == null) {
      send(connection, ServerMessage.newBuilder().setInboxChanged(notice.conversation()));
    } else if (tidings.takes(notice)) {
      send(connection, ServerMessage.newBuilder().setInboxNews(notice.toNews()));
    }
  }

  private void send(Connection connection, ServerMessage.Builder news) {
    connection.sendBy(loop.nanos() + DELAY_NANOS, ClientFrames.of(news.build()), 1);
  }

  private void tellShards() {
    asked.keySet().forEach(passage -> ask(passage, added, removed));
    added.clear();
    removed.clear();
  }

  private void ask(Passage passage, Collection<String> more, Collection<String> fewer) {
    // A shard's keys were all in one earlier shard, or in several if this copy has yet to split.
    NewsMark since =
        told.subRangeMap(range(passage)).asMapOfRanges().values().stream()
            .min(Comparator.naturalOrder())
            .orElse(NewsMark.UNKNOWN);
    for (List<String> some : Iterables.partition(fewer, ADDRESSES_PER_MESSAGE)) {
      passage.send(new ToShard.Watch(serial, since, List.of(), List.copyOf(some)));
    }
    for (List<String> some : Iterables.partition(more, ADDRESSES_PER_MESSAGE)) {
      requireNonNull(asked.get(passage)).add(new Asked(++serial, since));
      passage.send(new ToShard.Watch(serial, since, List.copyOf(some), List.of()));
    }
  }

  private static Range<Long> range(Passage passage) {
    return Range.closedOpen(passage.keys().from(), passage.keys().to());
  }
}
