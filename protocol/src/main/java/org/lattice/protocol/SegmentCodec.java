package org.lattice.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Entry;
import org.lattice.document.Limits;
import org.lattice.document.MalformedException;
import org.lattice.document.Names;
import org.lattice.protocol.SegmentParts.Signed;
import org.lattice.trust.proto.TrustProto.Proof;

/** A segment's bytes. */
final class SegmentCodec {
  private static final int MAX_RUN_BYTES = 2 * Limits.ENTRY_BYTES;
  private static final int MAX_HEADER_BYTES = 2048;
  private static final int MAX_PROOF_BYTES = 1100;
  private static final int HASH_BYTES = 32;

  /** Queues count compressed bytes, so this bounds the memory and work that they stand for. */
  static final int MAX_EXPANSION = 32;

  /** Below this, a run is mostly hashes and signatures, which do not compress. */
  private static final int COMPRESS_FROM_BYTES = 1536;

  /** Entries this small have little text, which is all that entropy coding would shrink. */
  private static final int KEYSTROKE_BYTES = 192;

  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(ZstdCompressCtx::new);
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private SegmentCodec() {}

  /** Keeps only the last proof of each writer, which covers the others. It changes the list. */
  static ByteString encode(
      String conversation, Outline outline, List<Signed> entries, ByteString head) {
    if (entries.size() > 1) {
      dropCoveredProofs(entries);
    }
    ByteString run = UnsafeByteOperations.unsafeWrap(SegmentParts.writeRun(entries));
    SegmentParts plain =
        new SegmentParts(conversation, outline.after(), outline.afterHash(), run, false, head);
    return compressed(plain, entries.size()).write();
  }

  /** The same parts, if compression would gain too little or too much. */
  static SegmentParts compressed(SegmentParts plain, int entries) {
    int size = plain.body().size();
    if (size < COMPRESS_FROM_BYTES) {
      return plain;
    }
    int level = size < KEYSTROKE_BYTES * entries ? -1 : 1;
    byte[] frame = COMPRESSOR.get().setLevel(level).compress(plain.body().toByteArray());
    return frame.length < size && size <= (long) MAX_EXPANSION * frame.length
        ? plain.withBody(UnsafeByteOperations.unsafeWrap(frame), true)
        : plain;
  }

  /** Of bytes that were decoded before. Null if they have unknown fields, or an odd encoding. */
  static @Nullable PlainSegment plain(ByteString bytes) {
    SegmentParts parts = again(() -> SegmentParts.read(bytes));
    if (!parts.write().equals(bytes)) {
      return null;
    }
    SegmentParts plain = parts.withBody(again(() -> runBytes(parts)), false);
    return new PlainSegment(plain, again(() -> run(plain)).size());
  }

  private static void dropCoveredProofs(List<Signed> entries) {
    Set<ByteString> vouched = new HashSet<>();
    for (int i = entries.size() - 1; i >= 0; i--) {
      Signed signed = entries.get(i);
      if (!signed.proof().isEmpty() && !vouched.add(Entry.writerBytes(signed.entry()))) {
        entries.set(i, new Signed(signed.entry(), ByteString.EMPTY));
      }
    }
  }

  static List<Signed> entries(List<Version> versions) {
    List<Signed> entries = new ArrayList<>(versions.size());
    for (Version version : versions) {
      entries.add(new Signed(version.entry().bytes(), bytes(version.proof())));
    }
    return entries;
  }

  /** Of consecutive segments' bytes that were decoded before. It keeps the last one's head. */
  static ByteString join(String conversation, Outline outline, List<ByteString> parts) {
    return again(
        () -> {
          List<Signed> entries = new ArrayList<>((int) (outline.end() - outline.after()));
          ByteString head = ByteString.EMPTY;
          for (ByteString bytes : parts) {
            SegmentParts part = SegmentParts.read(bytes);
            entries.addAll(run(part));
            head = part.head();
          }
          return encode(conversation, outline, entries, head);
        });
  }

  /** Of bytes that were decoded before. */
  static List<ByteString> encodedEntries(ByteString bytes) {
    return again(() -> run(SegmentParts.read(bytes))).stream().map(Signed::entry).toList();
  }

  /** Of bytes that were decoded before. */
  static List<Entry> parsedEntries(ByteString bytes) {
    return again(
        () -> {
          List<Entry> entries = new ArrayList<>(1);
          for (Signed signed : run(SegmentParts.read(bytes))) {
            entries.add(Entry.parse(signed.entry()));
          }
          return entries;
        });
  }

  /** Of bytes that were decoded before. */
  static @Nullable Proof head(ByteString bytes) {
    return head(again(() -> SegmentParts.read(bytes)));
  }

  static @Nullable Proof head(SegmentParts parts) {
    return again(() -> Optional.ofNullable(proof(parts.head()))).orElse(null);
  }

  /** Of bytes that were decoded before. */
  static ByteString withHead(ByteString bytes, Proof head) {
    return again(() -> SegmentParts.read(bytes)).withHead(head.toByteString()).write();
  }

  static ByteString bytes(@Nullable Proof proof) {
    return proof == null ? ByteString.EMPTY : proof.toByteString();
  }

  static Segment decodeAgain(ByteString bytes) {
    return again(() -> decode(bytes));
  }

  static Segment decode(ByteString bytes) throws BadHistoryException {
    try {
      SegmentParts in = SegmentParts.read(bytes);
      if (!Names.isConversation(in.conversation())
          || in.after() < 0
          || in.after() > Limits.VERSIONS
          || in.afterHash().size() != HASH_BYTES
          || in.body().size() > MAX_RUN_BYTES
          || bytes.size() - in.body().size() > MAX_HEADER_BYTES) {
        throw new BadHistoryException("a segment has a bad name, version or size");
      }
      List<Signed> run = run(in);
      if (run.isEmpty()) {
        throw new BadHistoryException("a segment has 0 entries");
      }
      List<Version> versions = new ArrayList<>(run.size());
      long number = in.after();
      ByteString hash = in.afterHash();
      for (Signed signed : run) {
        Entry entry = Entry.parse(signed.entry());
        hash = entry.hashAfter(hash);
        versions.add(new Version(++number, entry, hash, proof(signed.proof())));
      }
      return new Segment(in.conversation(), in.afterHash(), versions, proof(in.head()));
    } catch (IOException | MalformedException | ZstdException e) {
      throw new BadHistoryException("a segment cannot be read: " + e.getMessage());
    }
  }

  private interface Reading<T> {
    T read() throws BadHistoryException, IOException, MalformedException;
  }

  private static <T> T again(Reading<T> reading) {
    try {
      return reading.read();
    } catch (BadHistoryException | IOException | MalformedException e) {
      throw new IllegalStateException("a segment that was read before cannot be read again", e);
    }
  }

  private static List<Signed> run(SegmentParts in) throws BadHistoryException, IOException {
    return SegmentParts.readRun(runBytes(in), Segment.MOST_ENTRIES);
  }

  private static ByteString runBytes(SegmentParts in) throws BadHistoryException {
    return in.compressed() ? UnsafeByteOperations.unsafeWrap(inflate(in.body())) : in.body();
  }

  /** Segments are joined before their proofs are checked, and the result must still be readable. */
  private static @Nullable Proof proof(ByteString bytes) throws BadHistoryException, IOException {
    if (bytes.size() > MAX_PROOF_BYTES) {
      throw new BadHistoryException("a segment has an oversized signature");
    }
    return bytes.isEmpty() ? null : Proof.parseFrom(bytes);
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
