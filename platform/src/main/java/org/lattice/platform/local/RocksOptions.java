package org.lattice.platform.local;

import static java.util.Objects.requireNonNull;

import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

/**
 * How RocksDB is set up. All of a process's stores share one cache that also holds the indexes and
 * filters, and about as much in write buffers, so that memory grows with neither data nor shards.
 */
final class RocksOptions implements AutoCloseable {
  static {
    RocksDB.loadLibrary();
    CompactionThread.start();
  }

  /** Writers pause while so many full write buffers await the disk. */
  static final int BACKED_UP_BUFFERS = 2;

  private static final long BUFFER_BYTES = 24 << 20;
  private static final long LEAST_BUFFER_BYTES = 2 << 20;

  /** The heap tells how large the machine is. This gives 72 MB with 4 GiB, and 280 with 16. */
  private static final long SHARED_BYTES =
      Math.max(72 << 20, Runtime.getRuntime().maxMemory() / 22);

  private static final LRUCache CACHE = new LRUCache(SHARED_BYTES, 2, false, 0.5);
  private static final AtomicInteger OPEN = new AtomicInteger();

  private final BloomFilter filter = new BloomFilter(10);

  final Options database = database(CACHE);

  /** The replicated log is the write-ahead log. */
  final WriteOptions write = new WriteOptions().setDisableWAL(true);

  /** Hands a write buffer to the background, and waits for nothing. */
  final FlushOptions early = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true);

  RocksOptions() {
    OPEN.incrementAndGet();
  }

  Options database(LRUCache cache) {
    return rollingManifests()
        .setCreateIfMissing(true)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        // Writes spread over all conversations, so each levelled compaction rewrote a whole
        // level.
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(8)
        // A write that waits for a compaction stops the loop, heartbeats included, for seconds.
        .setLevel0SlowdownWritesTrigger(1000)
        .setLevel0StopWritesTrigger(1000)
        .setWriteBufferSize(BUFFER_BYTES)
        // So does one that waits for a buffer. Writers pause long before this.
        .setMaxWriteBufferNumber(64)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMemtableWholeKeyFiltering(true)
        .setAllowConcurrentMemtableWrite(false)
        .setMaxBackgroundJobs(2)
        .setMaxFileOpeningThreads(1)
        .setMaxOpenFiles(512)
        // One large sync of a table would hold up the log's small ones.
        .setBytesPerSync(1 << 20)
        .setAvoidUnnecessaryBlockingIO(true)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setMaxLogFileSize(4 << 20)
        // Otherwise each small manifest reserves 4 MB.
        .setAllowFAllocate(false)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(8 << 10)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinL0FilterAndIndexBlocksInCache(true));
  }

  /**
   * A manifest lists the first and last keys of every table that it has known, and a key may have
   * an erased file's digest. So each change of the tables begins a new one.
   */
  private static Options rollingManifests() {
    Properties settings = new Properties();
    settings.setProperty("max_manifest_file_size", "1");
    settings.setProperty("max_manifest_space_amp_pct", "0");
    try (DBOptions whole = requireNonNull(DBOptions.getDBOptionsFromProps(settings));
        ColumnFamilyOptions family = new ColumnFamilyOptions()) {
      return new Options(whole, family);
    }
  }

  /**
   * Whether a write buffer that is not full holds more than its store's share. RocksDB's own
   * manager would flush whichever store is written next, however little that holds.
   */
  static boolean isOverShare(long bufferBytes) {
    long share = SHARED_BYTES / (1 + BACKED_UP_BUFFERS) / OPEN.get();
    return share < BUFFER_BYTES && bufferBytes > Math.max(LEAST_BUFFER_BYTES, share);
  }

  /** For one pass over everything, which should leave the cache alone. */
  static ReadOptions bulkRead() {
    return new ReadOptions().setFillCache(false);
  }

  @Override
  public void close() {
    write.close();
    database.close();
    filter.close();
    early.close();
    OPEN.decrementAndGet();
  }
}
