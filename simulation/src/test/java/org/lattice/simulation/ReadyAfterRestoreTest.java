package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.lattice.domain.admin.Restore;
import org.lattice.domain.restore.Withdrawals;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.replication.Backup;

class ReadyAfterRestoreTest {
  private final Federation federation = Federation.of(1, "a.test");

  @Test
  void aNodeAdmitsClientsFromTheMomentThatItSaysItServes() throws IOException {
    SimulatedDomain domain = federation.domain("a.test");
    federation.enrol("alice@a.test");
    ByteString backup = domain.call(_ -> domain.backUp(domain.leader()));
    domain.nodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : domain.nodes()) {
      SimulatedStorage disk = new SimulatedStorage(federation.scheduler());
      Backup.restore(
          backup.newInput(),
          disk.mount(federation.scheduler().newProcess("restore")),
          store -> {
            Restore.prepare(store);
            Withdrawals.await(store);
          });
      node.restart(disk);
    }

    SimulatedNode node = domain.nodes().getFirst();
    federation.await("it serves", node::isServing);
    RawClient client = new RawClient(federation, "alice@a.test", node);
    federation.runFor(Duration.ofSeconds(1));

    assertThat(client.received(ServerMessage::hasGoodbye)).isEmpty();
    assertThat(client.received(ServerMessage::hasWelcome)).hasSize(1);
  }
}
