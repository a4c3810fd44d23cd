package org.lattice.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.lattice.platform.local.MachineMemory;
import org.lattice.protocol.proto.ExportProto;

class OperationsTest extends OperationsFixture {
  /** On a busy machine a node is rightly called slow, for minutes. No other problem may show. */
  private static String statusOnceWell(int node) {
    Run status =
        await()
            .atMost(User.PATIENCE)
            .until(
                () -> on(node, "status"),
                run -> isWell(run) || !run.output().contains(" is slow, "));
    assertThat(isWell(status)).as(status.output()).isTrue();
    return status.output();
  }

  private static boolean isWell(Run status) {
    List<String> problems =
        status.output().lines().filter(line -> line.matches("node \\d+: .*")).toList();
    return problems.stream().allMatch(problem -> problem.contains(" is slow, "))
        && !status.output().contains("different keys")
        && status.status() == (problems.isEmpty() ? 0 : 3);
  }

  /** For half a minute, status reports an edit that waited through another test's outage. */
  private static void forgetEarlierOutages() {
    await().atMost(User.PATIENCE).until(() -> !on(0, "status").output().contains(" are slow: "));
  }

  @Test
  void statusAndExportShowWhatWasShared() throws Exception {
    forgetEarlierOutages();
    alice.create("alpha.test/shared", "bob@beta.test").type(PRIVATE).awaitSaved();
    bob.open("alpha.test/shared").awaitText(PRIVATE);
    assertThat(statusOnceWell(1)).contains("3 of 3 nodes serving", "\nbeta.test ");

    assertThat(on(1, "resume", "alpha.test/shared").fails()).contains("not one of the stopped");

    Path file = dir.resolve("shared.history");
    on(0, "export", "alpha.test/shared", file).succeeds();
    try (InputStream in = Files.newInputStream(file)) {
      ExportProto.Page page = ExportProto.Page.parseDelimitedFrom(in);
      assertThat(page.getLast()).isTrue();
      assertThat(page.getSignersList()).isNotEmpty();
      assertThat(page.getVersion())
          .isEqualTo(alpha.admin().heads(List.of("alpha.test/shared")).getFirst().version());
    }
    assertThat(on(0, "export", "alpha.test/shared", file).fails()).contains("exists already");
    assertThat(on(0, "export", "alpha.test/none", dir.resolve("none")).fails())
        .contains("does not hold");
    assertThat(dir.resolve("none")).doesNotExist();
  }

  @Test
  void statusNamesADomainThatWasInvitedButIsNotTrusted() {
    forgetEarlierOutages();
    alice.create("alpha.test/stranger", "eve@stranger.test").awaitSaved();

    assertThat(statusOnceWell(0)).contains("until lattice trust add: stranger.test\n");
  }

  @Test
  void statusAndTheNodesSayWhenAChangeOfTrustHasNotReachedThemAll() throws Exception {
    Path shared = alpha.nodes().getFirst().config().paths().keys();
    Path missed = Files.createDirectory(shared.resolveSibling("missed"));
    for (Path file : MoreFiles.listFiles(shared)) {
      Files.copy(file, missed.resolve(file.getFileName()));
    }
    String usual = Files.readString(process(2).config());
    restartWith(2, usual.replace("keys/alpha.test", "keys/missed"));
    try {
      Run.lattice("trust", "block", "spam.test", "--keys", shared).succeeds();
      await()
          .atMost(User.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(on(0, "status").output())
                      .contains(
                          "The nodes hold different keys or trust files",
                          "this node and the leader hold different keys or trust files"));

      Run.lattice("trust", "block", "spam.test", "--keys", missed).succeeds();
      await()
          .atMost(User.PATIENCE)
          .until(() -> !on(0, "status").output().contains("different keys"));
    } finally {
      restartWith(2, usual);
    }
  }

  private static void restartWith(int node, String config) throws Exception {
    process(node).stop();
    Files.writeString(process(node).config(), config);
    process(node).start();
    on(0, "status", "--wait", 120).succeeds();
  }

