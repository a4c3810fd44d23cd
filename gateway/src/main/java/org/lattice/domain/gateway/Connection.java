package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.passage.ToShard;
import org.lattice.platform.Chain;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Sampling;
import org.lattice.platform.meter.Trace;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Standby;
import org.lattice.protocol.proto.ClientProto.Welcome;

/** One client's connection: who it is, and what has gathered for its next write. */
final class Connection extends Chain.Link<Connection> {
  private static final long MOST_UNREAD_BYTES = 8 << 20;

  /** About one in twenty of a person's keystrokes follows a write so closely, by chance. */
  private static final long TURN_NANOS = 5 * MILLI;

  private final Gateway gateway;
  private final ClientLink link;
  private final Input input;
  private final Dealings dealings;

  /** Null once it has been released. */
  Heartbeats.@Nullable Pulse pulse;

  long beatDueNanos;

  /** It has said that nobody is looking. */
  boolean dozes;

  /** Whether it is sent a {@link Bookmark} now and then, and from when on the next. */
  boolean takesBookmarks;

  long bookmarkDueNanos;

  /** Where it waits to be written. */
  final Outflow.Place place = new Outflow.Place(this);

  /** When it connected, or was last asked to move. */
  long disturbedNanos;

  /** When it may next be invited to keep a standby. */
  long invitableNanos;

  /** Until it says Hello. */
  private boolean standsBy;

  private int standsByFor;
  private NodeList toldNodes;
  private boolean closed;
  private String address = "";
  private ByteString unsent = ByteString.EMPTY;
  private Trace.@Nullable Group traced;
  private long snapshotBytes;
  private long writtenNanos;

  /** It sent its last delta as soon as it was written to, so it may be waiting for each answer. */
  private boolean takesTurns;

  Connection(Gateway gateway, ClientLink link) {
    this.gateway = gateway;
    this.link = link;
    this.toldNodes = gateway.nodes();
    this.writtenNanos = gateway.loop().nanos();
    this.dealings = new Dealings(gateway, this);
    this.input = new Input(gateway, this, link);
  }

  Input input() {
    return input;
  }

  Dealings dealings() {
    return dealings;
  }

