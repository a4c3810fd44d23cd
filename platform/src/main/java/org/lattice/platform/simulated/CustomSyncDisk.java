package org.lattice.platform.simulated;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.lattice.platform.Disk;

/** A disk that hands each file to {@code syncs} instead of syncing it. */
public record CustomSyncDisk(Disk disk, Consumer<Disk.File> syncs) implements Disk {
  @Override
  public List<String> list() {
    return disk.list();
  }

  @Override
  public File open(String name) {
    return new OpenFile(disk.open(name), syncs);
  }

  @Override
  public void delete(String name) {
    disk.delete(name);
  }

  private record OpenFile(File file, Consumer<File> syncs) implements File {
    @Override
    public long size() {
      return file.size();
    }

    @Override
    public ByteBuffer read(long position, int length) {
      return file.read(position, length);
    }

    @Override
    public void write(long position, ByteBuffer bytes) {
      file.write(position, bytes);
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void sync() {
      syncs.accept(file);
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
