package org.lattice.domain.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import org.junit.jupiter.api.Test;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.NodeReport;

final class IntakeTest {
  private final Intake intake = new Intake(0);
  private long nanos;

  @Test
  void aSiblingThatKeepsUpSoonTakesAllThatShouldMove() {
    assertThat(movedInASecond(0)).isLessThan(40);
    for (int second = 0; second < 3; second++) {
      var _ = movedInASecond(0);
    }
    assertThat(movedInASecond(0)).isEqualTo(350);
  }

  @Test
  void oneThatLoadsSlowlyNeverHasMoreThanAFewSecondsOfDocuments() {
    double unloaded = 0;
    double moved = 0;
    for (int second = 0; second < 120; second++) {
      double now = movedInASecond((int) unloaded);
      moved += now;
      unloaded = Math.max(0, unloaded + 2 * now - 50);
      assertThat(unloaded).isLessThan(150);
    }
    assertThat(moved).isGreaterThan(120 * 15);
  }

  @Test
  void aRobbedLeaderRestsEvenIfItLooksWellOnceItIsIdle() {
    intake.heard(report(0, false), true, 0);
    assertThat(intake.isResting(0)).isFalse();

    intake.heard(report(0, true), true, 0);
    intake.heard(report(0, false), false, SECOND);

    assertThat(intake.isResting(59 * SECOND)).isTrue();
    assertThat(intake.isResting(61 * SECOND)).isFalse();
  }

  private double movedInASecond(int unloaded) {
    intake.heard(report(unloaded, false), false, nanos);
    double moved = 0;
    for (int tick = 0; tick < 20; tick++) {
      nanos += 50 * MILLI;
      moved += intake.pace(350, nanos) / 20;
    }
    return moved;
  }

  private static NodeReport report(int unloaded, boolean leading) {
    var copy = CopyReport.newBuilder().setUnloaded(unloaded).setLeading(leading);
    return NodeReport.newBuilder().addCopies(copy).build();
  }
}
