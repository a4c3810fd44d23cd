package org.lattice.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.MalformedException;
import org.lattice.document.Ops;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;
import org.lattice.protocol.proto.ClientProto.Change;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.protocol.proto.ClientProto.Deferred;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.Held;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.Refused;
import org.lattice.protocol.proto.ClientProto.Resumed;
import org.lattice.protocol.proto.ClientProto.Saved;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Snapshot;
import org.lattice.protocol.proto.ClientProto.Update;
import org.lattice.protocol.proto.ClientProto.Welcome;

/** A whole domain with one conversation, in memory. A token is its account's name. */
public final class FakeServer {
  public static final String ID = "a.test/plan";

  final Conversation document = Conversation.empty(ID);
  final List<Entry> history = new ArrayList<>();
  final List<Session> sessions = new ArrayList<>();
  private final List<ByteString> hashes = new ArrayList<>(List.of(document.hash()));
  private final Map<WriterId, List<Integer>> versions = new HashMap<>();
  private final Map<WriterId, Refused> refusals = new HashMap<>();
  private final List<Runnable> outbox = new ArrayList<>();

  /** Zero promises no heartbeats. */
  int silenceMillis;

  boolean deferring;
  boolean hostReachable = true;

  /** The one address whose deltas do not reach the host. */
  String stalled = "";

  /** Whether a delta that does not reach the host is reported as held. */
  boolean answersHeld = true;

  public Session accept(Consumer<ByteString> socket) {
    Session session = new Session(socket);
    sessions.add(session);
    return session;
  }

  void healHost() {
    hostReachable = true;
    stalled = "";
    outbox.forEach(Runnable::run);
    outbox.clear();
  }

  private void order(Session from, Delta delta) {
    WriterId writer = delta.writer();
    List<Integer> saved = versions.computeIfAbsent(writer, _ -> new ArrayList<>());
    if (delta.number() > saved.size() && !refusals.containsKey(writer)) {
      try {
        if (!delta.baseHash().equals(hashes.get((int) delta.baseVersion()))) {
          throw new Refusal(Refusal.BAD_BASE, "The base hash is wrong.");
        }
        history.add(document.order(delta, history.size()));
        hashes.add(document.hash());
        saved.add(history.size());
      } catch (Refusal e) {
        refusals.put(
            writer,
            Refused.newBuilder()
                .setWriter(writer.id())
                .setNumber(delta.number())
                .setCode(e.code())
                .setReason(e.getMessage())
                .build());
      }
    }
    if (delta.number() > saved.size()) {
      from.send(message().setRefused(refusals.get(writer)));
      return;
    }
    int version = saved.get((int) delta.number() - 1);
    if (!history.get(version - 1).delta().equals(delta)) {
      throw new AssertionError(delta + " came again with other content");
    }
    from.send(
        message()
            .setSaved(
                Saved.newBuilder()
                    .setWriter(writer.id())
                    .setNumber(delta.number())
                    .setVersion(version)
                    .setHash(hashes.get(version))));
    sessions.forEach(Session::push);
  }

  static ServerMessage.Builder message() {
    return ServerMessage.newBuilder();
  }

  /** One connection. */
  public final class Session {
    private final Consumer<ByteString> socket;
    private final Set<WriterId> deferred = new HashSet<>();
    String address = "";
    boolean pushing = true;
    int standsByFor = -1;

    /** The last version sent, or -1 if the conversation is not open. */
    private int shown = -1;

    private Session(Consumer<ByteString> socket) {
      this.socket = socket;
    }

    public void receive(ByteString frame) {
      try {
        for (ClientMessage message : ClientFrame.parseFrom(frame).getMessagesList()) {
          switch (message.getKindCase()) {
            case HELLO -> hello(message.getHello().getToken());
            case OPEN -> open(message.getOpen());
            case CLOSE -> shown = -1;
            case SUBMIT -> submit(Delta.parse(message.getSubmit().getDelta()));
            case CURSORS -> share(message.getCursors().getCursors(0));
            case WATCH_INBOX -> send(message().setInboxChanged(ID));
            case STANDBY -> standsByFor = message.getStandby().getNode();
            case HEAR_AGAIN,
                LIST_PARTICIPANTS,
                DOZING -> {} // It keeps no presence, and lists everyone.
            case KIND_NOT_SET -> throw new AssertionError("an empty message");
          }
          if (address.isEmpty()) {
            return;
          }
        }
      } catch (InvalidProtocolBufferException | MalformedException e) {
        throw new AssertionError(e);
      }
    }

