package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Copied;
import org.lattice.document.MessageInfo;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.domain.program.Successor;
import org.lattice.domain.program.Write;
import org.lattice.domain.rewind.Aside;

class SuccessorTest extends CallStory {
  static final Aside AT_ONCE =
      new Aside() {
        @Override
        public <T> CompletableFuture<T> run(Callable<T> work) {
          try {
            return completedFuture(work.call());
          } catch (Exception e) {
            return failedFuture(e);
          }
        }
      };

  @Test
  void aMemberCarriesOnWithoutTheHostAndOnlyWithThoseWhoArePresent() {
    federation.enrol("beth@b.test");
    save(new Op.SetParticipant("beth@b.test", Role.READER));
    save(new Op.SetParticipant("nobody@b.test", Role.EDITOR));
    Attributes mention = Attributes.of("mention", ANN);
    alice.edit(
        editor -> {
          editor.addMessage(2, 0).addMessage(3, 2).addMessage(4, 0).insert(3, 0, "@ann", mention);
          editor.deleteMessage(2).deleteMessage(4);
        });
    String digest = new Sharing(federation, PAD).share(ALICE, Sharing.noise(300_000));
    federation.runFor(ofSeconds(10));
    federation.linkDown(A);
    var leaving = new Change.Plain(List.of(new Op.RemoveParticipant("beth@b.test")));
    assertThat(await(write("beth@b.test", "k").apply(PAD, leaving))).isEqualTo(new Outcome.Held());

    Successor successor = successor(null);
    assertThat(answer(successor.run())).isEqualTo("ok");

    var copy = await(reads(BOB).document(successor.id(), Conversation::freeze)).document();
    assertThat(copy.participants())
        .isEqualTo(Map.of(ALICE, Role.OWNER, ANN, Role.EDITOR, BOB, Role.OWNER));
    assertThat(copy.messages()).extracting(MessageInfo::id).containsExactly(1L, 2L, 3L);
    assertThat(copy.messages()).extracting(MessageInfo::author).containsOnly(BOB);
    assertThat(copy.messages().getLast().parent()).isEqualTo(2);
    assertThat(requireNonNull(Copied.of(copy.spans(3))).author()).isEqualTo(ALICE);
    assertThat(copy.attributesAt(3, 1)).isEqualTo(mention.with(Attributes.of("silent", "1")));
    assertThat(new Sharing(federation, successor.id()).download(BOB, digest)).isEqualTo(digest);
  }

  @Test
  void aRepeatFinishesTheSameCopyThoughTheOriginHasChanged() {
    String text = IntStream.range(0, 100_000).mapToObj(n -> n + "😀").collect(Collectors.joining());
    User.type(alice, text);
    federation.runFor(ofSeconds(20));
    Successor first = successor(null);
    SimulatedNode node = nodeOf(BOB);
    var broken = first.run();
    var ledger = requireNonNull(node.domain().services()).ledger();
    federation.await("it is under way", () -> ledger.conversation(first.id()).version() > 2);
    node.kill();
    assertThat(broken).isNotDone();
    node.restart();
    User.type(alice, "later");
    save(new Op.RemoveParticipant(ANN));
    federation.runFor(ofSeconds(5));

    assertThat(answer(successor(null).run())).isEqualTo("ok");

    String copied = await(reads(BOB).document(first.id(), copy -> copy.text(1)));
    assertThat(copied).isEqualTo(">" + text);
  }

  @Test
  void aMistypedAddressLeavesNoConversationBehind() {
    Successor successor = successor(Map.of("nobody@b.test", Role.EDITOR));

    assertThat(answer(successor.run())).isEqualTo("unknown_account");
    assertThat(answer(reads(BOB).document(successor.id(), _ -> true))).isEqualTo("not_found");
  }

  @Test
  void aDeletedFileDoesNotComeAlongOnTextThatHasItsAttributes() {
    String digest = new Sharing(federation, PAD).upload(BOB, Sharing.noise(10));
    alice.edit(
        editor ->
            editor.insert(1, 0, "typed", Attributes.of(Map.of("file", digest, "file-name", "a"))));
    federation.runFor(ofSeconds(5));
    Successor successor = successor(null);
    assertThat(answer(successor.run())).isEqualTo("ok");

    Attributes left = await(reads(BOB).document(successor.id(), copy -> copy.attributesAt(1, 1)));
    assertThat(left).isEqualTo(Attributes.NONE);
    assertThat(
            answer(new Sharing(federation, successor.id()).access(BOB).find(digest, 20 * SECOND)))
        .isEqualTo("not_found");
  }

