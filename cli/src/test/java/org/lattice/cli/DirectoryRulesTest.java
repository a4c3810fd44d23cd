package org.lattice.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.load.support.Folders;
import org.lattice.network.directory.DirectoryFollower;
import org.lattice.network.directory.DirectorySource;
import org.lattice.network.monitor.Problem;
import org.lattice.trust.Seals;
import org.lattice.trust.Signer;
import org.lattice.trust.crypto.Hashes;
import org.lattice.trust.folder.DirectoryBuilder;
import org.lattice.trust.folder.FileKeyring;
import org.lattice.trust.folder.JoinedDirectory;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.folder.TlsKeys;
import org.lattice.trust.folder.TrustedRoot;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.proto.DirectoryProto.Directory;
import org.lattice.trust.proto.DirectoryProto.SignedDirectory;

/** What a directory may and may not do to the keys folder of a.test, which has joined it. */
class DirectoryRulesTest {
  @TempDir Path dir;
  private Keeper keeper;
  private KeysFolder own;

  @BeforeEach
  void joinADirectoryOfTwo() throws IOException {
    keeper = new Keeper(dir.resolve("federation"));
    own = new KeysFolder(dir.resolve("a"));
    enrol("a", "a.test");
    enrol("b", "b.test");
    keeper.build();
    assertThat(keeper.join(own.path()).succeeds()).doesNotContain("not a member");
  }

  @AfterEach
  void stop() {
    keeper.close();
  }

  @Test
  void aForgedOlderOrExpiredFileChangesNothingAndIsAProblem() throws IOException {
    String older = Files.readString(keeper.served());
    keeper.drop("members/b.test.pem");
    assertThat(keeper.build()).contains("Retired b.test");
    String good = Files.readString(keeper.served());
    enrol("c", "c.test");
    var builder = new DirectoryBuilder(dir.resolve("federation"));
    Directory withC = builder.build(Duration.ofSeconds(-1), InstantSource.system()).directory();
    String expired = Files.readString(keeper.served());
    var thief = new DirectoryBuilder(dir.resolve("thief"));
    Files.createDirectories(dir.resolve("thief/members"));
    Files.copy(dir.resolve("c/root.pem"), dir.resolve("thief/members/c.test.pem"));
    thief.build(Duration.ofDays(1), InstantSource.system());
    Map<String, String> bad =
        Map.of(
            "older than",
            older,
            "expired at",
            expired,
            "another key",
            Files.readString(thief.signedFile()),
            "forged",
            withContent(good, withC.toBuilder().setExpiresMs(Long.MAX_VALUE).build()),
            "cut short",
            good.substring(0, good.length() / 2),
            "is not a file from",
            "<html>Please sign in</html>");

    Files.writeString(keeper.served(), good);
    try (var follower = new DirectoryFollower(own, InstantSource.system())) {
      follower.start();
      await().atMost(User.PATIENCE).until(() -> !hears("b"));
      String learned = Files.readString(own.learnedFile());
      for (var each : bad.entrySet()) {
        Files.writeString(keeper.served(), each.getValue());
        await().atMost(User.PATIENCE).until(() -> problems(follower).contains(each.getKey()));
        assertThat(own.learnedFile()).hasContent(learned);
        assertThat(at("a", "directory", "fetch").fails()).contains(each.getKey());
        assertThat(List.of(hears("b"), hears("c"))).containsOnly(false);
      }
      Files.writeString(keeper.served(), good);
      await().atMost(User.PATIENCE).until(() -> problems(follower).isEmpty());
    }
  }

