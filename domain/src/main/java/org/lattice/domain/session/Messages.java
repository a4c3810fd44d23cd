package org.lattice.domain.session;

import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Ops;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ClientProto.Change;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Update;

/**
 * Encodes messages to clients. Each becomes a frame of its own, and frames joined end to end are
 * one frame, so a message is encoded once for all its readers.
 */
public final class Messages {
  private Messages() {}

  static ByteString encode(ServerMessage.Builder message) {
    return ServerFrame.newBuilder().addMessages(message).build().toByteString();
  }

  static ByteString encodeUpdate(String conversation, List<Version> versions) {
    return encode(ServerMessage.newBuilder().setUpdate(update(conversation, versions)));
  }

  /** Consecutive versions, as clients need them. */
  public static Update update(String conversation, List<Version> versions) {
    Update.Builder update =
        Update.newBuilder()
            .setConversation(conversation)
            .setVersion(versions.getLast().number())
            .setHash(versions.getLast().hash());
    for (Version version : versions) {
      Delta delta = version.entry().delta();
      Change.Builder change =
          Change.newBuilder()
              .setAuthor(delta.writer().author())
              .setWriter(delta.writer().id())
              .setNumber(delta.number())
              .setTimeMs(version.entry().timeMillis());
      for (Op op : version.entry().ops()) {
        change.addOps(Ops.encode(op));
      }
      update.addChanges(change);
    }
    return update.build();
  }
}
