package org.lattice.replication.log;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.lattice.replication.log.SegmentFormat.Header;
import org.lattice.replication.log.SegmentFormat.LogRecord;
import org.lattice.replication.scope.LogMemory;
import org.lattice.replication.scope.Scope;

/**
 * A node's entries. Appending returns at once; a worker writes and syncs whatever has gathered.
 * Files only grow: a record replaces all earlier ones with the same index or a higher one. Only
 * recent payloads are in memory.
 */
public final class DiskLog {
  private static final int MAX_SPARE_FILES = 6;

  private record Write(Segment segment, int offset, List<LogRecord> records) {}

  private final Scope scope;
  private final LogFiles files;
  private final int segmentBytes;
  private final EntryIndex entries;
  private final NavigableMap<Long, Segment> segments = new TreeMap<>();
  private final Deque<SegmentFile> spares;
  private final NavigableMap<Long, Entry> cache = new TreeMap<>();
  private final LogMemory.Share unwritten;
  private final LogMemory.Share unapplied;
  private final long recoveredCommitIndex;
  private Runnable onDurable = () -> {};
  private List<Write> gathered = new ArrayList<>();
  private Segment tail;
  private int nextFileNumber;
  private long durable;
  private long durableAfterWrite;
  private long writeNanos;
  private long writeStartNanos;
  private boolean writing;
  private boolean preallocating;

  /** Old records may lie beyond the end of a recovered segment, so it is never extended. */
  private boolean tailSealed = true;

  /** The last entry when the log last moved on to clean files, or -1. */
  private long cleanAfter = -1;

  /** Where those begin. A file that was used before then is never used again. */
  private long cleanAddress;

  private boolean cleaning;
  private int deletions;

  /**
   * Blocks, to recover the log that continues a store.
   *
   * @param files already scanned; from now on used by the background worker alone
   */
  public DiskLog(
      Scope scope, LogFiles files, Position settled, int segmentBytes, RandomGenerator random) {
    this.scope = scope;
    this.files = files;
    this.segmentBytes = segmentBytes;
    LogFiles.Run run = files.recover(settled, scope.peers().isEmpty(), segmentBytes, random);
    entries = run.entries;
    unwritten = scope.share(LogMemory.Use.UNWRITTEN, scope.node());
    unapplied = scope.share(LogMemory.Use.UNAPPLIED, scope.node());
    run.segments.forEach(segment -> segments.put(segment.startAddress, segment));
    tail = run.segments.getLast();
    spares = new ArrayDeque<>(files.spares());
    nextFileNumber = files.nextNumber();
    durable = entries.last();
    recoveredCommitIndex = Math.max(settled.index(), run.commitIndex);
  }

  public void onDurable(Runnable listener) {
    onDurable = listener;
  }

  /** Its term is known, but only later entries can be read. */
  public long first() {
    return entries.first();
  }

  public long last() {
    return entries.last();
  }

  /** The last entry that is on disk. */
  public long durable() {
    return durable;
  }

  /** How long a write and its sync have lately taken. */
  public long writeNanos() {
    return writeNanos;
  }

  /** For how long the write in progress has lasted, or 0. */
  public long writingNanos() {
    return writing ? scope.nanos() - writeStartNanos : 0;
  }

  /** What the disk showed to be committed. */
  public long recoveredCommitIndex() {
    return recoveredCommitIndex;
  }

  public Position position(long index) {
    return new Position(index, entries.term(index));
  }

  /** The bytes on disk of the entries after one index, up to another. */
  public long bytesBetween(long after, long upTo) {
    return endAddress(upTo) - endAddress(after);
  }

  /** The earliest entry that at most so many bytes follow. */
  public long indexBefore(long bytes) {
    return Math.max(first(), entries.firstAtOrAfter(tail.endAddress() - bytes) - 1);
  }

  private long endAddress(long index) {
    return index >= last() ? tail.endAddress() : entries.address(Math.max(index + 1, first()));
  }

  /** Whether no more should be appended until the disk has taken some. */
  public boolean isFull() {
    return unwritten.isFull();
  }

  public boolean isCached(long index) {
    return !cache.isEmpty() && index >= cache.firstKey();
  }

  public Entry read(long index) {
    Entry cached = cache.get(index);
    if (cached != null) {
      return cached;
    }
    long address = entries.address(index);
    Segment segment = requireNonNull(segments.floorEntry(address)).getValue();
    return segment.read(address, endAddress(index) - address);
  }

