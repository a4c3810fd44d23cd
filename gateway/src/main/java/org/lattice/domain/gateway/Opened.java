package org.lattice.domain.gateway;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToShard;
import org.lattice.platform.Chain;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * A conversation that a client has open, and how far it has been shown. The client protocol cannot
 * ask for an Open again, so the gateway resumes it from there, and the client notices only a pause.
 */
final class Opened extends Chain.Link<Opened> {
  final Connection connection;
  private final Open asked;

  /** Null while no shard has it. */
  private @Nullable Part part;

  private long viewer;

  /** The client has been sent a snapshot, or Resumed. */
  private boolean answered;

  private long version;
  private ByteString hash;
  private @Nullable Status status;

  /** The size of a snapshot for which the connection had no room, until it has. */
  private int wantedBytes;

  private boolean hasReserved;

  /** The client need not repeat it, so each viewer is given it, once it has been let in. */
  private @Nullable Cursor cursor;

  /** Until its page has come, which one viewer after another is asked for. */
  private @Nullable String participantsAfter;

  private boolean lasting;
  private boolean isAdmitted;
  private boolean owesCursor;

  Opened(Connection connection, Open asked) {
    this.connection = connection;
    this.asked = asked;
    this.version = asked.getVersion();
    this.hash = asked.getHash();
  }

  String conversation() {
    return asked.getConversation();
  }

  @Nullable Part part() {
    return part;
  }

  boolean isViewer(long number) {
    return part != null && viewer == number;
  }

  boolean isAdmittedAt(Part at) {
    return isAdmitted && at.equals(part);
  }

  int wantedBytes() {
    return wantedBytes;
  }

  /** The connection has set aside the room that it wanted. */
  void reserved() {
    wantedBytes = 0;
    hasReserved = true;
  }

  void placeAt(Part at, long number, boolean mayWait) {
    part = at;
    viewer = number;
    if (isAdmitted && status == null) {
      // That tells the next copy that it was live a moment ago.
      status = Status.newBuilder().setConversation(conversation()).build();
    }
    isAdmitted = false;
    owesCursor = lasting;
    cursor = cursor == null ? null : cursor.toBuilder().setLasting(lasting).build();
    Open open =
        answered
            ? Open.newBuilder()
                .setConversation(conversation())
                .setVersion(version)
                .setHash(hash)
                .setContinues(true)
                .setCreate(asked.getCreate() && version == 0)
                .build()
            : asked;
    at.send(new ToShard.Open(at.number, number, open, status, mayWait));
  }

  boolean hasLastingCursor() {
    return lasting;
  }

  void move(Cursor to) {
    // It may replace one that asked for the whole list, and has yet to be passed on.
    boolean asks = to.getLasting() || (owesCursor && cursor != null && cursor.getLasting());
    cursor = to.toBuilder().clearAuthor().setLasting(asks).build();
    lasting |= asks;
    owesCursor = true;
    passCursor();
  }

  void passCursor() {
    if (!owesCursor || !isAdmitted || part == null || cursor == null) {
      return;
    }
    if (part.passage.isFull()) {
      connection.dealings().retrySoon();
    } else {
      owesCursor = false;
      part.send(new ToShard.Move(part.number, conversation(), cursor));
    }
  }

  /** One page at a time, so a client gets them only as fast as it reads. */
  void listParticipants(String after) {
    if (participantsAfter == null) {
      participantsAfter = after;
      askForParticipants();
    }
  }

  private void askForParticipants() {
    if (isAdmitted && part != null && participantsAfter != null) {
      part.send(new ToShard.ListParticipants(part.number, conversation(), participantsAfter));
    }
  }

  private void admit() {
    if (!isAdmitted) {
      isAdmitted = true;
      passCursor();
      askForParticipants();
    }
  }

  /** Its shard no longer shows it. */
  void displace() {
    if (part != null) {
      part.passage.removeFromAudience(this);
      part = null;
    }
  }

  /** The same, and tells the shard. */
  void withdraw() {
    Part from = part;
    displace();
    if (from != null) {
      from.send(new ToShard.Close(from.number, conversation()));
    }
  }

  void tell(ServerMessage message) {
    if (message.hasResumed()) {
      admit();
      if (answered) {
        return;
      }
      answered = true;
    } else if (message.hasParticipants()) {
      participantsAfter = null;
    } else if (message.hasStatus()) {
      status = message.getStatus();
    } else if (message.hasClosed()) {
      displace();
      connection.dealings().forget(this);
    }
    connection.send(message);
  }

  void show(ToGateway.Shown shown) {
    if (shown.kind() == ToGateway.Shown.Kind.MISSED) {
      connection.send(shown.frame());
    } else if (hasReserved || connection.reserve(shown.frame().size(), 0)) {
      connection.sendSnapshot(shown.frame());
    } else {
      // In place of a leap it is sent the updates, which go only as fast as it reads.
      wantedBytes = answered ? 0 : shown.frame().size();
      withdraw();
      connection.dealings().retrySoon();
      return;
    }
    answered = true;
    version = shown.version();
    hash = shown.hash();
    admit();
  }

  void show(ToGateway.Update update, int viewers) {
    version = update.version();
    hash = update.hash();
    connection.sendLiveUpdate(update.frame(), viewers, update.local());
  }
}
