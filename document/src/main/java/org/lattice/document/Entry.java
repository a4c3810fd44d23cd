package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.proto.DocumentProto;

/** One version of a history: a delta as submitted, what it became, and when. Immutable. */
public final class Entry {

  private final Delta delta;

  // It has neither if its operations are the delta's.
  private final @Nullable List<Op> fewRebased;
  private final @Nullable LooseOps manyRebased;

  private final long timeMillis;
  private final long keyTimeMillis;
  private final byte[] array;
  private final ByteString bytes;

  /** A follower chains each entry when it arrives, and again when it replays it. */
  private @Nullable Chained chained;

  private record Chained(ByteString before, ByteString after) {}

  /** {@code rebased} is empty if the array has none. */
  private Entry(Delta delta, List<Op> rebased, long timeMillis, long keyTimeMillis, byte[] array) {
    Valid.integer("a time", timeMillis, 0);
    Valid.integer("a key time", keyTimeMillis, 0);
    this.delta = delta;
    this.timeMillis = timeMillis;
    this.keyTimeMillis = keyTimeMillis == 0 ? timeMillis : keyTimeMillis;
    this.array = array;
    this.bytes = UnsafeByteOperations.unsafeWrap(array);
    boolean many = !rebased.isEmpty() && opsEnd() - opsStart() >= LooseOps.LEAST_BYTES;
    this.fewRebased = many || rebased.isEmpty() ? null : rebased;
    this.manyRebased =
        many
            ? new LooseOps(
                rebased, array, opsStart(), opsEnd(), DocumentProto.Entry.REBASED_FIELD_NUMBER)
            : null;
  }

  /** Accepts only the one canonical encoding. {@link Conversation#replay} checks the rebase. */
  public static Entry parse(ByteString bytes) throws MalformedException {
    try {
      checkArgument(bytes.size() <= Limits.ENTRY_BYTES, "it is too large");
      CanonicalReader in = new CanonicalReader(bytes.toByteArray());
      checkArgument(in.has(DocumentProto.Entry.DELTA_FIELD_NUMBER), "it must start with a delta");
      int end = in.enter();
      Delta delta = new Delta(in);
      in.leave(end);
      List<Op> rebased = in.ops(DocumentProto.Entry.REBASED_FIELD_NUMBER);
      long timeMillis = in.integer(DocumentProto.Entry.TIME_MS_FIELD_NUMBER);
      long keyTimeMillis = in.integer(DocumentProto.Entry.KEY_TIME_MS_FIELD_NUMBER);
      in.leave(end);
      if (Ops.equal(rebased, delta.ops()) || (keyTimeMillis != 0 && keyTimeMillis == timeMillis)) {
        throw CanonicalReader.notCanonical();
      }
      return new Entry(delta, rebased, timeMillis, keyTimeMillis, in.array());
    } catch (IllegalArgumentException e) {
      throw new MalformedException("entry", e);
    }
  }

  /** Encodes an entry without checking its rebase. Hosts call {@link Conversation#order}. */
  public static Entry of(Delta delta, List<Op> rebased, long timeMillis) throws Refusal {
    return of(delta, rebased, timeMillis, timeMillis);
  }

  /** A key time of 0 stands for {@code timeMillis}. */
  static Entry of(Delta delta, List<Op> rebased, long timeMillis, long keyTimeMillis)
      throws Refusal {
    DocumentProto.Entry.Builder out =
        DocumentProto.Entry.newBuilder().setDelta(delta.bytes()).setTimeMs(timeMillis);
    if (keyTimeMillis != timeMillis) {
      out.setKeyTimeMs(keyTimeMillis);
    }
    List<Op> recorded = Ops.equal(rebased, delta.ops()) ? List.of() : List.copyOf(rebased);
    for (Op op : recorded) {
      out.addRebased(Ops.encode(op));
    }
    DocumentProto.Entry entry = out.build();
    checkSize(entry.getSerializedSize());
    return new Entry(delta, recorded, timeMillis, keyTimeMillis, entry.toByteArray());
  }

