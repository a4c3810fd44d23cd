package org.lattice.domain.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.SearcherFactory;
import org.apache.lucene.search.SearcherManager;
import org.apache.lucene.search.Sort;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A Lucene index that starts no thread. One thread writes it, any may read, and all calls block.
 */
public final class OpenIndex {
  /** A merge holds up all of a node's indexing, and needs twice this much disk. */
  private static final int MOST_SEGMENT_MEGABYTES = 128;

  private final IndexWriter writer;
  private final SearcherManager searchers;

  /** Reads what was there at the last {@link #publish}. */
  public interface Reading<T> {
    T of(IndexSearcher searcher) throws IOException;
  }

  /** Goes on from the last {@link #commit}, if there was any. */
  public OpenIndex(Directory files, Sort order) throws IOException {
    TieredMergePolicy merges =
        new TieredMergePolicy().setMaxMergedSegmentMB(MOST_SEGMENT_MEGABYTES).setFloorSegmentMB(1);
    merges.setForceMergeDeletesPctAllowed(0);
    merges.setNoCFSRatio(1); // One open file for each segment.
    writer =
        new IndexWriter(
            new CheckedDirectory(files),
            new IndexWriterConfig()
                .setIndexSort(order)
                .setMergePolicy(merges)
                .setMergeScheduler(new SerialMergeScheduler())
                .setMaxFullFlushMergeWaitMillis(0)
                .setCommitOnClose(false));
    try {
      searchers = new SearcherManager(writer, new Uncached());
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(writer);
      throw e;
    }
  }

  public IndexWriter writer() {
    return writer;
  }

  public <T> T read(Reading<T> reading) {
    try {
      IndexSearcher searcher = searchers.acquire();
      try {
        return reading.of(searcher);
      } finally {
        searchers.release(searcher);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Also frees the writer's memory, for the next shard to use. */
  public void publish() throws IOException {
    searchers.maybeRefreshBlocking();
  }

  /** Returns its number. */
  public long commit() throws IOException {
    long number = writer.commit();
    publish();
    return number;
  }

  /** Commits, and leaves no file with anything of a deleted entry. Returns the commit's number. */
  public long scrub() throws IOException {
    writer.forceMergeDeletes();
    return commit();
  }

  /** Readings that have begun may go on. */
  public void close() {
    IOUtils.closeWhileHandlingException(searchers, writer);
  }

  /** Filling Lucene's cache takes all of a query's matches, where a page needs the first few. */
  private static final class Uncached extends SearcherFactory {
    @Override
    public IndexSearcher newSearcher(IndexReader reader, @Nullable IndexReader previous) {
      IndexSearcher searcher = new IndexSearcher(reader);
      searcher.setQueryCache(null);
      return searcher;
    }
  }
}
