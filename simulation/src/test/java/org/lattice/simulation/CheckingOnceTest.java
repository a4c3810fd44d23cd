package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;

/** Bob types in Alice's conversation, on a node that does not lead. Carol never opens it. */
class CheckingOnceTest extends Story {
  private static final int KEYS = 25;
  private static final int CROWD = 100;
  private static final int BLOCKS = 3;

  private final OpenConversation atAlice = startPad(BOB, CAROL);
  private final OpenConversation atBob = openAsBob();

  @BeforeEach
  void settle() {
    awaitText(atBob, ">");
    type(atBob, "x");
    federation.runFor(ofSeconds(15));
  }

  @Test
  void theWritersNodeChecksOnlyTheHostsSignatures() {
    long before = checks(afterLeader(B, 1));
    typeBurst();

    assertThat(checks(afterLeader(B, 1)) - before).isEqualTo(KEYS);
    assertThat(atBob.version()).isEqualTo(atAlice.version());
  }

  @Test
  void oneNodeChecksWhatNobodyReads() {
    typeBurst();
    awaitStoring();

    assertThat(checks(afterLeader(C, 1))).isPositive();
    assertThat(checks(afterLeader(C, 2))).isZero();
  }

  @Test
  void withoutThatNodeTheOthersCheckForThemselves() {
    SimulatedNode first = afterLeader(C, 1);
    first.kill();
    typeBurst();
    awaitStoring();

    assertThat(checks(afterLeader(C, 2))).isEqualTo(2);
    first.restart();
  }

  @Test
  void aNodeThatShowsACrowdChecksItsBlocksForTheOthers() {
    List<OpenConversation> crowd =
        Stream.generate(() -> federation.user(CAROL).open(PAD)).limit(CROWD).toList();
    crowd.forEach(open -> awaitText(open, ">x"));
    long before = checks(afterLeader(B, 2));
    for (int key = 0; key < BLOCKS * 512; key++) {
      type(crowd.get(key % CROWD), "x");
      federation.runFor(ofMillis(6));
    }
    crowd.forEach(this::awaitSaved);

    assertThat(checks(afterLeader(B, 2)) - before).isLessThan(BLOCKS * CROWD / 2);
  }

  @Test
  void aCrowdsKeystrokesShareSignaturesOnlyOnceTheyComeQuickly() {
    List<OpenConversation> crowd =
        Stream.generate(() -> federation.user(CAROL).open(PAD)).limit(CROWD).toList();
    crowd.forEach(open -> awaitText(open, ">x"));

    assertThat(hostsChecksOfAKeyEach(crowd, ofMillis(15))).isEqualTo(CROWD);
    assertThat(hostsChecksOfAKeyEach(crowd, ofMillis(2))).isLessThan(CROWD / 3);
  }

  private long hostsChecksOfAKeyEach(List<OpenConversation> crowd, Duration apart) {
    long before = checks(federation.domain(A).leader());
    for (OpenConversation open : crowd) {
      type(open, "x");
      federation.runFor(apart);
    }
    crowd.forEach(this::awaitSaved);
    return checks(federation.domain(A).leader()) - before;
  }

  /** A leader with spare cores would check all that is watched, and node 1 has some. */
  private OpenConversation openAsBob() {
    for (String domain : List.of(B, C)) {
      while (federation.domain(domain).leader().number() == 1) {
        federation.domain(domain).leader().replica().stepDown();
        federation.runFor(ofSeconds(3));
      }
    }
    return federation.user(BOB, afterLeader(B, 1).number(), checker.client(BOB)).open(PAD);
  }

  private void typeBurst() {
    for (int i = 0; i < KEYS; i++) {
      type(atBob, "x");
      federation.runFor(ofMillis(200));
    }
    awaitSaved(atBob);
  }

  /** Checks are counted when the next log entry is applied. */
  private void awaitStoring() {
    federation.runFor(ofSeconds(15));
    type(atAlice, "y");
    federation.runFor(ofSeconds(4));
  }

  private SimulatedNode afterLeader(String domain, int places) {
    SimulatedDomain nodes = federation.domain(domain);
    return nodes.nodes().get((nodes.leader().number() + places) % SimulatedDomain.NODES);
  }

  private static long checks(SimulatedNode node) {
    return node.process().meters().counter("signature_checks", "").value();
  }
}
