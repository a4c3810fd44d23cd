package org.lattice.node;

import com.google.common.io.BaseEncoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import org.lattice.platform.local.Folders;

/** Random secrets, and the files that hold them. */
public final class Secrets {
  public static final int UNGUESSABLE_LENGTH = 40;

  /** The folder takes new files, but this one could not be written, as on a full disk. */
  static final class UnwrittenException extends IOException {
    UnwrittenException(Path file, IOException cause) {
      super(file + " cannot be written: " + cause.getMessage(), cause);
    }
  }

  private Secrets() {}

  /** Lower-case letters and digits, five bits each. */
  public static String generate(int length) {
    byte[] bytes = new byte[length];
    new SecureRandom().nextBytes(bytes);
    return BaseEncoding.base32().lowerCase().encode(bytes).substring(0, length);
  }

  public static String readOrCreate(Path file, int length) throws IOException {
    if (!Files.exists(file)) {
      write(file, generate(length));
    }
    return Files.readString(file).strip();
  }

  /** The file appears whole, outlasts a power cut, and only its owner can read it. */
  public static void write(Path file, String text) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    Path temporary = Files.createTempFile(folder, ".new", "");
    try {
      Files.writeString(temporary, text + "\n", StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      Files.deleteIfExists(temporary);
      throw new UnwrittenException(file, e);
    }
    Folders.sync(folder);
  }
}