  @Test
  void aLetterKeepsMoreAttributesThanOneStepHoldsUnlessFormatsHaveHeapedThem() {
    Attributes most = numbered("a");
    alice.edit(editor -> editor.insert(1, 0, "ab", most));
    alice.edit(editor -> editor.format(1, 1, 1, numbered("b")).format(1, 1, 1, numbered("c")));
    federation.runFor(ofSeconds(5));
    Successor successor = successor(null);
    assertThat(answer(successor.run())).isEqualTo("ok");

    var spans = await(reads(BOB).document(successor.id(), copy -> copy.spans(1)));
    assertThat(spans.getFirst().attributes().asMap())
        .containsAllEntriesOf(most.asMap())
        .containsKey("copied");
    assertThat(spans.get(1).text()).startsWith("b");
    assertThat(spans.get(1).attributes()).isEqualTo(Attributes.NONE);
  }

  private static Attributes numbered(String prefix) {
    return Attributes.of(
        IntStream.range(0, 64).boxed().collect(Collectors.toMap(n -> prefix + n, _ -> "1")));
  }

  @Test
  void withoutAKeyItWorksWhileARecoveryWaitsForTheHost() {
    ByteString backup = backUp(B);
    federation.linkDown(A);
    federation.domain(B).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(10));

    assertThat(await(successor(null, false).run())).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aDenialIsTheKeysAnswerWhateverChangesInTheOrigin() {
    Map<String, Role> typo = Map.of("nobody@b.test", Role.EDITOR);
    assertThat(answer(successor(typo, true).run())).isEqualTo("unknown_account");
    save(new Op.SetAttribute("title", "Later"));
    federation.runFor(ofSeconds(5));

    assertThat(answer(successor(typo, true).run())).isEqualTo("unknown_account");
    assertThat(answer(successor(null, true).run())).isEqualTo("key_reused");
  }

  @Test
  void someoneWhoseRemovalIsHeldStaysBehind() {
    federation.linkDown(A);
    var _ = write(BOB, "out").apply(PAD, new Change.Plain(List.of(new Op.RemoveParticipant(ANN))));
    federation.runFor(ofSeconds(1));

    Successor next = successor(null, true);
    assertThat(answer(next.run())).isEqualTo("ok");

    assertThat(peopleOf(next, BOB)).containsOnlyKeys(ALICE, BOB);
  }

  @Test
  void soDoesSomeoneWhoseRemovalARestoreHasYetToRepeat() {
    var backup = backUp(A);
    save(new Op.RemoveParticipant(ANN));
    federation.linkDown(B);
    federation.domain(A).restoreOverOldData(backup);
    federation.runFor(ofSeconds(20));

    SimulatedNode node = nodeOf(ALICE);
    var caller = new Write.Caller(ALICE, federation.account(ALICE).token(), "key", 0, false);
    var wish = new Successor.Wish(PAD, null, null, null);
    Successor next = new Successor(node.domain(), node.process(), caller, wish, AT_ONCE);
    assertThat(answer(next.run())).isEqualTo("ok");

    assertThat(peopleOf(next, ALICE)).containsOnlyKeys(ALICE, BOB);
  }

  @Test
  void aListHeedsWhatIsHeldForItsInheritedPeopleAndSoDoesItsRepeat() {
    String beth = "beth@b.test";
    federation.enrol(beth);
    save(new Op.SetParticipant(beth, Role.EDITOR));
    federation.runFor(ofSeconds(10));
    federation.linkDown(A);
    List<Op> ops = List.of(new Op.RemoveParticipant(beth), new Op.SetParticipant(ANN, Role.READER));
    assertThat(await(write(BOB, "k").apply(PAD, new Change.Plain(ops))))
        .isEqualTo(new Outcome.Held());
    var people = Map.of(ALICE, Role.EDITOR, ANN, Role.EDITOR, beth, Role.EDITOR);
    var wish = new Successor.Wish(PAD, null, null, people, people.keySet());

    Successor next = successorFor(wish, true);
    Outcome first = await(next.run());

    assertThat(peopleOf(next, BOB))
        .isEqualTo(Map.of(ALICE, Role.EDITOR, ANN, Role.READER, BOB, Role.OWNER));
    assertThat(await(successorFor(wish, true).run())).isEqualTo(first);
  }

