package org.lattice.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.lattice.protocol.Columns.ENTRY_FLAGS;
import static org.lattice.protocol.Columns.EVIDENCE;
import static org.lattice.protocol.Columns.HIGH_TIMES;
import static org.lattice.protocol.Columns.LAGS;
import static org.lattice.protocol.Columns.LOW_TIMES;
import static org.lattice.protocol.Columns.OP_FLAGS;
import static org.lattice.protocol.Columns.POSITIONS;
import static org.lattice.protocol.Columns.REST;
import static org.lattice.protocol.Columns.SIZES;
import static org.lattice.protocol.Columns.TEXT;
import static org.lattice.protocol.Columns.WRITERS;
import static org.lattice.protocol.SegmentParts.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lattice.document.proto.DocumentProto.Delta;
import org.lattice.document.proto.DocumentProto.Edit;
import org.lattice.document.proto.DocumentProto.Entry;
import org.lattice.document.proto.DocumentProto.Insert;
import org.lattice.document.proto.DocumentProto.Op;
import org.lattice.document.proto.DocumentProto.Step;
import org.lattice.protocol.Predictions.Writer;
import org.lattice.protocol.SegmentParts.Signed;

/**
 * Undoes {@link PackWriter}, method for method. A few bytes can stand for a large operation any
 * number of times, so it stops as soon as it has made more than the pack's extent states.
 */
final class PackReader {
  private final Columns.Reader in;
  private final Predictions expected;
  private final long end;
  private long leftBytes;
  private int lastPlace;

  private PackReader(Columns.Reader in, Predictions expected, Pack.Extent extent) {
    this.end = extent.end();
    this.leftBytes = extent.bytes();
    this.in = in;
    this.expected = expected;
  }

  static List<PlainSegment> segments(String conversation, Pack.Extent extent, Columns.Reader in)
      throws IOException {
    Predictions expected = new Predictions(extent.after(), in.from(EVIDENCE).readBytes());
    PackReader reader = new PackReader(in, expected, extent);
    List<PlainSegment> segments = new ArrayList<>();
    while (expected.version() < extent.end()) {
      segments.add(reader.segment(conversation));
    }
    return segments;
  }

  private PlainSegment segment(String conversation) throws IOException {
    long after = expected.version();
    int size = in.from(REST).readUInt32();
    check(size > 0 && size <= end - after, "it has more entries than it states");
    List<Signed> run = new ArrayList<>(size);
    for (int i = 0; i < size; i++) {
      int flags = in.from(ENTRY_FLAGS).readUInt32();
      ByteString entry = UnsafeByteOperations.unsafeWrap(entry(flags));
      boolean signed = has(flags, Predictions.SIGNED);
      run.add(new Signed(entry, signed ? in.from(EVIDENCE).readBytes() : ByteString.EMPTY));
      leftBytes -= entry.size() + run.getLast().proof().size();
      checkRoom(0);
    }
    ByteString body = UnsafeByteOperations.unsafeWrap(SegmentParts.writeRun(run));
    ByteString head = in.from(EVIDENCE).readBytes();
    return new PlainSegment(
        new SegmentParts(conversation, after, expected.hashAt(after), body, false, head), size);
  }

  private byte[] entry(int flags) throws IOException {
    Writer writer = writer(flags);
    Delta.Builder builder = Delta.newBuilder().setAuthor(writer.author).setWriter(writer.id);
    link(flags, writer, builder);
    base(flags, builder);
    ops(flags, writer, builder);
    Delta delta = builder.build();
    byte[] deltaBytes = delta.toByteArray();
    Entry.Builder entry = Entry.newBuilder().setDelta(UnsafeByteOperations.unsafeWrap(deltaBytes));
    if (has(flags, Predictions.REBASED)) {
      for (Op op : delta.getOpsList()) {
        entry.addRebased(rebase(op, in.from(POSITIONS).readSInt64()));
      }
    }
    times(flags, entry);
    byte[] bytes = entry.build().toByteArray();
    expected.add(writer, delta.getNumber(), deltaBytes, bytes);
    return bytes;
  }

