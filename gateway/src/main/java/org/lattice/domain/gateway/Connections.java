package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Tally;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Goodbye;

/** A gateway's connections, apart from its standbys, and whose turn it is to be sent elsewhere. */
final class Connections {
  /** A client that has just come, or has just been asked to move, is left in peace. */
  private static final long SETTLED_NANOS = 5 * SECOND;

  private static final long LIST_AGAIN_NANOS = 2 * SECOND;
  private static final long INVITE_AGAIN_NANOS = 60 * SECOND;

  private final Loop loop;
  private final Heartbeats heartbeats;
  private final BackgroundWork background;

  /** Those still to be invited, this time round, to keep a standby. */
  private final Queue<Connection> uninvited = new ArrayDeque<>();

  /** The oldest first. */
  private final LinkedHashSet<Connection> all = new LinkedHashSet<>();

  private final Map<String, AccountUse> accounts = new HashMap<>();
  private final Tally signedIn;
  private long listedNanos;
  private volatile int count;

  Connections(Loop loop, Settings settings, Heartbeats heartbeats) {
    this.signedIn =
        new Tally(loop, settings.commons(), "connections", settings.budget().sessionsOfAccount());
    this.loop = loop;
    this.heartbeats = heartbeats;
    this.background = BackgroundWork.awaited(loop);
    this.listedNanos = loop.nanos();
  }

  /** For any thread. */
  int count() {
    return count;
  }

  List<Connection> all() {
    return List.copyOf(all);
  }

  void add(Connection connection) {
    if (all.add(connection)) {
      count = all.size();
      connection.disturbedNanos = loop.nanos();
      connection.invitableNanos = loop.nanos();
      heartbeats.add(connection);
    }
  }

  void remove(Connection connection) {
    all.remove(connection);
    count = all.size();
    heartbeats.remove(connection);
  }

  /** Null if the account has too many connections, over all of the node's gateways. */
  @Nullable AccountUse signIn(String address) {
    if (!signedIn.take(address)) {
      return null;
    }
    AccountUse account = accounts.computeIfAbsent(address, _ -> new AccountUse(background));
    account.connections++;
    return account;
  }

  void signOut(String address) {
    signedIn.release(address);
    accounts.computeIfPresent(address, (_, account) -> --account.connections == 0 ? null : account);
  }

  /** For those that will not move off a node that is leaving. */
  void sendAway(int clients) {
    all.stream()
        .limit(clients)
        .forEach(
            connection ->
                connection.goodbye(Goodbye.Cause.UNAVAILABLE, "this node is being drained"));
  }

  /** Those who type or watch typing go first if it is {@code urgent}, and otherwise last. */
  void askToMove(int clients, boolean urgent, String url) {
    long now = loop.nanos();
    List<Connection> asked =
        heartbeats
            .byActivity(urgent)
            .filter(connection -> now - connection.disturbedNanos >= SETTLED_NANOS)
            .limit(clients)
            .toList();
    for (Connection connection : asked) {
      connection.disturbedNanos = now;
      connection.send(connection.frameThatNamesANode().setMoveTo(url).build().toByteString());
    }
  }

  /**
   * The clients beyond the {@code quick}, which the siblings could take by handshake, are invited
   * in turn, over and over. An invitation goes with the next frame, and one that has a standby
   * ignores it.
   */
  void inviteStandbys(int clients, long quick, String url) {
    long now = loop.nanos();
    if (uninvited.isEmpty() && now - listedNanos >= LIST_AGAIN_NANOS) {
      listedNanos = now;
      all.stream()
          .limit(Math.max(0, all.size() - quick))
          .filter(connection -> now - connection.invitableNanos >= 0)
          .forEach(uninvited::add);
    }
    for (int left = clients; left > 0 && !uninvited.isEmpty(); left--) {
      Connection connection = uninvited.remove();
      connection.invitableNanos = now + INVITE_AGAIN_NANOS;
      connection.sendWithNext(
          connection.frameThatNamesANode().setStandbyAt(url).build().toByteString());
    }
  }
}
