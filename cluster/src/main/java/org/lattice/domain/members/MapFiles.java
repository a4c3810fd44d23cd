package org.lattice.domain.members;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.ShardProto.Shards;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Disk;
import org.lattice.platform.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The map that a node goes by, in two files that are written in turn. Each has a checksum of the
 * rest, the count of writes, and the map. Calls block.
 */
public final class MapFiles {
  public static final List<String> NAMES = List.of("map-0", "map-1");

  private static final Logger LOG = LoggerFactory.getLogger(MapFiles.class);
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  private final Disk disk;
  private long writes;
  private boolean failed;

  public MapFiles(Disk disk) {
    this.disk = disk;
  }

  public @Nullable ShardMap read() {
    ShardMap latest = null;
    for (String name : NAMES) {
      ByteBuffer bytes = readIntact(name);
      if (bytes != null && bytes.getLong(Integer.BYTES) > writes) {
        writes = bytes.getLong(Integer.BYTES);
        byte[] row = new byte[bytes.capacity() - HEADER_BYTES];
        bytes.get(HEADER_BYTES, row);
        latest = new ShardMap(Stored.parse(Shards.parser(), row));
      }
    }
    return latest;
  }

  public void write(ShardMap map) {
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + map.bytes().size());
    bytes.putInt(0).putLong(writes + 1).put(map.bytes().asReadOnlyByteBuffer());
    bytes.putInt(0, checksum(bytes)).flip();
    String name = NAMES.get((int) (writes % NAMES.size()));
    if (failed && disk.list().contains(name)) {
      disk.delete(name); // It may lie on a bad sector.
    }
    failed = true;
    Disk.File file = disk.open(name);
    try {
      file.write(0, bytes);
      file.truncate(bytes.capacity());
      file.sync();
    } finally {
      file.close();
    }
    writes++;
    failed = false;
  }

  /** A node that lacks its latest map is only an old disk, and is told it again. */
  private @Nullable ByteBuffer readIntact(String name) {
    try {
      if (!disk.list().contains(name)) {
        return null;
      }
      Disk.File file = disk.open(name);
      try {
        int size = Math.toIntExact(file.size());
        ByteBuffer bytes = ByteBuffer.allocate(size).put(file.read(0, size));
        return size >= HEADER_BYTES && bytes.getInt(0) == checksum(bytes) ? bytes : null;
      } finally {
        file.close();
      }
    } catch (StorageException e) {
      LOG.warn("Going on without the file {}: {}", name, e.getMessage());
      return null;
    }
  }

  private static int checksum(ByteBuffer bytes) {
    ByteBuffer rest = bytes.duplicate().clear().position(Integer.BYTES);
    return Hashing.crc32c().hashBytes(rest).asInt();
  }
}
