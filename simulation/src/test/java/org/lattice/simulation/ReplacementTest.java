package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Attributes;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.document.VisibleEdit;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.HeldTexts;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.domain.program.Write;

/** A program replaces the words of message 7, as they were at version 2. */
class ReplacementTest extends CallStory {
  private static final Change SPLICE = edit(new VisibleEdit.Splice(0, 4, "fixed", Attributes.NONE));
  private static final Change WHOLE =
      new Change.Replace(
          2, 7, List.of(new Span("fix", Attributes.NONE), new Span("ed", Attributes.NONE)));

  /** The delta that release 0.2.0 made of {@link #SPLICE}. */
  private static final Change OLD_SPLICE =
      edit(VisibleEdit.insert(0, "fixed"), VisibleEdit.delete(0, 4));

  private static final Change OLD_WHOLE =
      edit(VisibleEdit.insert(0, "fix"), VisibleEdit.insert(0, "ed"), VisibleEdit.delete(0, 4));

  @BeforeEach
  void post() {
    await(write(ALICE, "post").apply(PAD, new Change.Plain(say(7, "down"))));
    federation.runFor(ofSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatOthersAddedStaysOnItsSide(boolean whole) {
    await(
        write(ANN, "a")
            .apply(PAD, edit(VisibleEdit.insert(0, "not "), VisibleEdit.insert(4, " yet"))));
    await(apply(whole ? WHOLE : SPLICE));
    assertThat(text()).isEqualTo("not fixed yet");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatOfWhatAnEarlierReleaseSavedGetsItsAnswer(boolean whole) {
    Outcome first = await(apply(whole ? OLD_WHOLE : OLD_SPLICE));
    Change repeat = whole ? WHOLE : SPLICE;
    assertThat(await(apply(repeat))).isInstanceOf(Outcome.Saved.class).isEqualTo(first);
    assertThat(answer(apply(whole ? SPLICE : WHOLE))).isEqualTo("key_reused");

    save(new Op.RemoveParticipant(BOB));
    federation.runFor(ofSeconds(3));
    assertThat(await(apply(repeat))).isEqualTo(first);
    assertThat(text()).isEqualTo("fixed");
  }

  @Test
  void aRepeatOfWhatAnEarlierReleaseHeldIsAppliedOnce() {
    federation.linkDown(B);
    assertThat(await(applyWithoutWaiting(OLD_SPLICE))).isInstanceOf(Outcome.Held.class);
    assertThat(await(applyWithoutWaiting(SPLICE))).isInstanceOf(Outcome.Held.class);
    federation.heal(B);
    assertThat(await(apply(SPLICE))).isInstanceOf(Outcome.Saved.class);
    assertThat(text()).isEqualTo("fixed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatThatIsHeldAfterARestoreIsNotListedAsRefused(boolean whole) {
    assertThat(refusedAcrossARestore(whole ? OLD_WHOLE : OLD_SPLICE, whole ? WHOLE : SPLICE))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4, mended", "3, fixed"})
  void anotherReplacementUnderThatKeyIs(int deleted, String text) {
    Change other = edit(new VisibleEdit.Splice(0, deleted, text, Attributes.NONE));

    assertThat(refusedAcrossARestore(OLD_SPLICE, other))
        .extracting(RefusedTexts.Text::text)
        .containsExactly(text);
  }

  @Test
  void aRepeatOfWhatWasRefusedUnderAnEarlierReleaseGetsItsAnswer() {
    save(new Op.SetParticipant(BOB, Role.READER));
    assertThat(answer(apply(OLD_SPLICE))).isEqualTo("forbidden");
    assertThat(answer(apply(SPLICE))).isEqualTo("forbidden");

    save(new Op.RemoveParticipant(BOB));
    federation.runFor(ofSeconds(3));
    assertThat(answer(apply(SPLICE))).isEqualTo("forbidden");
  }

  @Test
  void aReplacementThatFitsADeltaOnlyUnsplitIsTaken() {
    List<VisibleEdit> edits =
        Stream.<VisibleEdit>iterate(
                new VisibleEdit.Splice(0, 2, "y", Attributes.NONE),
                last -> new VisibleEdit.Splice(last.position() + 2, 2, "y", Attributes.NONE))
            .limit(20_000)
            .toList();
    await(write(ALICE, "long").apply(PAD, new Change.Plain(say(8, "x".repeat(40_000)))));
    assertThat(answer(write(ANN, "k").apply(PAD, new Change.Edit(3, 8, edits)))).isEqualTo("ok");
  }

  /** Bob's domain saves one change, loses it in a restore, and holds another under the same key. */
  private List<RefusedTexts.Text> refusedAcrossARestore(Change saved, Change held) {
    var _ = federation.account(BOB);
    ByteString backup = backUp(B);
    await(apply(saved));
    federation.linkDown(B);
    federation.domain(B).restore(backup, 3);
    federation.runFor(ofSeconds(10));
    assertThat(answer(applyWithoutWaiting(held))).isEqualTo("unavailable");
    assertThat(await(new HeldTexts(nodeOf(BOB).domain(), BOB).list("")).texts()).hasSize(1);
    federation.heal(B);
    federation.runFor(ofSeconds(30));
    assertThat(text()).isEqualTo("fixed");
    return await(new RefusedTexts(nodeOf(BOB).domain(), BOB).list()).texts();
  }

  private static Change edit(VisibleEdit... edits) {
    return new Change.Edit(2, 7, List.of(edits));
  }

  private CompletableFuture<Outcome> apply(Change change) {
    return write(BOB, "k").apply(PAD, change);
  }

  private CompletableFuture<Outcome> applyWithoutWaiting(Change change) {
    SimulatedNode node = nodeOf(BOB);
    var caller = new Write.Caller(BOB, federation.account(BOB).token(), "k", 0);
    return new Write(node.domain(), node.process(), caller).apply(PAD, change);
  }

  private String text() {
    return await(reads(ALICE).document(PAD, document -> document.text(7)));
  }
}
