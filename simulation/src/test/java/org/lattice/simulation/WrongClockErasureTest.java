package org.lattice.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASED;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.KEPT;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.proto.RecordsProto.ErasureList;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** Periods of holds and of retention run from when something truly happened. */
final class WrongClockErasureTest extends ErasureStory {
  private boolean ofMessages;

  @Override
  boolean erasesMessages() {
    return ofMessages;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldOfSomeDaysKeepsWhatIsErasedAfterALongerOutage(boolean messages) {
    ofMessages = messages;
    var _ = operate(A, records -> records.hold(LegalHolds.EVERYTHING, "", 2));
    List.of(B, C).forEach(federation::linkDown);
    pass(ofDays(3));
    var _ = await(messages ? erasure(ALICE).messages(secret(), true) : erasure(ALICE).erase());
    List.of(B, C).forEach(federation::heal);

    pass(ofDays(1));
    awaitStates(KEPT, ERASED, ERASED);
    pass(ofDays(1));
    awaitErased();
  }

  @Test
  void aHoldOfSomeDaysEndsAlthoughTheClockWasFastAtTheErasure() {
    var _ = operate(A, records -> records.hold(LegalHolds.EVERYTHING, "", 2));
    withClocksOffBy(ofDays(300), () -> await(erasure(ALICE).erase()));

    pass(ofDays(1));
    awaitStates(KEPT, ERASED, ERASED);
    pass(ofDays(1));
    awaitErased();
  }

  @ParameterizedTest
  @ValueSource(ints = {-40, 300})
  void retentionCountsFromWhenAChangeWasTrulyMade(int daysOff) {
    String made = A + "/made";
    var _ = operate(A, records -> records.setPeriod(made, 2));
    withClocksOffBy(ofDays(daysOff), () -> await(write(ALICE, "new").create(made, say(7, "new"))));

    federation.runFor(ofMinutes(3));
    pass(ofDays(1));
    assertThat(erased()).isEmpty();
    pass(ofDays(2));
    assertThat(erased()).containsExactly(made);
  }

  @Test
  void anAuthorsDayEndsAlthoughTheClockWasFast() {
    withClocksOffBy(ofDays(300), () -> await(post(ANN, "hers", "hers")));
    pass(ofDays(1));

    var hers = MessageChoice.newBuilder().addIds(write(ANN, "hers").messageId()).build();
    assertThat(answer(erasure(ANN).messages(hers, true))).isEqualTo("forbidden");
  }

  @Test
  void settingPeriodsOftenPutsOffNoOtherAndEachHasItsMinute() {
    var _ = federation.user(ALICE).create("mistyped", ">", List.of());
    pass(ofDays(1));
    var _ = operate(A, records -> records.setPeriod(PAD, 1));

    for (int i = 0; i < 6; i++) {
      var _ = operate(A, records -> records.setPeriod(A + "/mistyped", 1));
      federation.runFor(ofSeconds(30));
    }

    assertThat(erased()).containsExactly(PAD);
    federation.runFor(ofMinutes(2));
    assertThat(erased()).hasSize(2);
  }

  private void withClocksOffBy(Duration error, Runnable story) {
    federation.domain(A).nodes().forEach(node -> node.moveClock(error.toMillis()));
    story.run();
    federation.runFor(ofSeconds(2));
    federation.domain(A).nodes().forEach(node -> node.moveClock(-error.toMillis()));
  }

  private MessageChoice secret() {
    return MessageChoice.newBuilder().addIds(write(BOB, "the secret").messageId()).build();
  }

  private List<String> erased() {
    List<ErasureList.Item> all = operate(A, records -> records.erasures("", 10, false));
    return all.stream().map(ErasureList.Item::getConversation).toList();
  }
}
