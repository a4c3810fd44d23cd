package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.inbox.Inboxes;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Tokens;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Welcome;

/** This node's clients: who may connect, and who must leave. */
public final class Sessions implements Ledger.Listener {
  /** A client that has just come, or has just been asked to move, is left in peace. */
  private static final long SETTLED_NANOS = 5 * SECOND;

  /** A quarter of a node's connections. Streams and waiting writes count too. */
  private static final int MOST_PER_ACCOUNT = 5000;

  private final Settings settings;
  private final SessionParts parts;
  private final Loop loop;
  private final Loads snapshots;
  private final Views views;
  private final Inboxes inboxes;
  private final Heartbeats heartbeats;
  private final Outflow outflow;

  /** Longest undisturbed first. */
  private final LinkedHashSet<Session> all = new LinkedHashSet<>();

  private final Map<String, AccountUse> accounts = new HashMap<>();

  private boolean serving;

  public Sessions(Settings settings, SessionParts parts, Views views, Inboxes inboxes) {
    this.settings = settings;
    this.parts = parts;
    this.loop = parts.loop();
    this.snapshots = new Loads(loop);
    this.views = views;
    this.inboxes = inboxes;
    this.heartbeats = new Heartbeats(loop);
    this.outflow = new Outflow(loop, heartbeats, settings.socketThreads());
  }

  public ClientInput connect(ClientLink link) {
    Session session = new Session(this, link);
    session.disturbedNanos = loop.nanos();
    all.add(session);
    heartbeats.add(session);
    if (!serving) {
      session.goodbye(Goodbye.Cause.UNAVAILABLE, "this node is not serving");
    }
    return session;
  }

  /** A node that may be behind its domain sends its clients to another. */
  public void setServing(boolean now) {
    serving = now;
    if (!serving) {
      all.forEach(
          session -> session.goodbye(Goodbye.Cause.UNAVAILABLE, "this node is not serving"));
    }
  }

  /** The node may soon stop serving. Its clients should look for another now. */
  public void seemsCutOff() {
    heartbeats.warn();
  }

  /** Gives the host of each writer that has unsaved edits here, and how long one has waited. */
  public void eachWait(ObjLongConsumer<String> waits) {
    all.forEach(session -> session.runs.forEach(run -> run.reportWait(waits)));
  }

  public int count() {
    return all.size();
  }

  /** Ends the sessions whose token is no longer valid. */
  @Override
  public void applied(Command command) {
    Set<String> addresses = new HashSet<>();
    for (Row row : command.getRows().getRowsList()) {
      String name = Tokens.threatenedBy(row);
      if (name != null) {
        addresses.add(name + "@" + settings.domain());
      }
    }
    if (!addresses.isEmpty()) {
      all.stream()
          .filter(session -> addresses.contains(session.address()))
          .filter(session -> Tokens.owner(parts.ledger().store(), session.tokenKey()) == null)
          .forEach(session -> session.goodbye(Goodbye.Cause.UNAUTHORIZED, "the token was revoked"));
    }
  }

  Loads snapshots() {
    return snapshots;
  }

  Loop loop() {
    return loop;
  }

  Views views() {
    return views;
  }

  Inboxes inboxes() {
    return inboxes;
  }

  void later(Runnable task) {
    loop.execute(task);
  }

  void remove(Session session) {
    all.remove(session);
    if (--session.account().sessions == 0) {
      accounts.remove(session.address());
    }
    heartbeats.remove(session);
  }

  void askToMove(int clients, String url) {
    for (int left = clients; left > 0 && !all.isEmpty(); left--) {
      Session session = all.getFirst();
      if (loop.nanos() - session.disturbedNanos < SETTLED_NANOS) {
        return;
      }
      session.disturbedNanos = loop.nanos();
      all.addLast(session);
      session.send(ServerFrame.newBuilder().setMoveTo(url).build().toByteString());
    }
  }

  Heartbeats heartbeats() {
    return heartbeats;
  }

  /**
   * The token may have been issued or ended a moment ago, through another node. A whole crowd can
   * pass one barrier, so each welcome, with the opens that waited for it, is a step of its own.
   */
  void signIn(Session session, String token) {
    BooleanSupplier step =
        () -> {
          if (!session.isClosed() && !welcome(session, token)) {
            session.goodbye(Goodbye.Cause.UNAUTHORIZED, "the token is not valid");
          }
          return false;
        };
    parts.barrier(() -> parts.background().add(step));
  }

  Outflow outflow() {
    return outflow;
  }

  private boolean welcome(Session session, String token) {
    ByteString key = Tokens.key(token);
    String name = Tokens.owner(parts.ledger().store(), key);
    if (name == null) {
      return false;
    }
    String address = name + "@" + settings.domain();
    AccountUse account = accounts.computeIfAbsent(address, _ -> new AccountUse());
    if (account.sessions >= MOST_PER_ACCOUNT) {
      session.goodbye(Goodbye.Cause.UNAVAILABLE, "you have too many connections to this node");
      return true;
    }
    account.sessions++;
    Welcome.Builder welcome =
        Welcome.newBuilder()
            .setAddress(address)
            .setSilenceMs(Heartbeats.SILENCE_MILLIS)
            .setAnswerMs(Heartbeats.ANSWER_MILLIS)
            .addAllNodes(settings.nodeUrls());
    session.send(ServerMessage.newBuilder().setWelcome(welcome));
    session.welcome(address, key, account);
    return true;
  }
}
