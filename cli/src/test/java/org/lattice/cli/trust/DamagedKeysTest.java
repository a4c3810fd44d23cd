package org.lattice.cli.trust;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.cli.Lattice;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.folder.FileKeyring;
import org.lattice.trust.folder.KeysException;

/** Folder a trusts b.test, and holds the list that revokes its first key. "@x" is the file x. */
class DamagedKeysTest {
  @TempDir Path dir;
  private Signer revoked;

  @BeforeEach
  void revokeAKeyThatSignedAnExport() throws IOException {
    run(0, "keys init a.test --keys @a");
    run(0, "keys init b.test --keys @b");
    Keyring b = keyring("b");
    revoked = b.own();
    var history = new ScriptedHistory("b.test/pad", _ -> b, System::currentTimeMillis);
    history.create("bob@b.test", "Hi", List.of());
    Files.write(dir.resolve("pad"), history.page(history.segmentsAfter(0, 1), true));
    run(0, "keys revoke --all-signing --since 2020-01-01T00:00:00Z --keys @b");
    run(0, "trust add b.test @b/root.pem --keys @a");
    run(0, "trust import @b/revoked.pem --keys @a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void filesAsWindowsSavesThemMeanTheSame(String encoding) throws IOException {
    run(0, "trust block c.test --keys @a");
    for (String name : List.of("trusted.pem", "revoked.pem", "blocked.txt", "root.pem", "format")) {
      Path file = dir.resolve("a").resolve(name);
      String text = "\uFEFF" + Files.readString(file).replace("\n", "\r\n");
      Files.writeString(file, text, Charset.forName(encoding));
    }

    Keyring a = keyring("a");

    assertThat(a.vouches(keyring("b").own(), System.currentTimeMillis())).isTrue();
    assertThat(a.vouches(revoked, System.currentTimeMillis())).isFalse();
    assertThat(a.blocked("c.test")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"trusted.pem", "revoked.pem"})
  void aGarbledListIsNeitherTakenAsEmptyNorRewritten(String name) throws IOException {
    Path file = dir.resolve("a").resolve(name);
    String good = Files.readString(file);
    for (String bad :
        List.of(
            "\0".repeat(good.length()),
            good.substring(0, 10) + "\0".repeat(good.length() - 10),
            good.substring(0, good.indexOf("-----") + 3),
            good.replace("\n", "\n> "),
            good.replace("\n", " "),
            "<html>404 Not Found</html>\n",
            "\n")) {
      Files.writeString(file, bad);

      assertThatThrownBy(() -> keyring("a")).as(bad).hasMessageContaining(name);
      String change =
          name.equals("trusted.pem") ? "add b.test @b/root.pem" : "import @b/revoked.pem";
      assertThat(run(1, "trust " + change + " --keys @a")).contains(name);
      assertThat(Files.readString(file)).isEqualTo(bad);
    }
  }

  @Test
  void aListWhoseIssuerIsDamagedIsNotTakenForAStrangers() throws IOException {
    Path file = dir.resolve("a/revoked.pem");
    String base64 = Files.readString(file).split("-----", -1)[2];
    String der = new String(Base64.getMimeDecoder().decode(base64), ISO_8859_1);
    byte[] damaged = der.replace("b.test", "c.test").getBytes(ISO_8859_1);
    String block = "\n" + Base64.getEncoder().encodeToString(damaged) + "\n";
    Files.writeString(file, Files.readString(file).replace(base64, block));

    assertThatThrownBy(() -> keyring("a")).hasMessageContaining("revoked.pem:2");
  }

  @Test
  void verifyAppliesTheFoldersRevocationsToARootThatItIsGiven() {
    run(0, "keys init c.test --keys @c");
    String verify = "verify @pad --keys @c --root b.test=@b/root.pem";
    run(0, verify);

    run(0, "trust import @b/revoked.pem --root @b/root.pem --keys @c");

    assertThat(run(1, verify)).contains("revoked");
  }

  @Test
  void aRevocationThatEndedBeforeItMadeANewKeyMakesOneWhenRepeated() throws IOException {
    Path signing = dir.resolve("a/signing.pem");
    String before = Files.readString(signing);
    run(0, "keys revoke --all-signing --keys @a");
    Files.writeString(signing, before);

    assertThat(run(0, "keys revoke --all-signing --keys @a")).contains("takes over now");

    Keyring a = keyring("a");
    assertThat(a.vouches(a.own(), System.currentTimeMillis() + 60_000)).isTrue();
  }

  @Test
  void anInitThatFailedMidwayCanBeRepeatedButNoOtherRootKeyIsReplaced() throws IOException {
    Path obstacle = Files.createDirectories(dir.resolve("c/revoked.pem"));
    run(1, "keys init c.test --keys @c");
    Files.delete(obstacle);

    run(0, "keys init c.test --keys @c");

    assertThat(keyring("c").own().domain()).isEqualTo("c.test");
    Files.delete(dir.resolve("c/format"));
    assertThat(run(1, "keys init c.test --keys @c")).contains("already holds keys");
  }

  private Keyring keyring(String folder) throws KeysException {
    return FileKeyring.open(dir.resolve(folder));
  }

  private String run(int status, String command) {
    var text = new StringWriter();
    var out = new PrintWriter(text, true);
    String[] words =
        Arrays.stream(command.split(" "))
            .map(word -> word.replace("@", dir + "/"))
            .toArray(String[]::new);
    assertThat(Lattice.commandLine().setOut(out).setErr(out).execute(words))
        .as("%s: %s", command, text)
        .isEqualTo(status);
    return text.toString();
  }
}
