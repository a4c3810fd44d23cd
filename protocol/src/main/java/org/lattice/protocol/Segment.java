package org.lattice.protocol;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Entry;
import org.lattice.document.Levels;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Consecutive versions of one conversation: the unit in which history is pushed, stored, pulled and
 * checked. The hashes are always computed from the entries, never taken on a peer's word.
 *
 * <p>It holds its entries, its bytes, or both, and makes one from the other when asked. Most
 * followed history is stored without anyone reading it, and so is never decoded.
 */
public final class Segment {
  public static final int MOST_ENTRIES = 2048;

  private static final int FULL_ENTRIES = 512;
  private static final int FULL_BYTES = 64 << 10;
  private static final int VERSION_WEIGHT = 200;

  private final String conversation;
  private final Outline outline;
  private @Nullable List<Version> versions;
  private @Nullable Proof head;
  private @Nullable ByteString encoded;

  /** Kept for {@link Signatures}. */
  @Nullable List<Signatures.Claim> claims;

  public Segment(
      String conversation, ByteString afterHash, List<Version> versions, @Nullable Proof head) {
    this.conversation = conversation;
    this.outline = Outline.of(afterHash, versions);
    this.versions = versions;
    this.head = head;
  }

  /** For bytes that this domain has parsed before, with the outline that it found. */
  public Segment(String conversation, Outline outline, ByteString encoded) {
    this.conversation = conversation;
    this.outline = outline;
    this.encoded = encoded;
  }

  public static Segment parse(ByteString bytes) throws BadHistoryException {
    Segment segment = SegmentCodec.decode(bytes);
    segment.encoded = bytes;
    return segment;
  }

  /** As {@link #parse} of what it encodes to. */
  static Segment parse(PlainSegment plain) throws BadHistoryException {
    Segment segment = SegmentCodec.decode(plain.parts.write());
    segment.encoded = plain.encode();
    return segment;
  }

  /** For bytes that this domain has parsed or made before. */
  public static Segment parseAgain(ByteString bytes) {
    Segment segment = SegmentCodec.decodeAgain(bytes);
    segment.encoded = bytes;
    return segment;
  }

  /** The host's signature in bytes that this domain has parsed or made before. Cheap. */
  public static @Nullable Proof headOf(ByteString bytes) {
    return SegmentCodec.head(bytes);
  }

  /** The entries in bytes that this domain has parsed or made before, still encoded. */
  public static List<ByteString> entriesOf(ByteString bytes) {
    return SegmentCodec.encodedEntries(bytes);
  }

  /** The conversation that any bytes name, unchecked, or "". Cheap. */
  public static String conversationOf(ByteString bytes) {
    try {
      return SegmentParts.read(bytes).conversation();
    } catch (IOException _) {
      return "";
    }
  }

  /** Joins consecutive segments. The last one's signed head vouches for them all. */
  public static Segment join(List<Segment> parts) {
    Segment first = parts.getFirst();
    if (parts.size() == 1) {
      return first;
    }
    Segment last = parts.getLast();
    if (last.isDecoded() && parts.stream().allMatch(Segment::isDecoded)) {
      List<Version> all = new ArrayList<>();
      parts.forEach(part -> all.addAll(part.versions()));
      return new Segment(first.conversation, first.outline.afterHash(), all, last.head);
    }

    Outline outline = first.outline;
    List<ByteString> encodings = new ArrayList<>(parts.size());
    encodings.add(first.bytes());
    for (Segment part : parts.subList(1, parts.size())) {
      outline = outline.then(part.outline);
      encodings.add(part.bytes());
    }
    return new Segment(
        first.conversation, outline, SegmentCodec.join(first.conversation, outline, encodings));
  }

  /** These consecutive segments, joined as far as they may be. */
  public static List<Segment> blocks(List<Segment> segments) {
    List<Segment> blocks = new ArrayList<>(1);
    for (int next = 0; next < segments.size(); ) {
      List<Segment> parts = firstBlock(segments.subList(next, segments.size()));
      next += parts.size();
      blocks.add(join(parts));
    }
    return blocks;
  }

  /** The first of these consecutive segments that may be joined into one. */
  public static List<Segment> firstBlock(List<Segment> segments) {
    List<Segment> parts = new ArrayList<>(segments.size());
    int entries = 0;
    long bytes = 0;
    for (Segment next : segments) {
      entries += next.size();
      bytes += next.entryBytes();
      if (!parts.isEmpty() && (isFull(entries, bytes) || next.isBlank())) {
        break;
      }
      parts.add(next);
      if (next.isBlank() || next.endsAtRemoval()) {
        break;
      }
    }
    return parts;
  }