  @Test
  void aNewerFileTakesNoRootOrRevocationAway() throws IOException {
    Signer stolen = FileKeyring.open(dir.resolve("b")).own();
    at("b", "keys", "rotate", "--in-minutes", 0).succeeds();
    at("b", "keys", "revoke", "--unused").succeeds();
    keeper.file(dir.resolve("b/revoked.pem"), "members/b.test-revoked.pem");
    assertThat(keyring().isRevoked(stolen)).isFalse();
    publish();
    assertThat(keyring().isRevoked(stolen)).isTrue();

    Files.delete(keeper.served());
    keeper.drop("members/b.test-revoked.pem");
    keeper.drop("members/b.test.pem");
    publishAfresh();

    assertThat(hears("b")).isFalse();
    assertThat(verifies("b")).isTrue();
    assertThat(keyring().isRevoked(stolen)).isTrue();
    assertThat(at("a", "trust", "list").succeeds()).contains("directory, retired");
  }

  @Test
  void aNewRootNeedsTheOldOnesSignatureOrTheOperatorsConsent() throws IOException {
    enrol("b2", "b.test");
    assertThat(publish()).contains("every operator must accept it");
    assertThat(verifies("b2")).isFalse();

    Path endorsed = dir.resolve("endorsed.pem");
    at("b", "directory", "endorse", dir.resolve("b2/root.pem"), endorsed).succeeds();
    keeper.file(endorsed, "members/b.test.pem");
    assertThat(publish()).doesNotContain("must accept");
    assertThat(hears("b2")).isTrue();

    // A keeper who hides that the name ever had another root gains nothing.
    Files.delete(keeper.served());
    enrol("b3", "b.test");
    publishAfresh();
    assertThat(verifies("b3")).isFalse();
    try (var follower = new DirectoryFollower(own, InstantSource.system())) {
      follower.start();
      await().atMost(User.PATIENCE).until(() -> problems(follower).contains(fingerprint("b3")));
    }

    at("a", "directory", "accept", "b.test", "--fingerprint", fingerprint("a")).fails();
    at("a", "directory", "accept", "b.test", "--fingerprint", fingerprint("b3")).succeeds();
    assertThat(List.of(hears("b3"), verifies("b2"), verifies("b"))).containsOnly(true);

    at("a", "trust", "remove", "b.test", "--fingerprint", fingerprint("b3")).succeeds();
    assertThat(List.of(verifies("b3"), verifies("b2"), verifies("b")))
        .containsExactly(false, true, true);
  }

  @Test
  void aRetiredRootStaysSoWhenItsNameGetsANewOne() throws IOException {
    at("a", "keys", "issue", "node0").succeeds();
    at("b", "keys", "issue", "node0").succeeds();
    var theirs = TlsKeys.open(dir.resolve("b"), "node0").keyManager();
    var chain =
        theirs.getCertificateChain(
            theirs.chooseClientAlias(new String[] {"EC", "EdDSA", "RSA"}, null, null));
    assertThat(TlsKeys.open(own.path(), "node0").stillTrusts(chain)).isTrue();
    for (String relay : List.of("relay", "relay2")) {
      at(relay, "keys", "init", "relay.test", "--relay").succeeds();
      keeper.file(dir.resolve(relay + "/root.pem"), "relays/relay.test.pem");
      publish();
    }
    enrol("b2", "b.test");
    publish();

    at("a", "directory", "accept", "b.test", "--fingerprint", fingerprint("b2")).succeeds();
    at("a", "directory", "accept", "relay.test", "--fingerprint", fingerprint("relay2")).succeeds();

    assertThat(List.of(hears("b2"), verifies("b"), hears("b"))).containsExactly(true, true, false);
    assertThat(TlsKeys.open(own.path(), "node0").stillTrusts(chain)).isFalse();
    assertThat(at("a", "trust", "list").succeeds())
        .containsPattern(fingerprint("b") + " +directory, retired")
        .contains(fingerprint("relay2"))
        .doesNotContain(fingerprint("relay"));

    at("a", "trust", "add", "b.test", dir.resolve("b2/root.pem")).succeeds();
    assertThat(List.of(hears("b2"), verifies("b"), hears("b"))).containsExactly(true, true, false);
  }

