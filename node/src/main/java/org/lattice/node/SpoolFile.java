package org.lattice.node;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.lattice.domain.proto.WithdrawalsProto.Extent;
import org.lattice.domain.restore.Spool;

/**
 * A {@link Spool} in a node's data folder. Each restore's has a name of its own, so one that is cut
 * short spoils no earlier one's.
 *
 * @param name empty if there is none
 */
record SpoolFile(Path folder, String name) implements Spool {
  private static final String PREFIX = "salvage-";

  static SpoolFile fresh(Path folder) throws IOException {
    SpoolFile spool = new SpoolFile(folder, PREFIX + UUID.randomUUID());
    Files.createFile(spool.path());
    return spool;
  }

  private Path path() {
    return folder.resolve(name);
  }

  @Override
  public Extent append(ByteString bytes) {
    try {
      long offset = Files.size(path());
      Files.write(path(), bytes.toByteArray(), APPEND);
      return Extent.newBuilder().setOffset(offset).setLength(bytes.size()).build();
    } catch (IOException e) {
      throw new Failure(e);
    }
  }

  @Override
  public ByteString read(Extent extent) {
    try {
      return UnsafeByteOperations.unsafeWrap(
          MoreFiles.asByteSource(path()).slice(extent.getOffset(), extent.getLength()).read());
    } catch (IOException e) {
      throw new Failure(e);
    }
  }

  void sync() throws IOException {
    try (FileChannel file = FileChannel.open(path(), WRITE)) {
      file.force(true);
    }
  }

  void delete() throws IOException {
    if (!name.isEmpty()) {
      Files.deleteIfExists(path());
    }
  }

  /** They hold users' text. */
  void deleteOthers() throws IOException {
    try (DirectoryStream<Path> all = Files.newDirectoryStream(folder, PREFIX + "*")) {
      for (Path other : all) {
        if (!other.equals(path())) {
          Files.delete(other);
        }
      }
    }
  }
}
