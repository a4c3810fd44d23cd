package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.account.Doubts;
import org.lattice.node.BackupFile;
import org.lattice.node.NodeData;
import org.lattice.node.admin.Admin;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;

/** What the data that a restore sets aside knows about access. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Execution(ExecutionMode.CONCURRENT) // Each has its own servers, and mostly waits for restarts.
class RestoredAccessTest {
  private static final String PAD = "conversations/a.test/pad";

  private LocalFederation federation;
  private LocalDomain domain;
  private Program alice;
  private Program ann;
  private Program dave;
  private Set<String> leftOut = Set.of();

  @BeforeEach
  void share(@TempDir Path dir) throws Exception {
    federation = LocalFederation.start(LocalFederation.Options.of(dir, List.of("a.test")));
    domain = federation.domain("a.test");
    alice = Program.signUp(domain, "alice");
    ann = Program.signUp(domain, "ann");
    dave = Program.signUp(domain, "dave");
    alice.call("POST conversations", "{'name':'pad'}").ok();
    give(alice, ann, "editor");
    give(alice, dave, "editor");
  }

  @AfterEach
  void stop() {
    federation.close();
  }

  @Test
  void nobodyRegainsAccess() throws Exception {
    setPassword("the password from before");
    Admin.IssuedToken revoked = domain.admin().issueToken("alice", "a script");
    byte[] backup = backup();
    remove(alice, ann).ok();
    domain.admin().disable("dave");
    domain.admin().revokeToken("alice", revoked.id());
    setPassword("the password from after");

    restore(backup);

    assertThat(ann.call("GET " + PAD).status()).isEqualTo(404);
    assertThat(dave.call("GET " + PAD).status()).isEqualTo(401);
    assertThat(alice.bearing(revoked.token()).call("GET " + PAD).status()).isEqualTo(401);
    assertThat(signIn("the password from before")).isEqualTo(401);
    assertThat(signIn("the password from after")).isBetween(200, 299);
    alice.call("POST " + PAD + "/messages", "{'text':'news'}").ok();
  }

  @Test
  void aRestoreThatIsGivenUpEndsNoToken() throws Exception {
    byte[] backup = backup();
    Program reader = reader();
    LocalNode first = domain.nodes().getFirst();
    putEverythingOnDisk(first);
    first.process().kill();
    var _ = BackupFile.restore(first.config(), new ByteArrayInputStream(backup), true);

    var _ = NodeData.setAside(first.config());
    first.process().start();
    first.awaitReady();

    reader.steadily("GET " + PAD, "").ok();
  }

  @Test
  void norDoesOneThatWasTriedWithTwoBackups() throws Exception {
    byte[] earlier = backup();
    Program reader = reader();
    byte[] later = backup();
    LocalNode first = domain.nodes().getFirst();
    first.process().kill();
    for (byte[] backup : List.of(later, earlier)) {
      var _ = BackupFile.restore(first.config(), new ByteArrayInputStream(backup), true);
    }

    var _ = NodeData.setAside(first.config());
    first.process().start();
    first.awaitReady();

    reader.steadily("GET " + PAD, "").ok();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseBackupsAreFromBeforeAnEarlierRestore(boolean keepTokens) throws Exception {
    byte[] earlier = backup();
    Program reader = reader();
    byte[] later = backup();
    restore(later);
    LocalNode first = domain.nodes().getFirst();
    first.process().kill();
    MoreFiles.deleteRecursively(first.dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);
    for (byte[] backup : List.of(later, earlier)) {
      var _ = BackupFile.restore(first.config(), new ByteArrayInputStream(backup), keepTokens);
    }

    var _ = NodeData.setAside(first.config());
    first.process().start();
    first.awaitReady();

    reader.steadily("GET " + PAD, "").ok();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItLockWhoeverWasEnabledSince(boolean beforeTheRestore) throws Exception {
    byte[] earlier = backup();
    domain.admin().disable("dave");
    byte[] later = backup();
    if (beforeTheRestore) {
      domain.admin().enable("dave");
    }
    restore(later);
    domain.admin().enable("dave");
    LocalNode first = domain.nodes().getFirst();
    first.process().kill();
    MoreFiles.deleteRecursively(first.dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);
    for (byte[] backup : List.of(later, earlier)) {
      var _ = BackupFile.restore(first.config(), new ByteArrayInputStream(backup), true);
    }

    var _ = NodeData.setAside(first.config());
    first.process().start();
    first.awaitReady();

    assertThat(domain.admin().accounts("")).noneMatch(Admin.Account::disabled);
  }

  @Test
  void norDoesOneThatIsRepeatedToKeepTokens() throws Exception {
    Program reader = reader();
    byte[] backup = backup();
    LocalNode first = domain.nodes().getFirst();
    first.process().kill();
    var _ = BackupFile.restore(first.config(), new ByteArrayInputStream(backup), false);

    restore(backup);

    reader.steadily("GET " + PAD, "").ok();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void participantsEndAsTheyLastWereThroughTwoRestores(boolean withoutHistory) throws Exception {
    leaveOut(withoutHistory);
    Program erin = Program.signUp(domain, "erin");
    give(alice, erin, "editor");
    byte[] backup = backup();
    give(alice, ann, "owner");
    remove(alice, alice).ok();
    give(ann, dave, "reader");
    var _ = backup(); // So far it is in one node's store, and the rest only in logs.
    remove(ann, erin).ok();
    assertThat(remove(dave, ann).status()).isEqualTo(403);

    restore(backup);
    assertThat(roles()).containsExactly("ann@a.test owner", "dave@a.test reader");

    give(ann, erin, "reader");
    restore(backup);
    assertThat(roles())
        .containsExactly("ann@a.test owner", "dave@a.test reader", "erin@a.test reader");
  }

  @Test
  void oneNodesOldDataIsEnough() throws Exception {
    byte[] backup = backup();
    remove(alice, ann).ok();
    putEverythingOnDisk(domain.nodes().getFirst());
    for (LocalNode node : domain.nodes()) {
      node.process().stop();
    }
    for (LocalNode node : domain.nodes().subList(1, 3)) {
      Files.writeString(node.dataDir().resolve("store/CURRENT"), "damaged");
    }

    List<Path> unreadable = restore(backup);

    assertThat(unreadable).hasSize(2);
    assertThat(ann.call("GET " + PAD).status()).isEqualTo(404);
  }

  @Test
  void aListGivesBackOnlyTheTokensThatNothingButTheRestoreEnded() throws Exception {
    Admin.NewAccount carol = new Admin.NewAccount("carol", null, "carol.a-secret-for-the-tests");
    domain.admin().putAccounts(List.of(carol));
    byte[] backup = backup();
    domain.admin().putAccounts(List.of(new Admin.NewAccount("ann", "a new password", ann.token())));

    restore(backup, false);
    domain.admin().disable("dave");
    domain.admin().enable("dave");
    setPassword("a new password");

    for (String name : List.of("alice", "ann", "carol", "dave")) {
      var _ = Program.signUp(domain, name);
    }
    assertThat(alice.call("GET " + PAD).status()).isEqualTo(200);
    assertThat(ann.call("GET " + PAD).status()).isEqualTo(200);
    assertThat(alice.bearing("carol.a-secret-for-the-tests").call("GET " + PAD).status())
        .isEqualTo(401);
    assertThat(dave.call("GET " + PAD).status()).isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasLostBeforeTheBackupIsNotRepeated(boolean withoutHistory) throws Exception {
    leaveOut(withoutHistory);
    Program erin = Program.signUp(domain, "erin");
    byte[] first = backup();
    restore(first);
    for (int i = 0; i < 200; i++) {
      alice.call("POST " + PAD + "/messages", "{'text':'lost'}").ok();
    }
    give(alice, erin, "editor");
    restore(first);
    give(alice, erin, "owner");

    restore(backup());

    assertThat(roles()).contains("erin@a.test owner");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherDomainsOwnerStaysDemoted(boolean withoutHistory) throws Exception {
    leaveOut(withoutHistory);
    String bob = "PUT " + PAD + "/participants/bob@b.test";
    alice.call(bob, "{'role':'owner'}").ok();
    byte[] backup = backup();
    alice.call(bob, "{'role':'editor'}").ok();

    restore(backup);

    assertThat(roles()).contains("bob@b.test editor");
  }

  @Test
  void aStoreThatIsOlderThanTheBackupUndoesNothing() throws Exception {
    domain.admin().disable("dave");
    restore(backup()); // So every store has that on its disk.
    domain.admin().enable("dave");
    Program enabled = dave.bearing(domain.admin().issueToken("dave", "a script").token());
    byte[] backup = backup();
    alice.call("POST " + PAD + "/messages", "{'text':'later'}").ok();

    restore(backup);

    enabled.call("GET " + PAD).ok();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovalStandsWhoseAuthorsAccountIsNewerThanTheBackup(boolean withoutHistory)
      throws Exception {
    leaveOut(withoutHistory);
    byte[] backup = backup();
    Program newcomer = Program.signUp(domain, "newcomer");
    give(alice, newcomer, "owner");
    remove(newcomer, dave).ok();
    remove(alice, alice).ok();

    restore(backup);

    assertThat(roles()).containsExactly("ann@a.test editor", "newcomer@a.test owner");
  }

  @Test
  void theLatestPasswordWinsWhicheverNodeLagged() throws Exception {
    setPassword("the first password");
    byte[] backup = backup();
    for (LocalNode lagging : domain.nodes()) {
      setPassword("a password for a while");
      lagging.process().stop();
      LocalNode other = domain.nodes().get((lagging.index() + 1) % 3);
      var latest = new Admin.NewAccount("carol", "the latest password " + lagging.index(), null);
      other.admin().putAccounts(List.of(latest), true);

      restore(backup);

      assertThat(signIn("the latest password " + lagging.index())).isBetween(200, 299);
    }
  }

  @Test
  void aNodeWithoutOldDataWaitsForItsSiblings() throws Exception {
    byte[] backup = backup();
    remove(alice, ann).ok();
    for (LocalNode node : domain.nodes()) {
      node.process().stop();
    }
    LocalNode emptied = domain.nodes().getFirst();
    MoreFiles.deleteRecursively(emptied.dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);

    restoreAndStart(backup, true);
    emptied.awaitReady();

    assertThat(ann.through(emptied.url()).call("GET " + PAD).status()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondRestoreLetsNobodyBackIn(boolean withoutHistory) throws Exception {
    leaveOut(withoutHistory);
    Program erin = Program.signUp(domain, "erin");
    byte[] backup = backup();
    give(alice, erin, "editor");
    remove(dave, erin).ok();
    remove(dave, dave).ok();

    for (byte[] file : List.of(backup, backup, backup())) {
      restore(file);
      assertThat(roles()).containsExactly("alice@a.test owner", "ann@a.test editor");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasRefusedStaysUndone(boolean withoutHistory) throws Exception {
    leaveOut(withoutHistory);
    byte[] backup = backup();
    remove(alice, dave).ok();
    String typo = "PUT " + PAD + "/participants/nobody@a.test";
    assertThat(alice.call(typo, "{'role':'owner'}").status()).isBetween(400, 499);
    assertThat(remove(alice, alice).status()).isEqualTo(409);
    give(alice, ann, "owner");
    var _ = Program.signUp(domain, "nobody");

    restore(backup);

    assertThat(roles())
        .containsExactly(
            "alice@a.test owner", "ann@a.test " + (withoutHistory ? "editor" : "owner"));
  }

  @Test
  void aNodeThatStartsLateUndoesNothingThatWasDoneMeanwhile() throws Exception {
    Program erin = Program.signUp(domain, "erin");
    String other = "conversations/a.test/other";
    String withAnn = "{'name':'other','participants':[{'address':'ann@a.test','role':'editor'}]}";
    byte[] backup = backup();
    remove(alice, ann).ok();
    give(alice, dave, "reader");
    give(alice, erin, "editor");
    alice.call("POST conversations", withAnn).ok();
    alice.call("DELETE " + other + "/participants/ann@a.test").ok();
    domain.nodes().forEach(node -> node.process().kill());
    var choices = new BackupFile.Choices(true, Set.of("a.test/pad", "a.test/other"));
    for (LocalNode node : domain.nodes()) {
      List<InputStream> files = List.of(new ByteArrayInputStream(backup));
      var _ = BackupFile.restore(node.config(), files, choices, _ -> {});
    }
    LocalNode first = domain.nodes().getFirst();
    LocalNode late = domain.nodes().getLast();
    first.process().start();
    domain.nodes().get(1).process().start();
    while (!first.admin().answers() || !first.admin().status().state().startsWith("waiting")) {
      Thread.sleep(100);
    }
    first.admin().proceedWithout(late.index(), false);
    first.awaitReady();
    Program owner = alice.through(first.url());
    give(owner, ann, "editor");
    remove(owner, dave).ok();
    owner.call("POST conversations", withAnn).ok();

    late.process().start();
    late.awaitReady();

    assertThat(roles()).containsExactly("alice@a.test owner", "ann@a.test editor");
    ann.call("GET " + other).ok();
  }

  @Test
  void aRestoreThatCannotKeepWhatItFoundLeavesTheNodeAsItWas() throws Exception {
    byte[] backup = backup();
    remove(alice, ann).ok();
    for (LocalNode node : domain.nodes()) {
      putEverythingOnDisk(node);
    }
    domain.nodes().forEach(node -> node.process().kill());
    for (LocalNode node : domain.nodes()) {
      Files.createDirectory(node.dataDir().resolve("findings.new"));
      assertThatIOException()
          .isThrownBy(
              () -> BackupFile.restore(node.config(), new ByteArrayInputStream(backup), true));
      node.process().start();
    }
    for (LocalNode node : domain.nodes()) {
      node.awaitReady();
    }

    assertThat(ann.call("GET " + PAD).status()).isEqualTo(404);
  }

  @Test
  void aTokenThatIsNewerThanTheBackupCanStillBeEnded() throws Exception {
    byte[] backup = backup();
    List<Admin.NewAccount> list =
        List.of(
            new Admin.NewAccount("ann", null, "ann.a-secret-that-came-later"),
            new Admin.NewAccount("dave", null, "dave.a-secret-that-came-later"));
    domain.admin().putAccounts(list);
    restore(backup);
    domain.admin().disable("dave");
    domain.admin().enable("dave");

    domain.admin().putAccounts(list);

    ann.bearing("ann.a-secret-that-came-later").call("GET " + PAD).ok();
    assertThat(dave.bearing("dave.a-secret-that-came-later").call("GET " + PAD).status())
        .isEqualTo(401);
  }

  @Test
  void aRestoreThatWasCutShortBetweenLogAndStoreFindsBothWhenRepeated() throws Exception {
    restore(backup()); // So the stores on disk hold what the logs lack.
    byte[] backup = backup();
    remove(alice, ann).ok();
    for (LocalNode node : domain.nodes()) {
      node.process().kill();
      Path aside = Files.createDirectory(node.dataDir().resolve("set-aside-9999"));
      Files.move(node.dataDir().resolve("log"), aside.resolve("log"));
    }

    restore(backup);

    assertThat(ann.call("GET " + PAD).status()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInvitationThatIsSentAgainDoesNotUndoItsRemoval(boolean withoutHistory) throws Exception {
    leaveOut(withoutHistory);
    Program erin = Program.signUp(domain, "erin");
    byte[] backup = backup();
    String invite = "PUT " + PAD + "/participants/" + erin.address();
    dave.write("once", invite, "{'role':'editor'}").ok();
    remove(alice, erin).ok();

    restore(backup);
    give(alice, erin, "reader");
    remove(alice, erin).ok();
    restore(backup);

    // With the history, the repeat gets its first answer.
    int status = dave.write("once", invite, "{'role':'editor'}").status();
    assertThat(status / 100).isEqualTo(withoutHistory ? 4 : 2);
    assertThat(erin.call("GET " + PAD).status()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnerWhoseInvitationWasGivenUpIsNotNamedLater(boolean withoutHistory) throws Exception {
    leaveOut(withoutHistory);
    Program erin = Program.signUp(domain, "erin");
    give(alice, ann, "owner");
    byte[] backup = backup();
    give(alice, erin, "owner");
    remove(alice, dave).ok();
    restore(backup);
    remove(alice, alice).ok();

    restore(backup);

    assertThat(roles())
        .isEqualTo(
            withoutHistory
                ? List.of("ann@a.test owner")
                : List.of("ann@a.test owner", "erin@a.test owner"));
  }

  @Test
  void aLogWithoutItsStoreEndsNoToken() throws Exception {
    restore(backup());
    byte[] backup = backup();
    remove(alice, dave).ok();
    domain.nodes().forEach(node -> node.process().kill());
    Path store = domain.nodes().getFirst().dataDir().resolve("store");
    MoreFiles.deleteRecursively(store, RecursiveDeleteOption.ALLOW_INSECURE);

    assertThat(restore(backup)).hasSize(1);

    ann.call("GET " + PAD).ok();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovalThatIsOlderThanTheBackupIsNotRepeated(boolean withoutHistory) throws Exception {
    leaveOut(withoutHistory);
    byte[] first = backup();
    for (int i = 0; i < 5; i++) {
      alice.call("POST " + PAD + "/messages", "{'text':'so this branch is the longer'}").ok();
    }
    remove(alice, dave).ok();
    byte[] second = backup();
    restore(first);
    give(alice, dave, "editor");
    byte[] third = backup();

    restore(second);
    restore(third);

    assertThat(roles()).contains("dave@a.test editor");
  }

  @Test
  void aRefusedCreationHidesNoRemovalFromTheRealOne() throws Exception {
    String other = "conversations/a.test/other";
    String body = "{'name':'other','participants':[{'address':'erin@a.test','role':'editor'}]}";
    assertThat(alice.call("POST conversations", body).status()).isBetween(400, 499);
    Program erin = Program.signUp(domain, "erin");
    alice.call("POST conversations", body).ok();
    byte[] backup = backup();
    alice.call("DELETE " + other + "/participants/erin@a.test").ok();

    restore(backup);

    assertThat(erin.call("GET " + other).status()).isEqualTo(404);
  }

  @Test
  void aTokenThatOutlastedTwoPasswordsIsKeptWhicheverNodeLagged() throws Exception {
    byte[] backup = backup();
    for (LocalNode lagging : domain.nodes()) {
      LocalNode other = domain.nodes().get((lagging.index() + 1) % 3);
      domain.admin().putAccounts(List.of(new Admin.NewAccount("ann", "for a while", ann.token())));
      lagging.process().stop();
      other
          .admin()
          .putAccounts(List.of(new Admin.NewAccount("ann", "the latest one", ann.token())));

      restore(backup);

      ann.call("GET " + PAD).ok();
    }
  }

  @Test
  void aDisabledAccountThatIsNewerThanTheBackupIsLockedUntilTheOperatorDecides() throws Exception {
    byte[] backup = backup();
    setPassword("the password in the list");
    domain.admin().disable("carol");

    restore(backup);
    setPassword("the password in the list");

    assertThat(signIn("the password in the list")).isEqualTo(401);
    assertThat(domain.admin().account("carol"))
        .contains(new Admin.Account("carol", false, true, true, null, null, null, null));
    assertThat(problems()).anyMatch(line -> line.contains("locked") && line.endsWith("carol"));

    domain.admin().enable("carol");
    setPassword("the password in the list");
    assertThat(problems()).noneMatch(line -> line.contains("locked"));
    restore(backup());
    assertThat(signIn("the password in the list")).isBetween(200, 299);
  }

  @Test
  void aLaggingNodeLocksNobodyWhoWasEnabledAgain() throws Exception {
    byte[] backup = backup();
    setPassword("the password in the list");
    domain.admin().disable("carol");
    domain.admin().disable("dave");
    remove(alice, ann).ok();
    LocalNode lagging = domain.nodes().getLast();
    putEverythingOnDisk(lagging);
    lagging.process().stop();
    LocalNode other = domain.nodes().getFirst();
    other.admin().enable("carol");
    other.admin().enable("dave");
    give(alice.through(other.url()), ann, "editor");

    restore(backup);

    assertThat(domain.admin().doubts("")).isEmpty();
    assertThat(domain.admin().accounts("")).noneMatch(Admin.Account::disabled);
    assertThat(roles()).contains("ann@a.test editor");
  }

  /** Neither epoch's restore saw the other's data, so nothing puts them in order. */
  @Test
  void whatEndedInAnUnorderedEpochStaysEndedAndIsListed(@TempDir Path away) throws Exception {
    give(alice, ann, "owner");
    byte[] first = backup();
    restore(first);
    remove(ann, alice).ok();
    domain.admin().disable("alice");
    for (LocalNode node : domain.nodes()) {
      node.process().stop();
    }
    for (LocalNode node : domain.nodes()) {
      Files.move(node.dataDir(), away.resolve("node" + node.index()));
    }
    restore(first);
    byte[] second = backup();
    for (LocalNode node : domain.nodes()) {
      Files.move(away.resolve("node" + node.index()), node.dataDir().resolve("set-aside-0"));
    }

    restore(second);

    assertThat(alice.call("GET " + PAD).status()).isEqualTo(401);
    assertThat(roles()).containsExactly("ann@a.test owner", "dave@a.test editor");
    assertThat(doubts()).containsExactly("alice", "alice@a.test in a.test/pad");
    domain.admin().dismissDoubts();
    assertThat(doubts()).containsExactly("alice");
    domain.admin().disable("alice");
    assertThat(doubts()).isEmpty();
  }

  /** Ann and Carol are let in again on purpose. Nobody knows any more that Dave was put out. */
  @ParameterizedTest
  @ValueSource(strings = {"set-aside-0", "set-aside-added/left-behind/shard-0-1"})
  void dataThatAnEarlierRestoreMissedEndsOnlyWhatHasNotBegunAgain(String place, @TempDir Path away)
      throws Exception {
    setPassword("the password in the list");
    byte[] first = backup();
    for (Program one : List.of(ann, dave)) {
      remove(alice, one).ok();
    }
    domain.admin().disable("carol");
    domain.admin().disable("dave");
    for (LocalNode node : domain.nodes()) {
      node.process().stop();
    }
    for (LocalNode node : domain.nodes()) {
      Files.move(node.dataDir(), away.resolve("node" + node.index()));
    }
    restore(first);
    remove(alice, ann).ok();
    give(alice, ann, "reader");
    give(alice, dave, "reader");
    give(alice, dave, "editor");
    domain.admin().disable("carol");
    domain.admin().enable("carol");
    domain.admin().enable("dave");
    byte[] second = backup();
    for (LocalNode node : domain.nodes()) {
      Path old = node.dataDir().resolve(place);
      Files.createDirectories(old.resolveSibling(""));
      Files.move(away.resolve("node" + node.index()), old);
    }

    assertThat(restore(second)).isEmpty();

    assertThat(doubts()).containsExactly("dave", "dave@a.test in a.test/pad");
    assertThat(roles()).containsExactly("alice@a.test owner", "ann@a.test reader");
  }

  @Test
  void anEmptyStartWithTheSameListLocksNobody() throws Exception {
    setPassword("the password in the list");
    byte[] backup = backup();
    for (LocalNode node : domain.nodes()) {
      node.process().stop();
    }
    for (LocalNode node : domain.nodes()) {
      MoreFiles.deleteRecursively(node.dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);
      node.process().start();
    }
    domain.nodes().getFirst().found();
    for (LocalNode node : domain.nodes()) {
      node.awaitReady();
    }
    setPassword("the password in the list");

    restore(backup);

    assertThat(signIn("the password in the list")).isBetween(200, 299);
  }

  /** The restore then loses the later versions, and must repeat what they took away. */
  private void leaveOut(boolean pad) {
    leftOut = pad ? Set.of("a.test/pad") : Set.of();
  }

  private Program reader() throws Exception {
    return alice.bearing(
        alice.call("POST tokens", "{'label':'page','access':'read'}").ok().at("/token"));
  }

  private List<String> doubts() throws IOException {
    return domain.admin().doubts("").stream().map(Doubts.Doubt::subject).toList();
  }

  private List<String> problems() throws IOException {
    List<String> problems = new ArrayList<>();
    for (LocalNode node : domain.nodes()) {
      problems.addAll(node.admin().status().problems());
    }
    return problems;
  }

  /** A saved entry may be on only two disks, but a node that starts is not ready without it. */
  private static void putEverythingOnDisk(LocalNode node) throws Exception {
    node.process().stop();
    node.process().start();
    node.awaitReady();
  }

  private static void give(Program by, Program to, String role) throws Exception {
    by.call("PUT " + PAD + "/participants/" + to.address(), "{'role':'" + role + "'}").ok();
  }

  private static Program.Answer remove(Program by, Program whom) throws Exception {
    return by.call("DELETE " + PAD + "/participants/" + whom.address());
  }

  private List<String> roles() throws Exception {
    return ann.call("GET " + PAD + "/participants")
        .ok()
        .json()
        .required("participants")
        .valueStream()
        .map(one -> one.required("address").asString() + " " + one.required("role").asString())
        .sorted()
        .toList();
  }

  private void setPassword(String password) throws IOException {
    domain.admin().putAccounts(List.of(new Admin.NewAccount("carol", password, null)));
  }

  private int signIn(String password) throws Exception {
    return alice.call("POST sign-in", "{'name':'carol','password':'" + password + "'}").status();
  }

  private byte[] backup() throws IOException {
    var backup = new ByteArrayOutputStream();
    domain.admin().backup(backup);
    return backup.toByteArray();
  }

  /** Returns the old data that could not be read. */
  private List<Path> restore(byte[] backup) throws Exception {
    return restore(backup, true);
  }

  private List<Path> restore(byte[] backup, boolean keepTokens) throws Exception {
    List<Path> unreadable = restoreAndStart(backup, keepTokens);
    for (LocalNode node : domain.nodes()) {
      node.awaitReady();
    }
    return unreadable;
  }

  private List<Path> restoreAndStart(byte[] backup, boolean keepTokens) throws Exception {
    domain.nodes().forEach(node -> node.process().kill());
    List<Path> unreadable = new ArrayList<>();
    for (LocalNode node : domain.nodes()) {
      List<InputStream> files = List.of(new ByteArrayInputStream(backup));
      var choices = new BackupFile.Choices(keepTokens, leftOut);
      unreadable.addAll(BackupFile.restore(node.config(), files, choices, _ -> {}).unreadable());
      node.process().start();
    }
    return unreadable;
  }
}
