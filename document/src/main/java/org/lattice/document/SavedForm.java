package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * A {@link Conversation} on disk: the format number, the head, attributes, participants, writers
 * and messages as untagged protobuf values, then a CRC-32C of all that.
 */
final class SavedForm {
  /** The rule level and the erased messages follow its number. */
  private static final int FORMAT = 6;

  /** That of the first rule level, which release 0.5.0 must be able to read. */
  private static final int FORMAT_WITHOUT_LEVEL = 5;

  /** It is read the same way, and only repeats each writer's author in full. */
  private static final int OLDEST_FORMAT = 4;

  private SavedForm() {}

  private interface Writing {
    void writeTo(CodedOutputStream out) throws IOException;
  }

  /** All that comes before the writers. */
  static ByteString header(Conversation conversation) {
    return bytesOf(
        out -> {
          if (conversation.level == Levels.FIRST) {
            out.writeUInt32NoTag(FORMAT_WITHOUT_LEVEL);
          } else {
            out.writeUInt32NoTag(FORMAT);
            out.writeUInt32NoTag(conversation.level);
            conversation.erased().writeTo(out);
          }
          out.writeStringNoTag(conversation.id());
          out.writeUInt64NoTag(conversation.version());
          out.writeBytesNoTag(conversation.hash());
          out.writeUInt64NoTag(conversation.keyTimeMillis());
          new AttributeTable().write(out, conversation.attributes);
          writeParticipants(out, conversation.participants());
          writeAbsent(out, conversation.absent());
        });
  }

  /** It is measured first, so that no second copy of it is ever in memory. */
  static byte[] write(
      ByteString header,
      Writers.Frozen writers,
      List<Message> messages,
      Function<ItemTree, PackedItems> packing) {
    List<PackedItems> packed = messages.stream().map(each -> packing.apply(each.items)).toList();
    Writing body =
        out -> {
          out.writeRawBytes(header);
          writeWriters(out, writers);
          out.writeUInt32NoTag(messages.size());
          for (int i = 0; i < messages.size(); i++) {
            writeMessage(out, messages.get(i), packed.get(i));
          }
        };
    CountingOutputStream measure = new CountingOutputStream(OutputStream.nullOutputStream());
    writeAll(body, CodedOutputStream.newInstance(measure));
    int end = Math.toIntExact(measure.getCount());
    byte[] saved = new byte[end + Integer.BYTES];
    writeAll(body, CodedOutputStream.newInstance(saved));
    int checksum = checksum(UnsafeByteOperations.unsafeWrap(saved, 0, end));
    ByteBuffer.wrap(saved).order(ByteOrder.LITTLE_ENDIAN).putInt(end, checksum);
    return saved;
  }

  private static ByteString bytesOf(Writing writing) {
    ByteString.Output bytes = ByteString.newOutput();
    writeAll(writing, CodedOutputStream.newInstance(bytes));
    return bytes.toByteString();
  }

  private static void writeAll(Writing writing, CodedOutputStream out) {
    try {
      writing.writeTo(out);
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("writing to memory failed", e);
    }
  }

  static boolean isOutdated(ByteString saved) {
    return !saved.isEmpty() && saved.byteAt(0) >= 1 && saved.byteAt(0) < OLDEST_FORMAT;
  }

  static Conversation read(ByteString saved) {
    CodedInputStream in = saved.newCodedInput();
    try {
      int format = in.readUInt32();
      checkArgument(
          format >= OLDEST_FORMAT && format <= FORMAT,
          "a saved conversation has the unknown format %s",
          format);
      int end = Math.max(saved.size() - Integer.BYTES, 0);
      checkArgument(
          checksum(saved.substring(0, end)) == saved.substring(end).newCodedInput().readFixed32(),
          "a saved conversation is damaged");
      int level = format == FORMAT ? in.readUInt32() : Levels.FIRST;
      ErasedMessages erased = format == FORMAT ? ErasedMessages.readFrom(in) : ErasedMessages.NONE;
      Conversation conversation =
          new Conversation(
              in.readString(),
              new Conversation.Head(
                  in.readUInt32(), ByteString.copyFrom(in.readByteArray()), in.readUInt64()));
      conversation.level = level;
      conversation.writers.erased = erased;
      conversation.attributes = new AttributeTable().read(in);
      readParticipants(in, conversation.participants);
      readAbsent(in, conversation.participants);
      readWriters(in, conversation.writers);
      for (int i = 0, count = in.readUInt32(); i < count; i++) {
        Message message = readMessage(in);
        conversation.place(i, message);
        conversation.count(message);
        conversation.totals = conversation.totals.plusMessage().plus(message.items);
      }
      return conversation;
    } catch (IOException e) {
      throw new IllegalArgumentException("a saved conversation is damaged", e);
    }
  }

