package org.lattice.platform.simulated;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.lattice.platform.Disk;
import org.lattice.platform.StorageException;

/** Files in memory, each with what was written and what has reached the disk. */
public final class MemoryDisk implements Disk {
  private final Map<String, MemoryFile> files = new TreeMap<>();
  private boolean full;
  private boolean readsFail;
  private boolean failsNextSync;

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File open(String name) {
    if (full && !files.containsKey(name)) {
      throw noSpace(name);
    }
    return files.computeIfAbsent(name, MemoryFile::new);
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  /** While full, as on a copy-on-write file system, a write stops half way and fails. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** As on Linux, what that sync should have written stays readable, and no later one writes it. */
  public void failNextSync() {
    failsNextSync = true;
  }

  /** Keeps none, all or a random subset of the sectors that were not synced. */
  public void losePower(RandomGenerator random) {
    double kept = random.nextInt(3) / 2.0;
    for (MemoryFile file : files.values()) {
      file.unsynced.stream().filter(_ -> random.nextDouble() < kept).forEach(file::persist);
      file.unsynced.clear();
      file.written = file.durable.clone();
    }
  }

  /** Flips one bit of a byte that is not zero, if there is any. */
  public void damage(RandomGenerator random) {
    List<MemoryFile> all = List.copyOf(files.values());
    for (int attempt = 0; attempt < 1000 && !all.isEmpty(); attempt++) {
      MemoryFile file = all.get(random.nextInt(all.size()));
      int length = Math.min(file.durable.length, file.written.length);
      if (length > 0) {
        int position = random.nextInt(length);
        if (file.durable[position] != 0) {
          int bit = 1 << random.nextInt(8);
          file.durable[position] = (byte) (file.durable[position] ^ bit);
          file.written[position] = (byte) (file.written[position] ^ bit);
          return;
        }
      }
    }
  }

  /** Makes one sector, if there is any, fail every read and write until its file lets go of it. */
  public void loseSector(RandomGenerator random) {
    List<MemoryFile> all = files.values().stream().filter(file -> file.size() > 0).toList();
    if (!all.isEmpty()) {
      MemoryFile file = all.get(random.nextInt(all.size()));
      loseSector(file.name, random.nextInt(file.written.length));
    }
  }

  public void loseSector(String name, int position) {
    requireNonNull(files.get(name)).lost.set(position / SECTOR_BYTES);
  }

  public boolean hasLostSector(String name) {
    return files.containsKey(name) && !files.get(name).lost.isEmpty();
  }

  public boolean hasLostSector() {
    return files.keySet().stream().anyMatch(this::hasLostSector);
  }

  /** While set, every read fails, and nothing is lost. */
  public void setReadsFail(boolean readsFail) {
    this.readsFail = readsFail;
  }

  /** What a program would get by copying the files now. */
  public MemoryDisk copy() {
    MemoryDisk copy = new MemoryDisk();
    files.forEach(
        (name, file) -> {
          File target = copy.open(name);
          target.write(0, ByteBuffer.wrap(file.written));
          target.sync();
        });
    return copy;
  }

  private static StorageException noSpace(String name) {
    return StorageException.unavailable("cannot write " + name + ": No space left on device", null);
  }

  private final class MemoryFile implements File {
    final String name;
    final BitSet unsynced = new BitSet();
    final BitSet lost = new BitSet();
    byte[] written = new byte[0];
    byte[] durable = new byte[0];

    MemoryFile(String name) {
      this.name = name;
    }

    @Override
    public long size() {
      return written.length;
    }

    @Override
    public ByteBuffer read(long position, int length) {
      int from = (int) Math.min(position, written.length);
      int to = (int) Math.min(position + length, written.length);
      if (to > from && (readsFail || meetsLostSector(from, to))) {
        throw StorageException.unreadable("cannot read " + name + ": Input/output error", null);
      }
      return ByteBuffer.wrap(Arrays.copyOfRange(written, from, to));
    }

    private boolean meetsLostSector(int from, int to) {
      int sector = lost.nextSetBit(from / SECTOR_BYTES);
      return sector >= 0 && sector * SECTOR_BYTES < to;
    }

    @Override
    public void write(long position, ByteBuffer bytes) {
      int from = Math.toIntExact(position);
      int to = from + bytes.remaining();
      if (meetsLostSector(from, to)) {
        throw StorageException.unavailable("cannot write " + name + ": Input/output error", null);
      }
      if (full) {
        to = (from + to) / 2 / SECTOR_BYTES * SECTOR_BYTES;
      }
      if (to > from) {
        if (to > written.length) {
          written = Arrays.copyOf(written, to);
        }
        bytes.get(written, from, to - from);
        unsynced.set(from / SECTOR_BYTES, (to - 1) / SECTOR_BYTES + 1);
      }
      if (full) {
        throw noSpace(name);
      }
    }

    @Override
    public void truncate(long size) {
      written = Arrays.copyOf(written, (int) Math.min(size, written.length));
      unsynced.clear(Math.ceilDiv(written.length, SECTOR_BYTES), Integer.MAX_VALUE);
      lost.clear(Math.ceilDiv(written.length, SECTOR_BYTES), Integer.MAX_VALUE);
    }

    @Override
    public void sync() {
      if (failsNextSync) {
        failsNextSync = false;
        unsynced.clear();
        throw StorageException.unavailable("cannot sync " + name + ": Input/output error", null);
      }
      if (durable.length > written.length) {
        durable = Arrays.copyOf(durable, written.length);
      }
      unsynced.stream().forEach(this::persist);
      unsynced.clear();
    }

    void persist(int sector) {
      int from = sector * SECTOR_BYTES;
      int to = Math.min(from + SECTOR_BYTES, written.length);
      if (to > durable.length) {
        durable = Arrays.copyOf(durable, written.length);
      }
      System.arraycopy(written, from, durable, from, to - from);
    }

    @Override
    public void close() {}
  }
}
