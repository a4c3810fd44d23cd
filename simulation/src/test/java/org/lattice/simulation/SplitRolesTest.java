package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.Editor;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Role;
import org.lattice.domain.account.Doubts;
import org.lattice.platform.simulated.SimulatedStorage;

/** A restore repeats removals in whichever shard now has the conversation. */
class SplitRolesTest {
  private static final String ALICE = "alice@a.test";
  private static final String ANN = "ann@a.test";
  private static final String BEN = "ben@a.test";

  private final Federation federation = Federation.of(1, "a.test");
  private final SimulatedDomain domain = federation.domain("a.test");
  private final User alice = federation.user(ALICE);
  private final List<OpenConversation> pads =
      IntStream.range(0, 12)
          .mapToObj(n -> alice.create("pad" + n, ">", List.of(ANN, BEN)))
          .toList();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void whoWasRemovedStaysOutAndWhoCameBackStaysIn(int splitsBeforeTheBackup) {
    IntStream.range(0, splitsBeforeTheBackup).forEach(this::halve);
    ByteString backup = domain.call(_ -> domain.backUp(domain.nodes().getFirst()));
    editAll(edit -> edit.removeParticipant(BEN));
    IntStream.range(splitsBeforeTheBackup, 3).forEach(this::halve);
    editAll(edit -> edit.removeParticipant(ANN).setParticipant(BEN, Role.EDITOR));
    alice.process().kill();

    domain.restoreOverOldData(backup);

    assertOnlyBenIsAdmitted();
    assertThat(doubts()).isEmpty();
  }

  /** Only the node that it returns, which is paused, has old data. */
  private SimulatedNode restoreWithALateNode() {
    IntStream.range(0, 2).forEach(this::halve);
    ByteString backup = domain.call(_ -> domain.backUp(domain.nodes().getFirst()));
    editAll(edit -> edit.removeParticipant(ANN));
    alice.process().kill();
    federation.runFor(Duration.ofSeconds(1));
    SimulatedNode late = domain.nodes().getLast();
    domain
        .nodes()
        .subList(0, 2)
        .forEach(node -> node.restart(new SimulatedStorage(federation.scheduler())));

    domain.restoreOverOldData(backup);
    federation.await(
        "two have begun",
        () -> domain.nodes().stream().limit(2).allMatch(ShardStory::hasRunningLogs));
    late.process().pause();
    federation.runFor(Duration.ofMinutes(1));
    return late;
  }

  @Test
  void aLateNodeThatHasLostItsSeatsStillHasItsRemovalsRepeated() {
    SimulatedNode late = restoreWithALateNode();
    int added = domain.startAnother().number();
    // So that no seat moves back.
    domain.nodes().forEach(node -> node.claimCores(node.equals(late) ? 1 : 8));
    var _ = domain.call(root -> root.operator().addNode(domain.member(added)));
    federation.await(
        "its copies are made again",
        Duration.ofMinutes(12),
        () ->
            domain.nodes().getFirst().shards().map().shards().stream()
                .allMatch(shard -> shard.move() == null && !shard.nodes().contains(late.number())));
    late.process().resume();
    federation.runFor(Duration.ofMinutes(1));

    assertOnlyBenIsAdmitted();
    assertThat(doubts()).hasSameSizeAs(pads);
  }

  @Test
  void aLateNodesHistoriesAreTakenWhereNobodyHasWrittenSince() {
    SimulatedNode late = restoreWithALateNode();
    late.process().resume();
    federation.runFor(Duration.ofMinutes(1));

    assertOnlyBenIsAdmitted();
    assertThat(doubts()).isEmpty();
  }

  @Test
  void aLateNodesRemovalsReachNewerShardsAndTheRootListsTheDoubts() {
    SimulatedNode late = restoreWithALateNode();
    var _ = domain.call(root -> root.operator().halve(2));
    federation.runFor(Duration.ofSeconds(10));
    // So the old data's histories no longer fit.
    pads.forEach(pad -> User.type(federation.user(BEN).open(pad.id()), "on"));
    federation.runFor(Duration.ofSeconds(5));
    late.process().resume();
    federation.runFor(Duration.ofMinutes(1));

    assertOnlyBenIsAdmitted();
    assertThat(doubts()).filteredOn(doubt -> doubt.subject().startsWith(ANN)).hasSameSizeAs(pads);
    assertThat(doubts()).allMatch(doubt -> doubt.subject().matches("(ann@a.test|versions) in .*"));
    domain.call(root -> root.accounts().dismissDoubts());
    assertThat(doubts()).isEmpty();
  }

  private void assertOnlyBenIsAdmitted() {
    User ann = federation.user(ANN);
    User ben = federation.user(BEN);
    for (OpenConversation pad : pads) {
      assertThat(ann.open(pad.id()).isClosed()).isTrue();
      assertThat(ben.open(pad.id()).isEditable()).isTrue();
    }
  }

  private List<Doubts.Doubt> doubts() {
    federation.runFor(Duration.ofSeconds(5));
    return domain.call(root -> root.accounts().doubts("", 100));
  }

  private void editAll(Consumer<Editor> change) {
    pads.forEach(pad -> pad.edit(change));
    federation.await(
        "it is saved", () -> pads.stream().allMatch(pad -> pad.saveState() == SaveState.SAVED));
  }

  private void halve(int shard) {
    var _ = domain.call(root -> root.operator().halve(shard));
    federation.await(
        "it is split",
        () ->
            domain.nodes().stream()
                .allMatch(
                    node ->
                        node.shards().map().shards().size() == shard + 2
                            && node.servesEveryShard()));
  }
}