  @Test
  void aKeyOfTheOriginPostsInTheSuccessorToo() {
    List<Span> text = List.of(new Span("Down", Attributes.NONE));
    assertThat(await(write(BOB, "status").post(PAD, 0, text)).outcome())
        .isInstanceOf(Outcome.Saved.class);
    Successor next = successor(null, true);
    assertThat(answer(next.run())).isEqualTo("ok");

    Write.Posted posted = await(write(BOB, "status").post(next.id(), 0, text));

    assertThat(posted.outcome()).isInstanceOf(Outcome.Saved.class);
    assertThat(await(write(BOB, "status").post(next.id(), 0, text))).isEqualTo(posted);
  }

  @Test
  void soItDoesBeforeItsDomainHasTheSuccessorAndItsRepeatAfterARestoreIsKnown() {
    List<Span> text = List.of(new Span("Down", Attributes.NONE));
    await(write(ANN, "status").post(PAD, 0, text));
    federation.runFor(ofSeconds(5));
    ByteString backup = backUp(A);
    setRelay(200, Double.POSITIVE_INFINITY);
    Successor next = successor(null, true);
    assertThat(answer(next.run())).isEqualTo("ok");

    Write.Posted posted = await(write(ANN, "status").post(next.id(), 0, text));
    assertThat(posted.outcome()).isInstanceOf(Outcome.Saved.class);

    federation.domain(A).restore(backup, SimulatedDomain.NODES);
    assertThat(await(write(ANN, "status").post(next.id(), 0, text))).isEqualTo(posted);
  }

  @Test
  void onlyTheVerySameRepeatGetsItsAnswerOnceTheCallerIsOutOfTheOrigin() {
    Outcome first = await(successor(null, true).run());
    save(new Op.RemoveParticipant(BOB));
    federation.runFor(ofSeconds(5));

    assertThat(await(successor(null, true).run())).isEqualTo(first);
    assertThat(answer(successorFor(new Successor.Wish(PAD, null, "Other", null), true).run()))
        .isEqualTo("not_found");
  }

  @Test
  void itGetsThatAnswerWhileTheOriginsHostIsAway() {
    Outcome first = await(successor(null, true).run());
    save(new Op.RemoveParticipant(BOB));
    federation.runFor(ofSeconds(5));
    federation.linkDown(A);

    Successor again = successor(null, true);

    Outcome second = await(again.confirmOrigin(reads(BOB)).thenCompose(_ -> again.run()));

    assertThat(second).isEqualTo(first);
  }

  @Test
  void withAKeyItNeedsANameThatCannotBeARepeatOfOneBeforeTheRestore() {
    ByteString backup = backUp(B);
    federation.linkDown(A);
    federation.domain(B).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(10));
    User bob = federation.user(BOB);
    federation.await("a welcome", () -> !bob.client().nameSuffix().isEmpty());
    var named = new Successor.Wish(PAD, "next" + bob.client().nameSuffix(), null, null);

    assertThat(answer(successor(null).run())).isEqualTo("unavailable");
    Outcome first = await(successorFor(named, true).run());
    assertThat(first)
        .isInstanceOf(Outcome.Saved.class)
        .isEqualTo(await(successorFor(named, true).run()));
  }

  @Test
  void aRefusedCopyIsNotKeptAsItsCallersText() {
    var wish = new Successor.Wish(PAD, null, "Plan", Map.of("nobody@b.test", Role.EDITOR));

    String refusal = answer(successorFor(wish, true).run());

    assertThat(await(new RefusedTexts(nodeOf(BOB).domain(), BOB).list()).texts()).isEmpty();
    assertThat(answer(successorFor(wish, true).run())).isEqualTo(refusal).contains("unknown");
  }

  private Successor successor(@Nullable Map<String, Role> people) {
    return successor(people, true);
  }

  private Successor successor(@Nullable Map<String, Role> people, boolean repeatable) {
    return successorFor(new Successor.Wish(PAD, null, null, people), repeatable);
  }

  private Map<String, Role> peopleOf(Successor made, String reader) {
    return await(reads(reader).document(made.id(), read -> Map.copyOf(read.participants())));
  }

  private Successor successorFor(Successor.Wish wish, boolean repeatable) {
    var caller = new Write.Caller(BOB, federation.account(BOB).token(), "key", 0, repeatable);
    SimulatedNode node = nodeOf(BOB);
    return new Successor(node.domain(), node.process(), caller, wish, AT_ONCE);
  }
}
