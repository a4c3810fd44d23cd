package org.lattice.replication.log;

import static org.lattice.platform.Disk.SECTOR_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Disk;
import org.lattice.platform.StorageException;
import org.lattice.replication.log.SegmentFormat.Header;
import org.lattice.replication.log.SegmentFormat.LogRecord;

/** What one segment still shows, when it is read around the sectors that fail. */
public final class Remains {
  /**
   * One page, which is what one bad sector hides. A log that ends there must be repaired even if no
   * leader can be elected, so no more than this is taken to be gone for good.
   */
  private static final int MOST_HIDDEN_SECTORS = 4096 / SECTOR_BYTES;

  /** Once so many of a file have failed, a stretch that fails is hidden as a whole. */
  private static final int MOST_PROBED_SECTORS = 256;

  private final BitSet unreadable = new BitSet();
  private final ByteBuffer bytes;
  private final @Nullable Header header;
  private final Map<Integer, Long> firstIndexByTerm = new HashMap<>();
  private long committed;
  private int end = SegmentFormat.HEADER_BYTES;

  private Remains(String name, Disk.File file) {
    bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
    read(file, 0, bytes.limit());
    header = SegmentFormat.header(name, bytes);
    int offset = end;
    while (offset + SegmentFormat.RECORD_HEAD_BYTES < bytes.limit()) {
      // Without a header, records from the file's earlier uses count too. They are as true.
      long salt = header != null ? header.salt() : bytes.getLong(offset);
      LogRecord record = salt == 0 ? null : SegmentFormat.record(bytes, offset, salt);
      offset += record == null ? 1 : record.bytes();
      if (record != null) {
        committed = Math.max(committed, record.commitIndex());
        firstIndexByTerm.merge(record.entry().term(), record.entry().index(), Math::min);
        end = offset;
      }
    }
  }

  /**
   * How far the records that can be read show the log to be committed. Blocks.
   *
   * @return nothing, if more than a page is hidden where the log may go on
   */
  public static Optional<Position> committed(Disk disk) {
    record Shown(long sequence, int hiddenSectors) {}
    List<Shown> placed = new ArrayList<>();
    List<Position> firstOfTerms = new ArrayList<>();
    long committed = 0;
    int hidden = 0;
    for (String name : LogFiles.segmentNames(disk)) {
      Disk.File file = disk.open(name);
      try {
        Remains remains = new Remains(name, file);
        committed = Math.max(committed, remains.committed);
        remains.firstIndexByTerm.forEach(
            (term, index) -> firstOfTerms.add(new Position(index, term)));
        if (remains.header != null) {
          placed.add(new Shown(remains.header.sequence(), remains.hiddenAfterEnd(remains.header)));
        } else if (remains.unreadable.get(0)) {
          hidden += remains.unreadable.cardinality();
        }
      } finally {
        file.close();
      }
      if (hidden > MOST_HIDDEN_SECTORS) {
        return Optional.empty();
      }
    }
    hidden +=
        placed.stream()
            .max(Comparator.comparingLong(Shown::sequence))
            .map(Shown::hiddenSectors)
            .orElse(0);
    return hidden > MOST_HIDDEN_SECTORS
        ? Optional.empty()
        : Optional.of(positionOf(committed, firstOfTerms));
  }

  /** With the latest term that had begun by then. */
  private static Position positionOf(long index, List<Position> firstOfTerms) {
    IntStream terms =
        firstOfTerms.stream().filter(first -> first.index() <= index).mapToInt(Position::term);
    return new Position(index, terms.max().orElse(0));
  }

  /** None if it can be seen that no record follows the last. */
  private int hiddenAfterEnd(Header header) {
    BitSet after = unreadable.get(end / SECTOR_BYTES, Integer.MAX_VALUE);
    int headSectors = (end % SECTOR_BYTES + SegmentFormat.RECORD_HEAD_BYTES) / SECTOR_BYTES + 1;
    boolean seen = after.get(0, headSectors).isEmpty();
    return seen && SegmentFormat.recordBytes(bytes, end, header.salt()) == 0
        ? 0
        : after.cardinality();
  }

  /** Halves what fails, since a disk may take seconds to fail a read. */
  private void read(Disk.File file, int from, int to) {
    try {
      ByteBuffer part = file.read(from, to - from);
      bytes.put(from, part, part.position(), part.remaining());
    } catch (StorageException e) {
      if (e.kind() != StorageException.Kind.UNREADABLE) {
        throw e;
      }
      int sectors = Math.ceilDiv(to - from, SECTOR_BYTES);
      if (sectors <= 1 || unreadable.cardinality() > MOST_PROBED_SECTORS) {
        unreadable.set(from / SECTOR_BYTES, from / SECTOR_BYTES + sectors);
      } else {
        int middle = from + sectors / 2 * SECTOR_BYTES;
        read(file, from, middle);
        read(file, middle, to);
      }
    }
  }
}
