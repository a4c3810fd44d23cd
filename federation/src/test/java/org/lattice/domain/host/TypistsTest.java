package org.lattice.domain.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

class TypistsTest {
  private static final int ROUND_MILLIS = 50;
  private static final List<String> CROWD =
      IntStream.range(0, 100).mapToObj(i -> "typist" + i + "@a.test").toList();

  private final TestFederation trust = new TestFederation(1);
  private final ScriptedHistory history =
      new ScriptedHistory("a.test/pad", trust::keyring, () -> 1_893_456_000_000L)
          .create("owner@a.test", ">", CROWD);
  private final Typists typists = new Typists(history.version(), 0);
  private long added = history.version();
  private int millis;

  @Test
  void aCrowdIsOnTrialForASecond() {
    typeUntil(950);
    assertThat(areOnlyTyping()).isFalse();
    assertThat(typists.typedAllAfter(1)).isTrue();

    typeUntil(1000);
    assertThat(areOnlyTyping()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"12, true", "32, false"})
  void keystrokesThatAStallHasBunchedAreTypingUnlikeSlicesOfBacklogs(int run, boolean typing) {
    typeUntil(2000);

    CROWD.forEach(typist -> press(typist, run));
    endRound();

    assertThat(areOnlyTyping()).isEqualTo(typing);
  }

  @Test
  void aPasteIsToldFromTheKeystrokesThatFollowIt() {
    typeUntil(2000);

    history.type(CROWD.getFirst(), "p".repeat(30_000));
    long paste = history.version();
    typeUntil(2500);

    assertThat(areOnlyTyping()).isFalse();
    assertThat(typists.typedAllAfter(paste - 1)).isFalse();
    assertThat(typists.typedAllAfter(paste)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3, 2, true", "16, 3, false"})
  void aFewHeldKeysAreTypingUnlikeASlowImport(int writers, int keysPerRound, boolean typing) {
    while (millis < 5000) {
      CROWD.subList(0, writers).forEach(writer -> press(writer, keysPerRound));
      endRound();
    }

    assertThat(areOnlyTyping()).isEqualTo(typing);
  }

  private boolean areOnlyTyping() {
    return typists.areOnlyTyping(millis * MILLI);
  }

  private void typeUntil(int endMillis) {
    while (millis < endMillis) {
      for (int i = 0; i < 10; i++) {
        press(CROWD.get((int) (history.version() % CROWD.size())), 1);
      }
      endRound();
    }
  }

  private void press(String typist, int keys) {
    for (int i = 0; i < keys; i++) {
      history.type(typist, "x");
    }
  }

  private void endRound() {
    millis += ROUND_MILLIS;
    typists.add(history.segment(added, history.version()), millis * MILLI);
    added = history.version();
  }
}
