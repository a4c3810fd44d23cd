package org.lattice.cli.trust;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.cli.Lattice;
import org.lattice.protocol.VouchedKey;
import org.lattice.protocol.export.ExportPages;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.folder.FileKeyring;
import org.lattice.trust.proto.TrustProto.Vouching;

/** In a command, "@x" stands for the file x of the test. */
class VerifyCommandTest {
  private final Map<String, Keyring> keys = new HashMap<>();
  private final ScriptedHistory history =
      new ScriptedHistory(
          "a.test/pad", domain -> requireNonNull(keys.get(domain)), System::currentTimeMillis);

  @TempDir Path dir;

  @BeforeEach
  void exportAConversationOfTwoDomains() throws IOException {
    for (String domain : List.of("a.test", "b.test")) {
      run(0, "keys init " + domain + " --keys @" + domain);
      keys.put(domain, FileKeyring.open(dir.resolve(domain)));
    }
    run(0, "trust add b.test @b.test/root.pem --keys @a.test");
    history.create("alice@a.test", "Hi", List.of("bob@b.test")).type("bob@b.test", "Oh. ");
    exportAll("pad");
  }

  @Test
  void printsTheVersionAndHashes() {
    String content = HexFormat.of().formatHex(history.document().contentHash().toByteArray());

    assertThat(run(0, "verify @pad --keys @a.test"))
        .contains("a.test/pad is intact", "Version       2", hash(2), content, "a.test, b.test");
  }

  @Test
  void trustsOnlyTheRootsThatItIsGiven() {
    String host = "verify @pad --root a.test=@a.test/root.pem";

    run(0, host + " --root b.test=@b.test/root.pem");
    assertThat(run(1, host)).contains("version 2", "no root is trusted for b.test");
    assertThat(run(1, host + " --root b.test=@a.test/root.pem")).contains("not of b.test");
  }

  @Test
  void trustsEveryRootThatItIsGivenForOneDomain() {
    run(0, "keys init b.test --keys @again");
    String host = "verify @pad --root a.test=@a.test/root.pem";

    run(0, host + " --root b.test=@b.test/root.pem --root b.test=@again/root.pem");
    run(0, host + " --root b.test=@again/root.pem --root b.test=@b.test/root.pem");
    assertThat(run(2, host + " --root b.test")).contains("DOMAIN=FILE");
  }

  @Test
  void saysWhoVouchedForARootThatItLacks() throws Exception {
    exportWithVouching();

    assertThat(run(0, "verify @vouched --root a.test=@a.test/root.pem"))
        .contains("is intact", "Vouched for   b.test, by a.test: root ");
    assertThat(run(0, "verify @vouched --keys @a.test")).doesNotContain("Vouched");
  }

  @Test
  void theOperatorsOwnWordGoesBeforeAVouching() throws Exception {
    exportWithVouching();
    run(0, "keys init c.test --keys @c.test");
    run(0, "keys init b.test --keys @other");
    run(0, "trust add a.test @a.test/root.pem --keys @c.test");
    String verify = "verify @vouched --keys @c.test";

    assertThat(run(1, verify + " --root b.test=@other/root.pem")).contains("not trusted");
    assertThat(run(1, "verify @vouched --keys @other --root a.test=@a.test/root.pem"))
        .contains("not trusted");

    run(0, "trust add b.test @b.test/root.pem --keys @c.test");
    run(0, "trust remove b.test --keys @c.test");
    assertThat(run(1, verify)).contains("removed that root");
    assertThat(run(0, "trust list --keys @c.test")).doesNotContain("b.test");
    run(0, "trust add b.test @b.test/root.pem --keys @c.test");
    run(0, verify);
  }

  @Test
  void aRevocationCanBeImportedWithoutTrustingItsRoot() throws Exception {
    exportWithVouching();
    run(0, "keys init c.test --keys @c.test");
    run(0, "trust add a.test @a.test/root.pem --keys @c.test");
    run(0, "keys revoke --all-signing --since 2020-01-01T00:00:00Z --keys @b.test");
    String take = "trust import @b.test/revoked.pem --keys @c.test";
    assertThat(run(1, take)).contains("--root");
    run(0, "verify @vouched --keys @c.test");

    assertThat(run(0, take + " --root @b.test/root.pem")).contains("1 revoked");

    assertThat(run(0, take + " --root @b.test/root.pem")).contains("Nothing");
    assertThat(run(1, "verify @vouched --keys @c.test")).contains("version 2", "revoked");
  }

  @Test
  void aRootAcknowledgesWhatItsRevokedKeySignedAndNoMore() throws Exception {
    history.type("bob@b.test", "Well. ");
    exportAll("pad");
    history.type("bob@b.test", "A thief. ");
    exportAll("later");
    run(0, "trust add a.test @a.test/root.pem --keys @b.test");
    run(0, "keys revoke --all-signing --since 2020-01-01T00:00:00Z --keys @b.test");
    String take = "trust import @b.test/revoked.pem --keys @a.test";
    run(0, take);
    assertThat(run(1, "verify @pad --keys @a.test")).contains("version 2", "revoked");
    String acknowledge = "keys acknowledge @pad --keys @b.test --from 2 --through ";
    assertThat(run(1, acknowledge + 2)).contains("would still fail", "version 3");

    assertThat(run(0, acknowledge + 3)).contains("bob@b.test: 2");

    run(0, take);
    run(0, "verify @pad --keys @a.test");
    run(0, "keys revoke --all-signing --keys @b.test");
    run(0, take);
    run(0, "verify @pad --keys @a.test");
    assertThat(run(1, "verify @later --keys @a.test")).contains("version 4", "revoked");
  }

