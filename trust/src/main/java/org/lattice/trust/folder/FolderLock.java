package org.lattice.trust.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Makes commands on one folder take turns, so that neither overwrites the other's change. */
final class FolderLock implements AutoCloseable {
  private final Path file;
  private final FileChannel channel;

  FolderLock(KeysFolder folder) throws KeysException {
    folder.requireFormat(); // Leaves no lock file in a folder that is not ours.
    file = folder.path().resolve(".lock");
    try {
      channel = FileChannel.open(file, CREATE, WRITE);
      channel.lock();
    } catch (IOException e) {
      throw TextFiles.failure("lock", file, e);
    }
  }

  @Override
  public void close() throws KeysException {
    try {
      channel.close();
    } catch (IOException e) {
      throw TextFiles.failure("unlock", file, e);
    }
  }
}
