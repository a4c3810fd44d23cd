package org.lattice.load.standin;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.lattice.platform.Disk;
import org.lattice.platform.Loop;
import org.lattice.platform.Storage;
import org.lattice.platform.Worker;

/**
 * A stand-in's storage. A write to its log takes a set time, that of a commit on three nodes, and
 * is never synced: hundreds of logs would otherwise queue at the disk that the real nodes use.
 */
final class TimedCommits {
  private TimedCommits() {}

  static Storage of(Storage real, Loop loop, long commitNanos) {
    return new Storage(
        new UnsyncedDisk(real.disk()),
        real.store(),
        new TimedWorker(loop, commitNanos),
        real.background());
  }

  /** Without their syncs the jobs do not block, so they need no thread. */
  private record TimedWorker(Loop loop, long nanos) implements Worker {
    @Override
    public void submit(Runnable job, Runnable done, Consumer<RuntimeException> failed) {
      loop.schedule(
          nanos,
          () -> {
            try {
              job.run();
            } catch (RuntimeException e) {
              failed.accept(e);
              return;
            }
            done.run();
          });
    }
  }

  private record UnsyncedDisk(Disk disk) implements Disk {
    @Override
    public List<String> list() {
      return disk.list();
    }

    @Override
    public File open(String name) {
      return new UnsyncedFile(disk.open(name));
    }

    @Override
    public void delete(String name) {
      disk.delete(name);
    }
  }

  private record UnsyncedFile(Disk.File file) implements Disk.File {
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
    public void sync() {}

    @Override
    public void close() {
      file.close();
    }
  }
}
