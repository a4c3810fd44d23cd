package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.shard.ShardMap.ROOT;
import static org.lattice.simulation.ShardStory.LEFT;
import static org.lattice.simulation.ShardStory.RIGHT;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.client.OpenConversation;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.simulated.SimulatedStorage;

/**
 * Disks go back with no restore or override. Each known issue stands beside the nearest story that
 * ends well. No checker watches, since the histories fork.
 */
class UnnoticedRollbackTest {
  private static final String A = "a.test";
  private static final String B = "b.test";
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";

  private final Federation federation = Federation.of(1, A, B);
  private final SimulatedDomain host = federation.domain(A);
  private final List<SimulatedNode> founders = List.copyOf(host.nodes());

  @Test
  void twoOldRootsWaitBesideAnEmptiedFormerSeat() {
    startOldRootsBesideAnEmptiedSeat(true);

    assertThat(founders).noneMatch(SimulatedNode::isServing);
  }

  @Test
  @ExpectedToFail(
      value = "it goes by the first map, which gives it a seat",
      withExceptions = AssertionError.class)
  void alsoIfThatHasHeardFromNobody() {
    startOldRootsBesideAnEmptiedSeat(false);

    assertThat(founders).noneMatch(SimulatedNode::isServing);
  }

  @Test
  void aFollowerStopsACopyWhoseShardAloneWasRolledBack() {
    assertThat(copyAfterARollbackOfLeft(List.of(RIGHT, LEFT)).stop()).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "U7: it compares only the conversation that changed last",
      withExceptions = AssertionError.class)
  void alsoIfAnotherShardChangedLast() {
    assertThat(copyAfterARollbackOfLeft(List.of(LEFT, RIGHT)).stop()).isNotNull();
  }

  /** Only the added node, which is off, still has Alice's conversation. */
  private void startOldRootsBesideAnEmptiedSeat(boolean hearsFirst) {
    federation.enrol(ALICE);
    List<SimulatedStorage> old = disks();
    SimulatedNode former = founders.getLast();
    SimulatedNode added = host.startAnother();
    host.call(root -> root.operator().addNode(host.member(added.number())));
    federation.runFor(ofSeconds(2));
    host.call(root -> root.operator().setDraining(former.number(), true));
    federation.await("it is removed", () -> added.shards().map().member(former.number()) == null);
    save(federation.user(ALICE).create("pad", ">", List.of()), "saved");

    if (!hearsFirst) {
      host.nodes().forEach(SimulatedNode::kill);
    }
    former.restart(new SimulatedStorage(federation.scheduler()));
    if (hearsFirst) {
      federation.runFor(ofSeconds(5));
    }
    added.kill();
    founders.subList(0, 2).forEach(node -> node.restart(old.get(node.number())));
    federation.runFor(ofSeconds(20));
  }

  /** The follower's, which differs from the host's at the same version. */
  private ConversationCopy copyAfterARollbackOfLeft(List<Integer> shardsInOrderOfChange) {
    User alice = federation.user(ALICE);
    federation.enrol(BOB);
    for (int parent : List.of(ROOT, LEFT)) {
      var _ = host.call(root -> root.operator().halve(parent));
      federation.runFor(ofSeconds(10));
    }
    List<OpenConversation> pads =
        shardsInOrderOfChange.stream()
            .map(shard -> alice.create(nameIn(shard), ">", List.of(BOB)))
            .toList();
    String id = A + "/" + nameIn(LEFT);
    List<SimulatedStorage> old = disks();
    for (OpenConversation pad : pads) {
      save(pad, "before");
      federation.runFor(ofMinutes(1));
    }
    alice.client().disconnect();
    federation.linkDown(B);

    founders.forEach(SimulatedNode::kill);
    founders.forEach(node -> node.restart(node.storage().copyWith(LEFT, old.get(node.number()))));
    save(federation.user(ALICE).open(id), "after");
    federation.runFor(ofMinutes(1));
    federation.heal(B);
    federation.runFor(ofMinutes(1));
    return requireNonNull(federation.domain(B).leader().domain().services())
        .ledger()
        .conversation(id);
  }

  private String nameIn(int shard) {
    var map = host.leader().shards().map();
    return IntStream.range(0, 100)
        .mapToObj(n -> "pad" + n)
        .filter(name -> map.holding(ShardKey.of(A + "/" + name, A)).number() == shard)
        .findFirst()
        .orElseThrow();
  }

  private void save(OpenConversation pad, String text) {
    long before = pad.version();
    User.type(pad, text);
    federation.await("it is saved", () -> pad.version() > before);
  }

  private List<SimulatedStorage> disks() {
    federation.runFor(ofSeconds(10));
    return founders.stream().map(node -> node.storage().copy()).toList();
  }
}