  @Test
  void whichRootIsReplacedShowsOnlyInTheDigestThatTheReleaseBeforeLacks() throws IOException {
    enrol("b2", "b.test");
    publish();
    at("a", "directory", "accept", "b.test", "--fingerprint", fingerprint("b2")).succeeds();
    FileKeyring before = FileKeyring.open(own.path());

    keeper.file(dir.resolve("b/root.pem"), "members/b.test.pem");
    publish();

    FileKeyring after = FileKeyring.open(own.path());
    assertThat(List.of(hears("b"), hears("b2"))).containsExactly(true, false);
    assertThat(after.digest()).isEqualTo(before.digest());
    assertThat(after.fullDigest()).isNotEqualTo(before.fullDigest());
  }

  @Test
  void aStolenKeyIsReplacedAsTheManualSaysAndTheThiefsFileThenChangesNothing() throws IOException {
    at("a", "keys", "issue", "node0").succeeds();
    var node = new KeysFolder(dir.resolve("node"));
    at("a", "keys", "export", "node0", node.path()).succeeds();
    own = node;
    var thief = new DirectoryBuilder(dir.resolve("thief"));
    Folders.copy(dir.resolve("federation"), thief.path());
    at("false", "keys", "init", "false.test").succeeds();
    Files.copy(dir.resolve("false/root.pem"), dir.resolve("thief/members/false.test.pem"));
    Files.delete(dir.resolve("thief/members/b.test.pem"));
    InstantSource farAhead = InstantSource.offset(InstantSource.system(), Duration.ofDays(100));
    Directory forged = thief.build(Duration.ofDays(1), farAhead).directory();
    new JoinedDirectory(node).learn(forged, Instant.now());
    assertThat(List.of(hears("b"), hears("false"))).containsExactly(false, true);

    Files.move(dir.resolve("federation/keys"), dir.resolve("stolen-keys"));
    at("federation/keys", "keys", "init", "directory", "--relay").succeeds();
    keeper.build();
    assertThatThrownBy(() -> learn(node)).hasMessageContaining("another key");
    keeper.join(dir.resolve("a")).succeeds();
    at("a", "keys", "export", "node0", node.path()).succeeds();
    assertThat(List.of(hears("b"), hears("false"))).containsExactly(true, false);

    enrol("c", "c.test");
    publish();
    assertThatThrownBy(() -> new JoinedDirectory(node).learn(forged, Instant.now()))
        .hasMessageContaining("another key");
    assertThat(List.of(hears("b"), hears("c"), hears("false"))).containsExactly(true, true, false);
  }

  @Test
  void theOperatorsWordOutranksIt() throws IOException {
    enrol("c", "c.test");
    enrol("d", "d.test");
    at("a", "trust", "add", "c.test", dir.resolve("c/root.pem")).succeeds();
    at("a", "trust", "remove", "b.test").succeeds();
    at("a", "trust", "block", "d.test").succeeds();
    enrol("false-c", "c.test");
    at("b2", "keys", "init", "b.test").succeeds();
    at("b", "directory", "endorse", dir.resolve("b2/root.pem"), dir.resolve("b2.pem")).succeeds();
    keeper.file(dir.resolve("b2.pem"), "members/b.test.pem");
    publish();

    assertThat(hears("c")).isTrue();
    assertThat(List.of(verifies("false-c"), verifies("b"), verifies("b2"), hears("d")))
        .containsOnly(false);
  }

  @Test
  void addingANewRootByHandKeepsTheOneThatOnlyTheNodesKnew() throws IOException {
    enrol("c", "c.test");
    keeper.build();
    enrol("c2", "c.test");
    keeper.build();

    assertThat(at("a", "trust", "add", "c.test", dir.resolve("c2/root.pem")).succeeds())
        .contains("Still trusting root " + fingerprint("c"));
    learn(own);

    assertThat(List.of(verifies("c"), hears("c2"))).containsOnly(true);
  }

