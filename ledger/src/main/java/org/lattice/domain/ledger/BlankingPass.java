package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Entry;
import org.lattice.document.ErasedMessages;
import org.lattice.domain.proto.RecordsProto.BlankingJob;
import org.lattice.platform.RelayPort;
import org.lattice.platform.Store;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ErasureProto.Blanking;
import org.lattice.trust.MerkleTree;

/**
 * Reads the erased spans of one stored history, and makes their {@linkplain Blanks blank} segments.
 * Those are the same at every domain, whatever its blocks, and whether or not some are blank
 * already. So one signature of the host's serves them all. For any one thread at a time.
 */
public final class BlankingPass {
  /** From this format on, a logged plan may have a root in place of its leaves. */
  public static final int ROOTS_FORMAT = 7;

  private static final int BYTES_PER_STEP = 1 << 20;

  /** A plan goes in one frame. Each removal in a span adds a leaf. */
  private static final int MOST_PLAN_BYTES = RelayPort.MAX_FRAME_BYTES * 7 / 8;

  private static final int HEAD_BYTES = 1 << 10;

  private final Store store;
  private final String id;
  private final ErasedMessages erased;
  private final long end;
  private final Deque<Map.Entry<Long, Long>> spans;
  private final List<ByteString> leaves = new ArrayList<>();
  private final List<Version> open = new ArrayList<>();

  /** Null unless the segments are wanted. */
  private @Nullable Deque<Stretch> stretches;

  private @Nullable MerkleTree tree;
  private long reached = -1;
  private ByteString hash = ByteString.EMPTY;
  private ByteString openedAt = ByteString.EMPTY;
  private long openBytes;
  private boolean openDiffers;
  private long keptBytes;
  private boolean failed;

  /** Some segments of one span, without heads. Their leaves follow that of the version before. */
  static final class Stretch {
    final int firstLeaf;
    final List<Segment> segments = new ArrayList<>();

    /** Whether the store has anything else for them. */
    boolean differs;

    Stretch(int firstLeaf) {
      this.firstLeaf = firstLeaf;
    }
  }

  /** It reads no further than {@code end}. */
  public BlankingPass(Store store, String conversation, ErasedMessages erased, long end) {
    this.store = store;
    this.id = conversation;
    this.erased = erased;
    this.end = end;
    this.spans = new ArrayDeque<>(erased.spans().headMap(end).entrySet());
  }

  /** It may be unsound. */
  public static ErasedMessages erasedBy(Blanking blanking) {
    return new ErasedMessages(
        ImmutableSortedMap.copyOf(blanking.getSpansMap()),
        ImmutableSortedMap.copyOf(blanking.getMessagesMap()));
  }

  /** What the conversation's last drop has erased, until a scrub has made that blank. */
  public static ErasedMessages dropped(Store store, String conversation) {
    byte[] row = store.get(Keys.BLANKING_JOB.of(conversation));
    return row == null
        ? ErasedMessages.NONE
        : erasedBy(Stored.parse(BlankingJob.parser(), row).getBlanking());
  }

  public ErasedMessages erased() {
    return erased;
  }

  /** Has it keep the segments, until they are {@linkplain #nextStretch taken}. */
  BlankingPass keeping() {
    stretches = new ArrayDeque<>();
    return this;
  }

  long keptBytes() {
    return keptBytes;
  }

  /** Null if it has kept no more. */
  @Nullable Stretch nextStretch() {
    Stretch next = requireNonNull(stretches).poll();
    keptBytes = next == null ? 0 : keptBytes;
    return next;
  }

  /** Whether its leaves so far are the first that a host has signed. */
  boolean begins(Blanking signed) {
    return !failed
        && leaves.size() <= signed.getLeavesCount()
        && leaves.equals(signed.getLeavesList().subList(0, leaves.size()));
  }

