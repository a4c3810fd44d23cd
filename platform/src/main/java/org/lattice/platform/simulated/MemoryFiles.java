package org.lattice.platform.simulated;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Disk;
import org.lattice.platform.StoreFiles;

/**
 * The rows of a {@link MemoryStore} as files. Keys alone decide where a file ends, so one whose
 * rows have not changed stays the same. A damaged row is copied unnoticed, as a real one would be.
 */
final class MemoryFiles implements StoreFiles {
  private static final int ROWS_PER_FILE = 256;
  private static final long GUESSED_ROW_BYTES = 64;
  private static final int DAMAGED_LENGTH = -1;

  private final MemoryStore store;
  private final NavigableMap<byte[], byte[]> rows;
  MemoryDisk arrivals = new MemoryDisk();
  long spareBytes = 1L << 50;

  private record Table(Map<byte[], byte[]> rows, ByteBuffer bytes) {}

  MemoryFiles(MemoryStore store, NavigableMap<byte[], byte[]> rows) {
    this.store = store;
    this.rows = rows;
  }

  @Override
  public Room room() {
    return new Room(rows.size() * GUESSED_ROW_BYTES, Optional.of(spareBytes));
  }

  @Override
  public Image image() {
    store.flush();
    NavigableMap<byte[], byte[]> frozen = new TreeMap<>(rows);
    Map<File, Table> tables = tables(frozen);
    return new Image() {
      @Override
      public List<File> files() {
        return List.copyOf(tables.keySet());
      }

      @Override
      public byte @Nullable [] get(byte[] key) {
        byte[] value = frozen.get(key);
        return value == null ? null : store.intact(value);
      }

      @Override
      public ByteBuffer read(File file, long position, int length) {
        Table table = requireNonNull(tables.get(file));
        table.rows.values().forEach(store::checkReadable);
        return table.bytes.slice(Math.toIntExact(position), length);
      }

      @Override
      public void close() {}
    };
  }

  private static Map<File, Table> tables(NavigableMap<byte[], byte[]> rows) {
    Map<File, Table> tables = new LinkedHashMap<>();
    NavigableMap<byte[], byte[]> rest = rows;
    for (byte[] key : rows.keySet()) {
      if (hash(key) % ROWS_PER_FILE == 0 || Arrays.equals(key, rows.lastKey())) {
        Map<byte[], byte[]> own = rest.headMap(key, true);
        byte[] bytes = encode(own);
        String name = HexFormat.of().toHexDigits(hash(key));
        tables.put(
            new File(name, bytes.length, hash(bytes)), new Table(own, ByteBuffer.wrap(bytes)));
        rest = rows.tailMap(key, false);
      }
    }
    return tables;
  }

  private static long hash(byte[] bytes) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes).asLong();
  }

  private static byte[] encode(Map<byte[], byte[]> rows) {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    rows.forEach(
        (key, value) -> {
          out.writeInt(key.length);
          out.write(key);
          out.writeInt(MemoryStore.isSpoiled(value) ? DAMAGED_LENGTH : value.length);
          out.write(value);
        });
    return out.toByteArray();
  }

  private static Map<byte[], byte[]> decode(byte[] bytes) {
    Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
      rows.put(field(in), field(in));
    }
    return rows;
  }

  private static byte[] field(ByteBuffer in) {
    int length = in.getInt();
    byte[] bytes = length == DAMAGED_LENGTH ? MemoryStore.DAMAGED : new byte[length];
    in.get(bytes);
    return bytes;
  }

  @Override
  public void check(String name) {
    tables(rows)
        .forEach(
            (file, table) -> {
              if (file.name().equals(name)) {
                table.rows.values().forEach(store::intact);
              }
            });
  }

  @Override
  public Disk arrivals() {
    return arrivals;
  }

  @Override
  public void vacate(List<File> wanted) {
    store.close();
    Map<File, Table> held = tables(new TreeMap<>(rows));
    rows.clear();
    held.keySet().retainAll(wanted);
    held.forEach((file, table) -> write(file.partName(), encode(table.rows)));
  }

  @Override
  public boolean accept(File file) {
    byte[] bytes = take(file.partName());
    boolean sound =
        hash(bytes) == file.fingerprint()
            && decode(bytes).values().stream().noneMatch(MemoryStore::isSpoiled);
    if (sound) {
      write(file.wholeName(), bytes);
    }
    return sound;
  }

  @Override
  public void assemble(List<File> files) {
    files.forEach(file -> rows.putAll(decode(take(file.wholeName()))));
  }

  private byte[] take(String name) {
    Disk.File file = arrivals.open(name);
    arrivals.delete(name);
    byte[] bytes = new byte[Math.toIntExact(file.size())];
    file.read(0, bytes.length).get(bytes);
    return bytes;
  }

  private void write(String name, byte[] bytes) {
    Disk.File file = arrivals.open(name);
    file.write(0, ByteBuffer.wrap(bytes));
    file.sync();
  }
}