  @Test
  void aHostAcknowledgesItsOwnHeadsAndNoLaterOnes() throws Exception {
    exportAll("pad");
    history.type("bob@b.test", "Ordered by a thief. ");
    exportAll("later");
    run(0, "keys revoke --all-signing --since 2020-01-01T00:00:00Z --keys @a.test");
    assertThat(run(1, "verify @pad --keys @a.test")).contains("version 1", "revoked");
    String acknowledge = "keys acknowledge @pad --keys @a.test --from 1 --through ";
    assertThat(run(1, acknowledge + 1)).contains("would still fail", "version 2");

    assertThat(run(0, acknowledge + 2)).contains("as its host, through version 2");

    run(0, "verify @pad --keys @a.test");
    assertThat(run(1, "verify @later --keys @a.test")).contains("version 3", "revoked");
  }

  @Test
  void aNewRootIsToldThatOnlyTheEarlierOneCanAcknowledgeItsKeysEdits() {
    run(0, "keys revoke --all-signing --since 2020-01-01T00:00:00Z --keys @a.test");
    run(0, "keys init a.test --keys @again");
    run(0, "trust add a.test @a.test/root.pem --keys @again");
    run(0, "trust add b.test @b.test/root.pem --keys @again");
    String take = "trust import @a.test/revoked.pem --keys @again";
    run(0, take);
    String acknowledge = "keys acknowledge @pad --from 1 --through 2 --keys ";

    assertThat(run(1, acknowledge + "@again")).contains("still fails", "earlier root's folder");

    run(0, acknowledge + "@a.test");
    run(0, take);
    run(0, "verify @pad --keys @again");
  }

  @Test
  void anAcknowledgementNeedsNoRootOfAnotherAuthor() throws Exception {
    run(0, "keys init c.test --keys @c.test");
    run(0, "trust add c.test @c.test/root.pem --keys @a.test");
    run(0, "trust add a.test @a.test/root.pem --keys @b.test");
    keys.put("c.test", FileKeyring.open(dir.resolve("c.test")));
    var three =
        new ScriptedHistory(
            "a.test/three", domain -> requireNonNull(keys.get(domain)), System::currentTimeMillis);
    three.create("alice@a.test", "Hi", List.of("bob@b.test", "carol@c.test"));
    three.type("carol@c.test", "Ah. ").type("bob@b.test", "Oh. ");
    Files.write(dir.resolve("three"), three.page(three.segmentsAfter(0, 1), true));
    run(0, "keys revoke --all-signing --since 2020-01-01T00:00:00Z --keys @b.test");

    run(0, "keys acknowledge @three --keys @b.test --from 3 --through 3");

    run(0, "trust import @b.test/revoked.pem --keys @a.test");
    run(0, "verify @three --keys @a.test");
  }

  @Test
  void anAcknowledgementCountsUnderAVouchedRoot() throws Exception {
    exportWithVouching();
    run(0, "keys init c.test --keys @c.test");
    run(0, "trust add a.test @a.test/root.pem --keys @c.test");
    run(0, "trust add a.test @a.test/root.pem --keys @b.test");
    run(0, "keys revoke --all-signing --since 2020-01-01T00:00:00Z --keys @b.test");
    run(0, "keys acknowledge @pad --keys @b.test --from 1 --through 2");

    run(0, "trust import @b.test/revoked.pem --keys @c.test --root @b.test/root.pem");

    run(0, "verify @vouched --keys @c.test");
  }

  private void exportAll(String name) throws IOException {
    Files.write(dir.resolve(name), history.page(history.segmentsAfter(0, 1), true));
  }

  private void exportWithVouching() throws Exception {
    Signer bobs = requireNonNull(keys.get("b.test")).own();
    FileKeyring host = FileKeyring.open(dir.resolve("a.test"));
    Vouching word = VouchedKey.vouch(host, host.currentKey(), bobs);
    List<ByteString> segments = List.of(history.segment(0, 2).bytes());
    Files.write(
        dir.resolve("vouched"),
        ExportPages.encode(history.id(), history.signerInfos(), List.of(word), segments, 2, true));
  }

  @Test
  void aKnownHashExposesAShortenedHistory() throws IOException {
    Files.write(dir.resolve("short"), history.page(List.of(history.segment(0, 1)), true));

    run(0, "verify @pad --keys @a.test --includes " + hash(1));
    assertThat(run(1, "verify @short --keys @a.test --includes " + hash(2))).contains("none of");
    assertThat(run(2, "verify @pad --keys @a.test --includes 12")).contains("64 hex digits");
  }

  @Test
  void explainsAWrongFile() {
    assertThat(run(1, "verify @a.test/root.pem --keys @a.test")).contains("not an exported");
    assertThat(run(1, "verify @absent --keys @a.test")).contains("no such file");
  }

  private String hash(long version) {
    return HexFormat.of().formatHex(history.hashAt(version).toByteArray());
  }

  private String run(int expectedStatus, String command) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    String[] words =
        Arrays.stream(command.split(" "))
            .map(word -> word.replace("@", dir + "/"))
            .toArray(String[]::new);
    int status = Lattice.commandLine().setOut(writer).setErr(writer).execute(words);
    assertThat(status).as("%s", output).isEqualTo(expectedStatus);
    return output.toString();
  }
}
