package org.lattice.client;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.lattice.document.Change;
import org.lattice.document.MalformedException;
import org.lattice.document.Ops;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/**
 * A conversation's next versions. Nearly all that a client receives is updates, so they are read
 * straight into operations, without the generated classes.
 */
public final class Update {
  private static final int CONVERSATION =
      ClientProto.Update.CONVERSATION_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int VERSION = ClientProto.Update.VERSION_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int HASH =
      ClientProto.Update.HASH_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int CHANGES =
      ClientProto.Update.CHANGES_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;

  private final byte[] encoded;
  private final List<Change> changes = new ArrayList<>();
  private String conversation = "";
  private long version;
  private ByteString hash = ByteString.EMPTY;

  private Update(byte[] encoded) {
    this.encoded = encoded;
  }

  /** Reads a {@code lattice.client.Update}, and keeps the array. */
  public static Update parse(byte[] encoded) throws IOException, MalformedException {
    Update update = new Update(encoded);
    CodedInputStream in = CodedInputStream.newInstance(encoded);
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case CONVERSATION -> update.conversation = in.readStringRequireUtf8();
        case VERSION -> update.version = in.readUInt64();
        case HASH -> update.hash = in.readBytes();
        case CHANGES -> {
          int length = in.readRawVarint32();
          in.skipRawBytes(length);
          update.changes.add(change(encoded, in.getTotalBytesRead() - length, length));
        }
        default -> Frame.skipField(in, tag);
      }
    }
    return update;
  }

  private static Change change(byte[] bytes, int from, int length)
      throws IOException, MalformedException {
    Change change = Change.readCanonical(bytes, from, from + length);
    if (change != null) {
      return change;
    }
    ClientProto.Change in = ClientProto.Change.parser().parseFrom(bytes, from, length);
    return new Change(
        in.getAuthor(),
        in.getWriter(),
        in.getNumber(),
        in.getTimeMs(),
        Ops.decodeAll(in.getOpsList()));
  }

  public String conversation() {
    return conversation;
  }

  /** After the last change. */
  public long version() {
    return version;
  }

  /** The history hash at {@link #version}. */
  public ByteString hash() {
    return hash;
  }

  public List<Change> changes() {
    return Collections.unmodifiableList(changes);
  }

  /** As the server sent it. Each call parses it again. */
  public ServerMessage toMessage() {
    try {
      return ServerMessage.newBuilder().setUpdate(ClientProto.Update.parseFrom(encoded)).build();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("an update could be read only once", e);
    }
  }
}
