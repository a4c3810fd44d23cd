package org.lattice.cli.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.cli.Lattice;
import org.lattice.trust.Signer;
import org.lattice.trust.folder.FileKeyring;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.folder.TlsKeys;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.pki.Subject;

/** Two operators at their terminals. In a command, "@x" stands for the file x of the test. */
class KeyCommandsTest {
  @TempDir Path dir;

  @BeforeEach
  void createTwoDomains() {
    assertThat(ok("a", "keys init a.example")).contains("Root fingerprint", "root.key");
    ok("b", "keys init b.example");
  }

  @Test
  void aDomainsNameMayBeSpelledInAnyWay() throws Exception {
    ok("c", "keys init Bücher.Example.");
    ok("a", "trust add BÜCHER.example @c/root.pem");
    ok("a", "trust block XN--bcher-kva.example");
    ok("a", "trust unblock bücher.example");
    assertThat(ok("a", "trust list")).contains("xn--bcher-kva.example").doesNotContain("blocked");
    ok("a", "trust remove bücher.example.");
  }

  @Test
  void aRootCertifiesOnlyItsOwnNamesAndThoseGivenAtTheStart() {
    ok("c", "keys init c.example --host chat.example.net --host 192.0.2.1");
    String warning = "outside the names";

    assertThat(ok("a", "keys issue n --host chat.a.example")).doesNotContain(warning);
    for (String host : List.of("bank.example", "nota.example", "192.0.2.1", "2001:db8::1")) {
      assertThat(ok("a", "keys issue n --host " + host)).contains(warning);
    }
    assertThat(ok("c", "keys issue n --host chat.example.net --host 192.0.2.1"))
        .doesNotContain(warning);
    for (String host : List.of("example.net", "192.0.2.2", "2001:db8::1")) {
      assertThat(ok("c", "keys issue n --host " + host)).contains(warning);
    }
    assertThat(fails("d", "keys init d.example --host http://x")).contains("neither a host name");
  }

  @Test
  void aNodeRunsFromAnExportWithoutTheRootKey() throws Exception {
    ok("a", "keys issue node0 --host chat.a.example --host 192.0.2.1");
    ok("a", "keys issue node1");
    ok("a", "keys export node0 @n0");

    assertThat(FileKeyring.open(dir.resolve("n0")).own()).isEqualTo(keyring("a").own());
    assertThat(TlsKeys.open(dir.resolve("n0"), "node0").subject())
        .isEqualTo(new Subject(Subject.Role.NODE, "a.example"));
    assertThat(dir.resolve("n0/root.key")).doesNotExist();
    assertThat(dir.resolve("n0/tls/node1.pem")).doesNotExist();
    assertThat(ok("n0", "keys list")).contains("node0", "in use");
    assertThat(fails("n0", "keys rotate")).contains("needs the root's private key");
    assertThat(fails("a", "keys export node0 @b")).contains("holds the keys of another root");
  }

  @Test
  void aRelayAcceptsTheDomainsThatItTrusts() throws Exception {
    ok("r", "keys init relay.example --relay");
    ok("r", "keys issue shard0 --relay");
    ok("a", "keys issue node0");
    ok("a", "trust add relay.example @r/root.pem --relay");
    ok("r", "trust add a.example @a/root.pem");
    assertThat(dir.resolve("r/signing.pem")).doesNotExist();
    assertThat(TlsKeys.open(dir.resolve("r"), "shard0").subject().role())
        .isEqualTo(Subject.Role.RELAY);
    assertThat(ok("a", "trust list")).containsPattern("relay.example +relay");
    assertThat(ok("r", "trust list")).containsPattern("a.example +domain");
  }

  @Test
  void trustChecksTheFingerprintAndTheName() throws Exception {
    String fingerprint = Certificates.fingerprint(new KeysFolder(dir.resolve("a")).root());
    assertThat(fails("b", "trust add a.example @a/root.pem --fingerprint 00"))
        .contains("another fingerprint");
    assertThat(fails("b", "trust add c.example @a/root.pem")).contains("root of a.example");
    assertThat(fails("b", "trust add a.example @a/issued.pem")).contains("not a root certificate");
    assertThat(ok("b", "trust list")).doesNotContain("a.example");

    ok("b", "trust add a.example @a/root.pem --fingerprint " + fingerprint);
    Signer a = keyring("a").own();
    assertThat(keyring("b").admit(a.info())).isEqualTo(a);

    ok("b", "trust remove a.example");
    assertThatThrownBy(() -> keyring("b").admit(a.info())).hasMessageContaining("no root");
    assertThat(fails("b", "trust remove a.example")).contains("no such root");
  }

