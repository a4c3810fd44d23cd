package org.lattice.domain.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Retention;
import org.lattice.domain.account.TokenUse;
import org.lattice.domain.budget.Pool;
import org.lattice.domain.budget.Starts;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.link.Interest;
import org.lattice.domain.passage.HandedBack;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.platform.Chain;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Status;

/** One client's part in this shard: its viewers and its runs. Its socket is at a gateway. */
final class Session extends Chain.Link<Session> {
  private static final int MESSAGES_PER_STEP = 16;

  /** So much missed history may be on its way before the gateway gives more room. */
  private static final long HISTORY_WINDOW_BYTES = 512 << 10;

  /** With what its gateway keeps of it. */
  private static final long HELD_BACK_BYTES = 768;

  /** The wall clock may be set meanwhile. */
  private static final long CLOCK_LOOK_MILLIS = 60_000;

  final Door door;
  final long number;

  /** Its submitted deltas that have no answer yet. */
  final Set<SubmittedRun> runs = new LinkedHashSet<>(4);

  long runBytes;

  /** Its gateway knows of these only a moment later. */
  final HandedBack handedBack = new HandedBack();

  private final Sessions sessions;
  private final ToShard.Join join;
  private final long joinedNanos;
  private final Starts starts = new Starts();
  private final Map<String, Viewer> viewers = new LinkedHashMap<>(4);

  /** Opens that {@link IdleResumes} holds back, or that wait for the disk. */
  private final Map<String, ToShard.Open> heldBack = new HashMap<>(0);

  /** For those, from the first on. */
  private Pool.@Nullable Claim heldBackMemory;

  /** Messages behind the check of its token, or put off. Null while they are handled at once. */
  private @Nullable Queue<ToShard> waiting = new ArrayDeque<>(2);

  /** The check of its token, from when it can be made until it has been. */
  private @Nullable Runnable check;

  private boolean hurried;
  private Loop.@Nullable Timer expiry;
  private boolean closed;
  private String address = "";
  private TokenRow token = TokenRow.getDefaultInstance();
  private AccountUse account = new AccountUse();
  private long historyRoomBytes = HISTORY_WINDOW_BYTES;

  Session(Sessions sessions, Door door, ToShard.Join join) {
    this.sessions = sessions;
    this.door = door;
    this.join = join;
    this.number = join.session();
    this.joinedNanos = sessions.loop().nanos();
  }

  String address() {
    return address;
  }

  AccountUse account() {
    return account;
  }

  ByteString tokenKey() {
    return join.tokenKey();
  }

  /** Whether its client knows the rules that the document is under. */
  boolean knowsRulesOf(Conversation document) {
    return join.level() >= document.level();
  }

  boolean isProgram() {
    return join.program();
  }

  boolean isClosed() {
    return closed;
  }

  /**
   * When a copy is lost, thousands come here at once with their opens. Those who type, or whose
   * conversations have changed, do not wait for the rest.
   */
  void awaitTurn(Runnable ofToken) {
    check = ofToken;
    if (waiting == null || waiting.isEmpty()) {
      sessions.inSteps(this::checkToken);
    } else {
      waiting.forEach(this::expect);
      sessions.idleResumes().addToCrowd(this::checkToken);
    }
  }

  private void expect(ToShard message) {
    if (check != null
        && !hurried
        && !(message instanceof ToShard.Open open
            && open.mayWait()
            && sessions.idleResumes().expect(this, open.open()))) {
      hurried = true;
      sessions.promptly(this::checkToken);
    }
  }

  private boolean checkToken() {
    Runnable once = check;
    check = null;
    if (once != null) {
      once.run();
    }
    return false;
  }

  void admit(String signedInAs, AccountUse use, TokenRow signedInWith) {
    token = signedInWith.hasScope() ? signedInWith : token; // Most need not keep their row.
    address = signedInAs;
    account = use;
    send(
        new ToGateway.Joined(
            number, address, sessions.nameSuffix(), TokenUse.INBOX.isOpenTo(token)));
    if (signedInWith.getExpiresMs() != 0) {
      endAt(signedInWith.getExpiresMs());
    }
    if (catchUp()) {
      sessions.inSteps(this::catchUp);
    }
  }

  /** The root logs the token's end too, but this shard may not hear of that in time. */
  private void endAt(long expiresMillis) {
    long leftMillis = expiresMillis - sessions.loop().wallMillis();
    if (leftMillis <= 0) {
      goodbye(Goodbye.Cause.UNAUTHORIZED, "the token has expired");
    } else {
      expiry =
          sessions
              .loop()
              .schedule(
                  MILLISECONDS.toNanos(Math.min(leftMillis, CLOCK_LOOK_MILLIS)),
                  () -> endAt(expiresMillis));
    }
  }

