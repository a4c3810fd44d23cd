package org.lattice.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.document.Attributes;
import org.lattice.document.ErasedMessages;
import org.lattice.document.ErasureMark;
import org.lattice.document.Limits;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.domain.Domain;
import org.lattice.domain.admin.Records;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.OwnersErasure;
import org.lattice.domain.program.Successor;
import org.lattice.domain.program.Write;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureRequest;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;
import org.lattice.protocol.proto.ErasureProto.MessageCounts;

/** An erasure takes what its caller asked for and may take, whatever happens beside it. */
final class ErasureVerdictTest extends ErasureStory {
  private static final int RACES = 30;

  private int writes;

  @Test
  void anAuthorsErasureThatRacesAnEditComesWhollyBeforeItOrIsRefused() {
    Set<String> answers = new HashSet<>();
    for (int lead = -RACES / 2; lead < RACES / 2; lead++) {
      long id = 100L + lead;
      change(ANN, say(id, "draft"));
      CompletableFuture<?> erasure = lead < 0 ? erasure(ANN).messages(ids(id), true) : null;
      federation.runFor(ofMillis(Math.max(0, -lead)));
      var edit = send(ALICE, PAD, List.of(insert(id, "hers ")));
      federation.runFor(ofMillis(Math.max(0, lead)));
      String answer = answer(erasure == null ? erasure(ANN).messages(ids(id), true) : erasure);

      assertThat(answer(edit)).isEqualTo("ok");
      assertThat(text(PAD, id)).isEqualTo(answer.equals("ok") ? "hers " : "hers draft");
      answers.add(answer);
    }
    assertThat(answers).containsExactlyInAnyOrder("ok", "forbidden");
  }

  @Test
  void anOwnerWhoseRemovalIsSavedErasesNothing() {
    Set<String> answers = new HashSet<>();
    for (int lead = 0; lead < RACES; lead++) {
      String id = federation.user(ALICE).create("deal" + lead, ">", List.of()).id();
      federation.runFor(ofSeconds(1));
      var promotion = send(ALICE, id, List.of(new Op.SetParticipant(ANN, Role.OWNER)));
      long promoted = ((Outcome.Saved) await(promotion)).version();
      federation.runFor(ofSeconds(1));
      var _ = send(ALICE, id, List.of(new Op.RemoveParticipant(ANN)));
      federation.runFor(ofMillis(lead).dividedBy(3));
      // As from another domain, whose own check may have gone by an older copy.
      var request = ErasureRequest.newBuilder().setBy(ANN).setErase(true).build();
      Domain leader = federation.domain(A).leader().domain();
      ErasureReport report = await(leader.call(services -> services.erasures().ask(id, request)));

      assertThat(report.getErasure().getVersion()).isIn(0L, promoted);
      answers.add(report.getRefusal().name());
    }
    assertThat(answers).contains("NOT_FOUND");
  }

  @Test
  void aRepeatTakesNothingThatWasWrittenSince() {
    assertThat(erase(ALICE, by(BOB), 0, "first").getErased()).isEqualTo(1);
    assertThat(erase(ALICE, by(ANN), 0, "none").getErased()).isZero();
    long erased = write(BOB, "the secret").messageId();
    change(BOB, say(7, "a report"));
    change(BOB, List.of(insert(erased, "sorry")));
    change(ANN, say(8, "later"));
    federation.domain(A).leader().kill();
    federation.runFor(ofSeconds(5));
    federation.domain(A).nodes().stream()
        .filter(node -> !node.process().isAlive())
        .forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(5));