  /** Whether a segment this large should end. It keeps every step of work near a millisecond. */
  public static boolean isFull(int entries, long bytes) {
    return entries >= FULL_ENTRIES || bytes >= FULL_BYTES;
  }

  public String conversation() {
    return conversation;
  }

  public Outline outline() {
    return outline;
  }

  /** The version before the first entry. */
  public long after() {
    return outline.after();
  }

  /** The last version. */
  public long end() {
    return outline.end();
  }

  /** How many entries it holds. */
  public int size() {
    return offset(end());
  }

  public ByteString endHash() {
    return outline.endHash();
  }

  /** The history hash at a version from {@link #after} to {@link #end}. */
  public ByteString hashAt(long version) {
    if (version == after()) {
      return outline.afterHash();
    }
    return version == end() ? endHash() : versions().get(offset(version) - 1).hash();
  }

  /** Whether {@link #versions} are at hand. */
  public boolean isDecoded() {
    return versions != null;
  }

  public List<Version> versions() {
    if (versions == null) {
      Segment decoded = SegmentCodec.decodeAgain(requireNonNull(encoded));
      head = decoded.head;
      versions = decoded.versions();
    }
    return versions;
  }

  /** Cheaper than {@link #versions}: it computes no hash and reads no signature. */
  public Version at(long version) {
    return versionsAfter(version - 1).getFirst();
  }

  public List<Entry> entries() {
    return versions != null
        ? Lists.transform(versions, Version::entry)
        : SegmentCodec.parsedEntries(bytes());
  }

  public List<Version> versionsAfter(long version) {
    return version <= after() ? versions() : versions().subList(offset(version), size());
  }

  /** Whether its entries are {@linkplain Blanks blank}. It then stands alone, as it was signed. */
  public boolean isBlank() {
    return Blanks.isStandIn(endHash());
  }

  /** Whether some entry lacks its author's signature, because of an erasure. */
  public boolean isOnHostsWord() {
    for (Version version : versions()) {
      if (version.isOnHostsWord()) {
        return true;
      }
    }
    return false;
  }

  /** Whether its last entry raises the rule level. No other can. */
  public boolean endsAtRaise() {
    return !outline.messagesOnly() && Levels.isRaise(versions().getLast().entry().delta());
  }

  /**
   * Whether its last entry is a removal or a raise, so that no later segment may be joined to it.
   */
  public boolean endsAtRemoval() {
    return !outline.messagesOnly() && versions().getLast().endsSegment();
  }

  /** The host's signature of the last version. The host's own newest segments have none yet. */
  public @Nullable Proof head() {
    return versions == null ? SegmentCodec.head(bytes()) : head;
  }

  /** The ids of the signer info that its signatures need. */
  public Set<ByteString> signers() {
    return Stream.concat(
            Stream.ofNullable(head()),
            versions().stream().flatMap(version -> Stream.ofNullable(version.proof())))
        .filter(proof -> !proof.equals(Version.LOST_PROOF))
        .map(Proof::getSigner)
        .collect(toImmutableSet());
  }

  public Segment signed(Proof proof) {
    return versions == null
        ? new Segment(conversation, outline, SegmentCodec.withHead(bytes(), proof))
        : new Segment(conversation, outline.afterHash(), versions, proof);
  }

  /** The same, as a few objects instead of dozens. For one that is kept, to be sent or joined. */
  public Segment encodedOnly() {
    return new Segment(conversation, outline, bytes());
  }

  /** The part after a version that lies before the end. */
  public Segment suffix(long version) {
    return version <= after()
        ? this
        : new Segment(conversation, hashAt(version), List.copyOf(versionsAfter(version)), head());
  }

  /**
   * The part up to a version, to be read. It is no history that others can check: nobody signed
   * that end, and a writer's only proof may lie after it.
   */
  public Segment prefix(long version) {
    return new Segment(
        conversation, outline.afterHash(), versions().subList(0, offset(version)), null);
  }

  /** The size of the entries, without signatures or compression. */
  public long entryBytes() {
    return outline.entryBytes();
  }

  /** About its size in memory, once decoded. */
  public long weight() {
    long weight = encoded == null ? 0 : encoded.size();
    for (Version version : versions()) {
      Proof proof = version.proof();
      weight += VERSION_WEIGHT + (proof == null ? 0 : proof.getSerializedSize());
    }
    return weight + entryBytes();
  }

  public ByteString bytes() {
    if (encoded == null) {
      encoded =
          SegmentCodec.encode(
              conversation, outline, SegmentCodec.entries(versions()), SegmentCodec.bytes(head));
    }
    return encoded;
  }

  private int offset(long version) {
    return Math.toIntExact(version - after());
  }
}
