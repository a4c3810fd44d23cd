package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.domain.budget.Starts;
import org.lattice.domain.passage.HandedBack;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToShard;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Deferred;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ListParticipants;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/**
 * What one client has going with the shards: its opens, its unanswered deltas and its watch on the
 * inbox. Whatever a shard loses, or no shard can take yet, waits here to be {@linkplain #settle
 * settled}.
 */
final class Dealings {
  private static final int MOST_OPEN = 2000;
  private static final int MOST_WAITING_WRITERS = 4096;
  private static final long UNPLACED_OPEN_BYTES = 512;
  private static final int RESEND_MILLIS = 1;
  private static final long SNAPSHOT_PAUSE_NANOS = 200 * MILLI;

  private final Gateway gateway;
  private final Routes routes;
  private final Connection connection;
  private final Starts starts = new Starts();
  private final List<Part> parts = new ArrayList<>(1);
  private final Map<String, Opened> opens = new LinkedHashMap<>(4);

  /** The first delta of each writer that no shard has. It is deferred once one could take it. */
  private final Map<Unanswered.Writer, Long> dropped = new LinkedHashMap<>(0);

  /** The highest rule level that the client knows. */
  int level = Levels.FIRST;

  /** Empty before Hello. */
  private ByteString tokenKey = ByteString.EMPTY;

  /** Whether its token may. Known before any of its messages is handled. */
  boolean seesInbox;

  private boolean watchesInbox;

  /** Null unless its Hello asked for InboxNews. */
  @Nullable Tidings tidings;

  final HandedBack handedBack = new HandedBack();

  private boolean gathering;
  private boolean retrying;

  /** Opens that came while no shard could take them, since all were last placed. */
  private int unplaced;

  Dealings(Gateway gateway, Connection connection) {
    this.gateway = gateway;
    this.routes = gateway.routes();
    this.connection = connection;
  }

  /** It always keeps a session at some shard, so that a revocation ends it. */
  void signIn(ByteString key) {
    tokenKey = key;
    if (!settle()) {
      routes.await(connection);
    }
  }

  void open(Open open, boolean mayWait) {
    String conversation = open.getConversation();
    close(conversation);
    if (!starts.take(gateway.loop().nanos())) {
      connection.goodbye(Goodbye.Cause.UNAVAILABLE, Starts.TOO_FAST);
    } else if (!Names.isConversation(conversation) || open.getVersion() < 0) {
      refuse(conversation, Closed.Cause.NOT_FOUND);
    } else if (opens.size() >= MOST_OPEN) {
      refuse(conversation, Closed.Cause.TOO_MANY);
    } else {
      Opened opened = new Opened(connection, open);
      opens.put(conversation, opened);
      if (!place(opened, mayWait)) {
        countUnplaced(Math.min(unplaced + 1, opens.size()));
        routes.await(connection);
      }
    }
  }

  void close(String conversation) {
    Opened opened = opens.remove(conversation);
    if (opened != null) {
      opened.withdraw();
    }
  }

  void submit(String conversation, Delta delta) {
    var writer = new Unanswered.Writer(conversation, delta.writer().id());
    Passage passage = dropped.containsKey(writer) ? null : routes.to(conversation);
    if (passage != null) {
      Part part = partAt(passage);
      part.unanswered.add(writer, delta.number());
      boolean afterDeferral = handedBack.precedes(conversation, writer.id(), delta.number());
      part.send(new ToShard.Submit(part.number, conversation, delta, afterDeferral));
      Opened opened = opens.get(conversation);
      // It passes none of the copy's limits, and must not overtake another writer's deltas.
      if (opened != null
          && opened.isAdmittedAt(part)
          && !afterDeferral
          && !gathering
          && dropped.isEmpty()
          && part.unanswered.writers() == 1) {
        passage.takeShortcut(conversation, delta, tokenKey);
      }
    } else if (dropped.size() < MOST_WAITING_WRITERS) {
      dropped.merge(writer, delta.number(), Math::min);
      routes.await(connection);
    } else {
      connection.goodbye(Goodbye.Cause.UNAVAILABLE, Routes.NOT_SERVING);
    }
  }

  void move(String conversation, Cursor cursor) {
    Opened opened = opens.get(conversation);
    if (opened != null) {
      opened.move(cursor);
    }
  }

  void listParticipants(ListParticipants asked) {
    Opened opened = opens.get(asked.getConversation());
    if (opened != null && (asked.getAfter().isEmpty() || Names.isAddress(asked.getAfter()))) {
      opened.listParticipants(asked.getAfter());
    }
  }

  void watchInbox(boolean watch) {
    if (watch && !seesInbox) {
      connection.goodbye(Goodbye.Cause.UNAUTHORIZED, "the token may not watch the inbox");
      return;
    }
    watchesInbox = watch;
    if (watch) {
      routes.watches().add(connection);
      if (missesNews()) {
        routes.await(connection);
      }
    } else {
      routes.watches().remove(connection);
    }
  }

