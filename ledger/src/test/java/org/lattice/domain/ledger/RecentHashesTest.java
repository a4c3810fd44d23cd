package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

final class RecentHashesTest {
  private static final String PAD = "a.test/pad";

  @Test
  void keepsTheHashesOfBlocksWithFewButLargeEntries() {
    ScriptedHistory history =
        new ScriptedHistory(PAD, new TestFederation(1)::keyring, () -> 1)
            .create("ann@a.test", ">", List.of());
    for (int i = 0; i < 30; i++) {
      history.type("ann@a.test", "x".repeat(1000));
    }
    RecentHashes hashes = new RecentHashes();
    hashes.add(history.segment(1, 11), RecentHashes.MOST_BYTES);
    hashes.add(history.segment(21, 31), RecentHashes.MOST_BYTES);

    for (long version = 0; version <= 31; version++) {
      boolean kept = (version >= 1 && version < 11) || (version >= 21 && version < 31);
      assertThat(hashes.find(PAD, version)).isEqualTo(kept ? history.hashAt(version) : null);
    }
    assertThat(hashes.find("a.test/pae", 25)).isNull();
  }
}
