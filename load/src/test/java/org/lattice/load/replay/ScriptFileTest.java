package org.lattice.load.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.load.replay.Script.Patch;
import org.lattice.load.replay.Script.Turn;

@SuppressWarnings("NullAway.Init")
class ScriptFileTest {
  private static final String VECTOR =
      """
      {"start":"😀a😀","host":[[[0,2,""]],[[1,2,"b"]]],"client":[[2,0,"x"],[5,0,"y"]],"end":"xaby"}\
      """;

  @TempDir Path dir;

  @Test
  void turnsUtf16SplicesIntoCodePointPatches() throws IOException {
    assertThat(read(VECTOR).getFirst().turns())
        .containsExactly(
            new Turn(0, 0, List.of(new Patch(0, 1, ""))),
            new Turn(0, 0, List.of(new Patch(1, 1, "b"))),
            new Turn(1, 0, List.of(new Patch(3, 0, "y"), new Patch(1, 0, "x"))));
  }

  @Test
  void takesAByteOrderMarkWindowsLineEndsAndBlankLines() throws IOException {
    assertThat(read("\ufeff" + VECTOR + "\r\n\r\n" + VECTOR + "\r\n"))
        .extracting(Script::name)
        .containsExactly(dir.resolve("data") + " line 1", dir.resolve("data") + " line 3");
  }

  @Test
  void worksOutHowMuchEachAgentHadSeen() throws IOException {
    String trace =
        """
        {"endContent": "", "txns": [
          {"agent": 0, "parents": [], "patches": []},
          {"agent": 0, "parents": [0], "patches": []},
          {"agent": 1, "parents": [0], "patches": []},
          {"agent": 0, "parents": [1], "patches": []},
          {"agent": 1, "parents": [2, 1], "patches": []},
          {"agent": 0, "parents": [3, 4], "patches": []}]}
        """;
    assertThat(read(trace).getFirst().turns())
        .extracting(Turn::seen)
        .containsExactly(0, 0, 1, 0, 2, 5);
  }

  @Test
  void readsGzipAndNoticesWhenItIsCutShort() throws IOException {
    Path file = dir.resolve("data.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write((VECTOR + "\n").repeat(500).getBytes(UTF_8));
    }
    assertThat(ScriptFile.read(file)).hasSize(500);

    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 20));
    assertThatIOException().isThrownBy(() -> ScriptFile.read(file)).withMessageContaining("gzip");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ` `                                                        | is empty
          {"start":                                                  | line 1: cannot be read as JSON
          {"about":"a scenario"}                                     | line 1: expected a vector
          {"start":"","host":[],"client":[]}                         | line 1: "end" is missing
          {"start":5,"host":[],"client":[]}                          | start: expected a string
          {"start":"\\ud83d","host":[],"client":[]}                  | half a surrogate pair
          {"start":"a","host":[],"client":[[0,2,""]]}                | client[0]: it reaches position 2
          {"start":"a","host":[[[0.5,0,""]]],"client":[]}            | host[0][0][0]: expected a whole
          {"start":"a","host":[],"client":[[0,1]]}                   | expected [position, count
          {"start":"😀","host":[],"client":[[1,0,"x"]]}              | splits a surrogate pair
          {"start":"ab","host":[],"client":[[1,1,""],[0,1,""]]}      | must ascend
          {"txns":[{"patches":[[1,0,"a"]]}]}                         | txns[0], patches[0]: it reaches
          {"txns":[{"agent":0,"parents":[0]}]}                       | must be an earlier transaction
          {"txns":[{"agent":8,"parents":[]}]}                        | numbered 0 to 7
          """)
  void saysWhereAndWhyAFileIsBad(String contents, String message) {
    assertThatIOException().isThrownBy(() -> read(contents)).withMessageContaining(message);
  }

  @Test
  void refusesATraceThatNoHostOrderCouldProduce() {
    String trace =
        """
        {"endContent": "", "txns": [
          {"agent": 0, "parents": [], "patches": []},
          {"agent": 1, "parents": [], "patches": []},
          {"agent": 2, "parents": [1], "patches": []}]}
        """;
    assertThatIOException()
        .isThrownBy(() -> read(trace))
        .withMessageContaining("txns[2]: it has seen transaction 1 but not 0");
  }

  private List<Script> read(String contents) throws IOException {
    return ScriptFile.read(Files.writeString(dir.resolve("data"), contents));
  }
}
