package org.lattice.protocol;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.protocol.testing.ScriptedHistory.MESSAGE;
import static org.lattice.protocol.testing.ScriptedHistory.insert;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.lattice.document.Attributes;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.document.proto.DocumentProto.Attribute;
import org.lattice.document.proto.DocumentProto.Insert;
import org.lattice.protocol.proto.FederationProto.Packed;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

class WirePackTest {
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 20_000);

  /** Reading any pack may allocate this much, most of which is garbage at once. */
  private static final long MOST_ALLOCATED_BYTES = 32 << 20;

  private final Random random = new Random(Long.getLong("fuzz.seed", 1));
  private long nowMillis = 1_800_000_000_000L;
  private final ScriptedHistory history =
      new ScriptedHistory("a.test/pad", new TestFederation(1)::keyring, () -> nowMillis += 200)
          .create(ALICE, ">".repeat(100), List.of(BOB));

  @Test
  void segmentsArriveAsTheyWereStored() throws BadHistoryException {
    writeEveryKind();
    List<Segment> segments = history.segmentsAfter(0, 7);

    List<Segment> arrived = WirePack.parse(List.of(pack(segments)));

    assertThat(Lists.transform(arrived, Segment::bytes))
        .isEqualTo(Lists.transform(segments, Segment::bytes));
    assertThat(arrived.getLast().endHash()).isEqualTo(history.hashAt(history.version()));
  }

  @Test
  void aLoneTypistsPackIsPaddedToWhatAPeerAccepts() throws BadHistoryException {
    typeAlone();
    List<Segment> block = history.segmentsAfter(1, 500);
    ByteString unpadded = requireNonNull(Pack.of(plain(block)));

    Packed padded = pack(block);

    assertThat(WirePack.parse(List.of(padded))).hasSize(1);
    assertThat(padded.getPack().size()).isLessThan(4 * 500);
    assertRefused(padded.toBuilder().setPack(unpadded).build(), "states a bad size");
  }

  @Test
  void onePacketsPacksAreBoundedTogether() {
    typeAlone();
    List<Packed> many = Collections.nCopies(6, pack(history.segmentsAfter(1, 500)));

    assertThatThrownBy(() -> WirePack.parse(many)).hasMessageContaining("holds too much");
  }

  @Test
  void aColumnThatStatesGigabytesIsNotInflated() throws IOException {
    for (int size : List.of(Integer.MAX_VALUE, -1, 1 << 20)) {
      ByteString.Output bytes = ByteString.newOutput();
      CodedOutputStream out = begin(bytes, new Pack.Extent(0, 1, 100));
      out.writeUInt32NoTag(size);
      out.writeByteArrayNoTag(new byte[20]);
      out.flush();

      assertRefused(packed(bytes.toByteString()), "columns are too large");
    }
  }

  @Test
  void aBlockThatStatesBillionsOfEntriesIsRefused() throws IOException {
    Columns.Writer columns = new Columns.Writer();
    columns.to(Columns.EVIDENCE).writeBytesNoTag(history.hashAt(0));
    columns.to(Columns.REST).writeUInt32NoTag(Integer.MAX_VALUE);

    assertRefused(written(new Pack.Extent(0, 1, 100), columns), "more entries than it states");
  }

  /** Each further byte repeats 30 KB of attributes, which would come to 1.5 GB. */
  @Test
  void anOperationThatIsRepeatedForAByteIsCountedEachTime() throws IOException {
    int ops = 50_000;
    Columns.Writer columns = new Columns.Writer();
    columns.to(Columns.EVIDENCE).writeBytesNoTag(history.hashAt(0));
    columns
        .to(Columns.ENTRY_FLAGS)
        .writeUInt32NoTag(Predictions.OTHER_WRITER | Predictions.SEVERAL_OPS);
    columns.to(Columns.WRITERS).writeUInt32NoTag(0);
    columns.to(Columns.LAGS).writeUInt64NoTag(0);
    CodedOutputStream rest = columns.to(Columns.REST);
    rest.writeUInt32NoTag(1);
    rest.writeStringNoTag(ALICE);
    rest.writeUInt64NoTag(1);
    rest.writeUInt32NoTag(ops);
    rest.writeMessageNoTag(
        Insert.newBuilder()
            .addAttributes(Attribute.newBuilder().setValue("x".repeat(30_000)))
            .build());
    for (int i = 0; i < ops; i++) {
      columns.to(Columns.OP_FLAGS).writeUInt32NoTag(i == 0 ? Predictions.OTHER_ATTRIBUTES : 0);
      columns.to(Columns.TEXT).writeRawByte('x');
    }

    assertRefused(written(new Pack.Extent(0, 1, 128 << 10), columns), "more bytes than it states");
  }

  /** Damage to a compressed column seldom gets past Zstandard, so half of it is done inside. */
  @Test
  void anyDamagedPackIsReadOrRefusedWithinItsBounds() throws IOException {
    writeEveryKind();
    List<ByteString> originals = new ArrayList<>();
    for (int after = 0; after < 50; after += 7) {
      originals.add(pack(history.segmentsAfter(after, 1 + after % 9)).getPack());
    }
    int read = 0;

    for (int i = 0; i < ROUNDS; i++) {
      ByteString original = originals.get(random.nextInt(originals.size()));
      Packed damaged = i % 2 == 0 ? packed(damage(original)) : damageColumns(original);
      long before = allocatedBytes();
      try {
        List<Segment> segments = WirePack.parse(List.of(damaged));
        assertThat(segments.stream().mapToLong(Segment::entryBytes).sum())
            .isLessThanOrEqualTo(32L * damaged.getPack().size());
        for (Segment segment : segments) {
          assertThat(Segment.parse(segment.bytes()).endHash()).isEqualTo(segment.endHash());
        }
        read++;
      } catch (BadHistoryException _) {
        // Its sender is blamed.
      }
      assertThat(allocatedBytes() - before).isLessThan(MOST_ALLOCATED_BYTES);
    }

    assertThat(read).isBetween(ROUNDS / 50, ROUNDS * 9 / 10);
  }

  private Packed damageColumns(ByteString pack) throws IOException {
    CodedInputStream in = pack.newCodedInput();
    Pack.Extent extent = Pack.readExtent(in);
    Columns.Reader reader = new Columns.Reader(in, Integer.MAX_VALUE);
    Columns.Writer writer = new Columns.Writer();
    List<Columns> columns = List.of(Columns.values());
    Columns victim = columns.get(random.nextInt(columns.size()));
    for (Columns column : columns) {
      ByteString.Output bytes = ByteString.newOutput();
      while (!reader.from(column).isAtEnd()) {
        bytes.write(reader.from(column).readRawByte());
      }
      boolean hit = column == victim || random.nextInt(20) == 0;
      writer.to(column).writeRawBytes(hit ? damage(bytes.toByteString()) : bytes.toByteString());
    }
    return written(extent, writer);
  }

  private ByteString damage(ByteString bytes) {
    int at = random.nextInt(bytes.size() + 1);
    int end = Math.min(bytes.size(), at + random.nextInt(3));
    byte[] noise = new byte[random.nextInt(1, 4)];
    random.nextBytes(noise);
    ByteString middle =
        switch (random.nextInt(6)) {
          case 0 -> ByteString.EMPTY;
          case 1 -> ByteString.fromHex("ffffffff07");
          case 2 -> ByteString.fromHex("ffffffffffffffffff01");
          case 3 -> bytes.substring(random.nextInt(at + 1), at);
          default -> ByteString.copyFrom(noise);
        };
    ByteString rest = random.nextInt(20) == 0 ? ByteString.EMPTY : bytes.substring(end);
    return bytes.substring(0, at).concat(middle).concat(rest);
  }

  /** With enough padding for any extent. */
  private Packed written(Pack.Extent extent, Columns.Writer columns) throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream out = begin(bytes, extent);
    columns.writeTo(out);
    out.writeRawBytes(new byte[(int) extent.bytes() / 32]);
    out.flush();
    return packed(bytes.toByteString());
  }

  private static CodedOutputStream begin(ByteString.Output bytes, Pack.Extent extent)
      throws IOException {
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.writeRawByte(0);
    out.writeUInt64NoTag(extent.after());
    out.writeUInt64NoTag(extent.entries());
    out.writeUInt64NoTag(extent.bytes());
    return out;
  }

  private static void assertRefused(Packed packed, String why) {
    long before = allocatedBytes();
    assertThatThrownBy(() -> WirePack.parse(List.of(packed)))
        .isInstanceOf(BadHistoryException.class)
        .hasMessageContaining(why);
    assertThat(allocatedBytes() - before).isLessThan(MOST_ALLOCATED_BYTES);
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  private void typeAlone() {
    for (int i = 0; i < 500; i++) {
      history.order(history.draft(ALICE, history.version(), List.of(insert(i, "x"))));
    }
  }

  private void writeEveryKind() {
    Attributes bold = Attributes.of("bold", "1");
    for (int i = 0; i < 60; i++) {
      int at = random.nextInt(50);
      List<Op> ops =
          switch (i % 6) {
            case 0 -> List.of(new Op.Edit(MESSAGE, List.of(new Step.Delete(at, 2))));
            case 1 -> List.of(new Op.Edit(MESSAGE, List.of(new Step.Insert(at, "会😀", bold))));
            case 2 -> List.of(new Op.AddMessage(100 + i, MESSAGE), insert(at, "a reply"));
            default -> List.of(insert(at, "x"));
          };
      history.order(
          history.draft(i % 2 == 0 ? ALICE : BOB, Math.max(1, history.version() - 1), ops));
    }
  }

  private Packed packed(ByteString pack) {
    return Packed.newBuilder().setConversation(history.id()).setPack(pack).build();
  }

  private static Packed pack(List<Segment> segments) {
    return requireNonNull(WirePack.of(plain(segments)));
  }

  private static List<PlainSegment> plain(List<Segment> segments) {
    return segments.stream().map(one -> requireNonNull(PlainSegment.of(one.bytes()))).toList();
  }
}
