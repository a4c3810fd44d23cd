package org.lattice.platform.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.TableProperties;

/** One file of a store, read by itself. So it shows rows that later files have replaced. */
public final class TableFile {
  private TableFile() {}

  /**
   * Returns how many values it could not visit. A file keeps an earlier value of one of its own
   * rows if a backup was reading that, and RocksDB does not give it out.
   */
  public static long forEachRow(Path file, BiConsumer<byte[], byte[]> visitor) throws IOException {
    DataFolder.loadLibrary();
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options);
        ReadOptions reading = new ReadOptions()) {
      reader.open(file.toString());
      TableProperties counts = reader.getTableProperties();
      long unseen = counts.getNumEntries() - counts.getNumDeletions();
      try (SstFileReaderIterator rows = reader.newIterator(reading)) {
        for (rows.seekToFirst(); rows.isValid(); rows.next(), unseen--) {
          visitor.accept(rows.key(), rows.value());
        }
        rows.status();
      }
      return unseen;
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
