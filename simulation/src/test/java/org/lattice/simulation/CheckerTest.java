package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.platform.StorageException;
import org.lattice.protocol.Segment;

/** The checker's own view of what the nodes have applied. */
class CheckerTest extends Story {
  private long failedAtVersion;
  private long knownByThen;

  @Test
  void itKnowsAVersionThatANodeAppliedJustBeforeItsStoreFailed() {
    Ledger.Listener failing =
        new Ledger.Listener() {
          @Override
          public void appended(ConversationCopy copy, Segment segment) {
            if (failedAtVersion == 0) {
              failedAtVersion = segment.end();
              knownByThen = checker.history(PAD).head();
              throw StorageException.unavailable("the disk fails once", null);
            }
          }
        };
    federation.observe(
        new Observer() {
          @Override
          public void opened(SimulatedNode node, Ledger ledger) {
            ledger.listen(failing);
            checker.opened(node, ledger);
          }
        });

    federation.user(ALICE, 0, checker.client(ALICE)).create("pad", ">", List.of());
    federation.await("a store fails", () -> failedAtVersion > 0);

    assertThat(knownByThen).isEqualTo(failedAtVersion);
  }
}
