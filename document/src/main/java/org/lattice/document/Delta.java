package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.proto.DocumentProto;

/** What one writer submits: operations that apply together or not at all. Immutable. */
public final class Delta {
  static final int LINK_BYTES = 16;
  private static final byte[] ZEROS = new byte[Sha256.BYTES];

  /** The encoding lies here from {@link #start} up to {@link #end}, perhaps within an entry's. */
  private final byte[] array;

  private final int start;
  private final int end;
  private final int baseHashEnd;
  private final int opsStart;
  private final int numberEnd;

  private final WriterId writer;
  private final long number;
  private final long baseVersion;

  // It has one of these two.
  private final @Nullable List<Op> fewOps;
  private final @Nullable LooseOps manyOps;

  private volatile byte @Nullable [] digest;

  /** Reads the rest of the reader's current message. */
  Delta(CanonicalReader in) {
    this(in, null);
  }

  private Delta(CanonicalReader in, @Nullable List<Op> knownOps) {
    array = in.array();
    start = in.position();
    end = in.limit();
    checkArgument(
        end - start <= Limits.DELTA_BYTES,
        "a delta may have at most %s bytes, not %s",
        Limits.DELTA_BYTES,
        end - start);
    writer =
        new WriterId(
            in.text(DocumentProto.Delta.AUTHOR_FIELD_NUMBER),
            in.integer(DocumentProto.Delta.WRITER_FIELD_NUMBER));
    number = in.integer(DocumentProto.Delta.NUMBER_FIELD_NUMBER);
    numberEnd = in.position();
    baseVersion = in.integer(DocumentProto.Delta.BASE_VERSION_FIELD_NUMBER);
    int baseHashBytes = in.skip(DocumentProto.Delta.BASE_HASH_FIELD_NUMBER);
    baseHashEnd = in.position();
    int previousBytes = in.skip(DocumentProto.Delta.PREVIOUS_FIELD_NUMBER);
    opsStart = in.position();
    List<Op> ops = knownOps;
    if (ops == null) {
      ops = in.ops(DocumentProto.Delta.OPS_FIELD_NUMBER);
      in.leave(end);
    }
    if (end - opsStart < LooseOps.LEAST_BYTES) {
      fewOps = ops;
      manyOps = null;
    } else {
      fewOps = null;
      manyOps = new LooseOps(ops, array, opsStart, end, DocumentProto.Delta.OPS_FIELD_NUMBER);
    }
    if (!Names.isServer(writer.author())) {
      Valid.address(writer.author());
      for (int i = 0; i < ops.size(); i++) {
        checkArgument(!Levels.isOutdatedStanding(ops.get(i)), "only a server may state that");
      }
    }
    Valid.integer("a writer id", writer.id(), 1);
    Valid.integer("a delta number", number, 1);
    Valid.integer("a base version", baseVersion, 0);
    checkArgument(baseHashBytes == Sha256.BYTES, "a base hash must have 32 bytes");
    checkArgument(
        previousBytes == previousBytes(),
        "previous must be empty in a writer's first delta and have 16 bytes in the others");
    checkArgument(!ops.isEmpty(), "a delta must have an operation");
  }

  /** Accepts only the one canonical encoding of a valid delta. */
  public static Delta parse(ByteString bytes) throws MalformedException {
    try {
      return new Delta(new CanonicalReader(bytes.toByteArray()));
    } catch (IllegalArgumentException e) {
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
    return join(
        writer, number, baseVersion, baseHash, previous, Lists.transform(ops, EncodedOp::new));
  }

  /** As {@link #of}, from operations that are encoded already. */
  public static Delta join(
      WriterId writer,
      long number,
      long baseVersion,
      ByteString baseHash,
      ByteString previous,
      List<EncodedOp> encoded) {
    byte[][] parts = new byte[1 + encoded.size()][];
    parts[0] =
        DocumentProto.Delta.newBuilder()
            .setAuthor(writer.author())
            .setWriter(writer.id())
            .setNumber(number)
            .setBaseVersion(baseVersion)
            .setBaseHash(baseHash)
            .setPrevious(previous)
            .build()
            .toByteArray();
    Op[] ops = new Op[encoded.size()];
    for (int i = 0; i < ops.length; i++) {
      EncodedOp next = encoded.get(i);
      ops[i] = next.op;
      parts[1 + i] = next.field;
    }
    return new Delta(new CanonicalReader(Bytes.concat(parts)), List.of(ops));
  }

  public WriterId writer() {
    return writer;
  }

  public long number() {
    return number;
  }

  /** Whether its writer means it to be a conversation's first. */
  public boolean creates() {
    return number == 1
        && baseVersion == 0
        && !Names.isServer(writer.author())
        && ops().getFirst().equals(new Op.SetParticipant(writer.author(), Role.OWNER));
  }

  public long baseVersion() {
    return baseVersion;
  }

  public ByteString baseHash() {
    return UnsafeByteOperations.unsafeWrap(array, baseHashEnd - Sha256.BYTES, Sha256.BYTES);
  }

  /** Whether it is what an erasure has left of one. See {@link Blanks}. */
  public boolean isBlank() {
    return Arrays.equals(array, baseHashEnd - Sha256.BYTES, baseHashEnd, ZEROS, 0, Sha256.BYTES);
  }

  public ByteString previous() {
    return UnsafeByteOperations.unsafeWrap(array, opsStart - previousBytes(), previousBytes());
  }

  private int previousBytes() {
    return number == 1 ? 0 : LINK_BYTES;
  }

  /** Whether this is a first delta, its {@link #previous} is the link, or either is blank. */
  boolean follows(byte[] link) {
    return number == 1
        || Arrays.equals(array, opsStart - LINK_BYTES, opsStart, link, 0, LINK_BYTES)
        || isBlank()
        || Arrays.equals(link, 0, LINK_BYTES, ZEROS, 0, LINK_BYTES);
  }

  /** The size of the author, writer and number, which come first. */
  int nameBytes() {
    return numberEnd - start;
  }

  int opsBytes() {
    return end - opsStart;
  }

  int size() {
    return end - start;
  }

  public List<Op> ops() {
    return fewOps != null ? fewOps : requireNonNull(manyOps).get();
  }

  public ByteString bytes() {
    return UnsafeByteOperations.unsafeWrap(array, start, end - start);
  }

  /** SHA-256 of {@link #bytes}. */
  public ByteString digest() {
    return UnsafeByteOperations.unsafeWrap(digestBytes());
  }

  /** What the writer's next delta holds as {@link #previous}. */
  public ByteString link() {
    return UnsafeByteOperations.unsafeWrap(digestBytes(), 0, LINK_BYTES);
  }

  void copyLinkTo(byte[] link) {
    System.arraycopy(isBlank() ? ZEROS : digestBytes(), 0, link, 0, LINK_BYTES);
  }

  private byte[] digestBytes() {
    byte[] known = digest;
    if (known == null) {
      known = Sha256.of(array, start, end);
      digest = known;
    }
    return known;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Delta that
        && Arrays.equals(array, start, end, that.array, that.start, that.end);
  }

  @Override
  public int hashCode() {
    return bytes().hashCode();
  }

  /** Leaves out the operations, so that users' text cannot reach a log. */
  @Override
  public String toString() {
    return "delta " + number() + " of " + writer() + " on version " + baseVersion();
  }
}
