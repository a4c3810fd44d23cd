package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.shard.ShardMap.ROOT;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.domain.Overrides;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.members.OwnMap;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.log.StoreFormat;
import org.lattice.simulation.check.Checker;
import org.lattice.simulation.check.Convergence;
import org.lattice.simulation.check.Trace;

/** Disks come back from before an upgrade, an override or a restore. */
class VeryOldDisksTest {
  private static final String A = "a.test";
  private static final String ALICE = "alice@a.test";

  private final Federation federation =
      Federation.of(
          1,
          new Federation.Options(
              settings -> settings.withFirstFormat(StoreFormat.UNRAISED),
              Federation.Options.PRODUCTION.replica()),
          List.of(A));
  private final Checker checker = new Checker(federation, Trace.NONE);
  private final SimulatedDomain domain = federation.domain(A);
  private final List<SimulatedNode> kept = domain.nodes().subList(0, 2);
  private final SimulatedNode lost = domain.nodes().getLast();
  private final OpenConversation pad = federation.user(ALICE).create("pad", ">", List.of());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneDiskFromBeforeTheUpgradeAndTheSplitIsRepaired(boolean onlyRoot) {
    SimulatedStorage old = disks().getLast();
    upgradeAndSplit();
    save("x");

    lost.kill();
    lost.restart(onlyRoot ? lost.storage().copyWith(ROOT, old) : old);

    assertAllHave(">x");
  }

  @Test
  void aRootFromBeforeTheUpgradeFindsItsShardsByTheNodesMap() {
    takeTheRootBackPastTheUpgrade(true);
  }

  @Test
  void aRootFromBeforeTheUpgradeFindsItsShardsWithoutAMap() {
    takeTheRootBackPastTheUpgrade(false);
  }

