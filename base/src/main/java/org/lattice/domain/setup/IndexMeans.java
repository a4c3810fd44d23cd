package org.lattice.domain.setup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;
import org.lattice.platform.Worker;

/**
 * The files and threads for one shard's index. A node's shards share the threads.
 *
 * @param listings may run several jobs at once, and so may {@code searches}
 * @param mostWeight a heavier document is left for each search to read
 */
public record IndexMeans(
    Folder folder, Worker writer, Worker listings, Worker searches, long mostWeight) {
  /** Deletes the files, after the jobs so far. Any that stay do no harm. */
  public void erase() {
    writer.submit(this::deleteFiles, () -> {}, _ -> {});
  }

  private void deleteFiles() {
    try {
      Directory files = folder.open();
      IOUtils.deleteFiles(files, List.of(files.listAll()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It may hold any index at all, or none. */
  public interface Folder {
    Directory open() throws IOException;
  }
}