  @Test
  void typingCarriesOnThroughARollingRestart() throws Exception {
    User.Page page = alice.create("alpha.test/rolling", "bob@beta.test").awaitSaved();
    User.Page remote = bob.open("alpha.test/rolling");
    int leader =
        await()
            .atMost(User.PATIENCE)
            .until(alpha::leader, Optional::isPresent)
            .orElseThrow()
            .index();
    for (int i = 0; i < 3; i++) {
      int node = (leader + i) % 3;
      page.type("a");
      process(node).stop();
      assertThat(alpha.admin().status().leader()).as("handed over").isNotIn(-1, node);
      page.type("b").awaitSaved();
      assertThat(on(node, "status").fails()).contains("2 of 3 nodes serving", "does not answer");
      process(node).start();
      on(node, "status", "--wait", 120).succeeds();
    }
    remote.awaitText("ababab");
  }

  @Test
  void aReplacedNodeRebuilds() throws Exception {
    List<String> id = List.of("alpha.test/replaced");
    alice.create(id.getFirst(), "bob@beta.test").type("kept").awaitSaved();
    assertThat(on(2, "replace-node").fails()).contains("in use by another process");
    process(2).kill();
    assertThat(on(1, "replace-node").fails()).contains("both other nodes must be serving");
    assertThat(on(2, "replace-node").succeeds()).contains("set-aside-");
    process(2).start();
    on(2, "status", "--wait", 120).succeeds();
    assertThat(alpha.nodes().get(2).admin().inspect(id)).isEqualTo(alpha.admin().inspect(id));
  }

  @Test
  void twoNodesGoOnWithoutTheThirdOnlyWhenTold() throws Exception {
    User.Page page = alice.create("alpha.test/forced", "bob@beta.test").type("a").awaitSaved();
    assertThat(on(0, "proceed-without", 2, "--yes").fails()).contains("node 2 is running");
    await().atMost(User.PATIENCE).until(() -> on(1, "may-stop").output().contains("Yes"));
    assertThat(on(1, "may-stop").succeeds()).contains("nodes 0 and 2 are serving");
    process(2).kill();
    // If node 2 led, the other may have to wait for the election.
    assertThat(
            await()
                .atMost(User.PATIENCE)
                .until(() -> on(1, "may-stop").fails(), said -> !said.contains("neither sibling")))
        .contains("node 2 is not serving");
    process(1).kill();
    MachineMemory.forget(alpha.nodes().get(1).config().paths().data());
    process(1).start();
    await().atMost(User.PATIENCE).until(() -> on(0, "status").output().contains("0 of 3"));
    await().atMost(User.PATIENCE).until(alpha.nodes().get(1).admin()::answers);
    page.type("b");
    assertThat(on(0, "proceed-without", 2).fails()).contains("will be lost");
    on(0, "proceed-without", 2, "--yes").succeeds();
    page.awaitSaved();
    bob.open("alpha.test/forced").awaitText("ab");
  }

  @Test
  void aRestoredHostRecoversNewerHistoryFromItsPeer() throws Exception {
    User.Page page = alice.create("alpha.test/restored", "bob@beta.test").type("old").awaitSaved();
    Path backup = dir.resolve("backup");
    on(1, "backup", backup).succeeds();
    page.type(" new").awaitSaved();
    on(0, "accounts", "add", "late", "--no-password").succeeds();
    User.Page remote = bob.open("alpha.test/restored");
    remote.awaitText("old new");

    assertThat(on(0, "restore", backup).fails()).contains("stop every node first");
    alpha.nodes().forEach(node -> node.process().kill());
    byte[] bytes = Files.readAllBytes(backup);
    assertThat(bytes).asString(US_ASCII).startsWith("lattice backup 2 of alpha.test\n");
    Path cut = Files.write(dir.resolve("cut"), Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(on(0, "restore", cut).fails()).contains("cut short");
    assertThat(on(0, "restore", process(0).config()).fails())
        .contains("not a backup of alpha.test");
    for (int node = 0; node < 3; node++) {
      assertThat(on(node, "restore", backup, "--keep-tokens").succeeds())
          .contains("The old data is in");
    }
    leaveEveryNodeServing();

    assertThat(on(0, "accounts", "list").succeeds()).contains("alice@").doesNotContain("late@");
    remote.type(" newer").awaitSaved();
    page.awaitText("old new newer");
  }
}
