package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.lattice.domain.link.Handshake.Verdict;

class HandshakeTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Handshake a = new Handshake(random);
  private final Handshake b = new Handshake(random);

  @Test
  void anOfferAndItsAnswerConnectBothEnds() {
    connect(a, b);

    assertThat(b.judge(a.own(), a.peer())).isEqualTo(Verdict.CURRENT);
  }

  @Test
  void offersThatCrossMakeOneConnection() {
    int fromA = a.offer();
    int fromB = b.offer();

    assertThat(a.judge(fromB, 0)).isEqualTo(Verdict.NEW);
    assertThat(b.judge(fromA, 0)).isEqualTo(Verdict.NEW);
    assertThat(a.judge(b.own(), b.peer())).isEqualTo(Verdict.CURRENT);
  }

  @Test
  void aReplacedLeadersFramesAreIgnored() {
    connect(a, b);
    connect(new Handshake(random), b);

    assertThat(b.judge(a.own(), a.peer())).isEqualTo(Verdict.LATE);
    assertThat(b.judge(a.own(), 0)).isEqualTo(Verdict.LATE);
  }

  @Test
  void aNewLeaderTakesNothingThatWasMeantForTheLast() {
    connect(a, b);

    assertThat(new Handshake(random).judge(a.own(), a.peer())).isEqualTo(Verdict.UNKNOWN);
  }

  @Test
  void anEndedConnectionIsNeverResumed() {
    connect(a, b);
    int before = b.own();
    b.disconnect();

    assertThat(b.judge(a.own(), before)).isEqualTo(Verdict.UNKNOWN);
    assertThat(b.judge(a.own(), 0)).isEqualTo(Verdict.NEW);
    assertThat(b.own()).isNotEqualTo(before);
  }

  @Test
  void anIdThatWasRetiredByMistakeCountsAgainOnceItTakesUpTheOffer() {
    int fromA = a.offer();
    assertThat(b.judge(fromA, 0)).isEqualTo(Verdict.NEW);
    assertThat(b.judge(new Handshake(random).offer(), 0)).isEqualTo(Verdict.NEW);
    assertThat(a.judge(b.offer(), 0)).isEqualTo(Verdict.NEW);
    assertThat(b.judge(a.own(), a.peer())).isEqualTo(Verdict.LATE);

    b.reconsider(a.own(), a.peer(), false);
    assertThat(b.judge(a.own(), a.peer())).isEqualTo(Verdict.NEW);
  }

  private static void connect(Handshake caller, Handshake callee) {
    assertThat(callee.judge(caller.offer(), 0)).isEqualTo(Verdict.NEW);
    assertThat(caller.judge(callee.own(), callee.peer())).isEqualTo(Verdict.NEW);
  }
}
