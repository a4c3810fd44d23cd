package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;

/** Members that return get what nobody has open in bundles, and want only what those leave out. */
class BundlesTest extends Story {
  private static final List<String> COUNTERS =
      List.of("bundled_entries_sent", "bundled_bytes_sent", "packs_made", "wants_sent");

  private final Map<String, Long> earlier = new HashMap<>();
  private final User alice = federation.user(ALICE);

  @Test
  void returningMembersWantNothingAndShareThePacks() {
    List<OpenConversation> pads = startPads(300);
    leave(B, C);
    typeInEach(pads, 10);
    federation.runFor(ofSeconds(30));

    federation.heal(B);
    federation.heal(C);
    converge();

    // Each wants the conversation that changed last, to compare its hash.
    assertThat(count(A, "bundled_entries_sent")).isBetween(2 * 299 * 10L, 2 * 300 * 10L);
    assertThat(count(A, "packs_made")).isBetween(299L, 300L);
    assertThat(count(A, "bundled_bytes_sent")).isLessThan(2 * 300 * 400);
    assertThat(count(B, "wants_sent")).isLessThan(5);
  }

  @Test
  void whatIsNotStoredYetIsWanted() {
    List<OpenConversation> pads = startPads(5);
    leave(B);
    typeInEach(pads, 10);
    federation.runFor(ofSeconds(30));
    typeInEach(pads, 3);

    federation.heal(B);

    federation.await("all has come", ofSeconds(6), () -> hasAll(B, pads));
    assertThat(count(A, "bundled_entries_sent")).isEqualTo(5 * 10);
  }

  @Test
  void aLongHistoryComesInSeveralBundlesAndHidesNoShortOne() {
    List<OpenConversation> pads = startPads(4);
    leave(B);
    typeInEach(pads.subList(0, 1), 5000);
    typeInEach(pads, 2);
    federation.runFor(ofSeconds(30));

    federation.heal(B);

    federation.await("the short ones have come", () -> hasAll(B, pads.subList(1, 4)));
    assertThat(hasAll(B, pads)).isFalse();
    converge();
    assertThat(count(A, "bundled_entries_sent")).isEqualTo(5000 + 4 * 2);
  }

  @Test
  void aMemberThatWasRemovedMeanwhileIsNotGivenAnothersPack() {
    OpenConversation pad = startPads(1).getFirst();
    leave(B, C);
    typeInEach(List.of(pad), 5);
    pad.edit(edit -> edit.removeParticipant(BOB));
    pad.endDelta();
    typeInEach(List.of(pad), 5);
    federation.runFor(ofSeconds(30));

    federation.heal(C);
    federation.await("the other has it", () -> hasAll(C, List.of(pad)));
    federation.heal(B);
    converge();

    assertThat(checker.history(pad.id()).stored(B)).isEqualTo(pad.version() - 5);
  }

  @Test
  void aNewLeaderAtEitherEndCarriesOn() {
    List<OpenConversation> pads = startPads(300);
    leave(B);
    typeInEach(pads, 10);
    federation.runFor(ofSeconds(30));
    federation.heal(B);

    for (String domain : List.of(B, A)) {
      long before = count(A, "bundled_entries_sent");
      federation.await("some is sent", () -> count(A, "bundled_entries_sent") > before);
      assertThat(hasAll(B, pads)).isFalse();
      federation.domain(domain).leader().restart();
    }

    federation.await("all has come", () -> hasAll(B, pads));
  }

  private List<OpenConversation> startPads(int count) {
    List<OpenConversation> pads =
        IntStream.range(0, count)
            .mapToObj(n -> alice.create("p" + n, ">", List.of(BOB, CAROL)))
            .toList();
    converge();
    federation.runFor(ofSeconds(30));
    return pads;
  }

  private void leave(String... domains) {
    List.of(domains).forEach(federation::linkDown);
    federation.runFor(ofSeconds(45));
    for (String domain : List.of(A, B)) {
      COUNTERS.forEach(counter -> earlier.put(domain + counter, total(domain, counter)));
    }
  }

  private void typeInEach(List<OpenConversation> pads, int versions) {
    for (int i = 0; i < versions; i++) {
      for (OpenConversation pad : pads) {
        User.type(pad, "x");
        pad.endDelta();
      }
      federation.runFor(ofMillis(1));
    }
    pads.forEach(this::awaitSaved);
  }

  private boolean hasAll(String domain, List<OpenConversation> pads) {
    return pads.stream().allMatch(pad -> checker.history(pad.id()).stored(domain) == pad.version());
  }

  /** Since the members left. */
  private long count(String domain, String counter) {
    return total(domain, counter) - earlier.getOrDefault(domain + counter, 0L);
  }

  private long total(String domain, String counter) {
    return federation.domain(domain).nodes().stream()
        .mapToLong(node -> node.process().meters().counter(counter, "").value())
        .sum();
  }
}
