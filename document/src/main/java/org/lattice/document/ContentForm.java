package org.lattice.document;

import static com.google.protobuf.CodedOutputStream.computeBoolSize;
import static com.google.protobuf.CodedOutputStream.computeStringSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.lattice.document.proto.DocumentProto.Content.MESSAGES_FIELD_NUMBER;
import static org.lattice.document.proto.DocumentProto.Message.AUTHOR_FIELD_NUMBER;
import static org.lattice.document.proto.DocumentProto.Message.DELETED_FIELD_NUMBER;
import static org.lattice.document.proto.DocumentProto.Message.ID_FIELD_NUMBER;
import static org.lattice.document.proto.DocumentProto.Message.PARENT_FIELD_NUMBER;
import static org.lattice.document.proto.DocumentProto.Message.RUNS_FIELD_NUMBER;
import static org.lattice.document.proto.DocumentProto.Message.TIME_MS_FIELD_NUMBER;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.lattice.document.proto.DocumentProto;

/** Writes a document's {@code Content} around its messages' runs, which may be encoded already. */
final class ContentForm {
  private static final int BUFFER_BYTES = 256;

  private ContentForm() {}

  static ByteString write(Document document, Map<String, Role> participants) {
    DocumentProto.Content.Builder settings = DocumentProto.Content.newBuilder();
    participants.forEach((address, role) -> settings.addParticipants(Ops.encode(address, role)));
    DocumentProto.Content start =
        settings.addAllAttributes(Ops.encode(document.ownAttributes())).build();
    DocumentProto.Content end =
        DocumentProto.Content.newBuilder().setLevel(Levels.toField(document.level())).build();
    List<Message> messages = document.inOrder();
    ByteString[] runs = new ByteString[messages.size()];
    int bytes = start.getSerializedSize() + end.getSerializedSize();
    for (int i = 0; i < runs.length; i++) {
      runs[i] = messages.get(i).items.encodedRuns();
      int size = size(messages.get(i).info, runs[i]);
      bytes += fieldBytes(size) + size;
    }
    byte[] content = new byte[bytes];
    CodedOutputStream out = CodedOutputStream.newInstance(content);
    try {
      start.writeTo(out);
      for (int i = 0; i < runs.length; i++) {
        writeMessage(out, messages.get(i).info, runs[i]);
      }
      end.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException("a document's size was miscounted", e);
    }
    out.checkNoSpaceLeft();
    return UnsafeByteOperations.unsafeWrap(content);
  }

  /** As the last field of a message. Every backspace starts a run, so there are very many. */
  static ByteString encodeRuns(ItemTree items) {
    ByteString.Output bytes = ByteString.newOutput(BUFFER_BYTES);
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
    try {
      Run.forEach(items, run -> writeRun(out, run));
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("writing to memory failed", e);
    }
    return bytes.toByteString();
  }

  /** The length of {@link #encodeRuns}. */
  static long runsBytes(ItemTree items) {
    long[] bytes = {0};
    Run.forEach(items, run -> bytes[0] += textBytes(runBytes(run, Utf8.encodedLength(run.text()))));
    return bytes[0];
  }

  private static int runBytes(Run run, int textLength) {
    int[] size = {(run.deleted() == 0 ? 0 : fieldBytes(run.deleted())) + textBytes(textLength)};
    run.attributes()
        .forEach((_, _, key, value) -> size[0] += textBytes(textBytes(key) + textBytes(value)));
    return size[0];
  }

  private static void writeRun(CodedOutputStream out, Run run) throws IOException {
    byte[] text = run.text().getBytes(UTF_8);
    out.writeTag(RUNS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(runBytes(run, text.length));
    if (run.deleted() != 0) {
      out.writeUInt32(DocumentProto.Run.DELETED_FIELD_NUMBER, run.deleted());
    }
    if (text.length != 0) {
      out.writeByteArray(DocumentProto.Run.TEXT_FIELD_NUMBER, text);
    }
    run.attributes()
        .forEach(
            (array, at, key, value) -> {
              out.writeTag(
                  DocumentProto.Run.ATTRIBUTES_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
              out.writeUInt32NoTag(textBytes(key) + textBytes(value));
              out.writeByteArray(DocumentProto.Attribute.KEY_FIELD_NUMBER, array, at, key);
              out.writeByteArray(
                  DocumentProto.Attribute.VALUE_FIELD_NUMBER, array, at + key, value);
            });
  }

  /** A field of this many bytes, which is left out when empty. */
  private static int textBytes(int length) {
    return length == 0 ? 0 : fieldBytes(length) + length;
  }

  /** A one-byte tag, and a count or a length. */
  private static int fieldBytes(int number) {
    return 1 + computeUInt32SizeNoTag(number);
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
