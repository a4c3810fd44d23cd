package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Limits;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;

/** However slow or thin a link is, it delivers. */
class SlowLinkTest extends Story {
  private final OpenConversation alice = startPad(BOB);
  private final OpenConversation bob = federation.user(BOB).open(PAD);

  @ParameterizedTest
  @CsvSource({"3, false", "30, false", "300, false", "3, true", "30, true", "300, true"})
  void editsCrossBothWaysWhateverTheDelay(int seconds, boolean newLeaders) {
    impair(seconds * 1000, 1000);
    if (newLeaders) {
      List.of(A, B).forEach(domain -> federation.domain(domain).leader().restart());
    }
    exchange(ofSeconds(20 + 6L * seconds));
    // By now the delay is known, and an edit takes one round trip.
    exchange(ofSeconds(3L * seconds));

    impair(35, 1000);
    federation.runFor(ofSeconds(seconds));
    exchange(ofSeconds(30));
  }

  @Test
  void strangersMeetOverASlowRelay() {
    impair(120_000, 1000);
    federation.user(CAROL).create("new", ">", List.of(BOB));
    federation.await(
        "the invitation arrives",
        ofMinutes(40),
        () -> federation.domain(B).call(node -> node.inspector().head(C + "/new")).version() > 0);
    impair(35, 1000);
    federation.runFor(ofMinutes(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLargestDeltaCrossesAThinLink(boolean atTheHost) {
    impair(35, 0.064);
    for (int paste = 0; paste < 2; paste++) {
      type(atTheHost ? alice : bob, noise(paste, Limits.DELTA_BYTES - 1000));
      awaitBoth(ofMinutes(10));
      exchange(ofMinutes(2));
      federation.runFor(ofMinutes(3));
    }
    impair(35, 1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLargestDeltaCrossesWhileOthersKeepTyping(boolean atTheHost) {
    OpenConversation other = federation.user(ALICE).create("other", ">", List.of(BOB));
    OpenConversation typed = federation.user(BOB).open(other.id());
    impair(35, 0.064);
    type(atTheHost ? alice : bob, noise(0, Limits.DELTA_BYTES - 1000));
    for (int second = 0; second < 900 && Math.min(alice.version(), bob.version()) < 2; second++) {
      type(typed, "x");
      federation.runFor(ofSeconds(1));
    }
    assertThat(text(bob)).hasSizeGreaterThan(1).isEqualTo(text(alice));
    impair(35, 1000);
  }

  @Test
  void aBacklogCrossesAThinLink() {
    federation.linkDown(B);
    for (int paste = 0; paste < 20; paste++) {
      type(paste % 2 == 0 ? alice : bob, noise(paste, 30_000));
      federation.runFor(ofSeconds(1));
    }
    impair(35, 0.064);
    federation.heal(B);
    awaitBoth(ofMinutes(15));
    impair(35, 1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void aPeerIsUnreachableAllThroughAOneWayOutage(String unheard) {
    federation.relay().intercept(parcel -> !parcel.from().equals(unheard));
    type(alice, "a");
    type(bob, "b");
    federation.runFor(ofSeconds(15));
    for (int look = 0; look < 600; look++) {
      assertThat(peer(A, B).reachable()).isFalse();
      assertThat(peer(B, A).reachable()).isFalse();
      federation.runFor(Duration.ofMillis(500));
    }
    federation.relay().intercept(_ -> true);
    awaitBoth(ofSeconds(30));
    assertThat(peer(B, A).reachable()).isTrue();
  }

  private void exchange(Duration limit) {
    type(alice, "a");
    type(bob, "b");
    awaitBoth(limit);
  }

  private void awaitBoth(Duration limit) {
    federation.await(
        "both have everything",
        limit,
        () ->
            alice.document().unsavedOps() + bob.document().unsavedOps() == 0
                && alice.version() == bob.version());
    assertThat(text(bob)).isEqualTo(text(alice));
  }

  private PeerStatus peer(String at, String peer) {
    return federation.domain(at).leader().domain().inspector().status().peers().stream()
        .filter(status -> status.domain().equals(peer))
        .findAny()
        .orElseThrow();
  }

  /** Text that hardly compresses. */
  private static String noise(int seed, int length) {
    StringBuilder text = new StringBuilder();
    new SplittableRandom(seed).ints(length, '!', '~').forEach(text::appendCodePoint);
    return text.toString();
  }

  private void impair(int delayMillis, double mbitS) {
    Impairment impairment =
        new Impairment(
            LinkDelays.of(List.of(A, B, C), (_, _) -> delayMillis),
            10,
            new Impairment.Loss(0, 0),
            0.01,
            new Impairment.Reorder(0, 0),
            mbitS);
    federation.relay().change(faults -> faults.impair(impairment));
  }
}