  @Test
  void aRetiredRootThatNeverCountedCanBeAcceptedForItsHistory() throws IOException {
    enrol("b2", "b.test");
    keeper.build();
    keeper.drop("members/b.test.pem");
    publish();
    assertThat(at("a", "trust", "list").succeeds()).contains(fingerprint("b2"));

    at("a", "directory", "accept", "b.test", "--fingerprint", fingerprint("b2")).succeeds();

    assertThat(List.of(verifies("b2"), hears("b2"))).containsExactly(true, false);
  }

  @Test
  void aNewMachineFetchesBeforeItOpensItsKeys() throws IOException {
    enrol("c", "c.test");
    keeper.drop("members/b.test.pem");
    keeper.build();
    assertThat(keyring().isComplete()).isFalse();

    DirectoryFollower.mend(own);

    assertThat(List.of(hears("b"), hears("c"))).containsExactly(false, true);
  }

  @Test
  void aNewMachineTakesARestartedSiblingsFileWhileTheDirectoryIsDown() throws IOException {
    at("a", "keys", "issue", "node0").succeeds();
    at("a", "keys", "export", "node0", dir.resolve("sibling")).succeeds();
    var siblings = new KeysFolder(dir.resolve("sibling"));
    keeper.drop("members/b.test.pem");
    keeper.build();
    try (var sibling = new DirectoryFollower(siblings, InstantSource.system())) {
      sibling.start();
      await().atMost(User.PATIENCE).until(() -> sibling.fileAfter(0).isPresent());
    }
    Files.writeString(keeper.served(), "Down for maintenance");

    try (var sibling = new DirectoryFollower(siblings, InstantSource.system());
        var newcomer = new DirectoryFollower(own, InstantSource.system())) {
      sibling.start();
      newcomer.start();
      long after =
          await()
              .atMost(User.PATIENCE)
              .until(newcomer::wanted, OptionalLong::isPresent)
              .orElseThrow();
      assertThat(hears("b")).isTrue();
      await()
          .atMost(User.PATIENCE)
          .until(() -> sibling.fileAfter(after), Optional::isPresent)
          .ifPresent(file -> newcomer.offer(file, () -> {}));
      await().atMost(User.PATIENCE).until(() -> !hears("b"));
      assertThat(sibling.receipt()).as("its file may be from before a restore").isEmpty();
    }
  }

  @Test
  void aSiblingsFetchCountsOnlyOnceItsFileIsHere() throws IOException {
    at("a", "keys", "issue", "node0").succeeds();
    at("a", "keys", "export", "node0", dir.resolve("sibling")).succeeds();
    var siblings = new KeysFolder(dir.resolve("sibling"));
    String older = Files.readString(keeper.served());
    keeper.build();
    var counted = new CompletableFuture<String>();

    try (var sibling = new DirectoryFollower(siblings, InstantSource.system());
        var apart = new DirectoryFollower(own, InstantSource.system())) {
      sibling.start();
      String receipt =
          await().atMost(User.PATIENCE).until(sibling::receipt, Optional::isPresent).orElseThrow();
      apart.offer(older, () -> {});
      apart.confirm(receipt, () -> counted.complete("with the older file"));
      apart.offer(sibling.fileAfter(0).orElseThrow(), () -> {});
      apart.confirm(receipt, () -> counted.complete("with the fetched file"));

      assertThat(counted).succeedsWithin(User.PATIENCE).isEqualTo("with the fetched file");
    }
  }

