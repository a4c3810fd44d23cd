package org.lattice.load.progress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.lattice.load.Scenarios;
import org.lattice.load.scenario.Fault;
import org.lattice.load.scenario.Scenario;

final class ScriptTest {
  private static final Scenario SCENARIO =
      Scenarios.parse(
          Scenarios.SMALL
              .replaceAll("\"(seconds|warmup_s)\": \\d", "\"$1\": 0")
              .replace("\"do\": \"link_down\"", "\"do\": \"kill\", \"node\": \"leader\"")
              .replace(
                  "\"back\", \"seconds\": 0", "\"back\", \"seconds\": 900, \"catch_up\": true"));

  private final Board board =
      new Board(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), "run", Set.of("a", "b"));

  ScriptTest() throws IOException {}

  @AfterEach
  void closeBoard() throws IOException {
    board.close();
  }

  private static class Actor implements Part {
    final String name;
    final List<Map<String, Long>> heard = new ArrayList<>();

    Actor(String name) {
      this.name = name;
    }

    @Override
    public void perform(Step step) throws IOException, InterruptedException {}

    @Override
    public void begin(int phase) {}

    @Override
    public Map<String, Long> observe(Fault.Hit fault) {
      return Map.of(name, 1L);
    }

    @Override
    public void apply(Fault fault, Map<String, Long> observed) {
      heard.add(observed);
    }
  }

  @Test
  void partsAgreeOnTheTimelineAndOnWhatEachObserved() throws Exception {
    var a = new Actor("a");
    Future<List<Long>> first = play("run", a);
    Future<List<Long>> second = play("run", new Actor("b"));

    assertThat(first.get()).isSorted().doesNotContain(Timeline.UNKNOWN).isEqualTo(second.get());
    assertThat(a.heard).containsExactly(Map.of("a", 1L, "b", 1L), Map.of());
  }

  @Test
  void onePartsFailureStopsABusyPartWithItsReason() {
    Future<List<Long>> busy =
        play(
            "run",
            new Actor("a") {
              @Override
              public void perform(Step step) throws InterruptedException {
                new CountDownLatch(1).await();
              }
            });
    var _ =
        play(
            "run",
            new Actor("b") {
              @Override
              public void perform(Step step) throws IOException {
                throw new IOException("the disk is full");
              }
            });

    assertThatThrownBy(busy::get).hasMessageEndingWith("b: the disk is full");
  }

  @Test
  void aPartOfAnotherRunIsTurnedAway() {
    assertThatThrownBy(play("other", new Actor("a"))::get).hasMessageContaining("another run");
  }

  @Test
  void aPartThatIsTurnedAwayLearnsWhyHoweverLateItSpeaks() throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), board.port());
    try (var progress = Progress.join(address, "other", "a", Duration.ofMillis(1))) {
      assertThat(progress.failure().get()).contains("another run");
      Thread.sleep(50); // Its clock's questions go on meanwhile.
      assertThatThrownBy(() -> progress.reach("start", Map.of()))
          .hasMessageContaining("another run");
    }
  }

  private Future<List<Long>> play(String run, Actor actor) {
    var task =
        new FutureTask<>(
            () -> {
              var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), board.port());
              var timeline = new Timeline(SCENARIO.phases().size());
              try (var progress = Progress.join(address, run, actor.name, Duration.ofMillis(50))) {
                new Script(SCENARIO, progress, timeline, _ -> {}).play(actor);
              }
              return IntStream.rangeClosed(0, timeline.phases())
                  .mapToObj(timeline::beginMicros)
                  .toList();
            });
    Thread.startVirtualThread(task);
    return task;
  }
}