  /**
   * The part of a valid entry's bytes that names its author and writer, without decoding it all.
   */
  public static ByteString writerBytes(ByteString entry) {
    CodedInputStream in = entry.newCodedInput();
    try {
      in.readTag();
      in.readRawVarint32();
      int start = in.getTotalBytesRead();
      in.skipField(in.readTag());
      in.skipField(in.readTag());
      return entry.substring(start, in.getTotalBytesRead());
    } catch (IOException e) {
      throw new IllegalArgumentException("not an entry", e);
    }
  }

  static void checkSize(long bytes) throws Refusal {
    if (bytes > Limits.ENTRY_BYTES) {
      throw new Refusal(Refusal.TOO_LARGE, "The edit overlaps too many concurrent changes.");
    }
  }

  public Delta delta() {
    return delta;
  }

  /** The rebased operations, one for each of the delta's. They apply to the version before. */
  public List<Op> ops() {
    if (fewRebased != null) {
      return fewRebased;
    }
    return manyRebased == null ? delta.ops() : manyRebased.get();
  }

  /** The host's clock, as shown. It goes back when a wrong clock is corrected. */
  public long timeMillis() {
    return timeMillis;
  }

  /** The time at which the keys that signed it are judged. It never goes back. */
  public long keyTimeMillis() {
    return keyTimeMillis;
  }

  public ByteString bytes() {
    return bytes;
  }

  /** How many bytes {@link #writeChange} writes. */
  public int changeBytes() {
    return delta.nameBytes() + timeBytes() + opsEnd() - opsStart();
  }

  /**
   * Writes the entry as clients need it, in the fields of {@code lattice.client.Change}. They are
   * copied from the entry's bytes, so nothing is encoded again.
   */
  public void writeChange(CodedOutputStream out) throws IOException {
    out.writeRawBytes(array, deltaStart(), delta.nameBytes());
    if (timeMillis != 0) {
      out.writeUInt64(Change.TIME_FIELD, timeMillis);
    }
    CanonicalReader in = new CanonicalReader(array, opsStart(), opsEnd());
    int field =
        isRebased()
            ? DocumentProto.Entry.REBASED_FIELD_NUMBER
            : DocumentProto.Delta.OPS_FIELD_NUMBER;
    for (int length; (length = in.skip(field)) > 0; ) {
      out.writeByteArray(Change.OPS_FIELD, array, in.position() - length, length);
    }
  }

  private int deltaStart() {
    return 1 + CodedOutputStream.computeUInt32SizeNoTag(delta.size());
  }

  private boolean isRebased() {
    return deltaStart() + delta.size() < opsEnd();
  }

  private int opsStart() {
    return deltaStart() + delta.size() - (isRebased() ? 0 : delta.opsBytes());
  }

  private int opsEnd() {
    int keyTimeBytes =
        keyTimeMillis == timeMillis
            ? 0
            : 1 + CodedOutputStream.computeUInt64SizeNoTag(keyTimeMillis);
    return array.length - timeBytes() - keyTimeBytes;
  }

  private int timeBytes() {
    return timeMillis == 0 ? 0 : 1 + CodedOutputStream.computeUInt64SizeNoTag(timeMillis);
  }

  /** The history hash at this entry's version. */
  public ByteString hashAfter(ByteString previousHash) {
    Chained known = chained;
    if (known == null || !known.before.equals(previousHash)) {
      ByteString hash = Sha256.chain(previousHash, array);
      known = new Chained(previousHash, delta.isBlank() ? Blanks.standIn(hash) : hash);
      chained = known;
    }
    return known.after;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Entry that && bytes.equals(that.bytes);
  }

  @Override
  public int hashCode() {
    return bytes.hashCode();
  }

  @Override
  public String toString() {
    return "entry of " + delta;
  }
}