    assertThat(erase(ALICE, by(BOB), 0, "first").getErased()).isEqualTo(1);
    assertThat(erase(ALICE, by(ANN), 0, "none").getErased()).isZero();
    assertThat(List.of(text(PAD, 7), text(PAD, erased), text(PAD, 8)))
        .containsExactly("a report", "sorry", "later");
    assertThat(erase(ALICE, by(BOB), 0, "another").getErased()).isEqualTo(2);
  }

  @Test
  void itTakesOnlyWhatItsCallerWasShown() {
    change(BOB, say(7, "grows"));
    change(BOB, say(8, "is deleted later"));
    MessageChoice deleted = MessageChoice.newBuilder().setDeleted(true).build();
    MessageCounts shown = await(erasure(CAROL).messages(by(BOB), false)).getMessages();
    assertThat(shown.getDue()).isEqualTo(3);
    change(BOB, List.of(insert(7, "it ")));
    change(BOB, say(9, "is new"));
    alice.edit(edit -> edit.deleteMessage(8));
    federation.runFor(ofSeconds(2));

    assertThat(erase(CAROL, deleted, shown.getAsOf(), "").getErased()).isZero();
    MessageCounts done = erase(CAROL, by(BOB), shown.getAsOf(), "");
    assertThat(List.of(done.getErased(), done.getChanged())).containsExactly(2, 1);
    assertThat(erase(CAROL, ids(7), shown.getAsOf(), "").getChanged()).isEqualTo(1);
    assertThat(List.of(text(PAD, 7), text(PAD, 9))).containsExactly("it grows", "is new");
    assertThat(answer(erasure(CAROL).messages(by(BOB), true, 9999, ""))).isEqualTo("changed");
  }

  @Test
  void oneThatNeedsManyMarksIsDoneWhollyOrNotAtAll() {
    int step = ErasureMark.MOST_MESSAGES;
    for (long first = 10; first < 10 + ErasedMessages.MOST_MESSAGES; first += step) {
      change(ANN, many(first, step));
    }
    change(ANN, say(9, "one too many"));
    assertThat(answer(erasure(ALICE).messages(by(ANN), true))).isEqualTo("too_large");
    assertThat(text(PAD, 10)).isEqualTo("x");

    change(BOB, many(100_000, step + 1));
    MessageCounts counts = erase(ALICE, by(BOB), 0, "");
    assertThat(List.of(counts.getErased(), counts.getDue())).containsExactly(step + 2, 0);
    assertThat(text(PAD, 100_000 + step)).isEmpty();
  }

  @Test
  void aCopiedMessageIsItsFirstAuthorsWhateverBecomesOfItsMarks() {
    long pasted = write(BOB, "the secret").messageId();
    change(ANN, say(7, "hers"));
    change(ANN, say(8, "hers, deleted later"));
    SimulatedNode node = nodeOf(ALICE);
    var caller = new Write.Caller(ALICE, federation.account(ALICE).token(), "heir", 60_000);
    var wish = new Successor.Wish(PAD, "heir", null, null);
    var successor =
        new Successor(node.domain(), node.process(), caller, wish, SuccessorTest.AT_ONCE);
    assertThat(answer(successor.run())).isEqualTo("ok");
    String heir = successor.id();
    var copy = federation.user(BOB).open(heir);
    federation.await("it is open", copy::isEditable);
    copy.edit(
        edit ->
            edit.deleteMessage(8)
                .format(pasted, 0, SECRET.length(), Attributes.of("copied", ANN + " 1")));
    federation.runFor(ofSeconds(2));

    assertThat(eraseAsOperator(heir, ALICE).getMessages().getErased()).isEqualTo(1);
    assertThat(List.of(text(heir, pasted), text(heir, 7))).containsExactly(SECRET, "hers");
    assertThat(eraseAsOperator(heir, ANN).getMessages().getErased()).isEqualTo(2);
    assertThat(List.of(text(heir, pasted), text(heir, 7))).containsExactly(SECRET, "");
  }

  @Test
  void anothersTickLeavesAMessageItsAuthorsToErase() {
    change(ANN, say(7, "her password"));
    alice.edit(edit -> edit.format(7, 0, 1, Attributes.of("checked", "1")));
    federation.runFor(ofSeconds(2));

    assertThat(erase(ANN, ids(7), 0, "").getErased()).isEqualTo(1);
  }

  @Test
  void aFullListOfAttributesIsNamedAsTheObstacle() {
    int room = Limits.ATTRIBUTES - alice.document().attributes().size();
    change(
        ALICE,
        IntStream.range(0, room).<Op>mapToObj(i -> new Op.SetAttribute("field" + i, "x")).toList());
    assertThatThrownBy(() -> erase(ALICE, by(BOB), 0, "")).hasMessageContaining("remove one");

    save(new Op.SetAttribute("field0", ""));
    assertThat(erase(ALICE, by(BOB), 0, "").getErased()).isEqualTo(1);
  }

  @Test
  void aHoldsSubjectIsToldWhatAColleagueIs() {
    hold(A, ANN);
    List<ErasureState> told = new ArrayList<>();
    for (String address : List.of(ANN, ALICE)) {
      String id = federation.user(address).create("own" + told.size(), ">", List.of()).id();
      federation.runFor(ofSeconds(1));
      var erasure = new OwnersErasure(nodeOf(address).domain(), address, id);
      told.add(await(erasure.erase()).getDomainsOrThrow(A));
      federation.runFor(ofSeconds(90));
      told.add(await(erasure.report()).getDomainsOrThrow(A));
    }

    assertThat(told).containsOnly(ErasureState.MAY_KEEP);
    assertThat(await(erasure(CAROL).erase()).getDomainsOrThrow(A)).isEqualTo(ErasureState.KEPT);
  }

  @Test
  void ownersSeeTheReportOfAnErasureByRetention() {
    var _ = operate(A, records -> records.setPeriod(PAD, 1));
    pass(ofDays(1));

    assertThat(await(erasure(CAROL).report()).getErasure().getBy()).isEqualTo("retention");
  }

  @Test
  @ExpectedToFail(
      value = "a held history is never made blank, so its playback stays closed",
      withExceptions = AssertionError.class)
  void aHoldsSubjectCannotTellFromThePlayback() {
    hold(A, ANN);
    Set<String> answers = new HashSet<>();
    for (String address : List.of(ANN, ALICE)) {
      String id = federation.user(address).create("own" + writes++, ">", List.of()).id();
      federation.runFor(ofSeconds(1));
      var erasure = new OwnersErasure(nodeOf(address).domain(), address, id);
      var _ = await(erasure.messages(by(address), true));
      federation.runFor(ofSeconds(90));
      answers.add(answer(reads(address).at(id, 1, SuccessorTest.AT_ONCE)));
    }

    assertThat(answers).hasSize(1);
  }

  @Test
  void aScrubBeforeTheUpgradeIsFinishedIsRefused() {
    var options =
        new Federation.Options(
            settings -> settings.withFirstFormat(5), Federation.Options.PRODUCTION.replica());
    Federation early = new Federation(1, options, List.of(A));
    early.enrol(ALICE);

    assertThatThrownBy(() -> early.domain(A).call(root -> new Records(root).scrub()))
        .hasMessageContaining("finish-upgrade")
        .isNotInstanceOf(AssertionError.class);
  }

  private MessageCounts erase(String address, MessageChoice choice, long version, String key) {
    ErasureReport report = await(erasure(address).messages(choice, true, version, key));
    return report.getMessages();
  }

  private ErasureReport eraseAsOperator(String conversation, String author) {
    return operate(A, records -> records.eraseMessages(conversation, by(author), true));
  }

  private CompletableFuture<Outcome> send(String address, String conversation, List<Op> ops) {
    return write(address, "write " + writes++).apply(conversation, new Change.Plain(ops));
  }

  private void change(String address, List<Op> ops) {
    assertThat(await(send(address, PAD, ops))).isInstanceOf(Outcome.Saved.class);
    federation.runFor(ofMillis(500));
  }

  private String text(String conversation, long message) {
    return await(reads(ALICE).document(conversation, document -> document.text(message)));
  }

  private static List<Op> many(long first, int count) {
    List<Op> ops = new ArrayList<>();
    LongStream.range(first, first + count).forEach(id -> ops.addAll(say(id, "x")));
    return ops;
  }

  private static Op insert(long message, String text) {
    return new Op.Edit(message, List.of(new Step.Insert(0, text, Attributes.NONE)));
  }

  private static MessageChoice ids(long id) {
    return MessageChoice.newBuilder().addIds(id).build();
  }

  private static MessageChoice by(String author) {
    return MessageChoice.newBuilder().setAuthor(author).build();
  }
}
