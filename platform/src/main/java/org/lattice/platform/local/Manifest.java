package org.lattice.platform.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.lattice.platform.StorageException;

/**
 * RocksDB's list of its tables. RocksDB acts on a record's type before it checks the record's
 * checksum, and some types that a manifest never has make it loop for ever.
 */
final class Manifest {
  private static final int BLOCK_BYTES = 32 << 10;

  /** A checksum of four bytes, a length of two, and the type. */
  private static final int HEADER_BYTES = 7;

  /** From 1 up: a whole record, and the first, a middle and the last part of one. 0 is padding. */
  private static final int LAST_TYPE = 4;

  private Manifest() {}

  /** Throws if the store's manifest has a record of another type. RocksDB finds all else. */
  static void checkTypes(Path store) {
    try {
      String name = Files.readString(store.resolve("CURRENT"), ISO_8859_1).strip();
      if (name.matches("MANIFEST-[0-9]+")) {
        checkFile(store.resolve(name));
      }
    } catch (FileSystemException _) {
      // The store is new, or RocksDB will fail to open the same file and say why.
    } catch (IOException e) {
      throw StorageException.unreadable("the manifest in " + store + ": " + e.getMessage(), e);
    }
  }

  private static void checkFile(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      for (byte[] bytes = in.readNBytes(BLOCK_BYTES);
          bytes.length > 0;
          bytes = in.readNBytes(BLOCK_BYTES)) {
        ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0;
            at + HEADER_BYTES <= bytes.length;
            at += HEADER_BYTES + block.getChar(at + Integer.BYTES)) {
          if (Byte.toUnsignedInt(bytes[at + HEADER_BYTES - 1]) > LAST_TYPE) {
            throw StorageException.damaged(file + " has a record of an unknown type", null);
          }
        }
      }
    }
  }
}
