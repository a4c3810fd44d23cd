package org.lattice.load.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.node.launch.LocalFederation;

/** Through real processes. The expected texts follow from the rules in docs/documents.md. */
@SuppressWarnings("NullAway.Init")
class ReplayTest {
  @TempDir static Path dir;
  private static LocalFederation federation;

  private final List<String> problems = new ArrayList<>();

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    List<String> domains = List.of("host.test", "a.test", "b.test");
    federation = LocalFederation.start(LocalFederation.Options.of(dir, domains));
  }

  @AfterAll
  static void stop() {
    federation.close();
  }

  @Test
  void theHostRebasesAVectorsClientEdit() throws Exception {
    String vectors =
        """
        {"start":"😀a😀","host":[[[0,2,""]],[[1,2,"b"]]],"client":[[2,0,"x"]],"end":"xab"}
        {"start":"abcd","host":[[[1,2,""]]],"client":[[2,0,"!"],[3,1,""]],"end":"a!"}
        {"start":"","host":[],"client":[],"end":""}
        """;
    assertThat(replay(vectors)).as("%s", problems).isEqualTo(3);
  }

  @Test
  void anAgentSeesExactlyItsParents() throws Exception {
    String trace =
        """
        {"endContent": "cXba!", "txns": [
          {"agent": 0, "parents": [], "patches": [[0, 0, "a"]]},
          {"agent": 0, "parents": [0], "patches": [[0, 0, "b"]]},
          {"agent": 0, "parents": [1], "patches": [[0, 0, "c"]]},
          {"agent": 1, "parents": [0], "patches": [[1, 0, "!"]]},
          {"agent": 1, "parents": [3, 2], "patches": [[1, 0, "X"]]}]}
        """;
    assertThat(replay(trace)).as("%s", problems).isEqualTo(1);
  }

  @Test
  void aSequentialTraceMayHoldEmptyAndOversizedTransactions() throws Exception {
    String paste = "x".repeat(600_000);
    String trace =
        """
        {"startContent": "ab", "endContent": "%s-b", "txns": [
          {"patches": [[0, 0, "%s"]]}, {"patches": []}, {"patches": [[600000, 1, "-"]]}]}
        """
            .formatted(paste, paste);
    assertThat(replay(trace)).as("%s", problems).isEqualTo(1);
  }

  @Test
  void saysWhichScriptsFailAndWhy() throws Exception {
    String scripts =
        """
        {"start":"ab","host":[[[0,0,"h"]]],"client":[[2,0,"c"]],"end":"habc"}
        {"start":"ab","host":[[[0,0,"h"]]],"client":[[2,0,"c"]],"end":"hacb"}
        {"endContent":"","txns":[{"agent":0,"parents":[],"patches":[[1,0,"a"]]}]}
        """;
    assertThat(replay(scripts)).isEqualTo(1);
    assertThat(problems)
        .hasSize(2)
        .anyMatch(line -> line.matches(".*line 2: .*differs from position 2"))
        .anyMatch(line -> line.contains("line 3: transaction 0 does not fit"));
  }

  private int replay(String contents) throws IOException, InterruptedException {
    List<Script> scripts = ScriptFile.read(Files.writeString(dir.resolve("scripts"), contents));
    return Replay.run(scripts, federation.domains(), problems::add);
  }
}