  private static int checksum(ByteString bytes) {
    CRC32C crc = new CRC32C();
    bytes.asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }

  private static void writeParticipants(CodedOutputStream out, Map<String, Role> roles)
      throws IOException {
    out.writeUInt32NoTag(roles.size());
    for (Map.Entry<String, Role> entry : roles.entrySet()) {
      out.writeStringNoTag(entry.getKey());
      out.writeUInt32NoTag(Ops.encode(entry.getValue()).getNumber());
    }
  }

  private static void readParticipants(CodedInputStream in, Participants participants)
      throws IOException {
    for (int left = in.readUInt32(); left > 0; left--) {
      participants.set(in.readString(), Ops.role(in.readUInt32()));
    }
  }

  private static void writeAbsent(CodedOutputStream out, Map<String, Standing> absent)
      throws IOException {
    out.writeUInt32NoTag(absent.size());
    for (Map.Entry<String, Standing> entry : absent.entrySet()) {
      out.writeStringNoTag(entry.getKey());
      out.writeUInt32NoTag(Ops.encode(entry.getValue()).getNumber());
    }
  }

  private static void readAbsent(CodedInputStream in, Participants participants)
      throws IOException {
    for (int left = in.readUInt32(); left > 0; left--) {
      participants.setStanding(in.readString(), Ops.standing(in.readUInt32()));
    }
  }

  private static void writeWriters(CodedOutputStream out, Writers.Frozen writers)
      throws IOException {
    out.writeUInt32NoTag(writers.count());
    // One author may have millions. All but the first have no address, and that one's index.
    Map<String, Integer> firsts = new HashMap<>();
    writers.forEach(
        (id, writer) -> {
          Integer first = firsts.putIfAbsent(id.author(), writer.index);
          out.writeStringNoTag(first == null ? id.author() : "");
          if (first != null) {
            out.writeUInt32NoTag(first);
          }
          out.writeUInt64NoTag(id.id());
          out.writeUInt64NoTag(writer.number);
          out.writeUInt32NoTag(writer.base);
          out.writeByteArrayNoTag(writer.link);
          out.writeUInt32NoTag(writer.version);
        });
  }

  private static void readWriters(CodedInputStream in, Writers writers) throws IOException {
    for (int left = in.readUInt32(); left > 0; left--) {
      String address = in.readString();
      String author = address.isEmpty() ? writers.author(in.readUInt32()) : address;
      WriterId id = new WriterId(author, in.readUInt64());
      Writers.Writer writer = writers.get(id);
      writer.number = in.readUInt64();
      writer.base = in.readUInt32();
      in.readBytes().copyTo(writer.link, 0);
      writer.version = in.readUInt32();
      writers.add(id, writer);
    }
  }

  private static void writeMessage(CodedOutputStream out, Message message, PackedItems items)
      throws IOException {
    out.writeUInt64NoTag(message.info.id());
    out.writeUInt64NoTag(message.info.parent());
    out.writeStringNoTag(message.info.author());
    out.writeUInt64NoTag(message.info.timeMillis());
    out.writeBoolNoTag(message.info.deleted());
    out.writeUInt32NoTag(message.depth);
    items.writeTo(out);
    out.writeUInt64NoTag(message.items.attributeWeight());
    out.writeUInt64NoTag(message.changedMillis);
    out.writeUInt32NoTag(message.editors.size());
    for (String editor : message.editors) {
      out.writeStringNoTag(editor);
    }
  }

  private static Message readMessage(CodedInputStream in) throws IOException {
    MessageInfo info =
        new MessageInfo(
            in.readUInt64(), in.readUInt64(), in.readString(), in.readUInt64(), in.readBool());
    int depth = in.readUInt32();
    Extent items = PackedItems.readFrom(in);
    Message message = new Message(info, new ItemTree(items, in.readUInt64()));
    message.depth = depth;
    message.changedMillis = in.readUInt64();
    ImmutableSet.Builder<String> editors = ImmutableSet.builder();
    for (int left = in.readUInt32(); left > 0; left--) {
      editors.add(in.readString());
    }
    message.editors = editors.build();
    return message;
  }
}
