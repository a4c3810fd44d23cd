package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.domain.program.Reads;
import org.lattice.protocol.Version;

class ChangesPageTest extends CallStory {
  @Test
  void aPageOfLargeEntriesEndsEarlyAndTheNextGoesOn() {
    for (int i = 0; i < 6; i++) {
      await(post(ALICE, "paste " + i, "x".repeat(100_000)));
    }

    Reads.Changes first = await(reads(ALICE).changes(PAD, 1, 1000));
    Reads.Changes second = await(reads(ALICE).changes(PAD, 4, 1000));

    assertThat(first.head()).isEqualTo(7);
    assertThat(first.versions()).extracting(Version::number).containsExactly(2L, 3L, 4L);
    assertThat(second.versions()).extracting(Version::number).containsExactly(5L, 6L, 7L);
  }
}
