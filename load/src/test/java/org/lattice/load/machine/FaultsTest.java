package org.lattice.load.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lattice.load.scenario.Fault.Victim;

final class FaultsTest {
  @Test
  void theLeaderIsTheNodeThatLeadsInTheHighestTerm() {
    var terms = Map.of("d1-node0", 3L, "d1-node1", 0L, "d1-node2", 4L, "d2-node1", 9L);

    assertThat(victims(Victim.LEADER, terms)).containsExactly("d1-node2");
    assertThat(victims(Victim.FOLLOWER, terms)).containsExactly("d1-node0");
  }

  @Test
  void withoutALeaderItIsTheLowestRunningNode() {
    var terms = Map.of("d1-node2", 0L, "d1-node1", 0L);

    assertThat(victims(Victim.LEADER, terms)).containsExactly("d1-node1");
    assertThat(victims(Victim.FOLLOWER, terms)).containsExactly("d1-node2");
    assertThat(victims(Victim.ALL, terms)).hasSize(3);
  }

  private static List<String> victims(Victim victim, Map<String, Long> terms) {
    return Faults.victims(victim, 1, 3, terms);
  }
}