  /** The latest {@link ToGateway.Accounts} that its token is known to have outlasted, or -1. */
  long accountsIndex() {
    long index = -1;
    for (Part part : parts) {
      index = part.joined ? Math.max(index, part.passage.accountsIndex()) : index;
    }
    return index;
  }

  /**
   * What {@code work} sends is handled by each shard between other clients' messages. Until then,
   * so many bytes of the account's backlogs count as under way.
   */
  void atLeisure(int backlogBytes, Runnable work) {
    boolean outer = gathering;
    gathering = true;
    work.run();
    gathering = outer;
    if (!outer) {
      List.copyOf(parts).forEach(part -> part.sendGathered(backlogBytes));
    }
  }

  boolean watchesInbox() {
    return watchesInbox;
  }

  boolean isGathering() {
    return gathering;
  }

  /** Null if that viewer has been closed or replaced. */
  @Nullable Opened opened(String conversation, long viewer) {
    Opened opened = opens.get(conversation);
    return opened != null && opened.isViewer(viewer) ? opened : null;
  }

  void forget(Opened opened) {
    opens.remove(opened.conversation());
  }

  void lost(Part part) {
    if (!parts.remove(part)) {
      connection.standBy(false);
      return;
    }
    opens.values().stream().filter(opened -> opened.part() == part).forEach(Opened::displace);
    part.unanswered.mergeInto(dropped);
    if ((connection.isProgram() && !watchesInbox) || !settle()) {
      routes.await(connection);
    }
  }

  /** Gives each shard that serves what it lacks. Returns whether that was everything. */
  boolean settle() {
    if (connection.isClosed()) {
      return true;
    }
    boolean[] placed = {false};
    atLeisure(0, () -> placed[0] = placeAll());
    if (placed[0] && unplaced > 0) {
      countUnplaced(0);
    }
    Passage home = parts.isEmpty() ? routes.home(tokenKey) : null;
    if (home != null) {
      partAt(home);
    }
    deferDropped();
    return placed[0] && !parts.isEmpty() && dropped.isEmpty() && !missesNews();
  }

  /** An open has found no room for its document. */
  void retrySoon() {
    if (!retrying) {
      retrying = true;
      gateway.loop().schedule(SNAPSHOT_PAUSE_NANOS, this::retry);
    }
  }

  /** The connection has ended. */
  void end() {
    routes.watches().remove(connection);
    opens.values().forEach(Opened::displace);
    opens.clear();
    List<Part> left = List.copyOf(parts);
    parts.clear();
    left.forEach(Part::leave);
  }

  private void countUnplaced(int now) {
    unplaced = now;
    connection.input().setWaiting(UNPLACED_OPEN_BYTES * now);
  }

  /** A watcher needs every shard in which anything can change. */
  private boolean missesNews() {
    return watchesInbox && routes.mayMissNews();
  }

  private void retry() {
    retrying = false;
    long promisedBytes = 0;
    for (Opened opened : opens.values()) {
      opened.passCursor();
      int wanted = opened.wantedBytes();
      if (wanted > 0 && connection.reserve(wanted, promisedBytes)) {
        promisedBytes += wanted;
        opened.reserved();
      } else if (wanted > 0) {
        retrySoon();
      }
    }
    if (!settle()) {
      routes.await(connection);
    }
  }

  private boolean placeAll() {
    boolean all = true;
    for (Opened opened : List.copyOf(opens.values())) {
      if (opened.part() == null && opened.wantedBytes() == 0) {
        all &= place(opened, true);
      }
    }
    return all;
  }

  private boolean place(Opened opened, boolean mayWait) {
    Passage passage = routes.to(opened.conversation());
    if (passage != null) {
      opened.placeAt(partAt(passage), gateway.nextNumber(), mayWait);
    }
    return passage != null;
  }

  private void deferDropped() {
    for (var each = dropped.entrySet().iterator(); each.hasNext(); ) {
      var first = each.next();
      if (routes.to(first.getKey().conversation()) != null) {
        Deferred.Builder deferred =
            Deferred.newBuilder()
                .setConversation(first.getKey().conversation())
                .setWriter(first.getKey().id())
                .setNumber(first.getValue())
                .setReason("the server was interrupted")
                .setRetryMs(RESEND_MILLIS);
        handedBack.add(deferred);
        connection.send(ServerMessage.newBuilder().setDeferred(deferred).build());
        each.remove();
      }
    }
  }

  private Part partAt(Passage passage) {
    for (int i = 0; i < parts.size(); i++) {
      if (parts.get(i).passage == passage) {
        return parts.get(i);
      }
    }
    Part part = new Part(gateway, connection, passage);
    parts.add(part);
    passage.send(
        new ToShard.Join(
            part.number, passage.generation(), tokenKey, connection.isProgram(), level));
    return part;
  }

  private void refuse(String conversation, Closed.Cause cause) {
    Closed.Builder closed = Closed.newBuilder().setConversation(conversation).setCause(cause);
    connection.send(ServerMessage.newBuilder().setClosed(closed).build());
  }
}
