package org.lattice.load.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.plan.Plan;
import org.lattice.load.scenario.Overrides;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.scenario.ScenarioReader;

final class SeatingTest {
  private static final Scenario SCENARIO =
      ScenarioReader.read(
          """
          {"about": "", "seed": 1, "warmup_s": 1, "settle_s": 1,
           "domains": {"count": 2, "nodes": 3, "accounts": 1200, "skew": 0},
           "relay": {"delay_ms": [1, 1], "jitter_ms": 0, "loss": 0, "duplicate": 0, "mbit_s": 100},
           "conversations": [{"name": "all", "count": 50, "servers": [1, 2]}],
           "clients": [{"name": "readers", "count": 600, "in": "all"}],
           "phases": [{"name": "only", "seconds": 1}]}
          """,
          Overrides.NONE);

  private static final List<ClientPlan> CLIENTS = new Plan(SCENARIO).clients();

  @Test
  void aClientIsPlayedBesideItsFirstNodeIfAWorkerIsThere() {
    List<List<ClientPlan>> played =
        played("node a\nnode b\nnode c 4\nrelay d\nload a\nload b 2\nload d");

    assertThat(played.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(CLIENTS);
    assertThat(played.getFirst()).containsAll(startingAt(0));
    List<ClientPlan> atB = startingAt(1);
    for (int worker : List.of(1, 2)) {
      assertThat(played.get(worker))
          .filteredOn(atB::contains)
          .hasSizeBetween(atB.size() / 2, (atB.size() + 1) / 2);
    }
    assertThat(played.getLast()).isNotEmpty().doesNotContainAnyElementsOf(atB);
  }

  @Test
  void workersWithMachinesOfTheirOwnGetEqualShares() {
    assertThat(played("node a 6\nrelay b\nload c 2\nload d"))
        .allSatisfy(share -> assertThat(share).hasSize(200));
  }

  private static List<ClientPlan> startingAt(int node) {
    return CLIENTS.stream().filter(one -> one.domain() == 0 && one.account() % 3 == node).toList();
  }

  private static List<List<ClientPlan>> played(String lines) {
    Inventory inventory = Inventory.parse(lines.lines().toList(), SCENARIO.domains(), 1);
    return IntStream.range(0, inventory.workers().size())
        .mapToObj(worker -> Seating.playedBy(worker, CLIENTS, inventory, SCENARIO))
        .toList();
  }
}
