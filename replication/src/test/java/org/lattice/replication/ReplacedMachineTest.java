package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower's machine hangs and is replaced. It wakes while its successor is not heard. */
class ReplacedMachineTest {
  private final SimulatedDomain domain = new SimulatedDomain(1, 3);
  private final int leader;
  private final int replaced;
  private final int other;
  private final SimulatedDomain.Node old;
  private final Runnable reconnect;

  ReplacedMachineTest() {
    domain.commitEverywhere(25);
    leader = domain.awaitLeader();
    replaced = (leader + 1) % 3;
    other = (leader + 2) % 3;
    old = domain.node(replaced);
    old.process().pause();
    reconnect = domain.network.unplug(replaced, 0);
    domain.bootBeside(replaced, domain.emptyDisk());
    domain.commitEverywhere(1);
  }

  private void wakeTheOldMachine() {
    domain.losePower(replaced);
    reconnect.run();
    domain.nodes.set(replaced, old);
    old.process().resume();
  }

  private void awaitItsGivingWay() {
    domain.await("it gives way", () -> domain.state(replaced).startsWith("another machine runs"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesNotVoteWithoutWhatItsSuccessorHeld(boolean siblingHasRestarted) {
    if (siblingHasRestarted) {
      domain.reboot(other);
      domain.commitEverywhere(0);
    }
    domain.network.isolate(other);
    domain.commit(5, 100);

    domain.node(leader).process().pause();
    domain.network.heal();
    domain.network.isolate(leader);
    wakeTheOldMachine();
    awaitItsGivingWay();
    domain.runFor(10_000);
    assertThat(domain.leader()).isEmpty();

    domain.network.heal();
    domain.node(leader).process().resume();
    domain.runFor(3000);
    domain.commitEverywhere(1);
    assertThat(domain.history.size()).isEqualTo(32);
  }

  /** Else the leader could commit with one machine while the sibling elects the other. */
  @Test
  void aSiblingThatStartsAndHearsOnlyItAsksTheLeader() {
    domain.kill(other);
    domain.network.cut(leader, replaced);
    domain.network.cut(replaced, leader);
    wakeTheOldMachine();
    domain.network.clog(leader, other, Duration.ofSeconds(1));
    domain.reboot(other);

    awaitItsGivingWay();

    domain.network.heal();
    domain.commitEverywhere(1);
    assertThat(domain.history.size()).isEqualTo(27);
  }
}