  private void takeTheRootBackPastTheUpgrade(boolean keepMap) {
    List<SimulatedStorage> old = disks();
    upgradeAndSplit();
    save("x");

    if (keepMap) {
      for (SimulatedStorage disk : old) {
        var copier = federation.scheduler().newProcess("copier");
        new OwnMap(
                copier, disk.mount(copier), ShardMap.first(SimulatedDomain.NODES), true, () -> {})
            .fromRoot(lost.shards().map());
      }
      federation.runFor(Duration.ofSeconds(1));
    }
    override(node -> node.storage().copyWith(ROOT, old.get(node.number())));
    assertThat(text(federation.user(ALICE).open(pad.id()))).isEqualTo(">x");
    save("y");
    lost.restart();

    assertAllHave(">xy");
    assertThat(domain.nodes())
        .allMatch(node -> ShardStory.services(node, ROOT).ledger().format() == Stored.FORMAT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wholeDisksFromBeforeTheUpgradeKeepWhatIsSavedAfterTheOverride(boolean allRestart) {
    List<SimulatedStorage> old = disks();
    upgradeAndSplit();

    override(node -> old.get(node.number()));
    save("x");
    if (allRestart) {
      kept.forEach(SimulatedNode::restart);
    }
    lost.restart();
    federation.runFor(Duration.ofSeconds(20));
    finishUpgrade();
    federation.runFor(Duration.ofSeconds(20));
    save("y");

    assertAllHave(">xy");
  }

  @Test
  void twoDisksFromBeforeAnOverrideAreOverriddenAgain() {
    List<SimulatedStorage> old = disks();
    override(SimulatedNode::storage);
    lost.restart();
    for (int n = 0; n < 20; n++) {
      federation.enrol("guest" + n + "@" + A);
    }
    converge();

    override(node -> old.get(node.number()));
    save("x");
    lost.restart();

    assertAllHave(">x");
  }

  @Test
  void theMapOfAForgottenOverrideTakesNoKeysAway() {
    finishUpgrade();
    List<SimulatedStorage> old = disks();
    override(SimulatedNode::storage);
    lost.restart();
    converge();
    upgradeAndSplit();

    override(node -> old.get(node.number()));
    save("x");
    lost.restart();

    federation.runFor(Duration.ofSeconds(20));
    assertAllHave(">x");
  }

  @Test
  void aBackupOfChangesTellsTwoOverridesOfOneEraApart() throws IOException {
    finishUpgrade();
    List<SimulatedStorage> old = disks();
    override(SimulatedNode::storage);
    IntStream.range(0, 50).forEach(n -> federation.enrol("guest" + n + "@" + A));
    var whole = domain.call(_ -> domain.backUp(kept.getFirst()));
    var since = BackupLoader.momentOf(whole.newInput());

    override(node -> old.get(node.number()));
    save("x");
    domain.restore(List.of(whole, domain.call(_ -> domain.backUp(kept.getFirst(), since))), 3);

    assertAllHave(">x");
  }

  @Test
  void aDiskFromBetweenAnOverrideAndARestoreIsRepaired() {
    converge();
    var backup = domain.call(_ -> domain.backUp(lost));
    override(SimulatedNode::storage);
    lost.restart();
    SimulatedStorage between = disks().getLast();
    domain.restore(List.of(backup), SimulatedDomain.NODES);
    converge();

    lost.kill();
    lost.restart(between);
    save("x");

    assertAllHave(">x");
  }

  @Test
  @ExpectedToFail(
      value = "without a leader, the two that agree could be the ones with old disks",
      withExceptions = AssertionError.class)
  void aDiskFromBetweenAnOverrideAndARestoreIsRepairedThoughAnotherNodeReboots() {
    converge();
    var backup = domain.call(_ -> domain.backUp(lost));
    override(SimulatedNode::storage);
    lost.restart();
    SimulatedStorage between = disks().getLast();
    domain.restore(List.of(backup), SimulatedDomain.NODES);
    converge();

    List.of(kept.getLast(), lost).forEach(SimulatedNode::losePower);
    federation.runFor(Duration.ofSeconds(5));
    kept.getLast().restart();
    lost.restart(between);

    assertAllHave(">");
  }

  @ParameterizedTest
  @CsvSource({"0, 1,", "2, 0,", "0, 1, 2", "0, 1, 0", "2, 0, 1", "2, 0, 2"})
  void aDiskFromBeforeARestoreWhoseRootHadAnAddedNodeIsRepaired(
      int left, int getsOldDisk, @Nullable Integer restarts) {
    converge();
    var backup = domain.call(_ -> domain.backUp(lost));
    upgradeAndSplit();
    var member = domain.member(domain.startAnother().number());
    domain.call(root -> root.operator().addNode(member));
    federation.runFor(Duration.ofSeconds(2));
    domain.call(root -> root.operator().setDraining(left, true));
    federation.await(
        "the root has left",
        () -> !domain.leader().shards().map().holding(0).nodes().contains(left));
    domain.call(root -> root.operator().setDraining(left, false));
    SimulatedStorage old = disks().get(getsOldDisk);
    domain.restore(List.of(backup), SimulatedDomain.NODES);
    converge();

    domain.nodes().get(getsOldDisk).restart(old);
    if (restarts != null) {
      domain.nodes().get(restarts).restart();
    }
    save("x");

    converge();
    new Convergence(federation, checker).compareDocuments();
    assertThat(domain.nodes().subList(0, SimulatedDomain.NODES))
        .allMatch(SimulatedNode::servesEveryShard);
  }

  @Test
  @ExpectedToFail(
      value = "the folders may be those of a shard with saved edits, which an old root lacks",
      withExceptions = AssertionError.class)
  void aRootFromBeforeTheUpgradeWaitsForNoLeftBehindFolderThatNobodyCanRead() {
    converge();
    var backup = domain.call(_ -> domain.backUp(lost));
    upgradeAndSplit();

    domain.restoreOnlyRoots(backup);
    domain.nodes().forEach(node -> node.storage().shard(1).store().setReadsFail(true));

    assertAllHave(">");
  }

  private void finishUpgrade() {
    List<Integer> unready = domain.call(root -> root.operator().finishUpgrade());
    assertThat(unready).isEmpty();
    federation.runFor(Duration.ofSeconds(5));
  }

  private void upgradeAndSplit() {
    finishUpgrade();
    boolean begun = domain.call(root -> root.operator().halve(ROOT));
    assertThat(begun).isTrue();
    federation.await("it is split", () -> domain.leader().shards().map().pending() == null);
    converge();
  }

  private void override(Function<SimulatedNode, SimulatedStorage> disk) {
    domain.nodes().forEach(SimulatedNode::losePower);
    kept.forEach(node -> node.restart(disk.apply(node)));
    federation.runFor(Duration.ofSeconds(5));
    CompletableFuture<Void> told =
        Overrides.proceedWithout(kept.getFirst().shards(), lost.number());
    federation.await("the override is taken", told::isDone);
    told.join();
    federation.await("both serve", () -> kept.stream().allMatch(SimulatedNode::servesEveryShard));
  }

  private void save(String text) {
    type(pad, text);
    federation.await(
        "it is saved",
        () -> pad.saveState() == SaveState.SAVED && pad.document().unsavedOps() == 0);
  }

  private List<SimulatedStorage> disks() {
    converge();
    return domain.nodes().stream().map(node -> node.storage().copy()).toList();
  }

  private void assertAllHave(String expected) {
    federation.await(
        "all serve", () -> domain.nodes().stream().allMatch(SimulatedNode::servesEveryShard));
    converge();
    new Convergence(federation, checker).compareDocuments();
    assertThat(text(federation.user(ALICE).open(pad.id()))).isEqualTo(expected);
  }

  private void converge() {
    new Convergence(federation, checker).await(Optional::empty);
  }
}
