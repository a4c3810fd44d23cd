package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.MalformedException;
import org.lattice.document.Names;
import org.lattice.domain.inbox.Inboxes;
import org.lattice.domain.schedule.Allowance;
import org.lattice.protocol.Protocols;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.Hello;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Submit;

/** One client's connection: reads its messages, and gathers those for it into one write. */
final class Session implements ClientInput, Inboxes.Watcher {
  private static final int MOST_OPEN = 2000;
  private static final int STARTS_PER_SECOND = 10_000;
  private static final int MOST_GREETING_BYTES = 32 << 10;
  private static final int MOST_EARLY_BYTES = 1 << 20;
  private static final long MOST_UNREAD_BYTES = 8 << 20;
  private static final long INBOX_DELAY_NANOS = 400 * MILLI;

  private final Sessions sessions;
  private final ClientLink link;
  private final Map<String, Viewer> viewers = new LinkedHashMap<>(4);

  /** Opens that {@link IdleResumes} holds back. */
  private final Map<String, Open> heldBack = new HashMap<>(0);

  /** Its submitted deltas that have no answer yet. */
  final Set<SubmittedRun> runs = new LinkedHashSet<>(4);

  long runBytes;

  /** It has handed back deltas that nothing was missing before, so a gap may be its own doing. */
  boolean hasDeferred;

  /** Null once it has been released. */
  Heartbeats.@Nullable Pulse pulse;

  long beatDueNanos;

  /** Where it waits to be written. */
  Outflow.@Nullable Line line;

  /** When it connected, or was last asked to move. */
  long disturbedNanos;

  /** When it may next be invited to keep a standby. */
  long invitableNanos;

  private boolean stoodBy;
  private boolean greeted;
  private boolean welcoming;
  private boolean closed;
  private String address = "";
  private AccountUse account = new AccountUse();
  private ByteString tokenKey = ByteString.EMPTY;

  /** Frames that followed Hello while its token was being looked up. */
  private @Nullable List<ByteString> early;

  /** Null while its frames are handled as they come. */
  private @Nullable Backlog backlog;

  private int earlyBytes;
  private int greetingBytesLeft = MOST_GREETING_BYTES;
  private ByteString unsent = ByteString.EMPTY;
  private long snapshotBytes;
  private @Nullable Allowance starts;

  Session(Sessions sessions, ClientLink link) {
    this.sessions = sessions;
    this.link = link;
  }

  String address() {
    return address;
  }

  AccountUse account() {
    return account;
  }

  ByteString tokenKey() {
    return tokenKey;
  }

  boolean isProgram() {
    return link.isProgram();
  }

  boolean isClosed() {
    return closed;
  }

  long unreadBytes() {
    return link.queuedBytes() + unsent.size();
  }

  @Override
  public void receive(ByteString frame) {
    if (closed) {
      return;
    }
    try {
      ByteString rest = greeted ? frame : takeGreeting(frame);
      if (rest.isEmpty()) {
        return;
      }
      if (early == null) {
        take(rest);
      } else {
        early.add(rest);
        earlyBytes += ClientFrames.weight(rest);
        if (earlyBytes > MOST_EARLY_BYTES) {
          goodbye(Goodbye.Cause.UNAVAILABLE, "the token is still being checked");
        }
      }
    } catch (IOException e) {
      goodbye(
          Goodbye.Cause.BAD_REQUEST,
          greeted
              ? "the frame is not a ClientFrame"
              : "the frame is not a ClientFrame, or its Hello is too long");
    }
  }

  private void take(ByteString frame) throws IOException {
    if (backlog == null
        && account.takesPromptly(ClientFrames.weight(frame), sessions.loop().nanos())) {
      ClientFrames.parse(frame).forEach(this::receive);
      return;
    }
    if (backlog == null) {
      backlog = new Backlog();
      sessions.giveTurns(this);
    }
    backlog.add(frame);
    link.setBacklog(backlog.bytes());
  }

  /** Handles a little of its backlog. Returns whether more remains. */
  boolean catchUp() {
    Backlog waiting = backlog;
    if (waiting == null) {
      return false;
    }
    if (!sessions.loop().attempt(() -> receiveSome(waiting))) {
      fail();
    }
    if (closed || waiting.isEmpty()) {
      backlog = null;
      welcoming = false;
    }
    link.setBacklog(closed ? 0 : waiting.bytes());
    return backlog != null;
  }

  private void receiveSome(Backlog waiting) {
    try {
      ClientFrames.parse(waiting.take()).forEach(this::receive);
    } catch (IOException e) {
      goodbye(
          Goodbye.Cause.BAD_REQUEST,
          "the frame is not a ClientFrame, or a message has too many fields");
    }
  }

