package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lattice.client.OpenConversation;

class LostPullsTest extends Story {
  private final User alice = federation.user(ALICE);
  private final User bob = onLeader(BOB, new Wire(BOB));

  static IntStream framesBeforeTheLoss() {
    return IntStream.rangeClosed(8, 24);
  }

  @ParameterizedTest
  @MethodSource("framesBeforeTheLoss")
  void aBurstOfLossWhileCatchingUpCostsOnlySeconds(int frames) {
    List<OpenConversation> written =
        IntStream.range(0, 100).mapToObj(i -> alice.create("c" + i, ">", List.of(BOB))).toList();
    List<OpenConversation> read = written.stream().map(pad -> bob.open(pad.id())).toList();
    OpenConversation other = bob.create("other", ">", List.of(ALICE));
    federation.linkDown(B);
    written.forEach(pad -> type(pad, "x"));
    federation.runFor(ofSeconds(5));
    var _ = startPad(BOB); // The host now lets go of the pushes that it kept.
    federation.runFor(ofSeconds(4));

    var sent = new AtomicInteger();
    federation
        .relay()
        .intercept(
            parcel ->
                !(parcel.from().equals(A) && parcel.to().equals(B))
                    || sent.incrementAndGet() <= frames);
    federation.heal(B);
    federation.await(
        "the loss begins, or comes too late",
        () -> sent.get() >= frames || read.stream().allMatch(pad -> pad.version() == 2));
    federation.runFor(ofMillis(2600));
    federation.relay().intercept(_ -> true);

    // Other traffic keeps the link up, so only the pulls' own timers can bring the rest.
    for (int i = 0; i < 80; i++) {
      type(other, "y");
      federation.runFor(ofMillis(100));
    }
    assertThat(read).allSatisfy(pad -> assertThat(text(pad)).isEqualTo(">x"));
  }
}
