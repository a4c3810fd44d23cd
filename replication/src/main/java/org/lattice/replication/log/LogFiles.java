package org.lattice.replication.log;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Disk;
import org.lattice.platform.StorageException;
import org.lattice.replication.log.SegmentFormat.Header;
import org.lattice.replication.log.SegmentFormat.LogRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log as found on disk. Every method blocks.
 *
 * <p>Segments that continue each other exactly form a <i>run</i>. A torn write, damage or a reused
 * file ends one. Each run is a true stretch of this node's past, so the log is the latest run that
 * reaches back to the store. Dropping the rest at worst makes this an old disk.
 */
public final class LogFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);

  /** Consecutive entries. The first only lends its position to the second. */
  static final class Run {
    final List<Segment> segments = new ArrayList<>();
    final EntryIndex entries = new EntryIndex();
    long commitIndex;

    /** The highest commit index in any intact record, those after a break included. */
    long rumouredCommitIndex;

    boolean reaches(long index) {
      return !entries.isEmpty() && entries.first() <= index;
    }

    /** Its term is 0 if the entry is not in this run. */
    Position committed() {
      boolean held = reaches(commitIndex) && commitIndex <= entries.last();
      return new Position(commitIndex, held ? entries.term(commitIndex) : 0);
    }

    /** The term of its last entry that does more than open a term. */
    int writtenTerm() {
      long index = entries.last();
      while (index > entries.first() && entries.term(index) != entries.term(index - 1)) {
        index--;
      }
      return entries.term(index);
    }

    boolean contains(Position position) {
      return reaches(position.index())
          && position.index() <= entries.last()
          && entries.term(position.index()) == position.term();
    }
  }

  private final Disk disk;
  private final List<SegmentFile> opened = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();
  private final List<SegmentFile> headless = new ArrayList<>();

  /** Never used again: a write to one may be why the last life ended. */
  private final List<SegmentFile> blank = new ArrayList<>();

  private final List<SegmentFile> spares = new ArrayList<>();
  private int nextNumber;

  public LogFiles(Disk disk) {
    this.disk = disk;
  }

  /** Empties each segment that cannot be read, which gives up its entries and its bad sector. */
  public static void emptyUnreadable(Disk disk) {
    for (String name : segmentNames(disk)) {
      Disk.File file = disk.open(name);
      try {
        if (!isReadable(file)) {
          LOG.warn("Giving up log file {}, which cannot be read", name);
          file.truncate(0);
          file.sync();
        }
      } finally {
        file.close();
      }
    }
  }

  /** Without reading them. What a crash leaves of them is so many true runs. */
  public static void eraseAll(Disk disk) {
    segmentNames(disk).forEach(disk::delete);
  }

  private static boolean isReadable(Disk.File file) {
    try {
      file.read(0, Math.toIntExact(file.size()));
      return true;
    } catch (StorageException e) {
      if (e.kind() != StorageException.Kind.UNREADABLE) {
        throw e;
      }
      return false;
    }
  }

  public static List<String> segmentNames(Disk disk) {
    return disk.list().stream()
        .filter(name -> name.matches(SegmentFile.PREFIX + "[0-9]{1,9}"))
        .toList();
  }

  /** Reads and checks every segment. */
  public void scan() {
    record Found(SegmentFile source, Header header) {}
    List<Found> found = new ArrayList<>();
    for (String name : segmentNames(disk)) {
      int number = Integer.parseInt(name.substring(SegmentFile.PREFIX.length()));
      nextNumber = Math.max(nextNumber, number + 1);
      SegmentFile source = SegmentFile.open(disk, number);
      opened.add(source);
      ByteBuffer start =
          source.file().read(0, (int) Math.min(source.file().size(), SegmentFormat.HEADER_BYTES));
      Header header = SegmentFormat.header(name, start);
      if (header != null) {
        found.add(new Found(source, header));
      } else if (start.equals(ByteBuffer.allocate(start.remaining()))) {
        blank.add(source);
      } else {
        headless.add(source);
      }
    }
    found.sort(Comparator.comparingLong(segment -> segment.header.sequence()));
    found.forEach(segment -> scan(segment.source, segment.header));
  }

  private void scan(SegmentFile source, Header header) {
    if (runs.isEmpty() || !runs.getLast().segments.getLast().isContinuedBy(header)) {
      runs.add(new Run());
    }
    Run run = runs.getLast();
    long address = run.segments.isEmpty() ? 0 : run.segments.getLast().endAddress();
    Segment segment = new Segment(source, header, address);
    run.segments.add(segment);
    // A killed process may have left it in the page cache only.
    source.file().sync();
    ByteBuffer bytes = source.file().read(0, Math.toIntExact(source.file().size()));
    int offset = segment.end;
    while (offset < bytes.limit()) {
      LogRecord record = SegmentFormat.record(bytes, offset, header.salt());
      if (record == null) {
        offset++;
        continue;
      }
      run.rumouredCommitIndex = Math.max(run.rumouredCommitIndex, record.commitIndex());
      if (offset == segment.end) {
        run.entries.put(record.entry().index(), record.entry().term(), segment.endAddress());
        run.commitIndex = record.commitIndex();
        segment.end += record.bytes();
      }
      offset += record.bytes();
    }
  }

  /** Whether a store that is settled at this index could be brought up to date from here. */
  public boolean reaches(long index) {
    return runs.stream().anyMatch(run -> run.reaches(index));
  }

  /** What a run holds, and how far it shows that to be committed. */
  public record Extent(long first, Position committed, long last, int writtenTerm) {}

  /** Of the newest run. All are 0 if there is none. */
  public Extent newest() {
    return runs.reversed().stream()
        .filter(run -> !run.entries.isEmpty())
        .findFirst()
        .map(
            run ->
                new Extent(
                    run.entries.first(), run.committed(), run.entries.last(), run.writtenTerm()))
        .orElse(new Extent(0, Position.START, 0, 0));
  }

  /** Visits what each run holds after an index, oldest first. */
  public void forEachPayload(long afterIndex, ObjLongConsumer<ByteString> visitor) {
    for (Run run : runs) {
      long last = run.entries.isEmpty() ? 0 : run.entries.last();
      for (long index = Math.max(afterIndex + 1, run.entries.first()); index <= last; index++) {
        long address = run.entries.address(index);
        long next = index < last ? run.entries.address(index + 1) : Long.MAX_VALUE;
        Segment segment =
            run.segments.reversed().stream()
                .filter(candidate -> candidate.startAddress <= address)
                .findFirst()
                .orElseThrow();
        ByteString payload = segment.read(address, next - address).payload();
        if (payload != null) {
          visitor.accept(payload, index);
        }
      }
    }
  }

  /** The highest in any run, or 0. */
  public int lastTerm() {
    return runs.stream()
        .filter(run -> !run.entries.isEmpty())
        .mapToInt(run -> run.entries.term(run.entries.last()))
        .max()
        .orElse(0);
  }

  /** Deletes every segment, newest first, so that a crash leaves an older log. */
  public void erase() {
    deleteAllBut(null);
  }

  /**
   * Settles on one run that holds the store's position, and deletes the others.
   *
   * @param alone no sibling could make up for lost entries, so any sign of loss is an error
   * @throws StorageException damage, if the log starts after the store ends
   */
  Run recover(Position settled, boolean alone, int segmentBytes, RandomGenerator random) {
    Run chosen = null;
    for (Run run : runs) {
      chosen = run.reaches(settled.index()) ? run : chosen;
    }
    if (chosen == null && runs.stream().anyMatch(run -> !run.entries.isEmpty())) {
      throw StorageException.damaged(
          "the store ends at entry " + settled.index() + ", and the intact log starts later", null);
    }
    String loss = describeLoss(chosen, settled, alone);
    if (loss != null && alone) {
      throw StorageException.damaged(loss, null);
    } else if (loss != null) {
      LOG.warn("{}; the leader will send what is missing", loss);
    }
    Run run = chosen != null && chosen.contains(settled) ? chosen : null;
    deleteAllBut(run);
    if (run != null) {
      run.segments.getLast().seal();
    }
    while (spares.size() < (run == null ? 2 : 1)) {
      spares.add(preallocate(nextNumber++, segmentBytes));
    }
    return run != null ? run : begin(settled, random.nextLong());
  }

  private @Nullable String describeLoss(@Nullable Run chosen, Position settled, boolean alone) {
    if (!headless.isEmpty()) {
      return "log file " + headless.getFirst().name() + " has a damaged header";
    }
    if (chosen == null) {
      return alone && settled.index() > 0 ? "the log is missing" : null;
    }
    long committed = alone ? settled.index() : 0;
    for (Run run : runs.subList(runs.indexOf(chosen), runs.size())) {
      committed = Math.max(committed, run.rumouredCommitIndex);
    }
    Segment last = chosen.segments.getLast();
    return committed > chosen.entries.last() ? last.describeDamage(last.end) : null;
  }

  private void deleteAllBut(@Nullable Run kept) {
    for (Run run : runs.reversed()) {
      if (!run.equals(kept)) {
        run.segments.reversed().forEach(segment -> delete(segment.source));
      }
    }
    headless.forEach(this::delete);
    blank.forEach(this::delete);
    runs.clear();
    blank.clear();
    headless.clear();
  }

  /** Starts a log on an empty disk. */
  public void create(Position base, long salt) {
    spares.add(preallocate(nextNumber++, Disk.SECTOR_BYTES));
    begin(base, salt);
  }

  private Run begin(Position base, long salt) {
    Segment segment = new Segment(spares.removeLast(), new Header(0, salt, 0, 0), 0);
    LogRecord record = new LogRecord(new Entry(base.index(), base.term(), null), base.index());
    segment.write(segment.end, List.of(record));
    Run run = new Run();
    run.segments.add(segment);
    run.entries.put(base.index(), base.term(), segment.endAddress());
    segment.end += record.bytes();
    return run;
  }

  List<SegmentFile> spares() {
    return spares;
  }

  int nextNumber() {
    return nextNumber;
  }

  SegmentFile preallocate(int number, int bytes) {
    SegmentFile created = SegmentFile.preallocate(disk, number, bytes);
    opened.add(created);
    return created;
  }

  void delete(SegmentFile source) {
    opened.remove(source);
    source.delete(disk);
  }

  @Override
  public void close() {
    opened.forEach(source -> source.file().close());
  }
}
