package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;
import static org.lattice.document.Host.ROOT;
import static org.lattice.document.Host.edit;
import static org.lattice.document.Host.insert;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a host refuses, and a follower too. A refusal never leaves a trace. */
final class ChecksTest {
  private static final String CAROL = "carol@c.example";

  private Host host = Host.withText("hello");

  ChecksTest() throws Exception {}

  /** Most tests end at the edge of a limit. */
  @AfterEach
  void theWarmDocumentAReloadedOneAndTheFollowersAgree() throws Exception {
    Conversation warm = host.conversation;
    Conversation reloaded = Conversation.load(warm.save());
    if (warm.role(BOB) == Role.EDITOR && warm.lengthAt(2, ROOT) >= 3) {
      reloaded.replay(host.order(host.deltaAt(2, BOB, edit(new Step.Delete(1, 2)))));
    }
    assertThat(List.of(reloaded, host.follower))
        .allSatisfy(
            other ->
                assertThat(other)
                    .returns(warm.hash(), Conversation::hash)
                    .returns(warm.contentHash(), Conversation::contentHash));
  }

  private void assertRefused(String code, String author, Op... ops) throws Refusal {
    assertRefused(code, host.delta(author, ops));
  }

  private void assertRefused(String code, Delta delta) throws Refusal {
    ByteString before = host.conversation.save();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> host.order(delta))
        .returns(code, Refusal::code);
    assertThat(host.conversation.save()).isEqualTo(before);
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> Conversation.load(before).order(delta, 0))
        .returns(code, Refusal::code);
    assertReplayRefused(code, Entry.of(delta, delta.ops(), host.follower.keyTimeMillis()));
  }

  private void assertReplayRefused(String code, Entry entry) {
    ByteString before = host.follower.save();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> host.follower.replay(entry))
        .returns(code, Refusal::code);
    assertThat(host.follower.save()).isEqualTo(before);
  }

  private static Op set(String address, Role role) {
    return new Op.SetParticipant(address, role);
  }

  private static Op remove(String address) {
    return new Op.RemoveParticipant(address);
  }

  @Test
  void onlyAnAuthorOnTheHostCreatesByBecomingOwner() throws Exception {
    host = new Host();
    assertRefused(Refusal.NOT_PARTICIPANT, BOB, set(BOB, Role.OWNER));
    assertRefused(Refusal.NOT_PARTICIPANT, ALICE, set(ALICE, Role.EDITOR));
    assertRefused(Refusal.NOT_PARTICIPANT, ALICE, new Op.AddMessage(1, 0), set(ALICE, Role.OWNER));

    host.submit(ALICE, set(ALICE, Role.OWNER));

    String late = "late@a.example";
    assertRefused(Refusal.NOT_PARTICIPANT, host.deltaAt(0, late, set(late, Role.OWNER)));
  }

  @Test
  void aStrangerLearnsNothingAboutVersionsOrMessages() throws Exception {
    assertRefused(Refusal.NOT_PARTICIPANT, host.deltaAt(99, CAROL, edit(insert(0, "x"))));
    assertRefused(Refusal.NOT_PARTICIPANT, CAROL, new Op.DeleteMessage(404));
    assertRefused(Refusal.NOT_PARTICIPANT, CAROL, edit(insert(99, "x")));
  }

  @Test
  void membershipIsJudgedAtTheHead() throws Exception {
    Editor bob = host.open(BOB);
    bob.type(5, " there");
    host.submit(ALICE, remove(BOB));

    assertRefused(Refusal.NOT_PARTICIPANT, bob.inFlight.element());
    assertThat(bob.local.unsavedText()).isEqualTo(" there");
  }

  @Test
  void aReaderCanOnlyLeave() throws Exception {
    host.submit(ALICE, set(BOB, Role.READER));
    assertRefused(Refusal.FORBIDDEN, BOB, edit(insert(0, "x")));
    assertRefused(Refusal.FORBIDDEN, BOB, new Op.SetAttribute("title", "x"));
    assertRefused(Refusal.FORBIDDEN, BOB, set(BOB, Role.EDITOR));
    assertRefused(Refusal.FORBIDDEN, BOB, remove(ALICE));

    host.submit(BOB, remove(BOB));
    assertThat(host.conversation.role(BOB)).isNull();
  }

  @Test
  void anEditorManagesEveryoneButOwners() throws Exception {
    host.submit(BOB, set(CAROL, Role.READER), set(CAROL, Role.EDITOR));
    assertRefused(Refusal.FORBIDDEN, BOB, set(CAROL, Role.OWNER));
    assertRefused(Refusal.FORBIDDEN, BOB, set(ALICE, Role.EDITOR));
    assertRefused(Refusal.FORBIDDEN, BOB, remove(ALICE));
    assertRefused(Refusal.NOT_PARTICIPANT, BOB, remove(BOB), edit(insert(0, "x")));

    host.submit(BOB, remove(CAROL));
    assertThat(host.conversation.participants()).containsOnlyKeys(ALICE, BOB);
  }

  @Test
  void participantsAlwaysHaveAnOwner() throws Exception {
    assertRefused(Refusal.LAST_OWNER, ALICE, remove(ALICE));
    assertRefused(Refusal.LAST_OWNER, ALICE, set(ALICE, Role.EDITOR));

    host.submit(ALICE, set(BOB, Role.OWNER), remove(ALICE));
    host.submit(BOB, remove(BOB));

    assertThat(host.conversation.participants()).isEmpty();
    assertRefused(Refusal.NOT_PARTICIPANT, ALICE, set(ALICE, Role.OWNER));
  }

  @Test
  void aRepeatedAddOrRemovalChangesNothing() throws Exception {
    ByteString before = host.conversation.content();
    host.submit(BOB, set(BOB, Role.EDITOR), set(ALICE, Role.OWNER), remove(CAROL));
    assertThat(host.conversation.content()).isEqualTo(before);
  }

  @Test
  void theSetOfDomainsIsReplacedOnlyWhenItChanges() throws Exception {
    Set<String> before = host.conversation.domains();
    host.submit(ALICE, remove(BOB), set("dan@b.example", Role.READER));
    assertThat(host.conversation.domains()).isSameAs(before);

    host.submit(ALICE, remove("dan@b.example"), set(CAROL, Role.READER));
    assertThat(host.conversation.domains()).containsExactly("a.example", "c.example");
    assertThat(before).containsExactly("a.example", "b.example");
  }

  @Test
  void aWritersDeltasComeInOrderEachLinkedToTheLast() throws Exception {
    Editor bob = host.open(BOB);
    Delta first = bob.send(edit(insert(0, "1")));
    Delta second = bob.send(edit(insert(0, "2")));
    assertRefused(Refusal.BAD_SEQUENCE, second);

    host.order(first);
    host.restart();
    assertRefused(Refusal.BAD_SEQUENCE, first);
    assertRefused(
        Refusal.BAD_SEQUENCE,
        Delta.of(bob.writer, 2, 2, first.baseHash(), second.link(), second.ops()));
    assertRefused(
        Refusal.BAD_BASE, Delta.of(bob.writer, 2, 1, first.baseHash(), first.link(), second.ops()));

    host.order(second);
    assertThat(host.conversation.lastNumber(bob.writer)).isEqualTo(2);
  }

  @Test
  void anEditThatDoesNotFitIsRefusedAndTheNextOneWorks() throws Exception {
    int most = Integer.MAX_VALUE;
    assertRefused(Refusal.DOES_NOT_FIT, BOB, edit(insert(6, "x")));
    assertRefused(Refusal.DOES_NOT_FIT, BOB, edit(new Step.Delete(3, 3)));
    assertRefused(Refusal.DOES_NOT_FIT, BOB, edit(new Step.Delete(most, most), insert(2, "x")));
    assertRefused(Refusal.BAD_BASE, host.deltaAt(3, BOB, edit(insert(0, "x"))));
    assertRefused(Refusal.BAD_BASE, host.deltaAt(1L << 32, BOB, edit(insert(0, "x"))));

    host.submit(BOB, edit(insert(5, "!")));
    assertThat(host.text()).isEqualTo("hello!");
  }

  @Test
  void anEditMustFitWhatItsWriterSawNotTheHead() throws Exception {
    host.submit(ALICE, edit(insert(5, " world")));
    assertRefused(Refusal.DOES_NOT_FIT, host.deltaAt(2, BOB, edit(insert(6, "x"))));
    assertRefused(Refusal.DOES_NOT_FIT, host.deltaAt(2, BOB, edit(new Step.Delete(4, 2))));
  }

  @Test
  void messagesMustExistAndHaveFreshIds() throws Exception {
    assertRefused(Refusal.NO_MESSAGE, BOB, new Op.Edit(2, List.of(insert(0, "x"))));
    assertRefused(Refusal.NO_MESSAGE, BOB, new Op.DeleteMessage(2));
    assertRefused(Refusal.NO_MESSAGE, BOB, new Op.AddMessage(2, 2));
    assertRefused(Refusal.DUPLICATE_MESSAGE, BOB, new Op.AddMessage(ROOT, 0));
    assertRefused(Refusal.DUPLICATE_MESSAGE, BOB, new Op.AddMessage(2, 0), new Op.AddMessage(2, 0));
  }

  @Test
  void aDeltaAppliesWhollyOrNotAtAll() throws Exception {
    assertRefused(
        Refusal.DOES_NOT_FIT,
        ALICE,
        set(CAROL, Role.OWNER),
        new Op.SetAttribute("title", "x"),
        new Op.AddMessage(2, ROOT),
        new Op.DeleteMessage(ROOT),
        edit(new Step.Delete(0, 2), insert(0, "y".repeat(5_000))),
        edit(insert(5_006, "x")));
  }

  @Test
  void aFollowerRefusesAnEntryThatTheHostMovedOrBackdated() throws Exception {
    Delta delta = host.delta(BOB, edit(insert(0, "not ")), edit(insert(0, "do ")));
    long now = host.conversation.keyTimeMillis();
    List<Op> moved = List.of(edit(insert(5, "not ")), edit(insert(0, "do ")));
    assertReplayRefused(Refusal.BAD_ENTRY, Entry.of(delta, moved, now));
    assertReplayRefused(Refusal.BAD_ENTRY, Entry.of(delta, delta.ops(), now - 1));
  }

  @Test
  void entryTimesNeverGoBack() throws Exception {
    long before = host.conversation.keyTimeMillis();
    Entry entry = host.conversation.order(host.delta(BOB, edit(insert(0, "x"))), before - 500);
    assertThat(entry.timeMillis()).isEqualTo(before);
    host.follower.replay(entry);
  }

  @Test
  void aFullMessageTakesNoMoreTextButCanStillBeCut() throws Exception {
    host = Host.withText("");
    submitInDeltas(20, 1, _ -> edit(insert(0, "x".repeat(Limits.MESSAGE_ITEMS / 20))));
    assertRefused(Refusal.TOO_LARGE, BOB, edit(insert(0, "x")));

    Op cutAll = edit(new Step.Delete(0, Limits.MESSAGE_ITEMS));
    assertRefused(Refusal.TOO_LARGE, BOB, cutAll, cutAll, cutAll);
    host.submit(BOB, cutAll);
    assertThat(host.text()).isEmpty();
  }

  @Test
  void attributesCountTowardsTheConversationsSize() throws Exception {
    host = Host.withText("x".repeat(30_000));
    Attributes link = Attributes.of("link", "y".repeat(Limits.ATTRIBUTE_VALUE_BYTES));
    host.submit(BOB, edit(new Step.Format(0, 20_000, link)));
    host.restart();
    Op linkTheRest = edit(new Step.Format(20_000, 10_000, link));
    assertRefused(Refusal.TOO_LARGE, BOB, linkTheRest);

    host.submit(BOB, edit(new Step.Delete(0, 20_000)), linkTheRest);
    assertThat(host.conversation.attributesAt(ROOT, 0)).isEqualTo(link);
  }

  @Test
  void oneDeltaMayNotKeepReformattingHeavyItems() throws Exception {
    host = Host.withText("x".repeat(30_000));
    Attributes link = Attributes.of("link", "y".repeat(Limits.ATTRIBUTE_VALUE_BYTES));
    host.submit(BOB, edit(new Step.Format(10_000, 15_000, link)));
    Op boldLinked = edit(new Step.Format(10_000, 15_000, Attributes.of("bold", "1")));
    Op boldPlain = edit(new Step.Format(0, 10_000, Attributes.of("bold", "1")));

    assertRefused(Refusal.TOO_LARGE, BOB, boldLinked, boldLinked, boldLinked);
    host.submit(BOB, boldLinked, boldLinked, boldPlain, boldPlain);
  }

  @Test
  void aRebaseMayNotGrowPastTheEntryLimit() throws Exception {
    host = Host.withText("x".repeat(200));
    host.submit(
        ALICE, edit(IntStream.range(0, 200).mapToObj(_ -> insert(1, "y")).toArray(Step[]::new)));
    Attributes link = Attributes.of("link", "y".repeat(Limits.ATTRIBUTE_VALUE_BYTES));
    assertRefused(Refusal.TOO_LARGE, host.deltaAt(2, BOB, edit(new Step.Format(0, 200, link))));
  }

  @Test
  void repliesNestToTheLimit() throws Exception {
    submitInDeltas(Limits.REPLY_DEPTH - 1, 5_000, i -> new Op.AddMessage(i + 2L, i + 1L));
    host.restart();
    assertRefused(Refusal.TOO_LARGE, BOB, new Op.AddMessage(1L << 40, Limits.REPLY_DEPTH));
  }

  @Test
  void messagesParticipantsAndAttributesAreLimited() throws Exception {
    submitInDeltas(Limits.ATTRIBUTES, 64, i -> new Op.SetAttribute("key" + i, "1"));
    assertRefused(Refusal.TOO_LARGE, BOB, new Op.SetAttribute("title", "x"));
    submitInDeltas(Limits.PARTICIPANTS - 2, 5_000, i -> set(i + "@c.example", Role.READER));
    assertRefused(Refusal.TOO_LARGE, BOB, set(CAROL, Role.READER));
    submitInDeltas(Limits.MESSAGES - 1, 10_000, i -> new Op.AddMessage(i + 2L, 0));
    assertRefused(Refusal.TOO_LARGE, BOB, new Op.AddMessage(1L << 40, 0));
  }

  private void submitInDeltas(int ops, int opsPerDelta, IntFunction<Op> op) throws Exception {
    for (int from = 0; from < ops; from += opsPerDelta) {
      int to = Math.min(from + opsPerDelta, ops);
      host.submit(BOB, IntStream.range(from, to).mapToObj(op).toArray(Op[]::new));
    }
  }
}