  /** Nothing but a greeting is parsed for a stranger. Returns what follows Hello. */
  private ByteString takeGreeting(ByteString frame) throws IOException {
    ByteString rest = frame;
    while (!greeted && !closed && !rest.isEmpty()) {
      int bytes = ClientFrames.firstFieldBytes(rest, greetingBytesLeft);
      greetingBytesLeft -= bytes;
      ClientFrames.parse(rest.substring(0, bytes)).forEach(this::receive);
      rest = rest.substring(bytes);
    }
    return closed ? ByteString.EMPTY : rest;
  }

  @Override
  public void closed() {
    if (!closed) {
      closed = true;
      backlog = null;
      // Later, because a caller may be walking the very lists that this changes.
      sessions.later(this::release);
    }
  }

  @Override
  public void inboxChanged(String conversation) {
    ByteString encoded = Messages.encode(ServerMessage.newBuilder().setInboxChanged(conversation));
    sendBy(sessions.loop().nanos() + INBOX_DELAY_NANOS, encoded, 1);
  }

  void welcome(String signedInAs, ByteString key, AccountUse use) {
    address = signedInAs;
    account = use;
    link.signedIn(address);
    tokenKey = key;
    List<ByteString> waiting = early;
    early = null;
    if (waiting != null) {
      welcoming = true;
      waiting.forEach(this::receive);
      welcoming = backlog != null;
    }
  }

  void send(ServerMessage.Builder message) {
    send(Messages.encode(message));
  }

  void send(ByteString encoded) {
    if (!closed) {
      sessions.outflow().writeSoon(this);
      unsent = unsent.concat(encoded);
    }
  }

  /** For something that is not worth a write of its own. */
  void sendWithNext(ByteString encoded) {
    unsent = unsent.concat(encoded);
  }

  /** For a message that goes to all of a conversation's viewers on this node. */
  void sendShared(ByteString encoded, int viewers) {
    if (viewers <= Outflow.CROWD) {
      send(encoded);
    } else if (!closed) {
      sessions.outflow().writeWithCrowd(this);
      unsent = unsent.concat(encoded);
    }
  }

  /** Spares a write, if a heartbeat is due by then anyway. */
  void sendBy(long nanos, ByteString encoded, int viewers) {
    if (pulse != null && beatDueNanos - nanos <= 0) {
      sendWithNext(encoded);
    } else {
      sendShared(encoded, viewers);
    }
  }

  void sendLiveUpdate(ByteString encoded, int viewers) {
    sessions.heartbeats().quicken(this);
    sendShared(encoded, viewers);
  }

  /** Otherwise a client that opens large documents and reads none could fill the heap. */
  boolean takesSnapshot(Conversation document) {
    return unreadBytes() <= MOST_UNREAD_BYTES
        && sessions.snapshots().take(address, document.weight())
        && link.reserve(document.content().size());
  }

  /** A document may be larger than what a client is otherwise allowed to leave unread. */
  void sendSnapshot(ByteString encoded) {
    snapshotBytes += encoded.size();
    send(encoded);
  }

  /** With nothing to send but the promise of the next frame, this is a heartbeat. */
  void flush(ByteString promise) {
    if (closed) {
      return;
    }
    long queued = link.queuedBytes();
    if (queued > MOST_UNREAD_BYTES + snapshotBytes) {
      unsent = ByteString.EMPTY;
      goodbye(Goodbye.Cause.TOO_SLOW, "the client is not reading");
      return;
    }
    snapshotBytes = Math.min(snapshotBytes, queued + unsent.size());
    link.send(unsent.concat(promise));
    unsent = ByteString.EMPTY;
  }

  void goodbye(Goodbye.Cause cause, String reason) {
    if (!closed) {
      Goodbye.Builder goodbye = Goodbye.newBuilder().setCause(cause).setReason(reason);
      link.send(unsent.concat(Messages.encode(ServerMessage.newBuilder().setGoodbye(goodbye))));
      link.close();
      closed();
    }
  }

  /** Work for this client has thrown. */
  void fail() {
    goodbye(Goodbye.Cause.UNAVAILABLE, "the server failed; its log says why");
  }

  private void sendElsewhere() {
    goodbye(Goodbye.Cause.UNAVAILABLE, "that conversation is in another shard");
  }

  void forget(String conversation) {
    viewers.remove(conversation);
  }

  void sendClosed(String conversation, Closed.Cause cause) {
    send(
        ServerMessage.newBuilder()
            .setClosed(Closed.newBuilder().setConversation(conversation).setCause(cause)));
  }

