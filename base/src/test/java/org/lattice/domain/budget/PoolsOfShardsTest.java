package org.lattice.domain.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.Scheduler;

/** Ten shards of one node. */
class PoolsOfShardsTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final Loop loop = scheduler.newProcess("node");
  private final Commons commons = new Commons();
  private final List<Pool> pools =
      Stream.generate(() -> new Pool(loop, commons, new Budget.Part(1000, 500), "tests"))
          .limit(10)
          .toList();
  private final List<String> shed = new ArrayList<>();

  @Test
  void oneAccountsShareInOneShardLeavesAnotherItsShareInAnother() {
    hold(0, "ann", 500);
    assertThat(pools.get(1).refusal("bob", 500)).isNull();
    hold(1, "bob", 500);
    assertThat(shed).isEmpty();
  }

  @Test
  void theLargestThingFitsBesideWhatOtherShardsHoldButOnlyOnce() {
    hold(0, "ann", 400);
    assertThat(pools.get(1).refusal("bob", 900)).isNull();
    hold(1, "bob", 900);
    assertThat(shed).isEmpty();
    assertThat(pools.get(2).refusal("cat", 900)).contains("is full");
  }

  @Test
  void whoeverHoldsMostGivesWayWhereItHoldsIt() {
    hold(0, "ann", 480);
    hold(3, "ann", 5);
    hold(1, "bob", 250);
    hold(2, "cat", 250);
    assertThat(pools.get(3).refusal("dan", 200)).isNull();
    hold(3, "dan", 200);
    assertThat(shed).containsExactly("ann in 0");
  }

  private void hold(int shard, String owner, long bytes) {
    List<Pool.Claim> own = new ArrayList<>();
    own.add(
        pools
            .get(shard)
            .claim(
                owner,
                _ -> {
                  shed.add(owner + " in " + shard);
                  own.getFirst().set(0);
                }));
    own.getFirst().set(bytes);
    scheduler.runFor(Duration.ofMillis(1));
  }
}
