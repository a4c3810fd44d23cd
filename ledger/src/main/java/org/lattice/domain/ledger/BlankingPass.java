package org.lattice.domain.ledger;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.lattice.document.Attachment;
import org.lattice.document.Blanks;
import org.lattice.document.Entry;
import org.lattice.document.ErasedMessages;
import org.lattice.document.Op;
import org.lattice.platform.Store;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ErasureProto.Blanking;

/**
 * Reads the erased spans of one stored history, and makes their {@linkplain Blanks blank} segments.
 * Those are the same at every domain, whatever its blocks, and whether or not some are blank
 * already. So one signature of the host's serves them all. For any one thread at a time.
 */
public final class BlankingPass {
  private static final int BYTES_PER_STEP = 1 << 20;
  private static final int MOST_BYTES = 64 << 20;

  private final Store store;
  private final String id;
  private final ErasedMessages erased;
  private final long end;
  private final Deque<Map.Entry<Long, Long>> spans;
  private final List<ByteString> leaves = new ArrayList<>();
  private final Set<String> files = new TreeSet<>();
  private final List<Version> open = new ArrayList<>();
  final List<Stretch> stretches = new ArrayList<>();

  private long filesThrough;
  private long filesRead;
  private long reached = -1;
  private ByteString hash = ByteString.EMPTY;
  private ByteString openedAt = ByteString.EMPTY;
  private long openBytes;
  private long bytes;
  private boolean failed;

  /** One span's segments, without heads. Their leaves follow that of the version before them. */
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

  /** Has it find the {@link #files} too, by all of the history that the store has now. */
  public BlankingPass withFiles(ConversationCopy copy) {
    filesThrough = copy.storedVersion();
    return this;
  }

  public long filesThrough() {
    return filesThrough;
  }

  /** Blocks. Returns whether more remains. */
  public boolean step() {
    for (long work = 0; work < BYTES_PER_STEP; ) {
      boolean seeksFiles = spans.isEmpty();
      if (failed || (seeksFiles && (files.isEmpty() || filesRead >= filesThrough))) {
        return false;
      }
      if (!seeksFiles && reached < spans.getFirst().getKey()) {
        reached = spans.getFirst().getKey();
        hash = ByteString.EMPTY;
      }
      List<StoredBlocks.Block> row = StoredBlocks.read(store, id, seeksFiles ? filesRead : reached);
      failed = row.isEmpty() || bytes > MOST_BYTES;
      for (StoredBlocks.Block stored : row) {
        Segment block = stored.decode();
        work += block.entryBytes();
        if (seeksFiles) {
          spareFiles(block);
        } else if (block.after() > reached) {
          failed = true;
        } else if (!take(block)) {
          break;
        }
      }
    }
    return true;
  }

  /** Whether the history was cut meanwhile, or its spans are too large to hold. */
  public boolean hasFailed() {
    return failed;
  }

  public Blanking blanking() {
    return Blanking.newBuilder()
        .putAllSpans(erased.spans())
        .putAllMessages(erased.messages())
        .addAllLeaves(leaves)
        .build();
  }

  /** Whether it has made the segments that a host has signed, as far as it could read. */
  public boolean matches(Blanking signed) {
    return !failed
        && (end < erased.mark()
            ? leaves.size() <= signed.getLeavesCount()
            : leaves.size() == signed.getLeavesCount())
        && leaves.equals(signed.getLeavesList().subList(0, leaves.size()));
  }

  /** The digests of the files that nothing but erased text names. */
  public Set<String> files() {
    return files;
  }

  /** The stand-in for the last version that it was to read, if that is in a span. Or nothing. */
  public ByteString endHash() {
    return erased.covers(end) ? hash : ByteString.EMPTY;
  }

  /** Returns whether the span goes on. */
  private boolean take(Segment block) {
    if (hash.isEmpty()) {
      hash = block.hashAt(reached);
      stretches.add(new Stretch(leaves.size()));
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
    erasedFiles(version, true).forEach(files::add);
    Entry entry = Blanks.of(version.entry(), message -> erased.covers(version.number(), message));
    openedAt = open.isEmpty() ? hash : openedAt;
    hash = entry.hashAfter(hash);
    reached = version.number();
    open.add(new Version(reached, entry, hash, null));
    openBytes += entry.bytes().size();
    Stretch stretch = stretches.getLast();
    stretch.differs |= !hash.equals(version.hash());
    if (reached == last || version.endsSegment() || Segment.isFull(open.size(), openBytes)) {
      Segment segment = new Segment(id, openedAt, List.copyOf(open), null).encodedOnly();
      stretch.segments.add(segment);
      leaves.add(Leaves.head(segment));
      bytes += segment.bytes().size();
      open.clear();
      openBytes = 0;
    }
  }

  /** Or anyone could destroy a file, by naming it in a message of their own. */
  private void spareFiles(Segment block) {
    block.versions().forEach(version -> erasedFiles(version, false).forEach(files::remove));
    filesRead = block.end();
  }

  private List<String> erasedFiles(Version version, boolean areErased) {
    List<Op> edits =
        version.entry().delta().ops().stream()
            .filter(
                op ->
                    op instanceof Op.Edit edit
                        && erased.covers(version.number(), edit.message()) == areErased)
            .toList();
    return Attachment.namedBy(edits).map(Attachment::digest).toList();
  }
}
