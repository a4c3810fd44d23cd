package org.lattice.load.support;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Whole-folder operations. */
public final class Folders {
  private Folders() {}

  /** A run never mixes its files with others, so it can delete its own. */
  public static Path createEmpty(Path folder) throws IOException {
    if (!MoreFiles.listFiles(Files.createDirectories(folder)).isEmpty()) {
      throw new BenchException(folder + " is not empty; name a new or an empty folder");
    }
    return folder.toAbsolutePath();
  }

  public static void copy(Path from, Path to) throws IOException {
    for (Path path : walk(from)) {
      Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  public static List<Path> walk(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    }
  }
}