  void receive(ToShard message) {
    switch (message) {
      case ToShard.Leave _ -> close();
      case ToShard.Room room -> historyRoomBytes += room.historyBytes();
      case ToShard.Later later -> {
        if (waiting == null) {
          waiting = new ArrayDeque<>(later.messages().size());
          sessions.inSteps(this::catchUp);
        }
        waiting.addAll(later.messages());
        later.messages().forEach(this::expect);
      }
      default -> {
        if (waiting == null) {
          attempt(message);
        } else {
          waiting.add(message);
          expect(message);
        }
      }
    }
  }

  /** Handles a few that wait. Returns whether more remain. */
  private boolean catchUp() {
    Queue<ToShard> queue = waiting;
    for (int i = 0; i < MESSAGES_PER_STEP && queue != null && !queue.isEmpty(); i++) {
      attempt(queue.remove());
    }
    if (closed || queue == null || queue.isEmpty()) {
      waiting = null;
    }
    return waiting != null;
  }

  private void attempt(ToShard message) {
    if (!closed && !sessions.loop().attempt(() -> handle(message))) {
      fail();
    }
  }

  private void handle(ToShard message) {
    switch (message) {
      case ToShard.Submit submit -> submit(submit);
      case ToShard.Move move -> {
        Viewer viewer = viewers.get(move.conversation());
        if (viewer != null && may(TokenUse.Kind.WRITE, move.conversation())) {
          viewer.moved(move.cursor());
        }
      }
      case ToShard.ListParticipants list -> {
        Viewer viewer = viewers.get(list.conversation());
        if (viewer != null) {
          sessions.participantPages().ask(viewer, list.after());
        }
      }
      case ToShard.Open open -> open(open);
      case ToShard.Close close -> close(close.conversation());

      case ToShard.Mark mark -> send(new ToGateway.Receipt(number, mark.backlogBytes()));
      default -> throw new IllegalArgumentException("not for a session: " + message.getClass());
    }
  }

  void send(ToGateway.ForSession message) {
    if (!closed) {
      door.send(message);
    }
  }

  /** An answer to a delta. */
  void send(ServerMessage.Builder answer) {
    send(new ToGateway.Answer(number, answer.build()));
  }

  /** The gateway may still find no room for it, and then asks again when it has. */
  boolean takesSnapshot(Conversation document) {
    return !door.isFull() && sessions.snapshots().take(address, document.weight());
  }

  boolean takesHistory() {
    return historyRoomBytes > 0 && !door.isFull();
  }

  void countHistory(int bytes) {
    historyRoomBytes -= bytes;
  }

  void goodbye(Goodbye.Cause cause, String reason) {
    send(new ToGateway.Goodbye(number, cause, reason));
    close();
  }

  /** Work for this client has thrown. */
  void fail() {
    goodbye(Goodbye.Cause.UNAVAILABLE, "the server failed; its log says why");
  }

  void close() {
    if (!closed) {
      closed = true;
      // Later, because a caller may be walking the very lists that this changes.
      sessions.loop().execute(this::release);
    }
  }

  /** In one task, since thousands would stand before the log's own, and cost it its leader. */
  static void closeAll(Collection<Session> sessions, Loop loop) {
    List<Session> open = sessions.stream().filter(session -> !session.closed).toList();
    open.forEach(session -> session.closed = true);
    loop.execute(() -> open.forEach(Session::release));
  }

  long nanos() {
    return sessions.loop().nanos();
  }

  void markRead(ConversationCopy copy, long version) {
    sessions.markRead(address, copy, version);
  }

  void forget(String conversation) {
    viewers.remove(conversation);
  }

  void sendClosed(String conversation, long viewer, Closed.Cause cause) {
    sendClosed(conversation, viewer, Closed.newBuilder().setCause(cause));
  }

  void sendErased(String conversation, long viewer) {
    sendClosed(
        conversation, viewer, Closed.newBuilder().setCause(Closed.Cause.REMOVED).setErased(true));
  }

  private void sendClosed(String conversation, long viewer, Closed.Builder end) {
    end.setConversation(conversation);
    send(
        new ToGateway.Told(
            number, conversation, viewer, ServerMessage.newBuilder().setClosed(end).build()));
  }

  private boolean may(TokenUse.Kind kind, @Nullable String conversation) {
    return new TokenUse(kind, conversation).isOpenTo(token);
  }

  private void release() {
    if (expiry != null) {
      expiry.cancel();
    }
    List.copyOf(heldBack.keySet()).forEach(this::takeHeldBack);
    List.copyOf(viewers.values()).forEach(Viewer::leave);
    List.copyOf(runs).forEach(SubmittedRun::close);

    sessions.remove(this);
  }

  private void open(ToShard.Open open) {
    String conversation = open.open().getConversation();
    if (!mayStart()) {
      return;
    }
    if (!may(TokenUse.Kind.READ, conversation)) {
      sendClosed(conversation, open.viewer(), Closed.Cause.NOT_FOUND);
    } else if (!holdBack(open)) {
      view(open);
    }
  }

