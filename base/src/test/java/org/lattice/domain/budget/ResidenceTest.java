package org.lattice.domain.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;

import org.junit.jupiter.api.Test;

class ResidenceTest {
  private static final int ROOM = 100 << 20;
  private static final int HUGE = 3 * ROOM;

  private final Residence residence = new Residence(ROOM);
  private final Residence.Place first = place();
  private final Residence.Place second = place();
  private long now;

  @Test
  void aSecondHugeDocumentComesOnlyOnceTheFirstHasLeft() {
    assertThat(enters(first, HUGE)).isTrue();
    now += 500 * MILLI;

    assertThat(enters(second, HUGE)).isFalse();
    assertThat(first.isDisplaced()).isTrue();
    assertThat(enters(second, HUGE)).isFalse();

    residence.leave(first);
    assertThat(enters(place(), HUGE)).as("one that came later").isFalse();
    assertThat(enters(second, HUGE)).isTrue();
  }

  @Test
  void oneThatIsInUseHasItsTurnAndLightOnesPassMeanwhile() {
    assertThat(enters(first, HUGE)).isTrue();
    assertThat(enters(second, HUGE)).isFalse();
    assertThat(enters(place(), ROOM / 20)).isTrue();

    while (!first.isDisplaced() && now < 10_000 * MILLI) {
      now += 100 * MILLI;
      first.use(now);
      assertThat(enters(second, HUGE)).isFalse();
    }

    assertThat(now).isEqualTo(3000 * MILLI);
  }

  @Test
  void theLogWaitsForNoTurnAndNoLine() {
    Residence.Place log = place();
    assertThat(enters(first, HUGE)).isTrue();
    assertThat(enters(second, HUGE)).isFalse();

    assertThat(residence.tryEnter(log, HUGE, true, now)).isFalse();
    assertThat(first.isDisplaced()).isTrue();

    residence.leave(first);
    assertThat(enters(second, HUGE)).isFalse();
    assertThat(residence.tryEnter(log, HUGE, true, now)).isTrue();
  }

  @Test
  void oneThatStopsAskingHoldsUpNobody() {
    Residence.Place third = place();
    assertThat(enters(first, HUGE)).isTrue();
    assertThat(enters(second, HUGE)).isFalse();
    residence.leave(first);
    assertThat(enters(third, HUGE)).isFalse();

    now += 1000 * MILLI;

    assertThat(enters(third, HUGE)).isTrue();
  }

  @Test
  void ofTwoThatOutgrowTheRoomOneMustLeave() {
    residence.hold(first, ROOM / 2, now);
    residence.hold(second, ROOM, now);
    assertThat(second.isDisplaced()).isFalse();

    residence.hold(first, ROOM - 1, now);

    assertThat(first.isDisplaced()).isFalse();
    assertThat(second.isDisplaced()).isTrue();
  }

  private Residence.Place place() {
    return residence.place(() -> {});
  }

  private boolean enters(Residence.Place place, long bytes) {
    return residence.tryEnter(place, bytes, false, now);
  }
}
