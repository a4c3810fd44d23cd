package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Op;
import org.lattice.domain.ledger.ConversationCopy;

/** Only what could not be applied again makes a node store a copy at once. */
class LaggingStoreTest extends CallStory {
  @Test
  void typingIsStoredLateAndARemovalAtOnce() {
    federation.runFor(ofMinutes(2));

    assertThat(answer(post(BOB, "key", "Hello"))).isEqualTo("ok");
    federation.runFor(ofSeconds(1));
    assertThat(copies()).allMatch(copy -> copy.version() == 2 && copy.firstDirtyIndex() > 0);

    save(new Op.RemoveParticipant(BOB));
    save(new Op.RemoveParticipant(ANN));
    federation.runFor(ofSeconds(3));
    assertThat(copies()).allMatch(copy -> copy.version() > 2 && copy.firstDirtyIndex() == 0);
  }

  private List<ConversationCopy> copies() {
    return federation.domains().stream()
        .flatMap(domain -> domain.nodes().stream())
        .map(node -> ShardStory.services(node, 0).ledger().conversation(PAD))
        .toList();
  }
}