  @Test
  void aRevocationThatWentToTheKeeperButNotToTheNodeIsAProblem() throws IOException {
    String before = Files.readString(own.revokedFile());
    at("a", "keys", "rotate", "--in-minutes", 0).succeeds();
    at("a", "keys", "revoke", "--unused").succeeds();
    String after = Files.readString(own.revokedFile());
    keeper.file(own.revokedFile(), "members/a.test-revoked.pem");
    keeper.build();
    Files.writeString(own.revokedFile(), before);

    try (var follower = new DirectoryFollower(own, InstantSource.system())) {
      follower.start();
      await().atMost(User.PATIENCE).until(() -> problems(follower).contains("revoked.pem lacks"));
      Files.writeString(own.revokedFile(), after);
      await().atMost(User.PATIENCE).until(() -> problems(follower).isEmpty());
    }
  }

  @Test
  void aDamagedLearnedFileIsFetchedAgainAtAStartAndWhileRunning() throws IOException {
    enrol("c", "c.test");
    publish();
    Files.writeString(own.learnedFile(), "");
    assertThatThrownBy(this::keyring).hasMessageContaining("copy a sibling's");
    DirectoryFollower.mend(own);
    assertThat(hears("c")).isTrue();

    try (var follower = new DirectoryFollower(own, InstantSource.system())) {
      follower.start();
      enrol("d", "d.test");
      keeper.build();
      await().atMost(User.PATIENCE).until(() -> hears("d"));
      Files.writeString(own.learnedFile(), "damaged");
      await().atMost(User.PATIENCE).ignoreExceptions().until(() -> hears("d"));
    }
  }

  @Test
  void itNeverSpeaksForTheOwnDomain() throws IOException {
    Folders.copy(own.path(), dir.resolve("ahead"));
    at("ahead", "keys", "rotate", "--in-minutes", 0).succeeds();
    at("ahead", "keys", "revoke", "--unused").succeeds();
    keeper.file(dir.resolve("ahead/revoked.pem"), "members/a.test-revoked.pem");
    enrol("false-a", "a.test");
    publish();

    assertThat(hears("a")).isTrue();
    assertThat(verifies("false-a")).isFalse();
    assertThat(at("a", "directory", "fetch").succeeds()).contains("You are not a member");
  }

  @Test
  void anOldExportUndoesNothingAndAnAddedNodeEndsUpAlike() throws IOException {
    at("a", "keys", "issue", "node0").succeeds();
    var first = new KeysFolder(dir.resolve("first"));
    at("a", "keys", "export", "node0", first.path()).succeeds();
    enrol("c", "c.test");
    keeper.build();
    learn(first);
    keeper.drop("members/b.test.pem");
    keeper.build();
    learn(first);

    at("a", "keys", "export", "node0", first.path()).succeeds();
    var added = new KeysFolder(dir.resolve("added"));
    at("a", "keys", "export", "node0", added.path()).succeeds();
    FileKeyring early = FileKeyring.open(first.path());
    FileKeyring late = FileKeyring.open(added.path());
    assertThat(early.domains()).contains("c.test");
    assertThat(late.digest()).isNotEqualTo(early.digest());
    learn(added);
    late.reload();
    assertThat(late.digest()).isEqualTo(early.digest());

    Files.delete(added.directoryFile());
    assertThatThrownBy(late::reload).hasMessageContaining("directory.pem");
    assertThat(late.domains()).contains("c.test");
  }

  @Test
  void leavingRetiresEveryMemberAndForgetsItsRelays() throws IOException {
    at("relay", "keys", "init", "relay.test", "--relay").succeeds();
    keeper.file(dir.resolve("relay/root.pem"), "relays/relay.test.pem");
    publish();
    assertThat(own.trusted()).extracting(TrustedRoot::name).containsOnly("b.test", "relay.test");
    assertThat(keyring().domains()).containsOnly("a.test", "b.test");

    at("a", "directory", "leave").succeeds();

    assertThat(own.trusted()).extracting(TrustedRoot::name).containsOnly("b.test");
    assertThat(hears("b")).isFalse();
    assertThat(at("a", "directory", "fetch").fails()).contains("follows no directory");
  }

