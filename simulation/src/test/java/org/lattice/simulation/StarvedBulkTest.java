package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.platform.Rank;

/** A follower's leader is so full that bulk packets wait there for minutes. */
final class StarvedBulkTest {
  private static final String BOB = "bob@b.test";
  private static final int MILLIS_PER_KEY = 4;

  /** A turn for each of them takes the simulated loop 150 s. */
  private static final int OTHER_JOBS = 3_000_000;

  private final Federation federation = Federation.of(1, "a.test", "b.test");
  private final User alice = federation.user("alice@a.test");
  private boolean starved;

  @Test
  void keystrokesPassABulkPacketHoweverManyTheyAre() {
    List<OpenConversation> pads =
        IntStream.range(0, 25).mapToObj(i -> alice.create("pad" + i, "", List.of(BOB))).toList();
    OpenConversation unwatched = alice.create("unwatched", "", List.of(BOB));
    User bob = federation.user(BOB);
    List<OpenConversation> read = pads.stream().map(pad -> bob.open(pad.id())).toList();
    federation.runFor(ofSeconds(5));
    starveBulk();
    type(unwatched, "x");

    long mostBehind = 0;
    for (int key = 0; key < 30_000; key++) {
      type(pads.get(key % pads.size()), "x");
      federation.runFor(ofMillis(MILLIS_PER_KEY));
      mostBehind = Math.max(mostBehind, versions(pads) - versions(read));
    }

    assertThat(heldVersion(unwatched)).isLessThan(unwatched.version());
    assertThat(mostBehind * MILLIS_PER_KEY).isLessThan(500);
    starved = false;
    federation.runFor(ofSeconds(5));
    assertThat(heldVersion(unwatched)).isEqualTo(unwatched.version());
  }

  @Test
  void anOpenDoesNotWaitForThePartOfItsHistoryThatCameAsBulk() {
    OpenConversation pad = alice.create("pad", "", List.of(BOB));
    federation.runFor(ofSeconds(5));
    federation.linkDown("b.test");
    federation.runFor(ofSeconds(15));
    // It has too many versions for a bundle, and too many bytes for the credit of bulk.
    for (int key = 0; key < 9000; key++) {
      type(pad, "x".repeat(key % 3 == 0 ? 1000 : 1));
      federation.runFor(ofMillis(MILLIS_PER_KEY));
    }
    starveBulk();
    federation.heal("b.test");
    federation.runFor(ofSeconds(20));
    assertThat(heldVersion(pad)).isLessThan(pad.version());

    OpenConversation read = federation.user(BOB).open(pad.id());
    federation.runFor(ofSeconds(5));

    assertThat(read.version()).isEqualTo(pad.version());
  }

  @Test
  void historyThatNobodyWatchesDoesNotWaitForEitherLeadersChores() {
    OpenConversation unwatched = alice.create("unwatched", "", List.of(BOB));
    federation.runFor(ofSeconds(5));
    fill("a.test", Rank.BACKGROUND, OTHER_JOBS / 10);
    fill("b.test", Rank.BACKGROUND, OTHER_JOBS / 10);

    type(unwatched, "x");
    federation.runFor(ofSeconds(4));

    assertThat(heldVersion(unwatched)).isEqualTo(2);
  }

  private void starveBulk() {
    fill("b.test", Rank.OWED, OTHER_JOBS);
  }

  private void fill(String domain, Rank rank, int jobs) {
    starved = true;
    BooleanSupplier job = () -> starved;
    for (int i = 0; i < jobs; i++) {
      federation.domain(domain).leader().process().work(rank, job);
    }
  }

  private long heldVersion(OpenConversation conversation) {
    return federation
        .domain("b.test")
        .call(domain -> domain.inspector().head(conversation.id()))
        .version();
  }

  private static long versions(List<OpenConversation> conversations) {
    return conversations.stream().mapToLong(OpenConversation::version).sum();
  }
}
