package org.lattice.node;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the JVM's optimising compiler, which can wait for gaps between keystrokes.
 * The quick one cannot: a node that is interpreting has no gaps. The JVM has one option for both.
 */
final class Compilers {
  static final String OPTIMISING = "C2 Compiler";
  static final int NICE = 10;

  private static final Logger LOG = LoggerFactory.getLogger(Compilers.class);
  private static final Path THREADS = Path.of("/proc/self/task");

  private Compilers() {}

  /** Does nothing but on Linux, where each thread has a priority of its own. */
  static void lowerOptimising() {
    lower(OPTIMISING);
  }

  static void lower(String namePrefix) {
    try {
      for (Path thread : threads(namePrefix)) {
        // Calling the C library from here would take a quarter of a second to set up.
        new ProcessBuilder("renice", Integer.toString(NICE), "-p", thread.getFileName().toString())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start()
            .waitFor();
      }
    } catch (IOException e) {
      LOG.warn("The compiler keeps its priority, and may delay keystrokes: {}", e.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** The folders of this process's threads whose names start so. */
  static List<Path> threads(String prefix) throws IOException {
    List<Path> found = new ArrayList<>();
    if (Files.isDirectory(THREADS)) {
      try (DirectoryStream<Path> all = Files.newDirectoryStream(THREADS)) {
        for (Path thread : all) {
          try {
            if (Files.readString(thread.resolve("comm")).startsWith(prefix)) {
              found.add(thread);
            }
          } catch (IOException _) {
            // It has just ended.
          }
        }
      }
    }
    return found;
  }
}
