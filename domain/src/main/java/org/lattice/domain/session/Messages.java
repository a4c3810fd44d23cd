package org.lattice.domain.session;

import static com.google.protobuf.CodedOutputStream.computeBytesSize;
import static com.google.protobuf.CodedOutputStream.computeStringSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.lattice.document.Entry;
import org.lattice.domain.ledger.Stored;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ClientProto.Leap;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Snapshot;
import org.lattice.protocol.proto.ClientProto.Update;

/**
 * Encodes messages to clients. Each becomes a frame of its own, and frames joined end to end are
 * one frame, so a message is encoded once for all its readers.
 */
public final class Messages {
  private Messages() {}

  static ByteString encode(Snapshot snapshot, ByteString content) {
    return withContent(
        ServerMessage.SNAPSHOT_FIELD_NUMBER,
        snapshot.toByteString(),
        Snapshot.CONTENT_FIELD_NUMBER,
        content);
  }

  static ByteString encode(Leap leap, ByteString content) {
    return withContent(
        ServerMessage.LEAP_FIELD_NUMBER, leap.toByteString(), Leap.CONTENT_FIELD_NUMBER, content);
  }

  /** The content is not copied, so all who open a document at one version share it. */
  private static ByteString withContent(
      int kind, ByteString fields, int field, ByteString content) {
    return asField(
        ServerFrame.MESSAGES_FIELD_NUMBER, asField(kind, fields.concat(asField(field, content))));
  }

  private static ByteString asField(int field, ByteString value) {
    byte[] start = new byte[fieldBytes(value.size()) - value.size()];
    try {
      startField(CodedOutputStream.newInstance(start), field, value.size());
    } catch (IOException e) {
      throw new UncheckedIOException("a field's size was miscounted", e);
    }
    return UnsafeByteOperations.unsafeWrap(start).concat(value);
  }

  /** Written by hand, since each change is mostly a copy of its entry's bytes. */
  static ByteString encodeUpdate(String conversation, List<Version> versions) {
    Version last = versions.getLast();
    int updateBytes =
        computeStringSize(Update.CONVERSATION_FIELD_NUMBER, conversation)
            + computeUInt64Size(Update.VERSION_FIELD_NUMBER, last.number())
            + computeBytesSize(Update.HASH_FIELD_NUMBER, last.hash());
    for (int i = 0; i < versions.size(); i++) {
      updateBytes += fieldBytes(versions.get(i).entry().changeBytes());
    }
    byte[] frame = new byte[fieldBytes(fieldBytes(updateBytes))];
    CodedOutputStream out = CodedOutputStream.newInstance(frame);
    try {
      startField(out, ServerFrame.MESSAGES_FIELD_NUMBER, fieldBytes(updateBytes));
      startField(out, ServerMessage.UPDATE_FIELD_NUMBER, updateBytes);
      out.writeString(Update.CONVERSATION_FIELD_NUMBER, conversation);
      out.writeUInt64(Update.VERSION_FIELD_NUMBER, last.number());
      out.writeBytes(Update.HASH_FIELD_NUMBER, last.hash());
      for (int i = 0; i < versions.size(); i++) {
        Entry entry = versions.get(i).entry();
        startField(out, Update.CHANGES_FIELD_NUMBER, entry.changeBytes());
        entry.writeChange(out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("an update's size was miscounted", e);
    }
    out.checkNoSpaceLeft();
    return UnsafeByteOperations.unsafeWrap(frame);
  }

  /** With its one-byte tag and its length. */
  private static int fieldBytes(int contentBytes) {
    return 1 + computeUInt32SizeNoTag(contentBytes) + contentBytes;
  }

  private static void startField(CodedOutputStream out, int field, int contentBytes)
      throws IOException {
    out.writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(contentBytes);
  }

  /** Consecutive versions, as clients need them. */
  public static Update update(String conversation, List<Version> versions) {
    return Stored.parse(ServerFrame.parser(), encodeUpdate(conversation, versions).toByteArray())
        .getMessages(0)
        .getUpdate();
  }
}
