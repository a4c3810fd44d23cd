package org.lattice.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Entry;
import org.lattice.document.Limits;
import org.lattice.document.MalformedException;
import org.lattice.document.Names;
import org.lattice.protocol.proto.FederationProto;
import org.lattice.protocol.proto.FederationProto.Run;
import org.lattice.protocol.proto.FederationProto.SignedEntry;
import org.lattice.trust.proto.TrustProto.Proof;

/** A segment's bytes. */
final class SegmentCodec {
  private static final int MAX_RUN_BYTES = 2 * Limits.ENTRY_BYTES;
  private static final int MAX_ENTRIES = 2048;
  private static final int MAX_HEADER_BYTES = 2048;
  private static final int MAX_PROOF_BYTES = 1100;
  private static final int HASH_BYTES = 32;

  /** Queues count compressed bytes, so this bounds the memory and work that they stand for. */
  private static final int MAX_EXPANSION = 32;

  /** Below this, a run is mostly hashes and signatures, which do not compress. */
  private static final int COMPRESS_FROM_BYTES = 1536;

  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(1));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private SegmentCodec() {}

  /** Keeps only the last proof of each writer, which covers the others. */
  static ByteString encode(
      String conversation, Outline outline, List<SignedEntry> entries, @Nullable Proof head) {
    SignedEntry[] kept = entries.toArray(SignedEntry[]::new);
    Set<ByteString> vouched = new HashSet<>();
    for (int i = kept.length - 1; i >= 0 && kept.length > 1; i--) {
      if (kept[i].hasProof() && !vouched.add(Entry.writerBytes(kept[i].getEntry()))) {
        kept[i] = SignedEntry.newBuilder().setEntry(kept[i].getEntry()).build();
      }
    }
    byte[] run = Run.newBuilder().addAllEntries(Arrays.asList(kept)).build().toByteArray();
    FederationProto.Segment.Builder out =
        FederationProto.Segment.newBuilder()
            .setConversation(conversation)
            .setAfter(outline.after())
            .setAfterHash(outline.afterHash());
    byte[] compressed = run.length >= COMPRESS_FROM_BYTES ? COMPRESSOR.get().compress(run) : run;
    if (compressed.length < run.length && run.length <= (long) MAX_EXPANSION * compressed.length) {
      out.setZstdRun(UnsafeByteOperations.unsafeWrap(compressed));
    } else {
      out.setRun(UnsafeByteOperations.unsafeWrap(run));
    }
    if (head != null) {
      out.setHead(head);
    }
    return out.build().toByteString();
  }

  static List<SignedEntry> entries(List<Version> versions) {
    List<SignedEntry> entries = new ArrayList<>(versions.size());
    for (Version version : versions) {
      SignedEntry.Builder entry = SignedEntry.newBuilder().setEntry(version.entry().bytes());
      Proof proof = version.proof();
      entries.add((proof == null ? entry : entry.setProof(proof)).build());
    }
    return entries;
  }

  /** Of bytes that were decoded before. */
  static List<SignedEntry> entries(ByteString bytes) {
    return again(() -> run(FederationProto.Segment.parseFrom(bytes)).getEntriesList());
  }

  /** Of bytes that were decoded before. */
  static @Nullable Proof head(ByteString bytes) {
    FederationProto.Segment in = again(() -> FederationProto.Segment.parseFrom(bytes));
    return in.hasHead() ? in.getHead() : null;
  }

  static Segment decodeAgain(ByteString bytes) {
    return again(() -> decode(bytes));
  }

  static Segment decode(ByteString bytes) throws BadHistoryException {
    try {
      FederationProto.Segment in = FederationProto.Segment.parseFrom(bytes);
      ByteString body = in.hasZstdRun() ? in.getZstdRun() : in.getRun();
      if (!Names.isConversation(in.getConversation())
          || in.getAfter() < 0
          || in.getAfter() > Limits.VERSIONS
          || in.getAfterHash().size() != HASH_BYTES
          || body.size() > MAX_RUN_BYTES
          || bytes.size() - body.size() > MAX_HEADER_BYTES) {
        throw new BadHistoryException("a segment has a bad name, version or size");
      }
      Run run = run(in);
      int count = run.getEntriesCount();
      if (count == 0 || count > MAX_ENTRIES) {
        throw new BadHistoryException("a segment has " + count + " entries");
      }
      List<Version> versions = new ArrayList<>(count);
      long number = in.getAfter();
      ByteString hash = in.getAfterHash();
      for (SignedEntry signed : run.getEntriesList()) {
        if (!signed.getUnknownFields().isEmpty()) {
          throw new BadHistoryException("a segment's entry has unknown fields");
        }
        Entry entry = Entry.parse(signed.getEntry());
        hash = entry.hashAfter(hash);
        versions.add(
            new Version(
                ++number, entry, hash, signed.hasProof() ? bounded(signed.getProof()) : null));
      }
      return new Segment(
          in.getConversation(),
          in.getAfterHash(),
          versions,
          in.hasHead() ? bounded(in.getHead()) : null);
    } catch (InvalidProtocolBufferException | MalformedException | ZstdException e) {
      throw new BadHistoryException("a segment cannot be read: " + e.getMessage());
    }
  }

  private interface Reading<T> {
    T read() throws BadHistoryException, InvalidProtocolBufferException;
  }

  private static <T> T again(Reading<T> reading) {
    try {
      return reading.read();
    } catch (BadHistoryException | InvalidProtocolBufferException e) {
      throw new IllegalStateException("a segment that was read before cannot be read again", e);
    }
  }

  private static Run run(FederationProto.Segment in)
      throws BadHistoryException, InvalidProtocolBufferException {
    return in.hasZstdRun() ? Run.parseFrom(inflate(in.getZstdRun())) : Run.parseFrom(in.getRun());
  }

  /** Segments are joined before their proofs are checked, and the result must still be readable. */
  private static Proof bounded(Proof proof) throws BadHistoryException {
    if (proof.getSerializedSize() > MAX_PROOF_BYTES) {
      throw new BadHistoryException("a segment has an oversized signature");
    }
    return proof;
  }

  private static byte[] inflate(ByteString compressed) throws BadHistoryException {
    byte[] frame = compressed.toByteArray();
    long size = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
    if (size <= 0 || size > Math.min(MAX_RUN_BYTES, (long) MAX_EXPANSION * frame.length)) {
      throw new BadHistoryException("a compressed segment states a bad size");
    }
    return DECOMPRESSOR.get().decompress(frame, (int) size);
  }
}
