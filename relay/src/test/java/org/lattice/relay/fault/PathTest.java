package org.lattice.relay.fault;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.within;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.relay.proto.ImpairmentSettings;

/** Each fault of scenarios/FORMAT.md, in simulated time. */
class PathTest {
  private static final int MANY = 100_000;
  private static final int MEMORY_BYTES = 64 << 20;

  private record Arrival(String from, String to, int number, double sentMs, double atMs) {
    double delayMs() {
      return atMs - sentMs;
    }
  }

  private final Scheduler scheduler = new Scheduler(1);
  private final Loop loop = scheduler.newProcess("relay");
  private final long startNanos = loop.nanos();
  private final Counters counters = new Counters();
  private final List<Arrival> arrivals = new ArrayList<>();
  private final Downlink downlink = new Downlink(loop, counters, MEMORY_BYTES, this::arrive);
  private final Uplink uplink = new Uplink(loop, counters, MEMORY_BYTES, downlink);
  private Faults faults = Faults.NONE;
  private int sent;

  private double nowMs() {
    return (loop.nanos() - startNanos) / 1e6;
  }

  private void arrive(Parcel parcel) {
    ByteBuffer frame = ByteBuffer.wrap(parcel.frame());
    arrivals.add(
        new Arrival(parcel.from(), parcel.to(), frame.getInt(), frame.getDouble(), nowMs()));
  }

  private void set(Faults next) {
    faults = next;
    downlink.setFaults(next);
    uplink.setFaults(next);
  }

  /** The links take 30 ms between a and b, 35 between a and c, and 40 between b and c. */
  private void impair(UnaryOperator<ImpairmentSettings.Builder> change) {
    LinkDelays delays = LinkDelays.of(List.of("a", "b", "c"), (a, b) -> 25 + 5 * (a + b));
    var settings =
        Impairment.NONE.encode().toBuilder()
            .addAllDomains(delays.domains())
            .addAllDelayMs(delays.millis());
    set(faults.impair(Impairment.decode(change.apply(settings).build())));
  }

  private Parcel send(String from, String to, int bytes) {
    byte[] frame = ByteBuffer.allocate(bytes).putInt(sent++).putDouble(nowMs()).array();
    Parcel parcel = new Parcel(from, to, frame);
    uplink.send(parcel);
    return parcel;
  }

  private void run(long millis) {
    scheduler.runFor(Duration.ofMillis(millis));
  }

  /** Does it {@link #MANY} times, ten to a millisecond, and lets everything arrive. */
  private void stream(Runnable step) {
    for (int i = 0; i < MANY; i++) {
      step.run();
      scheduler.runFor(Duration.ofNanos(100_000));
    }
    run(1000);
  }

  private double share(Predicate<Arrival> which) {
    return arrivals.stream().filter(which).count() / (double) MANY;
  }

  private Map<String, Long> dropped() {
    return counters.snapshot().getDroppedMap();
  }

  @Test
  void unimpairedFramesArriveInOrderWithinATickAndThenNothingRuns() {
    stream(() -> send("a", "b", 20));
    assertThat(arrivals).hasSize(MANY).extracting(Arrival::number).isSorted();
    assertThat(arrivals).allMatch(arrival -> arrival.delayMs() < 1.001);
    assertThat(arrivals.stream().map(Arrival::atMs).distinct().count()).isLessThan(MANY / 9);
    long events = scheduler.eventsRun();
    run(60_000);
    assertThat(scheduler.eventsRun()).isEqualTo(events);
  }

  @Test
  void eachLinkHasOneDelayBothWays() {
    impair(settings -> settings);
    for (String link : List.of("ab", "ba", "ac", "ca", "bc", "cb", "az")) {
      send(link.substring(0, 1), link.substring(1), 20);
      run(100);
    }
    assertThat(arrivals)
        .extracting(Arrival::delayMs)
        .containsExactly(30.0, 30.0, 35.0, 35.0, 40.0, 40.0, 0.0);
  }

