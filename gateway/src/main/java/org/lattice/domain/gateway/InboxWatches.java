package org.lattice.domain.gateway;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.news.NewsMark;
import org.lattice.domain.news.Notice;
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
 *
 * <p>A client is sent those places as a {@link Bookmark}, with which it carries on at another node.
 */
final class InboxWatches {
  private static final long GAP_NANOS = 250 * MILLI;
  private static final long DELAY_NANOS = 400 * MILLI;
  private static final int ADDRESSES_PER_MESSAGE = 1024;
  private static final int MOST_HELD = 1 << 18;
  private static final long BOOKMARK_GAP_NANOS = 5 * SECOND;

  /** The shards may have forgotten what came after an older one. */
  private static final long OLDEST_BOOKMARK_MILLIS = 40_000;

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

  // Clients that have brought bookmarks: before the shards are asked, and until all have answered.
  private final Map<Bookmark, Return> returning = new LinkedHashMap<>();
  private final Set<Return> returned = new LinkedHashSet<>();

  private long serial;
  private int heldCount;

  /** Many clients are sent one, which makes those that return with it one question. */
  private ByteString bookmark = ByteString.EMPTY;

  private long bookmarkEndsNanos;

  /** If it is for a {@code Return}, the other watchers do not depend on it. */
  private record Asked(long serial, NewsMark since, @Nullable Return purpose) {}

  /** Those with the same bookmark, and the keys for which no copy has yet looked back so far. */
  private static final class Return {
    final Bookmark bookmark;
    final List<Connection> connections = new ArrayList<>(1);
    final RangeSet<Long> owed = TreeRangeSet.create(List.of(Bookmark.ALL_KEYS));

    Return(Bookmark bookmark) {
      this.bookmark = bookmark;
    }
  }

  InboxWatches(Loop loop) {
    this.loop = loop;
    this.batcher = new Batcher(loop, GAP_NANOS, this::tellShards);
    this.bookmarkEndsNanos = loop.nanos();
  }

  /** Null unless it is likely to be cheaper than the lists that the client would load instead. */
  @Nullable Bookmark accept(ByteString bytes) {
    Bookmark brought = Bookmark.parse(bytes);
    if (brought == null || loop.wallMillis() - brought.wallMillis() > OLDEST_BOOKMARK_MILLIS) {
      return null;
    }
    // After a restore, conversations may be gone without any news.
    for (var part : brought.marks().asMapOfRanges().entrySet()) {
      NewsMark own = told.get(part.getKey().lowerEndpoint());
      if (own == null || own.era() != part.getValue().era()) {
        return null;
      }
    }
    return brought;
  }

  /** For a write that goes anyway. */
  void addBookmark(Connection connection, long now) {
    if (requireNonNull(connection.dealings().tidings).isBehind || held.containsKey(connection)) {
      return;
    }
    if (now - bookmarkEndsNanos >= 0) {
      bookmarkEndsNanos = now + SECOND;
      RangeMap<Long, NewsMark> sure = TreeRangeMap.create();
      sure.putAll(told);
      asked.forEach((passage, open) -> fallBack(sure, passage, open));
      ByteString mark = new Bookmark(loop.wallMillis(), sure).encode();
      bookmark =
          mark.isEmpty()
              ? mark
              : ClientFrames.of(ServerMessage.newBuilder().setNewsMark(mark).build());
    }
    connection.bookmarkDueNanos = now + BOOKMARK_GAP_NANOS;
    connection.sendWithNext(bookmark);
  }

  void add(Connection connection) {
    String address = connection.address();
    if (!watchers.containsKey(address) && !removed.remove(address)) {
      added.add(address);
      batcher.request();
    }
    watchers.put(address, connection);
    Tidings tidings = connection.dealings().tidings;
    connection.takesBookmarks = tidings != null;
    connection.bookmarkDueNanos = loop.nanos();
    if (tidings != null && tidings.bookmark != null) {
      returning.computeIfAbsent(tidings.bookmark, Return::new).connections.add(connection);
      tidings.bookmark = null;
      tidings.isBehind = true;
      batcher.request();
    }
  }

  void remove(Connection connection) {
    String address = connection.address();
    connection.takesBookmarks = false;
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
    returned.forEach(those -> lookBack(passage, those));
  }

  void end(Passage passage) {
    Queue<Asked> open = asked.remove(passage);
    if (open != null) {
      fallBack(told, passage, open);
    }
  }

  /** To the place from which the latest watchers have yet to be told. */
  private static void fallBack(RangeMap<Long, NewsMark> marks, Passage passage, Queue<Asked> open) {
    open.stream()
        .filter(one -> one.purpose() == null)
        .findFirst()
        .ifPresent(first -> marks.put(range(passage), first.since()));
  }

  void heard(Passage passage, ToGateway.Through through) {
    Queue<Asked> open = asked.get(passage);
    if (open != null) {
      tellShards();
      while (!open.isEmpty() && open.element().serial() <= through.serial()) {
        Return those = open.remove().purpose();
        if (those != null) {
          those.owed.remove(range(passage));
          if (those.owed.isEmpty() && returned.remove(those)) {
            those.connections.forEach(
                one -> requireNonNull(one.dealings().tidings).isBehind = false);
          }
        }
      }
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
    if (!returning.isEmpty()) {
      returned.removeIf(those -> those.connections.stream().allMatch(Connection::isClosed));
      returned.addAll(returning.values());
      for (Return those : returning.values()) {
        asked.keySet().forEach(passage -> lookBack(passage, those));
      }
      returning.clear();
    }
  }

  /** The shard watches them already, so they are taken off and put on again. */
  private void lookBack(Passage passage, Return those) {
    List<String> addresses =
        those.connections.stream()
            .map(Connection::address)
            .filter(watchers::containsKey)
            .distinct()
            .toList();
    if (addresses.isEmpty() || !those.owed.intersects(range(passage))) {
      return;
    }
    NewsMark since = least(those.bookmark.marks(), passage);
    for (List<String> some : Lists.partition(addresses, ADDRESSES_PER_MESSAGE)) {
      passage.send(new ToShard.Watch(++serial, since, List.copyOf(some), List.copyOf(some)));
    }
    requireNonNull(asked.get(passage)).add(new Asked(serial, since, those));
  }

  /** A shard's keys were all in one earlier shard, or in several if this copy has yet to split. */
  private static NewsMark least(RangeMap<Long, NewsMark> marks, Passage passage) {
    return marks.subRangeMap(range(passage)).asMapOfRanges().values().stream()
        .min(Comparator.naturalOrder())
        .orElse(NewsMark.UNKNOWN);
  }

  private void ask(Passage passage, Collection<String> more, Collection<String> fewer) {
    NewsMark since = least(told, passage);
    for (List<String> some : Iterables.partition(fewer, ADDRESSES_PER_MESSAGE)) {
      passage.send(new ToShard.Watch(serial, since, List.of(), List.copyOf(some)));
    }
    for (List<String> some : Iterables.partition(more, ADDRESSES_PER_MESSAGE)) {
      requireNonNull(asked.get(passage)).add(new Asked(++serial, since, null));
      passage.send(new ToShard.Watch(serial, since, List.copyOf(some), List.of()));
    }
  }

  private static Range<Long> range(Passage passage) {
    return Range.closedOpen(passage.keys().from(), passage.keys().to());
  }
}
