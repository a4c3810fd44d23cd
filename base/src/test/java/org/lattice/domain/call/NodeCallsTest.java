package org.lattice.domain.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.lattice.domain.proto.CallProto.Formats;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.Scheduler;

class NodeCallsTest {
  private static final Method<Formats, Formats> NEXT =
      new Method<>(Kind.FORMATS, Formats.parser(), Formats.parser());

  private final Scheduler scheduler = new Scheduler(1);
  private final Loop loop = scheduler.newProcess("both");
  private final List<NodeCalls> nodes = List.of(node(0), node(1));
  private long delayNanos = MILLI;
  private int toLose;
  private int sent;
  private int chosen = NodeCalls.NOBODY;

  @Test
  void aLostQuestionIsRepeatedAndAnAnsweredOneIsNot() {
    serveAt(1);
    toLose = 2;
    var answer = call(() -> 1);
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(answer).isCompletedWithValue(number(8));
    assertThat(sent).isEqualTo(4);
  }

  @Test
  void anAnswerThatIsSlowerThanTheRepeatsCounts() {
    serveAt(1);
    delayNanos = 3 * SECOND;
    var answer = call(() -> 1);
    scheduler.runFor(Duration.ofMillis(6001));

    assertThat(answer).isCompletedWithValue(number(8));
  }

  @Test
  void aNodeAnswersItselfAtOnce() {
    serveAt(0);

    assertThat(call(() -> 0)).isCompletedWithValue(number(8));
    assertThat(sent).isZero();
  }

  @Test
  void aKindThatNobodyServesFailsInTime() {
    var answer = call(() -> 1);
    scheduler.runFor(Duration.ofSeconds(11));

    assertThat(answer.exceptionNow()).isInstanceOf(UnavailableException.class);
  }

  @Test
  void aQuestionGoesToWhoeverIsChosenByThen() {
    serveAt(1);
    var answer = call(() -> chosen);
    chosen = 1;
    nodes.getFirst().repeatAll();
    scheduler.runFor(Duration.ofMillis(3));

    assertThat(answer).isCompletedWithValue(number(8));
  }

  @Test
  void severalAnswersArePassedOnWhileTheyAreWanted() {
    nodes
        .getLast()
        .serve(NEXT, (_, answers) -> List.of(1, 2, 3).forEach(n -> answers.accept(number(n))));
    List<Formats> heard = new ArrayList<>();
    nodes.getFirst().ask(() -> 1, NEXT, number(0), () -> heard.size() < 2, heard::add);
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(heard).containsExactly(number(1), number(2));
  }

  private CompletableFuture<Formats> call(IntSupplier whom) {
    return nodes.getFirst().call(whom, NEXT, number(7), 10 * SECOND);
  }

  private void serveAt(int node) {
    nodes.get(node).serve(NEXT, (asked, answers) -> answers.accept(number(asked.getNewest() + 1)));
  }

  private NodeCalls node(int self) {
    return new NodeCalls(
        loop,
        self,
        (node, call) -> {
          sent++;
          if (toLose-- <= 0) {
            loop.schedule(delayNanos, () -> nodes.get(node).receive(self, call));
          }
        });
  }

  private static Formats number(int value) {
    return Formats.newBuilder().setNewest(value).build();
  }
}