  private void receive(ClientMessage message) {
    if (closed) {
      return;
    }
    if (greeted == (message.hasHello() || message.hasStandby())
        || (stoodBy && message.hasStandby())) {
      goodbye(Goodbye.Cause.BAD_REQUEST, "Hello must come first, and once");
      return;
    }
    switch (message.getKindCase()) {
      case HELLO -> hello(message.getHello());
      case STANDBY -> {
        stoodBy = true;
        sessions.standBy(this, message.getStandby());
      }
      case OPEN -> open(ClientFrames.toKeep(message.getOpen()));
      case CLOSE -> close(message.getClose());
      case SUBMIT -> submit(message.getSubmit());
      case CURSORS -> cursors(message.getCursors());
      case WATCH_INBOX -> watchInbox(message.getWatchInbox());
      case KIND_NOT_SET -> {}
    }
  }

  private void release() {
    List.copyOf(viewers.values()).forEach(Viewer::leave);
    List.copyOf(runs).forEach(SubmittedRun::close);
    watchInbox(false);
    sessions.remove(this);
  }

  private void watchInbox(boolean watch) {
    if (watch) {
      sessions.inboxes().watch(address, this);
    } else {
      sessions.inboxes().unwatch(address, this);
    }
  }

  private void cursors(Cursors cursors) {
    Viewer viewer = viewers.get(cursors.getConversation());
    if (viewer != null && cursors.getCursorsCount() > 0) {
      viewer.moved(cursors.getCursors(0));
    }
  }

  private void hello(Hello hello) {
    greeted = true;
    if (hello.getProtocol() != Protocols.CLIENT) {
      goodbye(Goodbye.Cause.BAD_REQUEST, "this server speaks protocol " + Protocols.CLIENT);
    } else {
      early = new ArrayList<>(0);
      sessions.signIn(this, hello.getToken());
    }
  }

  private void open(Open open) {
    String conversation = open.getConversation();
    close(conversation);
    if (!mayStart()) {
      return;
    }
    if (!Names.isConversation(conversation) || open.getVersion() < 0) {
      sendClosed(conversation, Closed.Cause.NOT_FOUND);
    } else if (!sessions.holds(conversation)) {
      sendElsewhere();
    } else if (viewers.size() + heldBack.size() >= MOST_OPEN) {
      sendClosed(conversation, Closed.Cause.TOO_MANY);
    } else if (welcoming && sessions.idleResumes().holdBack(this, open)) {
      heldBack.put(conversation, open);
    } else {
      view(open);
    }
  }

  /** Carries on with an Open, if it is still held back. */
  void resume(String conversation) {
    Open open = heldBack.remove(conversation);
    if (open != null && !closed && !sessions.loop().attempt(() -> view(open))) {
      fail();
    }
  }

  private void view(Open open) {
    View view = sessions.views().of(open.getConversation());
    if (view.refusal(address) != null) {
      sendClosed(open.getConversation(), Closed.Cause.TOO_MANY);
      return;
    }
    Viewer viewer = new Viewer(this, view, open);
    viewers.put(open.getConversation(), viewer);
    view.add(viewer);
  }

  /** Each conversation that a client touches stays in memory for a moment, even if it is closed. */
  private boolean mayStart() {
    long now = sessions.loop().nanos();
    if (starts == null) {
      starts = new Allowance(STARTS_PER_SECOND, 2 * STARTS_PER_SECOND, now);
    }
    boolean allowed = starts.take(1, now);
    if (!allowed) {
      goodbye(Goodbye.Cause.UNAVAILABLE, "the client opens conversations too fast");
    }
    return allowed;
  }

  private void close(String conversation) {
    heldBack.remove(conversation);
    Viewer viewer = viewers.get(conversation);
    if (viewer != null) {
      viewer.leave();
    }
  }

  private void submit(Submit submit) {
    sessions.heartbeats().quicken(this);
    Delta delta;
    try {
      delta = Delta.parse(submit.getDelta());
    } catch (MalformedException e) {
      goodbye(Goodbye.Cause.BAD_REQUEST, String.valueOf(e.getMessage()));
      return;
    }
    if (!Names.isConversation(submit.getConversation())) {
      goodbye(Goodbye.Cause.BAD_REQUEST, "a conversation's id is host-domain/name");
    } else if (!delta.writer().author().equals(address)) {
      goodbye(Goodbye.Cause.BAD_REQUEST, "the delta's author is not " + address);
    } else if (!sessions.holds(submit.getConversation())) {
      sendElsewhere();
    } else if (sessions.views().has(submit.getConversation()) || mayStart()) {
      resume(submit.getConversation());
      sessions.views().of(submit.getConversation()).submissions().submit(this, delta);
    }
  }
}
