package org.lattice.platform.local;

import static java.nio.file.StandardOpenOption.READ;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;

/** What is asked of a folder. Syncing a file does not sync its name, which belongs there. */
public final class Folders {
  private Folders() {}

  /** Blocks until every creation, renaming and deletion in the folder is on disk. */
  public static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }

  /** On the folder's disk. Empty if that does not say, as when it has failed. */
  public static Optional<Long> freeBytes(Path folder) {
    File file = folder.toFile();
    long free = file.getUsableSpace(); // 0 for any error, as the total is.
    return free > 0 || file.getTotalSpace() > 0 ? Optional.of(free) : Optional.empty();
  }
}