  @Test
  void jitterIsUniformNeverEarlyAndLetsFramesOvertake() {
    impair(settings -> settings.setJitterMs(10));
    stream(() -> send("a", "b", 20));
    assertThat(arrivals).hasSize(MANY).allMatch(a -> a.delayMs() >= 30 && a.delayMs() < 41.001);
    for (int ms = 31; ms < 40; ms++) {
      int bin = ms;
      assertThat(share(a -> (int) a.delayMs() == bin)).isCloseTo(0.1, within(0.005));
    }
    List<Integer> order = arrivals.stream().map(Arrival::number).toList();
    assertThat(order.equals(order.stream().sorted().toList())).isFalse();
  }

  @Test
  void eachCopyIsLostIndependentlyAndCountsInFull() {
    impair(settings -> settings.setLoss(0.1));
    stream(() -> uplink.send(send("a", "b", 20)));
    assertThat(share(_ -> true)).isCloseTo(1.8, within(0.006));
    long heard = arrivals.stream().map(Arrival::number).distinct().count();
    assertThat(heard / (double) MANY).isCloseTo(0.99, within(0.0015));
    assertThat(counters.snapshot().getAcceptedBytes()).isEqualTo(2L * MANY * 20);
    assertThat(dropped()).containsOnly(entry("loss", 2L * MANY - arrivals.size()));
  }

  @Test
  void burstsLoseWholeSlotsSeparatelyInEachDirection() {
    impair(settings -> settings.setLoss(0.2).setLossBurstMs(2));
    scheduler.runFor(
        Duration.ofNanos(Math.floorMod(-loop.nanos(), 2_000_000))); // To a slot's start.
    stream(
        () -> {
          send("a", "b", 20);
          send("b", "a", 20);
        });
    Map<Integer, Long> forth = framesPerSlot("a");
    Map<Integer, Long> back = framesPerSlot("b");
    assertThat(forth.values()).containsOnly(20L);
    assertThat(forth.size() / 5000.0).isCloseTo(0.8, within(0.025));
    long both = forth.keySet().stream().filter(back::containsKey).count();
    assertThat(both / 5000.0).isCloseTo(0.64, within(0.03));
  }

  private Map<Integer, Long> framesPerSlot(String from) {
    return arrivals.stream()
        .filter(a -> a.from().equals(from))
        .collect(groupingBy(a -> a.number() / 40, counting()));
  }

  @Test
  void aDuplicateIsDelayedIndependently() {
    impair(settings -> settings.setDuplicate(0.1).setJitterMs(100));
    stream(() -> send("a", "b", 20));
    assertThat(share(_ -> true)).isCloseTo(1.1, within(0.004));
    double meanGapMs =
        arrivals.stream().collect(groupingBy(Arrival::number)).values().stream()
            .filter(copies -> copies.size() == 2)
            .collect(Collectors.averagingDouble(two -> two.get(1).atMs() - two.get(0).atMs()));
    assertThat(meanGapMs).isCloseTo(100 / 3.0, within(1.0));
    assertThat(counters.snapshot().getAcceptedFrames()).isEqualTo(MANY);
  }

  @Test
  void reorderingDelaysSomeFramesFurther() {
    impair(settings -> settings.setReorder(0.05).setReorderMs(50));
    stream(() -> send("a", "b", 20));
    assertThat(share(a -> a.delayMs() > 79.999 && a.delayMs() < 81.001))
        .isCloseTo(0.05, within(0.003));
    assertThat(share(a -> a.delayMs() < 31.001)).isCloseTo(0.95, within(0.003));
  }

