package org.lattice.domain.passage;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.domain.news.NewsMark;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * From a gateway to one shard. A <i>session</i> is one connection's part in that shard, and a
 * <i>viewer</i> is one Open. The gateway numbers both, and never uses a number again.
 */
public sealed interface ToShard {

  /** How much of a client's input it holds. */
  default int bytes() {
    return 0;
  }

  /**
   * Ends all of the gateway's sessions and watches. It comes first, and when it turns to another
   * copy.
   */
  record Reset() implements ToShard {}

  /**
   * Changes whose {@link ToGateway.News} the gateway wants. The added lack all after {@code since}.
   */
  record Watch(long serial, NewsMark since, List<String> added, List<String> removed)
      implements ToShard {}

  /** From one session. */
  sealed interface OfSession extends ToShard {
    long session();
  }

  /**
   * Begins a session, unless that {@linkplain ToGateway.Serving generation} is over. What follows
   * waits until the token has been checked.
   *
   * @param level the highest rule level that the client knows
   */
  record Join(long session, long generation, ByteString tokenKey, boolean program, int level)
      implements OfSession {}

  record Leave(long session) implements OfSession {}

  /** Asks whether a token is valid, without beginning a session. */
  record Check(long session, ByteString tokenKey) implements OfSession {}

  /**
   * Begins a viewer.
   *
   * @param status the last that the client was told, if this carries on from another viewer
   * @param mayWait it came with a crowd, so it can be put off until the conversation changes
   */
  record Open(
      long session, long viewer, ClientProto.Open open, @Nullable Status status, boolean mayWait)
      implements OfSession {}

  record Close(long session, String conversation) implements OfSession {}

  /** {@code afterDeferral}: a gap before it may be the server's own doing. */
  record Submit(long session, String conversation, Delta delta, boolean afterDeferral)
      implements OfSession {
    @Override
    public int bytes() {
      return delta.bytes().size();
    }
  }

  record Move(long session, String conversation, Cursor cursor) implements OfSession {}

  record ListParticipants(long session, String conversation, String after) implements OfSession {}

  /** To be handled between other clients' messages. The session's later ones wait behind them. */
  record Later(long session, List<OfSession> messages) implements OfSession {
    @Override
    public int bytes() {
      return messages.stream().mapToInt(ToShard::bytes).sum();
    }
  }

  /** Asks for a {@link ToGateway.Receipt}, once all before it has been handled. */
  record Mark(long session, int backlogBytes) implements OfSession {}

  /** The client has room for so much more {@linkplain ToGateway.Shown.Kind#MISSED history}. */
  record Room(long session, long historyBytes) implements OfSession {}
}
