package org.lattice.simulation.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.replication.Backup;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;

class BackupMomentTest {
  private static final String ALICE = "alice@a.test";

  private final Federation federation = Federation.of(1, "a.test");
  private final SimulatedDomain host = federation.domain("a.test");

  @Test
  void aBackupThatHoldsAnEditHoldsThoseBeforeIt() throws IOException {
    var alice = federation.user(ALICE);
    OpenConversation first = alice.create("first", ">", List.of());
    OpenConversation second = alice.create("second", ">", List.of());
    host.call(domain -> domain.operator().flush());
    save(first, "x");
    // So much is written to the store at once.
    save(second, "y".repeat(200_000));

    host.leader().domain().operator().flushRest();
    ByteString.Output file = ByteString.newOutput();
    try (Backup backup = host.leader().replica().backup()) {
      backup.writeTo(file);
    }
    alice.client().disconnect();
    host.restore(file.toByteString(), 3);

    var reader = federation.user(ALICE);
    assertThat(reader.open(second.id()).version()).isEqualTo(second.version());
    assertThat(reader.open(first.id()).version()).isEqualTo(first.version());
  }

  private void save(OpenConversation conversation, String text) {
    type(conversation, text);
    federation.await("it is saved", () -> conversation.saveState() == SaveState.SAVED);
  }
}