  @Test
  void theSendingLimitIsSharedByAllReceiversAndDropsAfterTwoSeconds() {
    impair(settings -> settings.setMbitS(8)); // 100,000 bytes take 100 ms.
    for (int i = 0; i < 30; i++) {
      send("a", i % 2 == 0 ? "b" : "c", 100_000);
    }
    run(10_000);
    assertThat(arrivals).hasSize(21).extracting(Arrival::number).isSorted().endsWith(20);
    assertThat(arrivals.getFirst().atMs()).isEqualTo(100 + 30 + 100);
    assertThat(arrivals.getLast().atMs()).isEqualTo(2100 + 30 + 100);
    assertThat(dropped()).containsOnly(entry("send_limit", 9L));
  }

  @Test
  void theReceivingLimitIsSharedByAllSendersAndSparesOtherDomains() {
    impair(settings -> settings.setMbitS(8));
    for (int i = 0; i < 30; i++) {
      send("sender" + i, "a", 100_000);
    }
    run(500);
    send("a", "b", 1000);
    run(10_000);
    assertThat(arrivals.stream().filter(a -> a.to().equals("b")).map(Arrival::delayMs))
        .containsExactly(32.0);
    arrivals.removeIf(a -> a.to().equals("b"));
    assertThat(arrivals).hasSize(21).extracting(Arrival::number).isSorted().endsWith(20);
    assertThat(arrivals.getLast().atMs()).isEqualTo(100 + 2100);
    assertThat(dropped()).containsOnly(entry("receive_limit", 9L));
  }

  @Test
  void aLinkThatIsDownDropsBothWaysIncludingWhatWasOnItsWay() {
    impair(settings -> settings);
    send("a", "b", 20);
    set(faults.linkDown(List.of("a"), false));
    send("a", "b", 20);
    send("b", "a", 20);
    send("b", "c", 20);
    run(1000);
    set(faults.heal(List.of("a")));
    send("b", "a", 20);
    run(1000);
    assertThat(arrivals).extracting(Arrival::number).containsExactly(3, 4);
    assertThat(dropped()).containsOnly(entry("link_down", 3L));
  }

  @Test
  void heldTrafficIsSentInOrderOnceBothEndsHaveHealed() {
    impair(settings -> settings);
    set(faults.linkDown(List.of("a", "c"), true));
    send("a", "b", 20);
    send("a", "b", 20);
    send("b", "a", 20);
    send("a", "c", 20);
    run(60_000);
    assertThat(arrivals).isEmpty();
    set(faults.heal(List.of("a")));
    run(1000);
    assertThat(arrivals).extracting(Arrival::number).containsExactly(2, 0, 1);
    assertThat(arrivals.getLast().atMs()).isEqualTo(60_030);
    set(faults.heal(List.of("c")));
    run(1000);
    assertThat(arrivals).extracting(Arrival::number).containsExactly(2, 0, 1, 3);
    assertThat(counters.snapshot().getAcceptedFrames()).isEqualTo(4);
  }

  @Test
  void memoryIsBoundedAndHeldTrafficLeavesRoomForLiveTraffic() {
    set(faults.linkDown(List.of("a"), true));
    for (int i = 0; i < 100; i++) {
      send("b", "a", 1 << 20);
      run(1);
    }
    assertThat(dropped()).containsOnly(entry("memory_limit", 100L - 31));
    for (int i = 0; i < 100; i++) {
      send("b", "c", 1 << 20);
    }
    run(1000);
    assertThat(arrivals).hasSize(63);
  }

  @Test
  void settingsOutOfRangeAreNamed() {
    assertThatThrownBy(() -> impair(s -> s.setLoss(1.5))).hasMessageStartingWith("loss is 1.5");
    assertThatThrownBy(() -> impair(s -> s.setJitterMs(Double.NaN))).hasMessageContaining("jitter");
    assertThatThrownBy(() -> impair(s -> s.setMbitS(0))).hasMessageStartingWith("mbit_s");
    assertThatThrownBy(() -> impair(s -> s.addDelayMs(1))).hasMessage("3 links have 4 delays");
  }
}
