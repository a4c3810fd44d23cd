package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASED;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASING;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.admin.Records;

/** When scrubs begin, and that they end. */
class ScrubPaceTest extends ErasureStory {
  @Test
  void aScrubEndsThoughMoreKeepBeingOrdered() {
    var _ = await(erasure(ALICE).erase());

    for (int i = 0; i < 40 && listed().get(A) != ERASED; i++) {
      var _ = operate(A, Records::scrub);
      federation.runFor(ofSeconds(1));
    }

    assertThat(listed()).containsEntry(A, ERASED);
    assertThat(traces(A)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1500, 4000})
  void aStallDoesNotLengthenTheRest(int millis) {
    Runnable cure = nodeOf(ALICE).process().starve(Duration.ofNanos(100_000), ofMillis(millis));
    var _ = operate(A, Records::scrub);
    federation.runFor(ofSeconds(60));
    cure.run();
    federation.runFor(ofSeconds(30));
    assertThat(operate(A, Records::scrubs).finished()).isOne();

    var _ = await(erasure(ALICE).erase());

    federation.runFor(ofMinutes(3));
    assertThat(listed()).containsEntry(A, ERASED);
  }

  /** The root's store is small in a domain that has split, and says nothing of the others. */
  @Test
  void theRestGoesByTheCopyThatTookLongest() {
    SimulatedDomain domain = federation.domain(A);
    SimulatedNode slow = domain.nodes().get((domain.leader().number() + 1) % SimulatedDomain.NODES);
    Runnable cure = slow.process().starve(Duration.ofNanos(100_000), ofMillis(400));
    var _ = operate(A, Records::scrub);
    federation.runFor(ofSeconds(10));
    cure.run();
    federation.runFor(ofSeconds(30));
    assertThat(operate(A, Records::scrubs).finished()).isOne();

    var _ = await(erasure(ALICE).erase());

    federation.runFor(ofMinutes(1));
    assertThat(listed()).containsEntry(A, ERASING);
    federation.runFor(ofMinutes(10));
    assertThat(listed()).containsEntry(A, ERASED);
  }
}
