package org.lattice.document;

import static com.google.protobuf.CodedOutputStream.computeBoolSize;
import static com.google.protobuf.CodedOutputStream.computeStringSize;
import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;
import static org.lattice.document.proto.DocumentProto.Content.MESSAGES_FIELD_NUMBER;
import static org.lattice.document.proto.DocumentProto.Message.AUTHOR_FIELD_NUMBER;
import static org.lattice.document.proto.DocumentProto.Message.DELETED_FIELD_NUMBER;
import static org.lattice.document.proto.DocumentProto.Message.ID_FIELD_NUMBER;
import static org.lattice.document.proto.DocumentProto.Message.PARENT_FIELD_NUMBER;
import static org.lattice.document.proto.DocumentProto.Message.TIME_MS_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.lattice.document.proto.DocumentProto;

/** Writes a document's {@code Content} around its messages' runs, which may be encoded already. */
final class ContentForm {
  private ContentForm() {}

  static ByteString write(Document document) {
    DocumentProto.Content.Builder settings = DocumentProto.Content.newBuilder();
    document
        .participants()
        .forEach((address, role) -> settings.addParticipants(Ops.encode(address, role)));
    DocumentProto.Content start =
        settings.addAllAttributes(Ops.encode(document.ownAttributes())).build();
    List<Message> messages = document.inOrder();
    ByteString[] runs = new ByteString[messages.size()];
    int bytes = start.getSerializedSize();
    for (int i = 0; i < runs.length; i++) {
      runs[i] = messages.get(i).items.encodedRuns();
      int size = size(messages.get(i).info, runs[i]);
      bytes += computeTagSize(MESSAGES_FIELD_NUMBER) + computeUInt32SizeNoTag(size) + size;
    }
    byte[] content = new byte[bytes];
    CodedOutputStream out = CodedOutputStream.newInstance(content);
    try {
      start.writeTo(out);
      for (int i = 0; i < runs.length; i++) {
        writeMessage(out, messages.get(i).info, runs[i]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("a document's size was miscounted", e);
    }
    out.checkNoSpaceLeft();
    return UnsafeByteOperations.unsafeWrap(content);
  }

  private static int size(MessageInfo info, ByteString runs) {
    return computeUInt64Size(ID_FIELD_NUMBER, info.id())
        + (info.parent() == 0 ? 0 : computeUInt64Size(PARENT_FIELD_NUMBER, info.parent()))
        + computeStringSize(AUTHOR_FIELD_NUMBER, info.author())
        + (info.timeMillis() == 0 ? 0 : computeUInt64Size(TIME_MS_FIELD_NUMBER, info.timeMillis()))
        + (info.deleted() ? computeBoolSize(DELETED_FIELD_NUMBER, true) : 0)
        + runs.size();
  }

  private static void writeMessage(CodedOutputStream out, MessageInfo info, ByteString runs)
      throws IOException {
    out.writeTag(MESSAGES_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(size(info, runs));
    out.writeUInt64(ID_FIELD_NUMBER, info.id());
    if (info.parent() != 0) {
      out.writeUInt64(PARENT_FIELD_NUMBER, info.parent());
    }
    out.writeString(AUTHOR_FIELD_NUMBER, info.author());
    if (info.timeMillis() != 0) {
      out.writeUInt64(TIME_MS_FIELD_NUMBER, info.timeMillis());
    }
    if (info.deleted()) {
      out.writeBool(DELETED_FIELD_NUMBER, true);
    }
    out.writeRawBytes(runs);
  }
}