  /** One for which there is no memory goes ahead, to be shown or refused at once. */
  private boolean holdBack(ToShard.Open open) {
    String conversation = open.open().getConversation();
    Pool pool = sessions.views().openDocuments();
    boolean waits =
        pool.refusal(address, HELD_BACK_BYTES) == null
            && ((open.mayWait() && sessions.idleResumes().holdBack(this, open.open()))
                || !isAtHand(conversation));
    if (waits) {
      heldBack.put(conversation, open);
      if (heldBackMemory == null) {
        heldBackMemory = pool.claim(address, _ -> refuseHeldBack());
      }
      heldBackMemory.set(HELD_BACK_BYTES * heldBack.size());
    }
    return waits;
  }

  private ToShard.@Nullable Open takeHeldBack(String conversation) {
    ToShard.Open open = heldBack.remove(conversation);
    if (open != null && heldBackMemory != null) {
      heldBackMemory.set(HELD_BACK_BYTES * heldBack.size());
      sessions.idleResumes().forget(this, conversation);
    }
    return open;
  }

  private void refuseHeldBack() {
    for (ToShard.Open open : List.copyOf(heldBack.values())) {
      takeHeldBack(open.open().getConversation());
      sendClosed(open.open().getConversation(), open.viewer(), Closed.Cause.TOO_MANY);
    }
  }

  private boolean isAtHand(String conversation) {
    return sessions.views().isAtHand(address, conversation, () -> resumeNow(conversation));
  }

  /** Carries on with an Open, if it is still held back. */
  void resume(String conversation) {
    checkToken();
    if (heldBack.containsKey(conversation) && isAtHand(conversation)) {
      resumeNow(conversation);
    }
  }

  private void resumeNow(String conversation) {
    ToShard.Open open = takeHeldBack(conversation);
    if (open != null && !closed && !sessions.loop().attempt(() -> view(open))) {
      fail();
    }
  }

  private void view(ToShard.Open open) {
    String conversation = open.open().getConversation();
    boolean carriesOn = carriesOn(open);
    View view = sessions.views().of(conversation, carriesOn);
    if (view.refusal(address) != null) {
      sendClosed(conversation, open.viewer(), Closed.Cause.TOO_MANY);
      return;
    }
    Viewer viewer = new Viewer(this, view, open, carriesOn);
    viewers.put(conversation, viewer);
    view.add(viewer);
  }

  /** A gateway names a status only for an open that another copy has answered. */
  private boolean carriesOn(ToShard.Open open) {
    return open.status() != null
        && open.status().getState() == Status.State.LIVE
        && !open.open().getHash().isEmpty()
        && nanos() - joinedNanos < Interest.REPEAT_NANOS;
  }

  /** Each conversation that a client touches stays in memory for a moment, even if it is closed. */
  private boolean mayStart() {
    boolean allowed = starts.take(sessions.loop().nanos());
    if (!allowed) {
      goodbye(Goodbye.Cause.UNAVAILABLE, Starts.TOO_FAST);
    }
    return allowed;
  }

  private void close(String conversation) {
    takeHeldBack(conversation);
    Viewer viewer = viewers.get(conversation);
    if (viewer != null) {
      viewer.leave();
    }
  }

  /** Whether a token for one conversation would act beyond it. */
  private boolean reachesOut(String conversation, Delta delta) {
    return token.hasScope()
        && ((delta.creates() && Names.isAt(delta.writer().author(), Names.hostOf(conversation)))
            || delta.ops().stream()
                .anyMatch(
                    op ->
                        op instanceof Op.SetAttribute set
                            && set.key().equals(PrivateReplies.PARENT)));
  }

  private void submit(ToShard.Submit submit) {
    if (!may(
            TokenUse.Kind.WRITE,
            reachesOut(submit.conversation(), submit.delta()) ? null : submit.conversation())
        && !(isProgram() && may(TokenUse.Kind.HOOK, submit.conversation()))) {
      // Not a refusal, which is final: the same delta may yet come over another token.
      goodbye(Goodbye.Cause.UNAUTHORIZED, "the token may not write in that conversation");
      return;
    }
    Delta delta = submit.delta();
    if (token.hasScope()
        && delta.ops().stream().anyMatch(Retention::isSetBy)
        && !sessions.views().strangers().waives(submit.conversation(), delta)) {
      goodbye(Goodbye.Cause.UNAUTHORIZED, "the token may not have a conversation erased");
      return;
    }
    boolean afterDeferral =
        handedBack.precedes(submit.conversation(), delta.writer().id(), delta.number())
            || submit.afterDeferral();
    if (sessions.views().has(submit.conversation()) || mayStart()) {
      resumeNow(submit.conversation());
      sessions.submits(this);
      sessions.views().of(submit.conversation()).submissions().submit(this, delta, afterDeferral);
    }
  }
}
