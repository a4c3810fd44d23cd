package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.proto.DocumentProto;

/** One version of a history: a delta as submitted, what it became, and when. Immutable. */
public final class Entry {
  private final Delta delta;
  private final List<Op> ops;
  private final long timeMillis;
  private final ByteString bytes;

  private Entry(Delta delta, List<Op> ops, long timeMillis, ByteString bytes) {
    Valid.integer("a time", timeMillis, 0);
    this.delta = delta;
    this.ops = ops;
    this.timeMillis = timeMillis;
    this.bytes = bytes;
  }

  /** Accepts only the one canonical encoding. {@link Conversation#replay} checks the rebase. */
  public static Entry parse(ByteString bytes) throws MalformedException {
    return parse(bytes, false);
  }

  /** For bytes that {@link #parse} has accepted before. It skips encoding them again to compare. */
  public static Entry parseAgain(ByteString bytes) throws MalformedException {
    return parse(bytes, true);
  }

  private static Entry parse(ByteString bytes, boolean again) throws MalformedException {
    try {
      checkArgument(bytes.size() <= Limits.ENTRY_BYTES, "it is too large");
      DocumentProto.Entry in = DocumentProto.Entry.parseFrom(bytes);
      Delta delta = again ? Delta.parseAgain(in.getDelta()) : Delta.parse(in.getDelta());
      List<Op> ops = in.getRebasedCount() == 0 ? delta.ops() : Ops.decodeAll(in.getRebasedList());
      if (again) {
        return new Entry(delta, List.copyOf(ops), in.getTimeMs(), bytes);
      }
      Entry entry = of(delta, ops, in.getTimeMs());
      checkArgument(entry.bytes.equals(bytes), "the encoding is not canonical");
      return entry;
    } catch (InvalidProtocolBufferException | IllegalArgumentException | Refusal e) {
      throw new MalformedException("entry", e);
    }
  }

  /** Encodes an entry without checking its rebase. Hosts call {@link Conversation#order}. */
  public static Entry of(Delta delta, List<Op> rebased, long timeMillis) throws Refusal {
    DocumentProto.Entry.Builder out =
        DocumentProto.Entry.newBuilder().setDelta(delta.bytes()).setTimeMs(timeMillis);
    if (!rebased.equals(delta.ops())) {
      for (Op op : rebased) {
        out.addRebased(Ops.encode(op));
      }
    }
    DocumentProto.Entry entry = out.build();
    checkSize(entry.getSerializedSize());
    return new Entry(delta, List.copyOf(rebased), timeMillis, entry.toByteString());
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
    return ops;
  }

  public long timeMillis() {
    return timeMillis;
  }

  public ByteString bytes() {
    return bytes;
  }

  /** The history hash at this entry's version. */
  public ByteString hashAfter(ByteString previousHash) {
    return Sha256.of(previousHash, bytes);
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
