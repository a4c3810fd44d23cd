package org.lattice.platform.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A data folder's {@link Storage#memory}: a mapped file in tmpfs, named after the folder's path. A
 * link beside it leads to the folder, so that it can be deleted once that is gone.
 *
 * <p>It is cleared if another folder has taken that path, if a process has run on the folder
 * without it, or if the machine seems to have booted at another time. A machine that is put back to
 * a snapshot of its memory seems so once its clock is set.
 */
public final class MachineMemory implements AutoCloseable {
  /** Ends the name of a folder that is being prepared. */
  static final String UNFINISHED = ".unfinished";

  private static final Logger LOG = LoggerFactory.getLogger(MachineMemory.class);
  private static final Path TMPFS = Path.of("/dev/shm");
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");
  private static final String OWNER = "unix:uid";
  private static final String LINK = ".folder";
  private static final String TIE = "memory";
  private static final int BOOT_AT = 0;
  private static final int FOLDER_AT = 8;
  private static final long NO_FOLDER = 0;
  private static final int HEADER_BYTES = 16;
  private static final int FILE_BYTES = HEADER_BYTES + Storage.MEMORY_BYTES;

  /** A time service's ordinary steps are smaller. */
  private static final long MOST_STEP_SECONDS = 5;

  private final @Nullable FileChannel file;
  private final ByteBuffer bytes;

  /** Until the folder has a new name, which a full or failed disk puts off. */
  private @Nullable Untied untied;

  /** {@code named} is told the folder's new identity. */
  private record Untied(Path folder, LongConsumer named) {}

  private MachineMemory(@Nullable FileChannel file, ByteBuffer bytes) {
    this.file = file;
    this.bytes = bytes;
  }

  /** For a folder that this process has locked. Failing that, memory that ends with the process. */
  static MachineMemory of(Path folder) {
    return of(folder, TMPFS);
  }

  static MachineMemory of(Path folder, Path tmpfs) {
    return of(folder, tmpfs, real -> real);
  }

  /** For a folder that will keep it when it loses the {@link #UNFINISHED} of its name. */
  static MachineMemory ofUnfinished(Path folder) {
    return of(folder, TMPFS, real -> real.resolveSibling(MoreFiles.getNameWithoutExtension(real)));
  }

  private static MachineMemory of(Path folder, Path tmpfs, UnaryOperator<Path> finalPath) {
    try {
      Path real = realPath(folder.toAbsolutePath());
      return open(finalPath.apply(real), real, tmpfs, bootSeconds());
    } catch (IOException e) {
      LOG.warn(
          "After a restart this node will wait for all its siblings, because it cannot use {}: {}",
          tmpfs,
          e.toString());
      return ofProcess().untiedFrom(folder, _ -> {});
    }
  }

  /** Also of a folder that could not be made yet. */
  private static Path realPath(Path path) throws IOException {
    Path parent = path.getParent();
    return parent == null || Files.exists(path)
        ? path.toRealPath()
        : realPath(parent).resolve(path.getFileName());
  }

  static MachineMemory ofProcess() {
    return new MachineMemory(null, ByteBuffer.allocate(Storage.MEMORY_BYTES));
  }

  /** Does to a closed folder's memory what a reboot would. */
  public static void forget(Path folder) throws IOException {
    Files.deleteIfExists(fileOf(folder.toRealPath(), ownFolder(TMPFS)));
  }

  static MachineMemory open(Path folder, Path tmpfs, long bootSeconds) throws IOException {
    return open(folder, folder, tmpfs, bootSeconds);
  }

