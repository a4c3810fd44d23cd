package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.lattice.domain.ledger.Epochs;
import org.lattice.platform.simulated.SimulatedStorage;

/** Two restores of one file have one origin and era. Only the domain's epoch tells them apart. */
class SecondRestoreTest {
  private final Federation federation = Federation.of(1, "a.test");
  private final SimulatedDomain domain = federation.domain("a.test");

  @Test
  void aDiskFromTheFirstTakesNoPartInTheSecondAndIsKept() {
    var backup = domain.backUp(domain.leader());
    federation.await("the backup is taken", backup::isDone);
    SimulatedNode node = domain.nodes().getLast();
    restore(backup.join());
    SimulatedStorage abandoned = node.storage().copy();
    restore(backup.join());

    long second = Epochs.setup(node.storage().store());

    node.restart(abandoned);
    federation.await("it serves", node::isServing);

    assertThat(Epochs.setup(node.storage().store())).isEqualTo(second);
    assertThat(node.storage().leftBehind()).hasSize(1);
  }

  private void restore(ByteString backup) {
    domain.restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(10));
    federation.account("alice@a.test");
    federation.runFor(ofSeconds(1));
  }
}
