package org.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.client.Credentials;
import org.lattice.node.ClientTls;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;

/** What can follow a restore, through the commands, on two domains of one real node each. */
@Timeout(600)
class RecoveryTest {
  private static final String PAD = "alpha.test/pad";

  @TempDir Path dir;
  private LocalFederation federation;
  private LocalNode alpha;
  private LocalNode beta;

  @BeforeEach
  void start() throws Exception {
    var options = LocalFederation.Options.of(dir, List.of("alpha.test", "beta.test"));
    federation = LocalFederation.start(options.withNodes(1));
    alpha = federation.nodes().getFirst();
    beta = federation.nodes().getLast();
    on(alpha, "accounts", "add", "alice", "--no-password").succeeds();
    on(beta, "accounts", "add", "bob", "--no-password").succeeds();
  }

  @AfterEach
  void stop() {
    federation.close();
  }

  @Test
  void aTokenThatWasRevokedAfterTheBackupStaysRevoked() throws Exception {
    on(alpha, "accounts", "token", "alice", "--label", "stolen").succeeds();
    on(alpha, "accounts", "add", "bot", "--no-password").succeeds();
    on(alpha, "accounts", "token", "bot", "--label", "honest").succeeds();
    Path backup = backUp("backup");
    on(alpha, "accounts", "password", "alice").succeeds();

    restore(backup);
    assertThat(alpha.admin().tokens("alice")).isEmpty();
    assertThat(alpha.admin().tokens("bot")).isEmpty();

    restore(backup, "--keep-tokens");
    assertThat(alpha.admin().tokens("alice")).isEmpty();
    assertThat(on(alpha, "accounts", "tokens", "bot").succeeds()).contains("honest");
  }

  @Test
  void aRecoveryThatIsEndedEarlyForksUntilTheHostIsMendedAndTheFollowerResumes() throws Exception {
    Path early;
    try (User alice = signIn(alpha, "alice");
        User bob = signIn(beta, "bob")) {
      User.Page page = alice.create(PAD, "bob@beta.test").type("old").awaitSaved();
      early = backUp("early");
      page.type(" new").awaitSaved();
      bob.open(PAD).awaitText("old new");
    }
    Path late = backUp("late");
    assertThat(on(alpha, "end-recovery").fails()).contains("not waiting");

    beta.process().kill();
    restore(early, "--leave-out", PAD); // Or the old data would give " new" back.
    awaitStatus(alpha, "until lattice end-recovery: beta.test");
    assertThat(on(alpha, "export", PAD, dir.resolve("old")).succeeds())
        .contains("may lack later changes");
    try (User alice = signIn(alpha, "alice")) {
      User.Page page = alice.open(PAD).type(" other");
      assertThat(on(alpha, "end-recovery").fails()).contains("waiting for beta.test", "--yes");
      on(alpha, "end-recovery", "--yes").succeeds();
      page.awaitSaved().awaitText("old other");
    }
    await().atMost(User.PATIENCE).until(() -> !status(alpha).contains("end-recovery"));

    beta.process().start();
    awaitStatus(beta, "lattice resume");
    assertThat(status(beta)).contains(PAD, "alpha.test signed two different histories");
    awaitStatus(alpha, "node 0: beta.test has stopped following conversations of ours");
    assertThat(on(beta, "export", PAD, dir.resolve("evidence")).succeeds())
        .contains("may lack later changes", "stopped");
    assertThat(on(alpha, "export", PAD, dir.resolve("live")).succeeds()).doesNotContain("may lack");

    restore(late);
    on(beta, "resume", PAD).succeeds();
    try (User alice = signIn(alpha, "alice");
        User bob = signIn(beta, "bob")) {
      alice.open(PAD).type(" again").awaitSaved();
      bob.open(PAD).awaitText("old new again");
    }
    assertThat(status(beta)).doesNotContain("STOPPED");
  }

  private Path backUp(String name) {
    on(alpha, "backup", dir.resolve(name)).succeeds();
    return dir.resolve(name);
  }

  private void restore(Object... arguments) throws Exception {
    alpha.process().kill();
    on(alpha, Stream.concat(Stream.of("restore"), Stream.of(arguments)).toArray()).succeeds();
    alpha.process().start();
    alpha.awaitReady();
  }

  private static User signIn(LocalNode node, String name) throws Exception {
    String token = on(node, "accounts", "token", name).succeeds().strip();
    return new User(
        new Credentials(name + "@" + node.config().domain(), token),
        List.of(node.url()),
        ClientTls.forNetty(node.config()));
  }

  private static void awaitStatus(LocalNode node, String part) {
    await().atMost(User.PATIENCE).untilAsserted(() -> assertThat(status(node)).contains(part));
  }

  private static String status(LocalNode node) {
    return on(node, "status").output();
  }

  private static Run on(LocalNode node, Object... arguments) {
    return Run.on(node.process().config(), arguments);
  }
}
