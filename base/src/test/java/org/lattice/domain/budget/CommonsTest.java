package org.lattice.domain.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.platform.simulated.Scheduler;

class CommonsTest {
  private static final Budget.Part PART = new Budget.Part(1600, 400);

  private final Scheduler scheduler = new Scheduler(1);
  private final Commons commons = new Commons();
  private final List<ScopedLoop> loops =
      Stream.of("a", "b", "c", "d").map(scheduler::newProcess).map(ScopedLoop::new).toList();
  private final List<Pool> pools =
      loops.stream().map(loop -> new Pool(loop, commons, PART, "tests")).toList();
  private final List<Commons.Stake> stakes =
      loops.stream().map(loop -> commons.join("stakes", PART.totalBytes(), loop)).toList();
  private int owners;

  @Test
  void theFirstShardBorrowsHalfAndEveryOtherStillHasItsOwnPart() {
    assertThat(stakes).map(CommonsTest::takeAll).containsExactly(1000L, 200L, 200L, 200L);
  }

  @Test
  void shardsThatCloseLeaveEverythingToTheLast() {
    pools.forEach(this::fill);

    loops.subList(0, 3).forEach(ScopedLoop::close);

    assertThat(fill(pools.getLast())).isEqualTo(PART.totalBytes());
  }

  @Test
  void whatOneShardGivesBackAnotherMayBorrow() {
    stakes.getFirst().holds(1000);
    stakes.getFirst().holds(300);

    assertThat(takeAll(stakes.getLast())).isEqualTo(900);
  }

  @Test
  void whatOnePoolGivesBackAnotherMayTake() {
    List<Pool.Claim> claims =
        Stream.generate(() -> pools.getFirst().claim("owner" + owners++, _ -> {}))
            .limit(100)
            .toList();
    claims.forEach(claim -> claim.set(10));
    claims.subList(0, 70).forEach(claim -> claim.set(0));

    assertThat(fill(pools.getLast())).isEqualTo(1300);
  }

  @Test
  void aFullPoolLeavesEveryOtherShardItsOwnPart() {
    assertThat(pools).map(this::fill).containsExactly(1600L, 200L, 200L, 200L);
  }

  @Test
  void oneWhoNeverGivesWayDoesNotLetOthersInWithoutEnd() {
    pools.getFirst().claim("ann", _ -> {}).set(300);

    assertThat(fill(pools.getLast())).isLessThan(2 * PART.totalBytes());
  }

  @Test
  void onlyOneShardAtATimeHoldsSomethingLargerThanTheWhole() {
    assertThat(pools)
        .map(pool -> pool.claim("ann", _ -> {}).tryAdd(2000))
        .containsExactly(true, false, false, false);
  }

  @Test
  void whatGrowsByItselfIsShedOnceOthersHaveBorrowedTheRoom() {
    fill(pools.getFirst());
    List<String> reasons = new ArrayList<>();

    pools.getLast().claim("ann", reasons::add).set(300);
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(reasons).containsExactly("this node's memory for tests is full");
  }

  @Test
  void anAccountHasOneShareInAllShardsTogether() {
    Pool.Claim first = pools.getFirst().claim("ann", _ -> {});
    first.set(200);
    pools.get(1).claim("ann", _ -> {}).set(200);

    assertThat(pools.getLast().refusal("ann", 10)).contains("over your share");
    assertThat(pools.getLast().refusal("ben", 10)).isNull();
    first.set(190);
    assertThat(pools.getLast().refusal("ann", 10)).isNull();
    assertThat(pools.getLast().refusal("ann", 200)).contains("over your share");
    loops.get(1).close();
    assertThat(pools.getLast().refusal("ann", 200)).isNull();
  }

  @Test
  void pastesIntoOneShardCountAtTheOthers() {
    List<Pace> paces =
        List.of(commons.paceOf("ann", 0), commons.paceOf("ann", 0), commons.paceOf("ben", 0));

    assertThat(paces)
        .map(pace -> pace.take(40 << 20, 40 << 20, 0))
        .containsExactly(true, false, true);
  }

  private static long takeAll(Commons.Stake stake) {
    long most = stake.mostBytes();
    stake.holds(most);
    return most;
  }

  private long fill(Pool pool) {
    while (pool.claim("owner" + owners, _ -> {}).tryAdd(10)) {
      owners++;
    }
    return pool.bytes();
  }
}
