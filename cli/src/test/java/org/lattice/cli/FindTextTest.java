package org.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** The search for text that should be gone must find it wherever it still is. */
class FindTextTest extends OperationsFixture {
  private static final String TYPED = "zq7-tÿped-鍵-4711";
  private static final String UPLOADED = "zq7-uploaded-0815";
  private static final String ALICE = "alice" + SECRET;
  private static final int CHUNK_BYTES = 64 << 10;

  @Test
  void itFindsTypingAndFilesInLogsAndBackups() throws Exception {
    User.Page hosted = alice.create("alpha.test/ours", "bob@beta.test");
    User.Page followed = bob.create("beta.test/theirs", "alice@alpha.test");
    for (int key : TYPED.codePoints().toArray()) {
      hosted.type(Character.toString(key)).awaitSaved();
      followed.type(Character.toString(key)).awaitSaved();
    }
    alice.open("beta.test/theirs").awaitText(TYPED);
    String bytes = "x".repeat(CHUNK_BYTES - 5) + UPLOADED;
    assertThat(
            http("POST", "/v1/conversations/alpha.test/ours/files?name=f", ALICE, bytes)
                .statusCode())
        .isEqualTo(201);
    Path backup = dir.resolve("whole");
    on(2, "backup", backup).succeeds();
    hosted.type("!").awaitSaved();
    Path changes = dir.resolve("changes");
    on(2, "backup", changes, "--since", backup).succeeds();
    process(2).stop();
    Path data = alpha.nodes().get(2).config().paths().data();

    assertThat(find(TYPED, backup).output())
        .contains("BLOCK\talpha.test/ours", "BLOCK\tbeta.test/theirs");
    assertThat(find(UPLOADED, backup).output()).contains("FILE_CHUNK\talpha.test/ours");
    assertThat(find(TYPED, changes).output()).contains("alpha.test/ours").doesNotContain("unread");
    Run inData = find(TYPED, data);
    assertThat(inData.output()).contains("log\talpha.test/ours", "log\tbeta.test/theirs");
    assertThat(inData.status()).isEqualTo(3);
    assertThat(find("never typed", backup).succeeds()).isEqualTo("It is not there.\n");
    assertThat(find("never typed", data).output()).doesNotContain("found");

    assertThat(find("never typed\r\n" + UPLOADED + " \r", backup).status()).isEqualTo(3);
    assertThat(find("never typed\n4711", backup).output()).contains("line 2 is too short");
    Path packed = dir.resolve("packed");
    try (var out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      Files.copy(backup, out);
    }
    assertThat(find("never typed", packed).status()).isEqualTo(4);
    assertThat(find(TYPED, Files.createDirectory(dir.resolve("empty"))).status()).isEqualTo(4);

    Path cut = Files.write(dir.resolve("cut"), Arrays.copyOf(Files.readAllBytes(backup), 200));
    assertThat(find("never typed", cut).status()).isEqualTo(4);
    assertThat(find("abc", backup).fails()).contains("6 characters");
    assertThat(find(TYPED, dir.resolve("nothing")).fails()).contains("no such file");
  }

  private static Run find(String text, Path where) throws IOException {
    Path file = Files.writeString(dir.resolve("sought"), text + "\n");
    return Run.lattice("find-text", "--text-file", file, where);
  }
}
