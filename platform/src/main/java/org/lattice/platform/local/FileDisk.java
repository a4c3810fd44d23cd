package org.lattice.platform.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.lattice.platform.Disk;
import org.lattice.platform.StorageException;

/** A folder. One that is missing lists no files, and takes none. */
public final class FileDisk implements Disk {
  private final Path folder;
  private final Runnable beforeOpening;

  public FileDisk(Path folder) {
    this(folder, () -> {});
  }

  FileDisk(Path folder, Runnable beforeOpening) {
    this.folder = folder;
    this.beforeOpening = beforeOpening;
  }

  @Override
  public List<String> list() {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException e) {
      throw failure("list", folder, e);
    }
  }

  @Override
  public File open(String name) {
    beforeOpening.run();
    Path path = folder.resolve(name);
    try {
      FileChannel.open(path, CREATE, WRITE).close();
      Folders.sync(folder);
      return new OpenFile(path, FileChannel.open(path, READ, WRITE));
    } catch (IOException e) {
      throw failure("open", path, e);
    }
  }

  @Override
  public void delete(String name) {
    Path path = folder.resolve(name);
    try {
      Files.deleteIfExists(path);
      Folders.sync(folder);
    } catch (IOException e) {
      throw failure("delete", path, e);
    }
  }

  static File openToRead(Path path) {
    try {
      return new OpenFile(path, FileChannel.open(path, READ));
    } catch (IOException e) {
      throw failure("open", path, e);
    }
  }

  static StorageException failure(String verb, Path path, IOException cause) {
    return StorageException.unavailable(
        "cannot " + verb + " " + path + ": " + cause.getMessage(), cause);
  }

  private record OpenFile(Path path, FileChannel channel) implements File {
    @Override
    public long size() {
      try {
        return channel.size();
      } catch (IOException e) {
        throw failure("measure", path, e);
      }
    }

    @Override
    public ByteBuffer read(long position, int length) {
      ByteBuffer bytes = ByteBuffer.allocate(length);
      try {
        int count = 0;
        while (bytes.hasRemaining() && count >= 0) {
          count = channel.read(bytes, position + bytes.position());
        }
        return bytes.flip();
      } catch (ClosedChannelException e) {
        throw failure("read", path, e);
      } catch (IOException e) {
        throw StorageException.unreadable("cannot read " + path + ": " + e.getMessage(), e);
      }
    }

    @Override
    public void write(long position, ByteBuffer bytes) {
      try {
        long next = position;
        while (bytes.hasRemaining()) {
          next += channel.write(bytes, next);
        }
      } catch (IOException e) {
        throw failure("write", path, e);
      }
    }

    @Override
    public void truncate(long size) {
      try {
        channel.truncate(size);
      } catch (IOException e) {
        throw failure("truncate", path, e);
      }
    }

    @Override
    public void sync() {
      try {
        channel.force(false);
      } catch (IOException e) {
        throw failure("sync", path, e);
      }
    }

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException e) {
        throw failure("close", path, e);
      }
    }
  }
}
