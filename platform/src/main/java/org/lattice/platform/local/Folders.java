package org.lattice.platform.local;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Syncing a file does not sync its name, which belongs to its folder. */
public final class Folders {
  private Folders() {}

  /** Blocks until every creation, renaming and deletion in the folder is on disk. */
  public static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }
}
