package org.lattice.domain.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;

class PoolTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final Pool pool =
      new Pool(scheduler.newProcess("node")::execute, new Budget.Part(1000, 400), "tests");
  private final Map<String, Pool.Claim> claims = new HashMap<>();
  private final List<String> shed = new ArrayList<>();

  @Test
  void anOwnerPastItsShareLosesItsLargestAndNobodyElseLosesAnything() {
    hold("bob", "bob's", 300);
    hold("ann", "small", 10);
    hold("ann", "large", 240);
    hold("ann", "medium", 200);
    assertThat(shed).isEmpty();
    assertThat(pool.refusal("ann", 1)).contains("your share");
    assertThat(pool.refusal("bob", 100)).isNull();

    hold("ann", "last", 200);
    assertThat(shed)
        .containsExactly("large: you are over your share of this node's memory for tests");
  }

  @Test
  void aFullPoolMakesRoomForOneWithLittleAtTheCostOfTheOneWithMost() {
    hold("ann", "ann's", 390);
    hold("bob", "bob's", 300);
    hold("cat", "cat's", 300);
    assertThat(pool.refusal("dan", 300)).contains("is full");
    assertThat(pool.refusal("dan", 50)).isNull();

    hold("dan", "dan's", 50);
    assertThat(shed).containsExactly("ann's: this node's memory for tests is full");
    assertThat(pool.bytes()).isEqualTo(650);
  }

  @Test
  void oneThingLargerThanThePoolFitsButNotWithoutEnd() {
    assertThat(pool.refusal("ann", 1500)).isNull();
    hold("ann", "huge", 1500);
    assertThat(shed).isEmpty();

    Objects.requireNonNull(claims.get("huge")).set(2001);
    scheduler.runFor(Duration.ofMillis(1));
    assertThat(pool.bytes()).isZero();
  }

  @Test
  void oneThingLargerThanThePoolFitsBesideWhatOthersHold() {
    hold("bob", "bob's", 10);
    assertThat(pool.refusal("ann", 1500)).isNull();
    hold("ann", "huge", 1500);
    assertThat(pool.refusal("cat", 400)).isNull();
    hold("cat", "cat's", 400);
    assertThat(shed).isEmpty();

    assertThat(pool.refusal("dan", 1500)).as("a second").contains("is full");
    hold("dan", "dan's", 200);
    assertThat(shed).containsExactly("huge: this node's memory for tests is full");
  }

  private void hold(String owner, String name, long bytes) {
    Pool.Claim claim =
        pool.claim(
            owner,
            reason -> {
              shed.add(name + ": " + reason);
              Objects.requireNonNull(claims.get(name)).set(0);
            });
    claims.put(name, claim);
    claim.set(bytes);
    scheduler.runFor(Duration.ofMillis(1));
  }
}
