package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.inbox.Inboxes;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Standby;
import org.lattice.protocol.proto.ClientProto.Welcome;

/** This node's clients: who may connect, and who must leave. */
public final class Sessions implements Ledger.Listener {
  /** A client that has just come, or has just been asked to move, is left in peace. */
  private static final long SETTLED_NANOS = 5 * SECOND;

  private static final long LIST_AGAIN_NANOS = 2 * SECOND;
  private static final long INVITE_AGAIN_NANOS = 60 * SECOND;

  private final Settings settings;
  private final SessionParts parts;
  private final Loop loop;
  private final Loads snapshots;
  private final Views views;
  private final Inboxes inboxes;
  private final Heartbeats heartbeats;
  private final Outflow outflow;
  private final Standbys standbys;
  private final IdleResumes idleResumes;

  /** Those still to be invited, this time round, to keep a standby. */
  private final Queue<Session> uninvited = new ArrayDeque<>();

  /** Longest undisturbed first. */
  private final LinkedHashSet<Session> all = new LinkedHashSet<>();

  private final Map<String, AccountUse> accounts = new HashMap<>();

  private long listedNanos;
  private boolean serving;

  public Sessions(Settings settings, SessionParts parts, Views views, Inboxes inboxes) {
    this.settings = settings;
    this.parts = parts;
    this.loop = parts.loop();
    this.snapshots = new Loads(loop);
    this.listedNanos = loop.nanos();
    this.views = views;
    this.inboxes = inboxes;
    this.heartbeats = new Heartbeats(loop);
    this.outflow = new Outflow(loop, heartbeats, settings.socketThreads());
    this.idleResumes = new IdleResumes(parts);
    this.standbys = new Standbys(loop, settings.nodeUrls(), settings.node(), this::add);
  }

  public ClientInput connect(ClientLink link) {
    Session session = new Session(this, link);
    add(session);
    if (!serving) {
      session.goodbye(Goodbye.Cause.UNAVAILABLE, "this node is not serving");
    } else if (!link.hasRoom()) {
      standbys.dropOne();
    }
    return session;
  }

  private void add(Session session) {
    if (all.add(session)) {
      session.disturbedNanos = loop.nanos();
      session.invitableNanos = loop.nanos();
      heartbeats.add(session);
    }
  }

  /** A node that may be behind its domain sends its clients to another. */
  public void setServing(boolean now) {
    serving = now;
    if (!serving) {
      all.forEach(
          session -> session.goodbye(Goodbye.Cause.UNAVAILABLE, "this node is not serving"));
      standbys.dropAll();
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

  public int standbyCount() {
    return standbys.count();
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    idleResumes.changed(copy.id());
  }

  /** Ends the sessions whose token is no longer valid. */
  @Override
  public void applied(Command command) {
    Set<String> addresses = new HashSet<>();
    AccountRows.threatenedBy(command)
        .forEach(name -> addresses.add(name + "@" + settings.domain()));
    if (!addresses.isEmpty()) {
      all.stream()
          .filter(session -> addresses.contains(session.address()))
          .filter(session -> owner(session.tokenKey()) == null)
          .forEach(session -> session.goodbye(Goodbye.Cause.UNAUTHORIZED, "the token was revoked"));
    }
  }

  boolean holds(String conversation) {
    return parts.ledger().holds(conversation);
  }

  private @Nullable String owner(ByteString tokenKey) {
    return new AccountRows(parts.ledger().store()).owner(tokenKey);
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

  /** An account's backlogs have one place in the background, however many connections it has. */
  void giveTurns(Session session) {
    ArrayDeque<Session> behind = session.account().behind;
    behind.add(session);
    if (behind.size() == 1) {
      parts.inSteps(
          () -> {
            boolean more = behind.getFirst().catchUp();
            Session served = behind.removeFirst();
            if (more) {
              behind.add(served);
            }
            return !behind.isEmpty();
          });
    }
  }

  void remove(Session session) {
    all.remove(session);
    standbys.remove(session);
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

  /**
   * The clients beyond those that the siblings could take quickly by handshake are invited in turn,
   * over and over. An invitation goes with the next frame, and one that has a standby ignores it.
   */
  void inviteStandbys(int clients, String url) {
    long now = loop.nanos();
    if (uninvited.isEmpty() && now - listedNanos >= LIST_AGAIN_NANOS) {
      listedNanos = now;
      all.stream()
          .limit(Math.max(0, all.size() - settings.quickClients()))
          .filter(session -> now - session.invitableNanos >= 0)
          .forEach(uninvited::add);
    }
    for (int left = clients; left > 0 && !uninvited.isEmpty(); left--) {
      Session session = uninvited.remove();
      session.invitableNanos = now + INVITE_AGAIN_NANOS;
      session.sendWithNext(ServerFrame.newBuilder().setStandbyAt(url).build().toByteString());
    }
  }

  IdleResumes idleResumes() {
    return idleResumes;
  }

  Standbys standbys() {
    return standbys;
  }

  /** It is shown nothing, so its token is checked only to keep strangers from holding sockets. */
  void standBy(Session session, Standby standby) {
    int node = standby.getNode();
    if (node < 0
        || node >= settings.nodeUrls().size()
        || owner(Tokens.key(standby.getToken())) == null) {
      Standbys.drop(session);
    } else {
      all.remove(session);
      heartbeats.remove(session);
      standbys.add(session, node);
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
    standbys.remove(session);
    add(session);
    BooleanSupplier step =
        () -> {
          if (!session.isClosed() && !welcome(session, token)) {
            session.goodbye(Goodbye.Cause.UNAUTHORIZED, "the token is not valid");
          }
          return false;
        };
    SessionParts own = parts.attempting(session::fail);
    own.barrier(() -> own.inSteps(step));
  }

  Outflow outflow() {
    return outflow;
  }

  private boolean welcome(Session session, String token) {
    ByteString key = Tokens.key(token);
    String name = owner(key);
    if (name == null) {
      return false;
    }
    String address = name + "@" + settings.domain();
    AccountUse account = accounts.computeIfAbsent(address, _ -> new AccountUse());
    if (account.sessions >= settings.budget().sessionsOfAccount()) {
      session.goodbye(Goodbye.Cause.UNAVAILABLE, "you have too many connections to this node");
      return true;
    }
    account.sessions++;
    Welcome.Builder welcome =
        Welcome.newBuilder()
            .setAddress(address)
            .setSilenceMs(Heartbeats.SILENCE_MILLIS)
            .setAnswerMs(Heartbeats.ANSWER_MILLIS)
            .setNode(settings.node())
            .addAllNodes(settings.nodeUrls());
    session.send(ServerMessage.newBuilder().setWelcome(welcome));
    session.welcome(address, key, account);
    return true;
  }
}
