package org.lattice.cli.operate;

import java.io.BufferedOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Saves a stream as a new file that only its owner can read, and that exists only if whole. */
final class Download {
  private static final int SYNC_BYTES = 4 << 20;

  interface Source {
    void writeTo(OutputStream out) throws IOException;
  }

  private Download() {}

  /** Returns the file's size. */
  static long save(Path file, Source source, Progress progress) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    if (Files.exists(file)) {
      throw new IOException(file + " exists already; choose another name");
    }
    if (!Files.isDirectory(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    Path partial = Files.createTempFile(folder, file.getFileName() + ".", ".partial");
    partial.toFile().deleteOnExit();
    try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE);
        FileChannel entries = FileChannel.open(folder)) {
      OutputStream out = new BufferedOutputStream(syncing(channel), SYNC_BYTES);
      source.writeTo(progress.writing(out));
      out.flush();
      channel.force(true);
      Files.move(partial, file);
      entries.force(true);
      return channel.size();
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** One sync of gigabytes at the end would hold up the log of a node on the same disk. */
  private static OutputStream syncing(FileChannel channel) {
    return new FilterOutputStream(Channels.newOutputStream(channel)) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
        channel.force(false);
      }
    };
  }
}
