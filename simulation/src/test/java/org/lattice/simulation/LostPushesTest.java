package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.lattice.simulation.User.type;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;

/** A conversation's push is lost, and only another conversation's shows the hole. */
class LostPushesTest extends Story {
  private final User alice = federation.user(ALICE);
  private final OpenConversation quiet = alice.create("quiet", ">", List.of(BOB));
  private final OpenConversation busy = alice.create("busy", ">", List.of(BOB));
  private final OpenConversation read = offTheLeader().open(quiet.id());

  @BeforeEach
  void settle() {
    var _ = offTheLeader().open(busy.id());
    for (int i = 0; i < 150; i++) {
      type(busy, "y");
      federation.runFor(ofMillis(100));
    }
  }

  @Test
  void theHoleIsFilledInOneRoundTrip() {
    loseFrom(A, () -> type(quiet, "x"));
    type(busy, "y");

    // One way for the push that shows the hole, and a round trip. A pull would take another.
    awaitText(read, ">x", ofMillis(190));
  }

  /** Some of these outages take the pull. A backfill's would be repeated only after 2 s. */
  @ParameterizedTest
  @ValueSource(ints = {60, 100, 140, 180, 220})
  void aHoleTooLargeToFillIsPulledUrgently(int outageAfterMillis) {
    loseFrom(
        A,
        () -> {
          type(quiet, "x");
          type(busy, noise(50_000));
          federation.runFor(ofMillis(20));
          type(busy, noise(95_000));
        });
    type(busy, "y");
    federation.runFor(ofMillis(outageAfterMillis));
    loseFrom(B, () -> {});

    awaitText(read, ">x", ofSeconds(1));
  }

  private void loseFrom(String domain, Runnable meanwhile) {
    federation.relay().intercept(parcel -> !parcel.from().equals(domain));
    meanwhile.run();
    federation.runFor(ofMillis(40));
    federation.relay().intercept(_ -> true);
  }

  /** About this many bytes, even compressed. */
  private static String noise(int bytes) {
    int[] codePoints = new Random(bytes).ints(bytes / 2, 0x4e00, 0x9fff).toArray();
    return new String(codePoints, 0, codePoints.length);
  }

  private User offTheLeader() {
    federation.account(BOB);
    return federation.user(BOB, (federation.domain(B).leader().number() + 1) % 3, new Wire(BOB));
  }
}
