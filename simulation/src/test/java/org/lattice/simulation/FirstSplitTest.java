package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.domain.service.Services;

class FirstSplitTest extends Story {
  @Test
  void theCallSucceedsAtANodeThatForksBeforeItHasWrittenTheMap() {
    federation.enrol(ALICE);
    converge();
    SimulatedDomain domain = federation.domain(A);
    SimulatedNode slow = domain.nodes().get((domain.leader().number() + 1) % 3);
    slow.storage().setLatency(ofMillis(100));

    var begun = slow.shards().root().domain().operator().halve(0);
    federation.await("it is answered", begun::isDone);

    assertThat(begun).isCompletedWithValue(true);
    assertThat(slow.shards().map().hasChanged()).isTrue();
    slow.storage().setLatency(ofMillis(1));
  }

  @Test
  void itBeginsThoughAnotherChangeOfTheMapComesFirst() {
    federation.enrol(ALICE);
    converge();
    SimulatedNode leader = federation.domain(A).leader();
    Services root = requireNonNull(leader.domain().services());

    var _ = root.changeMap((map, _) -> map);
    var begun = root.splitOff(0, 2);

    federation.await("it is answered", begun::isDone);
    assertThat(begun).isCompletedWithValue(true);
    federation.await("it is split", () -> leader.shards().map().shards().size() == 2);
  }

  @Test
  void ofTwoThatAreAskedForAtOnceOneBegins() {
    federation.enrol(ALICE);
    converge();
    Services root = requireNonNull(federation.domain(A).leader().domain().services());

    var first = root.splitOff(0, 2);
    var second = root.splitOff(0, 2);
    federation.runFor(ofSeconds(10));

    assertThat(first).isCompletedWithValue(true);
    assertThat(second.exceptionally(_ -> false)).isCompletedWithValue(false);
    assertThat(federation.domain(A).leader().shards().map().shards()).hasSize(2);
  }

  @Test
  void itEndsThoughTheLeaderForksWhileItWritesAnotherChangeOfTheMap() {
    federation.enrol(ALICE);
    converge();
    SimulatedDomain domain = federation.domain(A);
    SimulatedNode leader = domain.leader();
    Services root = requireNonNull(leader.domain().services());
    var _ = root.changeMap((map, _) -> map);
    federation.runFor(ofSeconds(3)); // So that no change follows by itself.
    domain.nodes().forEach(node -> node.storage().setSyncTime(ofMillis(100)));
    long before = root.ledger().appliedIndex();
    var _ = root.splitOff(0, 2);
    federation.await("it is applied", () -> root.ledger().appliedIndex() > before);
    federation.runFor(ofMillis(50));
    var _ = root.changeMap((map, _) -> map);
    federation.await("it is pending", () -> leader.shards().map().pending() != null);

    leader.storage().beside().setFull(true);
    domain.nodes().forEach(node -> node.storage().setSyncTime(ofMillis(0)));
    federation.runFor(ofMillis(500));
    leader.storage().beside().setFull(false);

    federation.await("it ends", ofSeconds(5), () -> leader.shards().map().pending() == null);
  }
}
