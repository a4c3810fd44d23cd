package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.RefusedTexts;

/** What a write is told stays true, and its key stays its own. */
class FinalAnswersTest extends CallStory {
  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aTryThatArrivesAfterItsWriteWasDeniedIsNotApplied(String writer) {
    save(new Op.RemoveParticipant(writer));
    federation.runFor(ofSeconds(3));
    assertThat(answer(post(writer, "k", "late"))).isEqualTo("not_found");

    save(new Op.SetParticipant(writer, Role.EDITOR));
    federation.runFor(ofSeconds(3));
    assertThat(answer(post(writer, "k", "late"))).isEqualTo("not_found");
    assertThat(answer(post(writer, "k", "other"))).isEqualTo("key_reused");
    assertThat(alice.document().messageCount()).isEqualTo(1);
    assertThat(answer(post(writer, "new", "late"))).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void anEditOfAVersionThatWasNotThereIsNotAppliedOnceItIs(String writer) {
    assertThat(answer(write(writer, "k").apply(PAD, insertAt(2, 0)))).isEqualTo("bad_request");
    typeUpTo(2);
    assertThat(answer(write(writer, "k").apply(PAD, insertAt(2, 0)))).isEqualTo("bad_request");
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aRefusedKeyKeepsItsTextAndTakesNoOtherRequest(String writer) {
    save(new Op.SetParticipant(writer, Role.READER));
    assertThat(answer(post(writer, "k", "FIRST"))).isEqualTo("forbidden");
    save(new Op.SetParticipant(writer, Role.EDITOR));

    assertThat(answer(post(writer, "k", "SECOND"))).isEqualTo("key_reused");
    List<RefusedTexts.Text> kept = kept(writer);
    assertThat(kept).extracting(RefusedTexts.Text::text).containsExactly("FIRST");

    await(new RefusedTexts(nodeOf(writer).domain(), writer).discard(kept.getFirst().id()));
    assertThat(answer(post(writer, "k", "FIRST"))).isEqualTo("forbidden");
    assertThat(kept(writer)).isEmpty();
  }

  @Test
  void aRefusedCreationGetsItsAnswerAgainOnceTheNameIsTaken() {
    List<Op> mistyped = List.of(new Op.SetParticipant("nobody@a.test", Role.EDITOR));
    assertThat(answer(write(ANN, "k").create("a.test/new", mistyped))).isEqualTo("unknown_account");
    assertThat(answer(write(ALICE, "k").create("a.test/new", List.of()))).isEqualTo("ok");
    assertThat(answer(write(ANN, "k").create("a.test/new", mistyped))).isEqualTo("unknown_account");
  }

  @Test
  void aReadMarkIsNotUndoneByALowerOneThatRacesIt() {
    typeUpTo(3);
    List<CompletableFuture<Void>> marks = new ArrayList<>();
    for (long version : new long[] {3, 2, 1}) {
      marks.add(new Inbox(nodeOf(ANN).domain(), ANN).markRead(PAD, version));
    }
    marks.forEach(this::await);
    InboxPage page =
        await(new Inbox(nodeOf(ANN).domain(), ANN).list(new InboxQuery("", null, "", 1)));
    assertThat(page.conversations().getFirst().readVersion()).isEqualTo(3);
  }

  private List<RefusedTexts.Text> kept(String writer) {
    federation.runFor(ofSeconds(2));
    return await(new RefusedTexts(nodeOf(writer).domain(), writer).list()).texts();
  }
}
