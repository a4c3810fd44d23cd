package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.proto.DocumentProto;

/** What one writer submits: operations that apply together or not at all. Immutable. */
public final class Delta {
  static final int LINK_BYTES = 16;

  /** Where a delta stands: in its writer's sequence, and in the history. */
  record Header(
      WriterId writer, long number, long baseVersion, ByteString baseHash, ByteString previous) {
    Header {
      Valid.address(writer.author());
      Valid.integer("a writer id", writer.id(), 1);
      Valid.integer("a delta number", number, 1);
      Valid.integer("a base version", baseVersion, 0);
      checkArgument(baseHash.size() == Sha256.BYTES, "a base hash must have 32 bytes");
      checkArgument(
          previous.size() == (number == 1 ? 0 : LINK_BYTES),
          "previous must be empty in a writer's first delta and have 16 bytes in the others");
    }
  }

  private final Header header;
  private final List<Op> ops;
  private final ByteString bytes;
  private volatile @Nullable ByteString digest;

  private Delta(Header header, List<Op> ops, ByteString bytes) {
    checkArgument(!ops.isEmpty(), "a delta must have an operation");
    this.header = header;
    this.ops = ops;
    this.bytes = bytes;
  }

  /** Accepts only the one canonical encoding of a valid delta. */
  public static Delta parse(ByteString bytes) throws MalformedException {
    Delta delta = parseAgain(bytes);
    if (!encode(delta.header, delta.ops).equals(bytes)) {
      throw new MalformedException("malformed delta: the encoding is not canonical");
    }
    return delta;
  }

  /** For bytes that {@link #parse} has accepted before. It skips encoding them again to compare. */
  public static Delta parseAgain(ByteString bytes) throws MalformedException {
    try {
      checkSize(bytes);
      DocumentProto.Delta in = DocumentProto.Delta.parseFrom(bytes);
      Header header =
          new Header(
              new WriterId(in.getAuthor(), in.getWriter()),
              in.getNumber(),
              in.getBaseVersion(),
              in.getBaseHash(),
              in.getPrevious());
      return new Delta(header, List.copyOf(Ops.decodeAll(in.getOpsList())), bytes);
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new MalformedException("delta", e);
    }
  }

  /**
   * Encodes a delta.
   *
   * @param previous the {@link #link} of the writer's last delta, or empty for number 1
   * @throws IllegalArgumentException if it is invalid or larger than {@link Limits#DELTA_BYTES}
   */
  public static Delta of(
      WriterId writer,
      long number,
      long baseVersion,
      ByteString baseHash,
      ByteString previous,
      List<Op> ops) {
    Header header = new Header(writer, number, baseVersion, baseHash, previous);
    ByteString bytes = encode(header, ops);
    checkSize(bytes);
    return new Delta(header, List.copyOf(ops), bytes);
  }

  private static ByteString encode(Header header, List<Op> ops) {
    DocumentProto.Delta.Builder out =
        DocumentProto.Delta.newBuilder()
            .setAuthor(header.writer.author())
            .setWriter(header.writer.id())
            .setNumber(header.number)
            .setBaseVersion(header.baseVersion)
            .setBaseHash(header.baseHash)
            .setPrevious(header.previous);
    for (Op op : ops) {
      out.addOps(Ops.encode(op));
    }
    return out.build().toByteString();
  }

  private static void checkSize(ByteString bytes) {
    checkArgument(
        bytes.size() <= Limits.DELTA_BYTES,
        "a delta may have at most %s bytes, not %s",
        Limits.DELTA_BYTES,
        bytes.size());
  }

  public WriterId writer() {
    return header.writer;
  }

  public long number() {
    return header.number;
  }

  public long baseVersion() {
    return header.baseVersion;
  }

  public ByteString baseHash() {
    return header.baseHash;
  }

  public ByteString previous() {
    return header.previous;
  }

  public List<Op> ops() {
    return ops;
  }

  public ByteString bytes() {
    return bytes;
  }

  /** SHA-256 of {@link #bytes}. */
  public ByteString digest() {
    ByteString known = digest;
    if (known == null) {
      known = Sha256.of(bytes);
      digest = known;
    }
    return known;
  }

  /** What the writer's next delta holds as {@link #previous}. */
  public ByteString link() {
    return digest().substring(0, LINK_BYTES);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Delta that && bytes.equals(that.bytes);
  }

  @Override
  public int hashCode() {
    return bytes.hashCode();
  }

  /** Leaves out the operations, so that users' text cannot reach a log. */
  @Override
  public String toString() {
    return "delta " + number() + " of " + writer() + " on version " + baseVersion();
  }
}