    void send(ServerMessage.Builder message) {
      socket.accept(ServerFrame.newBuilder().addMessages(message).build().toByteString());
    }

    private void hello(String token) {
      if (token.equals("revoked")) {
        send(message().setGoodbye(Goodbye.newBuilder().setCause(Goodbye.Cause.UNAUTHORIZED)));
      } else {
        address = token + "@a.test";
        send(message().setWelcome(Welcome.newBuilder().setSilenceMs(silenceMillis)));
      }
    }

    private void open(Open open) {
      if (!open.getConversation().equals(ID)) {
        send(message().setClosed(Closed.newBuilder().setConversation(open.getConversation())));
      } else if (document.role(address) == null && !(open.getCreate() && history.isEmpty())) {
        close(Closed.Cause.NOT_FOUND);
      } else if (open.getHash().isEmpty()) {
        shown = history.size();
        send(
            message()
                .setSnapshot(
                    Snapshot.newBuilder()
                        .setConversation(ID)
                        .setVersion(shown)
                        .setHash(document.hash())
                        .setContent(document.content())));
      } else if (hashes.indexOf(open.getHash()) != open.getVersion()) {
        close(Closed.Cause.DIVERGED);
      } else {
        shown = (int) open.getVersion();
        send(message().setResumed(Resumed.newBuilder().setConversation(ID).setVersion(shown)));
        push();
      }
    }

    private void close(Closed.Cause cause) {
      shown = -1;
      send(message().setClosed(Closed.newBuilder().setConversation(ID).setCause(cause)));
    }

    private void submit(Delta delta) {
      long writer = delta.writer().id();
      if (deferring
          || (deferred.contains(delta.writer())
              && delta.number() > document.lastNumber(delta.writer()) + 1)) {
        deferred.add(delta.writer());
        send(
            message()
                .setDeferred(
                    Deferred.newBuilder()
                        .setWriter(writer)
                        .setNumber(delta.number())
                        .setRetryMs(500)));
      } else if (hostReachable && !address.equals(stalled)) {
        order(this, delta);
      } else {
        outbox.add(() -> order(this, delta));
        if (answersHeld) {
          send(message().setHeld(Held.newBuilder().setWriter(writer).setNumber(delta.number())));
        }
      }
    }

    void push() {
      if (!pushing || shown < 0 || shown == history.size()) {
        return;
      }
      if (document.role(address) == null) {
        close(Closed.Cause.REMOVED);
        return;
      }
      Update.Builder update = Update.newBuilder().setConversation(ID);
      for (Entry entry : history.subList(shown, history.size())) {
        update.addChanges(
            Change.newBuilder()
                .setAuthor(entry.delta().writer().author())
                .setWriter(entry.delta().writer().id())
                .setNumber(entry.delta().number())
                .setTimeMs(entry.timeMillis())
                .addAllOps(entry.ops().stream().map(Ops::encode).toList()));
      }
      shown = history.size();
      send(message().setUpdate(update.setVersion(shown).setHash(document.hash())));
    }

    private void share(Cursor cursor) {
      WriterId writer = new WriterId(cursor.getAuthor(), cursor.getWriter());
      long base = cursor.getVersion();
      Cursor.Builder atHead = cursor.toBuilder().setVersion(document.version());
      atHead.setAnchor(document.locate(writer, base, cursor.getMessage(), cursor.getAnchor()));
      atHead.setHead(document.locate(writer, base, cursor.getMessage(), cursor.getHead()));
      for (Session session : sessions) {
        session.send(
            message().setCursors(Cursors.newBuilder().setConversation(ID).addCursors(atHead)));
      }
    }
  }
}