  private Writer writer(int flags) throws IOException {
    if (has(flags, Predictions.OTHER_WRITER)) {
      lastPlace = in.from(WRITERS).readUInt32();
      if (lastPlace == expected.writers.size()) {
        expected.writers.add(new Writer(in.from(REST).readString(), in.from(REST).readUInt64()));
      }
    }
    return expected.writers.get(lastPlace);
  }

  private void link(int flags, Writer writer, Delta.Builder delta) throws IOException {
    if (has(flags, Predictions.OTHER_LINK)) {
      delta.setNumber(in.from(REST).readUInt64()).setPrevious(in.from(EVIDENCE).readBytes());
    } else {
      delta.setNumber(writer.number + 1).setPrevious(writer.link);
    }
  }

  private void base(int flags, Delta.Builder delta) throws IOException {
    long base = expected.version() - in.from(LAGS).readUInt64();
    delta.setBaseVersion(base);
    if (has(flags, Predictions.OTHER_BASE_HASH)) {
      delta.setBaseHash(in.from(EVIDENCE).readBytes());
      expected.learnHash(base, delta.getBaseHash());
    } else {
      delta.setBaseHash(expected.hashAt(base));
    }
  }

  private void ops(int flags, Writer writer, Delta.Builder delta) throws IOException {
    int count = has(flags, Predictions.SEVERAL_OPS) ? in.from(REST).readUInt32() : 1;
    long bytes = 0;
    for (int i = 0; i < count; i++) {
      int opFlags = in.from(OP_FLAGS).readUInt32();
      Op op = has(opFlags, Predictions.NO_KEYSTROKE) ? wholeOp() : keystroke(opFlags, writer);
      bytes += op.getSerializedSize();
      checkRoom(bytes);
      delta.addOps(op);
    }
  }

  private void checkRoom(long bytes) throws IOException {
    check(bytes <= leftBytes, "it has more bytes than it states");
  }

  private Op keystroke(int flags, Writer writer) throws IOException {
    if (has(flags, Predictions.OTHER_MESSAGE)) {
      writer.message = in.from(REST).readUInt64();
    }
    int size = has(flags, Predictions.OTHER_SIZE) ? in.from(SIZES).readUInt32() : 1;
    int offset = has(flags, Predictions.OTHER_POSITION) ? in.from(POSITIONS).readSInt32() : 0;
    if (has(flags, Predictions.OTHER_ATTRIBUTES)) {
      writer.attributes = Insert.parseFrom(in.from(REST).readBytes()).getAttributesList();
    }
    Step.Builder builder = Step.newBuilder();
    if (has(flags, Predictions.DELETES)) {
      builder.setDelete(size);
    } else {
      String text = new String(in.from(TEXT).readRawBytes(size), UTF_8);
      builder.setInsert(Insert.newBuilder().setText(text).addAllAttributes(writer.attributes));
    }
    Step step = builder.setKeep(writer.position(builder.getDelete()) + offset).build();
    writer.typed(step);
    return Op.newBuilder()
        .setEdit(Edit.newBuilder().setMessage(writer.message).addSteps(step))
        .build();
  }

  private Op rebase(Op op, long shift) throws IOException {
    if (shift == Predictions.REPLACED) {
      return wholeOp();
    }
    return shift == 0 ? op : Predictions.moved(op, Predictions.position(op) + (int) shift);
  }

  private Op wholeOp() throws IOException {
    return Op.parseFrom(in.from(REST).readBytes());
  }

  private void times(int flags, Entry.Builder entry) throws IOException {
    long high = in.from(HIGH_TIMES).readSInt64();
    expected.timeMillis +=
        high << Byte.SIZE | Byte.toUnsignedLong(in.from(LOW_TIMES).readRawByte());
    entry.setTimeMs(expected.timeMillis);
    if (has(flags, Predictions.KEY_TIME)) {
      entry.setKeyTimeMs(expected.timeMillis + in.from(REST).readSInt64());
    }
  }

  private static boolean has(int flags, int flag) {
    return (flags & flag) != 0;
  }
}
