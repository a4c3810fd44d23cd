package org.lattice.simulation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.ShardStory.LOG_CHANNEL;
import static org.lattice.simulation.ShardStory.copy;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.client.OpenConversation;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Mesh;

/**
 * A process that is killed around a split. Its machine vouches for the child once, and only once.
 */
class KilledInForkTest extends Story {
  private static final int CHILD = 1;

  private final SimulatedDomain domain = federation.domain(A);
  private final OpenConversation pad = startPad();
  private final SimulatedNode leader = domain.leader();
  private final SimulatedNode second = domain.nodes().get((leader.number() + 1) % 3);
  private final SimulatedNode third = domain.nodes().get((leader.number() + 2) % 3);

  /** From before the copy until well after the child's start. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 7, 10, 13, 18, 25, 36, 51, 72})
  void theChildServesBesideADeadNode(int eventsIntoTheFork) {
    SimulatedNode victim = eventsIntoTheFork % 2 == 0 ? second : leader;
    third.kill();
    beginSplit();
    federation.await("it forks", () -> victim.replica().status().state().equals("splitting"));
    AtomicInteger left = new AtomicInteger(eventsIntoTheFork);
    federation.await("its moment has come", () -> left.getAndDecrement() <= 0);

    victim.restart();

    User.type(pad, "x");
    awaitSaved(pad);
    third.restart();
  }

  @Test
  @ExpectedToFail(
      value = "it cannot be told from a child that has voted, and was lost",
      withExceptions = AssertionError.class)
  void itDoesSoTooIfTheKillComesJustBeforeItsFolderIsNamed() {
    third.kill();
    beginSplit();
    federation.await("it is made", () -> second.storage().shards().contains(CHILD));

    second.kill();
    second.storage().lose(CHILD);
    second.restart();
    federation.runFor(ofSeconds(20));

    boolean served = serves(second);
    third.restart();
    assertThat(served).isTrue();
  }

  /** The parent's store has not been flushed, so each start applies the split again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChildThatIsLostAndMadeAgainDoesNotVote(boolean killedAsItIsMade) {
    domain.network().isolate(third.number());
    beginSplit();
    federation.await("it is made", () -> second.storage().shards().contains(CHILD));
    if (killedAsItIsMade) {
      // The child then runs while its parent has yet to come to the split again.
      Runnable reconnectParent = deafen(second, ShardMap.ROOT);
      second.storage().setLatency(ofHours(1));
      second.storage().shard(CHILD).setLatency(ofMillis(1));
      second.restart();
      federation.await("the child has voted", () -> serves(second));
      second.kill();
      second.storage().setLatency(ofMillis(1));
      reconnectParent.run();
    } else {
      federation.await("the child has voted", () -> serves(second));
      User.type(pad, "x");
      awaitSaved(pad);
      second.kill();
    }

    Runnable reconnect = deafen(leader, CHILD);
    second.storage().lose(CHILD);
    second.restart();
    federation.runFor(ofSeconds(1));
    domain.network().heal();
    federation.runFor(ofSeconds(20));

    assertThat(second.storage().shards()).contains(CHILD);
    assertThat(serves(second) || serves(third)).isFalse();
    reconnect.run();
  }

  private void beginSplit() {
    var _ = leader.domain().operator().halve(ShardMap.ROOT);
  }

  private static boolean serves(SimulatedNode node) {
    return node.shards().copy(CHILD) != null && copy(node, CHILD).logStatus().serving();
  }

  private Runnable deafen(SimulatedNode node, int shard) {
    return domain.network().unplug(Mesh.address(node.number(), shard), LOG_CHANNEL);
  }
}