  @Test
  void mistakesAreNamedAndChangeNothing() throws IOException {
    String before = Files.readString(keeper.served());
    for (var each :
        Map.of("members/c.test.pem", "is not a root of c.test", "members/b.test.crt", "NAME.pem")
            .entrySet()) {
      keeper.file(dir.resolve("b/root.pem"), each.getKey());
      assertThat(Run.lattice("directory", "build", dir.resolve("federation")).fails())
          .contains(each.getKey(), each.getValue());
      keeper.drop(each.getKey());
    }
    assertThat(keeper.served()).hasContent(before);

    for (var each :
        Map.of(
                keeper.url(),
                "another fingerprint",
                keeper.url().replace("directory.pem", "other"),
                "answered 404",
                "directory.pem",
                "not an http or https address")
            .entrySet()) {
      assertThat(at("b", "directory", "join", each.getKey(), "--fingerprint", "00").fails())
          .contains(each.getValue());
    }
    assertThat(dir.resolve("b/directory.pem")).doesNotExist();
  }

  @Test
  void anUnchangedFileIsNotSentAgain() throws IOException {
    var source = new DirectorySource(URI.create(keeper.url()));
    Directory first = source.fetch();
    int downloads = keeper.downloads.get();

    assertThat(source.fetch()).isEqualTo(first);
    assertThat(keeper.downloads).hasValue(downloads);
  }

  /** Other content under the same signature. */
  private static String withContent(String file, Directory content) throws IOException {
    List<String> lines = file.lines().toList();
    byte[] block = Base64.getDecoder().decode(String.join("", lines.subList(1, lines.size() - 1)));
    byte[] forged =
        SignedDirectory.parseFrom(Arrays.copyOf(block, block.length - Hashes.BYTES)).toBuilder()
            .setDirectory(content.toByteString())
            .build()
            .toByteArray();
    String base64 =
        Base64.getEncoder().encodeToString(Bytes.concat(forged, Hashes.sha256().digest(forged)));
    return String.join("\n", lines.getFirst(), base64, lines.getLast());
  }

  private void enrol(String folder, String domain) throws IOException {
    at(folder, "keys", "init", domain).succeeds();
    keeper.file(dir.resolve(folder).resolve("root.pem"), "members/" + domain + ".pem");
  }

  private String publish() throws IOException {
    String output = keeper.build();
    learn(own);
    return output;
  }

  /** Without the last file, only a later time makes the number higher. */
  private void publishAfresh() throws IOException {
    new DirectoryBuilder(dir.resolve("federation"))
        .build(
            Duration.ofDays(1), InstantSource.offset(InstantSource.system(), Duration.ofHours(1)));
    learn(own);
  }

  private void learn(KeysFolder folder) throws IOException {
    new JoinedDirectory(folder)
        .learn(new DirectorySource(URI.create(keeper.url())).fetch(), Instant.now());
  }

  private boolean verifies(String folder) throws IOException {
    return !keyring().isRevoked(FileKeyring.open(dir.resolve(folder)).own());
  }

  private boolean hears(String folder) throws IOException {
    FileKeyring theirs = FileKeyring.open(dir.resolve(folder));
    byte[] hello = new Seals(theirs, new Random(1), System::currentTimeMillis).hello(true);
    var seals = new Seals(keyring(), new Random(2), System::currentTimeMillis);
    return verifies(folder) && seals.open(theirs.domain(), hello) instanceof Seals.Opened.Met;
  }

  private FileKeyring keyring() throws IOException {
    return FileKeyring.open(own.path());
  }

  private String fingerprint(String folder) throws IOException {
    return Certificates.fingerprint(new KeysFolder(dir.resolve(folder)).root());
  }

  private static String problems(DirectoryFollower follower) {
    return follower.problems().stream().map(Problem::text).collect(joining("\n"));
  }

  private Run at(String folder, Object... arguments) {
    return Run.lattice(
        Stream.concat(Stream.of(arguments), Stream.of("--keys", dir.resolve(folder))).toArray());
  }
}
