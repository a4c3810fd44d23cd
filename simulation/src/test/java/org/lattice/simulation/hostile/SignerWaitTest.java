package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.Signer;

/** A host has 15 s to supply the signer info that its history names. An outage does not count. */
class SignerWaitTest extends HostileStory {
  private final Signer owed = trust.rotate(C);
  private final ScriptedHistory pad = evesPad("pad");

  @BeforeEach
  void pushHistoryWithoutItsSigner() {
    trust.rotate(C); // Or B would learn the key when it meets C.
    evil.withholdSigner(owed.id());
    evil.publish(B, pad, 0);
  }

  /** A follower waits, drops the segment and pulls it again. These fall in every part of that. */
  static IntStream outageStartsMillis() {
    return IntStream.range(0, 15).map(step -> 50 + 200 * step);
  }

  @ParameterizedTest
  @MethodSource("outageStartsMillis")
  void aLongOutageIsNotHeldAgainstTheHost(int startMillis) {
    assertNoStopFor(Duration.ofMillis(startMillis));
    federation.linkDown(EVIL);
    assertNoStopFor(Duration.ofSeconds(40));
    federation.heal(EVIL);
    evil.greet(B);
    assertNoStopFor(Duration.ofSeconds(10));

    assertThat(head(B, pad.id()).version()).isEqualTo(1);
    evil.supplySigner(owed);

    awaitText(user(BOB, 0).open(pad.id()), "hi>");
    assertThat(peer(B, EVIL).lastError()).doesNotContain("does not supply");
  }

  @Test
  void aHostThatStillOwesItAfterAnOutageIsReportedUntilItSuppliesIt() {
    pause(1);
    federation.linkDown(EVIL);
    pause(40);
    federation.heal(EVIL);
    evil.greet(B);

    assertNoStopFor(Duration.ofSeconds(14));
    pause(4);
    assertThat(stopped(B, pad.id()).orElseThrow().reason()).contains("evil.test does not supply");

    evil.supplySigner(owed);
    awaitText(user(BOB, 0).open(pad.id()), "hi>");
    assertThat(stopped(B, pad.id())).isEmpty();
  }

  private void assertNoStopFor(Duration duration) {
    var _ = federation.scheduler().runUntil(() -> stopped(B, pad.id()).isPresent(), duration);
    assertThat(stopped(B, pad.id())).isEmpty();
  }
}