  /** Blocks. Returns whether more remains. */
  public boolean step() {
    for (long work = 0; work < BYTES_PER_STEP; ) {
      if (failed || spans.isEmpty()) {
        tree = failed || leaves.isEmpty() || stretches != null ? null : new MerkleTree(leaves);
        return false;
      }
      if (reached < spans.getFirst().getKey()) {
        reached = spans.getFirst().getKey();
        hash = ByteString.EMPTY;
      }
      List<StoredBlocks.Block> row = StoredBlocks.read(store, id, reached);
      failed = row.isEmpty();
      for (StoredBlocks.Block stored : row) {
        Segment block = stored.decode();
        work += block.entryBytes();
        if (block.after() > reached) {
          failed = true;
        } else if (!take(block)) {
          break;
        }
      }
    }
    return true;
  }

  /** Whether the history was cut meanwhile. */
  public boolean hasFailed() {
    return failed;
  }

  /** Whether a plan can be logged and sent with its leaves. */
  public static boolean fitsWhole(Blanking plan) {
    return plan.getRoot().isEmpty() && plan.getSerializedSize() <= MOST_PLAN_BYTES;
  }

  /** With its leaves if they fit, and otherwise with their root. */
  public Blanking blanking() {
    Blanking whole = whole();
    return fitsWhole(whole)
        ? whole
        : whole.toBuilder().clearLeaves().setRoot(tree().rootHash()).build();
  }

  /** Of all its leaves, once it has ended with some. */
  public MerkleTree tree() {
    return requireNonNull(tree);
  }

  public ByteString firstLeaf() {
    return leaves.getFirst();
  }

  Blanking whole() {
    return Blanking.newBuilder()
        .putAllSpans(erased.spans())
        .putAllMessages(erased.messages())
        .addAllLeaves(leaves)
        .build();
  }

  /** Whether it has made the segments that a host has signed, as far as it could read. */
  public boolean matches(Blanking signed) {
    if (!signed.getRoot().isEmpty()) {
      return tree != null && tree.rootHash().equals(signed.getRoot());
    }
    return begins(signed) && (end < erased.mark() || leaves.size() == signed.getLeavesCount());
  }

  /** The stand-in for the last version that it was to read, if that is in a span. Or nothing. */
  public ByteString endHash() {
    return erased.covers(end) ? hash : ByteString.EMPTY;
  }

  /** Returns whether the span goes on. */
  private boolean take(Segment block) {
    if (hash.isEmpty()) {
      hash = block.hashAt(reached);
      leaves.add(Leaves.head(id, reached, hash));
    }
    long last = Math.min(spans.getFirst().getValue(), end);
    for (Version version : block.versionsAfter(reached)) {
      add(version, last);
      if (reached == last) {
        spans.removeFirst();
        return false;
      }
    }
    return true;
  }

  private void add(Version version, long last) {
    Entry entry = Blanks.of(version.entry(), message -> erased.covers(version.number(), message));
    openedAt = open.isEmpty() ? hash : openedAt;
    hash = entry.hashAfter(hash);
    reached = version.number();
    open.add(new Version(reached, entry, hash, null));
    openBytes += entry.bytes().size();
    openDiffers |= !hash.equals(version.hash());
    if (reached == last || version.endsSegment() || Segment.isFull(open.size(), openBytes)) {
      Segment segment = new Segment(id, openedAt, List.copyOf(open), null).encodedOnly();
      if (stretches != null) {
        keep(segment, stretches);
      }
      leaves.add(Leaves.head(segment));
      open.clear();
      openBytes = 0;
      openDiffers = false;
    }
  }

  private void keep(Segment segment, Deque<Stretch> kept) {
    if (kept.isEmpty() || kept.getLast().segments.getLast().end() != segment.after()) {
      kept.add(new Stretch(leaves.size() - 1));
    }
    kept.getLast().segments.add(segment);
    kept.getLast().differs |= openDiffers;
    keptBytes += segment.bytes().size() + HEAD_BYTES;
  }
}