  private static MachineMemory open(Path folder, Path nowAt, Path tmpfs, long bootSeconds)
      throws IOException {
    Path own = ownFolder(tmpfs);
    sweep(own);
    Path path = fileOf(folder, own);
    FileChannel file = FileChannel.open(path, CREATE, READ, WRITE);
    try {
      // Containers can share a tmpfs, and each have a folder of its own at one path.
      if (file.tryLock() == null) {
        throw new IOException(path + " is in use by another process");
      }
      ByteBuffer mapped = map(file);
      var memory = new MachineMemory(file, mapped.slice(HEADER_BYTES, Storage.MEMORY_BYTES));
      boolean fits =
          Math.abs(mapped.getLong(BOOT_AT) - bootSeconds) <= MOST_STEP_SECONDS
              && hasIdentity(nowAt, mapped.getLong(FOLDER_AT));
      if (!fits) {
        mapped.putLong(FOLDER_AT, NO_FOLDER).put(HEADER_BYTES, new byte[Storage.MEMORY_BYTES]);
      }
      mapped.putLong(BOOT_AT, bootSeconds);
      return fits
          ? memory
          : memory.untiedFrom(
              nowAt,
              identity -> {
                link(path, folder);
                mapped.putLong(FOLDER_AT, identity);
              });
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  private synchronized MachineMemory untiedFrom(Path folder, LongConsumer named) {
    untied = new Untied(folder, named);
    try {
      tie();
    } catch (StorageException _) {
      // Opening the store tries again.
    }
    return this;
  }

  /**
   * Must succeed before the folder makes a promise. Afterwards no memory that an earlier process
   * left fits the folder, wherever it is. Blocks, and any thread may call it.
   */
  synchronized void tie() {
    if (untied == null) {
      return;
    }
    Path tie = untied.folder().resolve(TIE);
    try {
      Files.deleteIfExists(tie); // It may be another user's.
      Files.writeString(tie, UUID.randomUUID().toString());
      untied.named().accept(identity(untied.folder()));
      untied = null;
    } catch (IOException e) {
      throw FileDisk.failure("write", tie, e);
    }
  }

  /** Not before the folder has been made, or the file would be swept away. */
  private static void link(Path file, Path folder) {
    try {
      Files.createSymbolicLink(file.resolveSibling(file.getFileName() + LINK), folder);
    } catch (IOException _) {
      // It has one already, or else stays until the next boot.
    }
  }

  private static ByteBuffer map(FileChannel file) throws IOException {
    // Written out, since a page that a full tmpfs cannot give would fault when it is first used.
    ByteBuffer zeros = ByteBuffer.allocate((int) Math.max(0, FILE_BYTES - file.size()));
    while (zeros.hasRemaining()) {
      file.write(zeros, file.size());
    }
    return file.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
  }

  /** Anyone may write in the tmpfs, so the folder may be another user's. */
  private static Path ownFolder(Path tmpfs) throws IOException {
    if (!Files.getFileStore(tmpfs).type().equals("tmpfs")) {
      throw new IOException("it is not a tmpfs");
    }
    Object user = Files.getAttribute(Path.of("/proc/self"), OWNER);
    Path own = tmpfs.resolve("lattice-" + user);
    Files.createDirectories(own, PosixFilePermissions.asFileAttribute(PRIVATE));
    if (!Files.getAttribute(own, OWNER, NOFOLLOW_LINKS).equals(user)
        || !Files.getPosixFilePermissions(own, NOFOLLOW_LINKS).equals(PRIVATE)) {
      throw new IOException(own + " is not this user's alone");
    }
    return own;
  }

  private static void sweep(Path own) throws IOException {
    try (var links = Files.newDirectoryStream(own, "*" + LINK)) {
      for (Path link : links) {
        if (isAbandoned(link)) {
          Files.deleteIfExists(own.resolve(link.getFileName().toString().replace(LINK, "")));
          Files.deleteIfExists(link);
        }
      }
    }
  }

  private static boolean isAbandoned(Path link) throws IOException {
    try {
      // In this order, since the folder may be named meanwhile.
      return Files.notExists(Path.of(Files.readSymbolicLink(link) + UNFINISHED))
          && Files.notExists(link);
    } catch (NoSuchFileException | InvalidPathException _) {
      return false; // Another process has swept it, or made it in another locale.
    }
  }

  private static Path fileOf(Path folder, Path own) {
    return own.resolve(Hashing.sha256().hashString(folder.toString(), UTF_8).toString());
  }

  private static long identity(Path folder) throws IOException {
    Object inode = Files.readAttributes(folder, BasicFileAttributes.class).fileKey();
    Path tie = folder.resolve(TIE);
    return Hashing.sha256()
        .newHasher()
        .putString(inode.toString(), UTF_8)
        .putBytes(Files.exists(tie) ? Files.readAllBytes(tie) : new byte[0])
        .hash()
        .asLong();
  }

  private static boolean hasIdentity(Path folder, long identity) {
    try {
      return identity(folder) == identity;
    } catch (IOException _) {
      return false;
    }
  }

  /** The present time less the time since the boot, so it moves when the clock is set. */
  private static long bootSeconds() throws IOException {
    String name = "btime ";
    return Files.readAllLines(Path.of("/proc/stat")).stream()
        .filter(line -> line.startsWith(name))
        .map(line -> Long.valueOf(line.substring(name.length())))
        .findFirst()
        .orElseThrow(() -> new NoSuchFileException("the boot time in /proc/stat"));
  }

  ByteBuffer bytes() {
    return bytes;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
