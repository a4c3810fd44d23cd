package org.lattice.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Consecutive versions of one conversation: the unit in which history is pushed, stored, pulled and
 * checked. The hashes are always computed from the entries, never taken on trust.
 */
public final class Segment {
  private static final int FULL_ENTRIES = 512;
  private static final int FULL_BYTES = 64 << 10;
  private static final int VERSION_WEIGHT = 200;

  private final String conversation;
  private final ByteString afterHash;
  private final List<Version> versions;
  private final @Nullable Proof head;
  private @Nullable ByteString encoded;

  public Segment(
      String conversation, ByteString afterHash, List<Version> versions, @Nullable Proof head) {
    checkArgument(!versions.isEmpty(), "a segment needs an entry");
    this.conversation = conversation;
    this.afterHash = afterHash;
    this.versions = versions;
    this.head = head;
  }

  public static Segment parse(ByteString bytes) throws BadHistoryException {
    Segment segment = SegmentCodec.decode(bytes);
    segment.encoded = bytes;
    return segment;
  }

  /** Joins consecutive segments. The last one's signed head vouches for them all. */
  public static Segment join(List<Segment> parts) {
    Segment first = parts.getFirst();
    if (parts.size() == 1) {
      return first;
    }
    List<Version> all = new ArrayList<>();
    for (Segment part : parts) {
      all.addAll(part.versions);
    }
    return new Segment(first.conversation, first.afterHash, all, parts.getLast().head);
  }

  /** Whether a segment this large should end. It keeps every step of work near a millisecond. */
  public static boolean isFull(int entries, long bytes) {
    return entries >= FULL_ENTRIES || bytes >= FULL_BYTES;
  }

  public String conversation() {
    return conversation;
  }

  /** The version before the first entry. */
  public long after() {
    return versions.getFirst().number() - 1;
  }

  /** The last version. */
  public long end() {
    return versions.getLast().number();
  }

  public ByteString endHash() {
    return versions.getLast().hash();
  }

  /** The history hash at a version from {@link #after} to {@link #end}. */
  public ByteString hashAt(long version) {
    return version == after() ? afterHash : versions.get(offset(version) - 1).hash();
  }

  public List<Version> versions() {
    return versions;
  }

  public List<Version> versionsAfter(long version) {
    return version <= after() ? versions : versions.subList(offset(version), versions.size());
  }

  /** The host's signature of the last version. The host's own newest segments have none yet. */
  public @Nullable Proof head() {
    return head;
  }

  /** The ids of the signer info that its signatures need. */
  public Set<ByteString> signers() {
    return Stream.concat(
            Stream.ofNullable(head),
            versions.stream().flatMap(version -> Stream.ofNullable(version.proof())))
        .map(Proof::getSigner)
        .collect(toImmutableSet());
  }

  public Segment signed(Proof proof) {
    return new Segment(conversation, afterHash, versions, proof);
  }

  /** The part after a version that lies before the end. */
  public Segment suffix(long version) {
    return version <= after()
        ? this
        : new Segment(conversation, hashAt(version), List.copyOf(versionsAfter(version)), head);
  }

  /** The part up to a version. Nobody signed that end. */
  public Segment prefix(long version) {
    return new Segment(conversation, afterHash, versions.subList(0, offset(version)), null);
  }

  /** The size of the entries, without signatures or compression. */
  public long entryBytes() {
    long bytes = 0;
    for (Version version : versions) {
      bytes += version.entry().bytes().size();
    }
    return bytes;
  }

  /** About its size in memory. */
  public long weight() {
    long weight = encoded == null ? 0 : encoded.size();
    for (Version version : versions) {
      Proof proof = version.proof();
      weight += VERSION_WEIGHT + (proof == null ? 0 : proof.getSerializedSize());
    }
    return weight + entryBytes();
  }

  public ByteString bytes() {
    if (encoded == null) {
      encoded = SegmentCodec.encode(this);
    }
    return encoded;
  }

  private int offset(long version) {
    return Math.toIntExact(version - after());
  }
}
