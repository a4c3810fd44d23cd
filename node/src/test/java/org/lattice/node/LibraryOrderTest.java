package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB's library has zstd's functions too, and must not arrive while those are being bound. */
@Timeout(120)
class LibraryOrderTest {
  @Test
  void aNodeLoadsRocksDbBeforeItsRehearsalBegins(@TempDir Path dir) throws Exception {
    // It has no keys, so it opens no socket.
    String settings =
        """
        domain = "example.org"
        node = 0
        data = "data"
        relay = "127.0.0.1:1"
        tls = false
        [[nodes]]
        url = "http://127.0.0.1:2"
        address = "127.0.0.1:3"
        """;
    Path config = Files.writeString(dir.resolve("node.toml"), settings);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xlog:class+load,library",
                "-Djava.io.tmpdir=" + dir,
                "-cp",
                System.getProperty("java.class.path"),
                Start.class.getName(),
                config.toString())
            .redirectErrorStream(true)
            .start();
    try (Stream<String> log = process.inputReader().lines()) {
      List<String> loads =
          log.filter(line -> isRocksDb(line) || line.contains(Rehearsal.class.getName() + " "))
              .limit(2)
              .toList();
      assertThat(loads).hasSize(2).first().matches(LibraryOrderTest::isRocksDb);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private static boolean isRocksDb(String line) {
    return line.contains("Loaded library") && line.contains("rocksdbjni");
  }

  /** Outlives the node's failure to start, until the rehearsal has ended. */
  static final class Start {
    public static void main(String[] arguments) throws Exception {
      try {
        NodeMain.run(NodeConfig.read(Path.of(arguments[0])));
      } catch (IOException _) {
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
          if (thread.getName().equals("rehearsal")) {
            thread.join();
          }
        }
      }
    }
  }
}
