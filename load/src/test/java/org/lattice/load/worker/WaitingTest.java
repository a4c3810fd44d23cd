package org.lattice.load.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WaitingTest {
  private final Problems problems = new Problems();
  private final AtomicLong left = new AtomicLong(3);

  @Test
  void aFillGoesOnAfterAMissedDeadline() throws InterruptedException {
    problems.beginMeasuring();
    problems.problem("late");
    fill();
    assertThat(left).hasValue(0);
    assertThat(problems.problems()).containsExactly("late");
  }

  @Test
  void aRefusedFillerEndsTheRunHoweverManyProblemsCameFirst() {
    problems.beginMeasuring();
    for (int i = 0; i < 20; i++) {
      problems.problem("late");
    }
    problems.fatal("refused");
    assertThatThrownBy(this::fill).hasMessage("refused");
  }

  @Test
  void anyProblemEndsTheSetUp() {
    problems.problem("shut out");
    assertThatThrownBy(this::fill).hasMessage("shut out");
  }

  private void fill() throws InterruptedException {
    Waiting.untilNone("deltas to fill", left::decrementAndGet, problems);
  }
}