  /** Adds an entry, in place of any with its index or a higher one. {@link #write} must follow. */
  public void append(Entry entry, long commitIndex) {
    long index = entry.index();
    checkArgument(index > first() && index <= last() + 1, "entry %s does not fit the log", index);
    if (index <= last()) {
      cache.tailMap(index, true).clear();
      durable = Math.min(durable, index - 1);
      durableAfterWrite = Math.min(durableAfterWrite, index - 1);
    }
    // Without a spare file the tail grows instead, which only makes its syncs slower.
    if (tailSealed || (tail.end >= segmentBytes && !spares.isEmpty())) {
      startSegment();
    }
    if (gathered.isEmpty() || !gathered.getLast().segment.equals(tail)) {
      gathered.add(new Write(tail, tail.end, new ArrayList<>()));
    }
    LogRecord record = new LogRecord(entry, commitIndex);
    gathered.getLast().records.add(record);
    entries.put(index, entry.term(), tail.endAddress());
    cache.put(index, entry);
    tail.end += record.bytes();
    unwritten.holds(bytesBetween(durable, index));
    if (spares.isEmpty() && !preallocating && tail.end >= preallocationOffset()) {
      preallocate();
    }
  }

  /** Filling a file slows the disk's syncs, so siblings must not all do so at the same entry. */
  private int preallocationOffset() {
    return Math.floorMod(tail.header.salt(), segmentBytes * 3 / 4);
  }

  private void startSegment() {
    Header last = tail.header;
    Header header =
        new Header(last.sequence() + 1, scope.random().nextLong(), last.salt(), tail.end);
    tail = new Segment(spares.removeFirst(), header, tail.endAddress());
    tailSealed = false;
    segments.put(tail.startAddress, tail);
  }

  private void preallocate() {
    preallocating = true;
    int number = nextFileNumber++;
    List<SegmentFile> created = new ArrayList<>();
    scope.inBackground(
        () -> created.add(files.preallocate(number, segmentBytes)),
        () -> {
          preallocating = false;
          spares.addAll(created);
        });
  }

  /** Starts writing what was appended, or leaves it to follow the write in progress. */
  public void write() {
    if (writing || gathered.isEmpty()) {
      return;
    }
    List<Write> writes = gathered;
    gathered = new ArrayList<>();
    writing = true;
    durableAfterWrite = last();
    writeStartNanos = scope.nanos();
    scope.urgently(
        () -> writes.forEach(write -> write.segment.write(write.offset, write.records)),
        () -> {
          writing = false;
          writeNanos += (scope.nanos() - writeStartNanos - writeNanos) / 8;
          durable = durableAfterWrite;
          unwritten.holds(bytesBetween(durable, last()));
          uncache(0);
          write();
          onDurable.run();
        });
  }

  /** Frees the payloads up to an index, and later ones if too many wait, once they are on disk. */
  public void uncache(long upTo) {
    while (!cache.isEmpty() && cache.firstKey() <= durable) {
      if (cache.firstKey() > upTo) {
        unapplied.holds(bytesBetween(cache.firstKey() - 1, durable));
        if (!unapplied.isFull()) {
          return;
        }
      }
      cache.pollFirstEntry();
    }
    unapplied.holds(0);
  }

  /** Frees whole segments before the one that holds an index. */
  public void compact(long index) {
    long kept = Math.min(index, durable);
    if (kept <= first()) {
      return;
    }
    long keptAddress = requireNonNull(segments.floorKey(entries.address(kept)));
    if (segments.firstKey() < keptAddress) {
      entries.dropBefore(entries.firstAtOrAfter(keptAddress));
    }
    while (segments.firstKey() < keptAddress) {
      Segment freed = requireNonNull(segments.pollFirstEntry()).getValue();
      if (spares.size() < MAX_SPARE_FILES
          && freed.end >= segmentBytes
          && freed.startAddress >= cleanAddress) {
        spares.addLast(freed.source);
      } else {
        delete(freed.source);
      }
    }
  }

  /**
   * The first entry from which on no file has held one up to an index. That is past the end until
   * such a file has been begun, which this brings about. A used file keeps old records behind its
   * new ones, so the spares go too.
   */
  public long firstInCleanFileAfter(long index) {
    if (cleanAfter < index && !cleaning) {
      cleaning = true;
      int number = nextFileNumber++;
      List<SegmentFile> created = new ArrayList<>();
      scope.inBackground(
          () -> created.add(files.preallocate(number, segmentBytes)),
          () -> {
            cleaning = false;
            spares.forEach(this::delete);
            spares.clear();
            spares.addAll(created);
            tailSealed = true;
            cleanAfter = last();
            cleanAddress = tail.endAddress();
          });
    }
    return cleanAfter < index || tail.endAddress() == cleanAddress
        ? Long.MAX_VALUE
        : entries.firstAtOrAfter(cleanAddress);
  }

  /** Whether a file that has been given up may still be there. */
  public boolean isDeleting() {
    return deletions > 0;
  }

  private void delete(SegmentFile file) {
    deletions++;
    scope.inBackground(() -> files.delete(file), () -> deletions--);
  }
}