  @Test
  void rotationWaitsUnlessToldOtherwise() throws Exception {
    Signer first = keyring("a").own();
    Files.move(dir.resolve("a/root.key"), dir.resolve("vault.key"));
    ok("a", "keys rotate --root-key @vault.key");
    assertThat(keyring("a").own()).isEqualTo(first);
    assertThat(ok("a", "keys list")).contains("starts at");

    ok("a", "keys rotate --root-key @vault.key --in-minutes 0 --days 5");
    assertThat(keyring("a").own()).isNotEqualTo(first);
    assertThat(ok("a", "keys list")).contains("replaced, still valid", "EXPIRES SOON");
  }

  @Test
  void aLeakedKeyIsRevokedReplacedAndRefusedByPeers() throws Exception {
    ok("b", "trust add a.example @a/root.pem");
    Signer leaked = keyring("a").own();
    assertThat(ok("a", "keys revoke --all-signing")).contains("takes over now");
    assertThat(ok("b", "trust import @a/revoked.pem")).contains("1 revoked");
    assertThat(ok("b", "trust import @a/revoked.pem")).contains("Nothing");

    long now = Instant.now().toEpochMilli();
    assertThat(keyring("b").vouches(leaked, now)).isFalse();
    assertThat(keyring("b").vouches(keyring("a").own(), now)).isTrue();
    assertThat(ok("a", "keys list")).contains("revoked since");
    assertThat(ok("b", "trust list")).containsPattern("a.example +domain +\\S+ +1 ");
  }

  @Test
  void revokesBySerialFromAnEarlierTime() throws Exception {
    Signer key = keyring("a").own();
    ok("a", "keys revoke --since 2020-01-01T00:00:00Z " + Certificates.serial(key.certificate()));
    long since = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
    assertThat(keyring("a").vouches(key, since - 1)).isTrue();
    assertThat(keyring("a").vouches(key, since)).isFalse();
  }

  @Test
  void blocksAndUnblocks() throws Exception {
    assertThat(ok("a", "trust block b.example")).contains("that a third domain hosts");
    assertThat(keyring("a").blocked("b.example")).isTrue();
    assertThat(ok("a", "trust list")).contains("Blocked: b.example");
    ok("a", "trust unblock b.example");
    assertThat(keyring("a").blocked("b.example")).isFalse();
  }

  @Test
  void mistakesGetOneClearLineAndChangeNothing() throws Exception {
    String signing = Files.readString(dir.resolve("a/signing.pem"));
    assertThat(fails("a", "keys init a.example")).contains("already holds keys");
    assertThat(fails("c", "keys init Not_A_Domain")).contains("not a lower-case domain");
    assertThat(fails("c", "trust list")).contains("is not a keys folder");
    assertThat(fails("a", "keys issue ../x")).contains("cannot name a certificate");
    assertThat(fails("a", "keys issue n --host http://x")).contains("neither a host name");
    assertThat(fails("a", "keys rotate --days 0")).contains("must last");
    assertThat(fails("a", "keys rotate --days 99999")).contains("end by");
    assertThat(fails("a", "keys rotate --in-minutes -1")).contains("negative");
    assertThat(fails("a", "keys rotate --root-key @b/root.key")).contains("is not the key of");
    assertThat(fails("a", "keys revoke")).contains("nothing to revoke");
    assertThat(fails("a", "keys revoke 123")).contains("no certificate has the serial 123");
    assertThat(fails("a", "keys revoke --all-signing --since 2999-01-01T00:00:00Z"))
        .contains("--since");
    assertThat(fails("a", "keys export nobody @n")).contains("does not exist");
    assertThat(fails("a", "trust block a.example")).contains("cannot block itself");
    assertThat(fails("a", "trust import @b/revoked.pem")).contains("no revocation list");
    assertThat(dir.resolve("a/signing.pem")).hasContent(signing);
    assertThat(dir.resolve("c")).doesNotExist();
  }

  private FileKeyring keyring(String folder) throws Exception {
    return FileKeyring.open(dir.resolve(folder));
  }

  private String ok(String folder, String command) {
    return run(0, folder, command);
  }

  private String fails(String folder, String command) {
    String output = run(1, folder, command);
    assertThat(output).hasLineCount(1);
    return output;
  }

  private String run(int expectedExit, String folder, String command) {
    List<String> arguments = new ArrayList<>();
    Arrays.stream((command + " --keys @" + folder).split(" "))
        .map(word -> word.startsWith("@") ? dir.resolve(word.substring(1)).toString() : word)
        .forEach(arguments::add);
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    int exit =
        Lattice.commandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(arguments.toArray(String[]::new));
    assertThat(exit).as("%s: %s", command, output).isEqualTo(expectedExit);
    return output.toString();
  }
}
