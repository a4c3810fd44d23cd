package org.lattice.platform.local;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

/**
 * How RocksDB is set up for a node with one core: about 72 MB of write buffers, and a 72 MB cache
 * that also holds the indexes and filters, so that memory does not grow with the data.
 */
final class RocksOptions implements AutoCloseable {
  static {
    RocksDB.loadLibrary();
    CompactionThread.start();
  }

  /** Writers pause while so many full write buffers await the disk. */
  static final int BACKED_UP_BUFFERS = 2;

  private final LRUCache cache = new LRUCache(72 << 20, 2, false, 0.5);
  private final BloomFilter filter = new BloomFilter(10);

  final Options database =
      new Options()
          .setCreateIfMissing(true)
          .setCompressionType(CompressionType.LZ4_COMPRESSION)
          // Writes spread over all conversations, so each levelled compaction rewrote a whole
          // level.
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setLevel0FileNumCompactionTrigger(8)
          // A write that waits for a compaction stops the loop, heartbeats included, for seconds.
          .setLevel0SlowdownWritesTrigger(1000)
          .setLevel0StopWritesTrigger(1000)
          .setWriteBufferSize(24 << 20)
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

  /** The replicated log is the write-ahead log. */
  final WriteOptions write = new WriteOptions().setDisableWAL(true);

  /** For one pass over everything, which should leave the cache alone. */
  static ReadOptions bulkRead() {
    return new ReadOptions().setFillCache(false);
  }

  @Override
  public void close() {
    write.close();
    database.close();
    filter.close();
    cache.close();
  }
}