  String address() {
    return address;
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

  void signIn(String token) {
    standsBy = false;
    gateway.standbys().use(this, standsByFor);
    gateway.connections().add(this);
    dealings.signIn(Tokens.key(token));
  }

  /** A shard has taken its token. */
  void welcome(String signedInAs, String nameSuffix) {
    if (closed || !address.isEmpty()) {
      return;
    }
    AccountUse use = gateway.connections().signIn(signedInAs);
    if (use == null) {
      goodbye(Goodbye.Cause.UNAVAILABLE, "you have too many connections to this node");
      return;
    }
    address = signedInAs;
    link.signedIn(address);
    int node = gateway.settings().node();
    Welcome.Builder welcome =
        Welcome.newBuilder()
            .setAddress(address)
            .setNameSuffix(nameSuffix)
            .setSilenceMs(Heartbeats.SILENCE_MILLIS)
            .setAnswerMs(Heartbeats.ANSWER_MILLIS)
            .setNode(Math.max(0, gateway.nodes().placeOf(node)))
            .setResumesNews(dealings.tidings != null && dealings.tidings.bookmark != null)
            .addAllNodes(dealNodes());
    send(ServerMessage.newBuilder().setWelcome(welcome).build());
    input.welcome(use);
  }

  /** It is shown nothing, so its token is checked only to keep strangers from holding sockets. */
  void offer(Standby standby) {
    ByteString tokenKey = Tokens.key(standby.getToken());
    Passage home = gateway.routes().home(tokenKey);
    int node = standby.getNode();
    if (home == null || node < 0 || node >= gateway.nodes().urls().size()) {
      Standbys.drop(this);
    } else {
      standsBy = true;
      standsByFor = node;
      gateway.connections().remove(this);
      gateway.standbys().add(this, node);
      Part part = new Part(gateway, this, home);
      home.send(new ToShard.Check(part.number, tokenKey));
    }
  }

  /** A client ignores a node that it does not know, so this has the list if that has changed. */
  ServerFrame.Builder frameThatNamesANode() {
    return ServerFrame.newBuilder()
        .addAllNodes(toldNodes.equals(gateway.nodes()) ? List.of() : dealNodes());
  }

  /** Or it would try a node that has left, when its own fails. */
  void tellNodes() {
    if (!address.isEmpty()) {
      sendWithNext(frameThatNamesANode().build().toByteString());
    }
  }

  private List<String> dealNodes() {
    toldNodes = gateway.nodes();
    boolean crowd = gateway.clients() >= gateway.settings().crowd();
    return toldNodes.dealt(gateway.settings().node(), crowd, gateway.loop().random());
  }

  /** The answer to its {@link #offer}. */
  void standBy(boolean allowed) {
    if (!allowed && standsBy) {
      Standbys.drop(this);
    }
  }

  void send(ServerMessage message) {
    send(ClientFrames.of(message));
  }

  void send(ByteString encoded) {
    if (!closed) {
      gateway.outflow().writeSoon(place);
      unsent = unsent.concat(encoded);
    }
  }

  /** For something that is not worth a write of its own. */
  void sendWithNext(ByteString encoded) {
    unsent = unsent.concat(encoded);
  }

  /** Spares a write, if a heartbeat is due by then anyway. */
  void sendBy(long nanos, ByteString encoded, int viewers) {
    if (pulse != null && beatDueNanos - nanos <= 0) {
      sendWithNext(encoded);
    } else {
      sendShared(encoded, viewers);
    }
  }

  void sendLiveUpdate(ByteString encoded, int viewers, boolean local) {
    gateway.heartbeats().quicken(this);
    if (local && viewers <= Outflow.CROWD) {
      sendAtLeisure(encoded);
    } else {
      sendShared(encoded, viewers);
    }
  }

  /** Its next write carries that delta. */
  void traceNextWrite(long id) {
    if (traced == null) {
      traced = gateway.loop().meters().trace().group();
    }
    traced.add(id);
  }

  void submitted() {
    gateway.heartbeats().quicken(this);
    takesTurns = gateway.loop().nanos() - writtenNanos < TURN_NANOS;
  }

  /** No screen waits for Held, and Saved goes with its update. */
  void sendAnswer(ServerMessage answer) {
    if (answer.hasHeld() || (answer.hasSaved() && gateway.outflow().isAtLeisure(place))) {
      sendAtLeisure(ClientFrames.of(answer));
    } else {
      send(answer);
    }
  }

  /** A program may be waiting for each answer before it goes on. */
  private void sendAtLeisure(ByteString encoded) {
    if (takesTurns || isProgram()) {
      send(encoded);
    } else if (!closed) {
      gateway.outflow().writeAtLeisure(place);
      unsent = unsent.concat(encoded);
    }
  }

  /** For a message that goes to all of a conversation's viewers on this node. */
  private void sendShared(ByteString encoded, int viewers) {
    if (viewers <= Outflow.CROWD) {
      send(encoded);
    } else if (!closed) {
      gateway.outflow().writeWithCrowd(place, viewers);
      unsent = unsent.concat(encoded);
    }
  }

  /**
   * Sets aside room for a document, beside others that are on their way. Otherwise a client that
   * opens large documents and reads none could fill the heap.
   */
  boolean reserve(long bytes, long comingBytes) {
    return unreadBytes() + comingBytes <= MOST_UNREAD_BYTES && link.reserve(bytes);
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
    if (traced != null) {
      traced.pass(Probe.WRITTEN, Sampling.subject(address));
      traced = null;
    }
    long now = gateway.loop().nanos();
    if (takesBookmarks && now - bookmarkDueNanos >= 0) {
      gateway.routes().watches().addBookmark(this, now);
    }
    link.send(unsent.concat(promise));
    writtenNanos = gateway.loop().nanos();
    place.leave();
    unsent = ByteString.EMPTY;
  }

  void goodbye(Goodbye.Cause cause, String reason) {
    if (!closed) {
      Goodbye.Builder goodbye = Goodbye.newBuilder().setCause(cause).setReason(reason);
      link.send(
          unsent.concat(ClientFrames.of(ServerMessage.newBuilder().setGoodbye(goodbye).build())));
      link.close();
      closed();
    }
  }

  void closed() {
    if (!closed) {
      closed = true;
      // Later, because a caller may be walking the very lists that this changes.
      gateway.post(this::release);
    }
  }

  private void release() {
    dealings.end();
    gateway.routes().forget(this);
    gateway.standbys().remove(this, standsByFor);
    gateway.connections().remove(this);
    gateway.connections().signOut(address);
  }
}
