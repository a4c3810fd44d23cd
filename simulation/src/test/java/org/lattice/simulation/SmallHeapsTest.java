package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.document.Standing;
import org.lattice.domain.admin.BlockList;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.inbox.Choices;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.ReadMarks;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.program.Attentions;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.DeniedException;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Reads;
import org.lattice.domain.program.Write;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** On a heap of 16 MiB, a conversation may grow to half a million characters. */
class SmallHeapsTest {
  private static final Budget SMALL = new Budget(16 << 20);
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";
  private static final String EVE = "eve@b.test";
  private static final String NOBODY = "nobody@b.test";
  private static final Change LEAVE = new Change.Plain(List.of(new Op.RemoveParticipant(BOB)));
  private static final List<Span> HELLO = List.of(new Span("Hello.", Attributes.NONE));
  private static final String PASTE = "λ".repeat(100_000);

  @ParameterizedTest
  @ValueSource(strings = {"alice@a.test", "bob@b.test"})
  void aHostRefusesToGrowAConversationPastWhatItsSmallestNodeCanHold(String typist) {
    Federation federation = smallWhere(settings -> settings.node() == 2);
    SimulatedDomain host = federation.domain("a.test");
    host.nodes().get(2).replica().stepDown();
    federation.runFor(ofSeconds(5));
    assertThat(host.leader().number()).isNotEqualTo(2);
    String id = create(federation, "pad", 5);
    Story.Told told = new Story.Told();

    User.type(federation.user(typist).open(id, told), PASTE);
    federation.runFor(ofSeconds(2));

    assertThat(told.refusals).containsExactly(Refusal.TOO_LARGE);
    assertThat(told.refusedText).hasToString(PASTE);
    assertThat(host.nodes()).extracting(node -> copy(node, id).version()).containsOnly(6L);
  }

  @Test
  void pastesThatCrossAreCountedTogether() {
    Federation federation = smallWhere(_ -> true);
    SimulatedNode node = federation.domain("a.test").leader();
    String id = create(federation, "pad", 4);
    Story.Told told = new Story.Told();
    List<OpenConversation> pads =
        Stream.of(ALICE, ALICE, ALICE, BOB)
            .map(who -> federation.user(who).open(id, told))
            .toList();

    pads.forEach(pad -> User.type(pad, PASTE));
    federation.runFor(ofSeconds(10));
    assertThat(told.refusals).hasSize(3).containsOnly(Refusal.TOO_LARGE);

    User.type(pads.getFirst(), "a word still fits");
    federation.await("it is saved", () -> copy(node, id).version() == 7);
  }

  @Test
  void aSuccessorThatItsHostHasNoRoomForIsRefusedAndLeavesNothing() {
    Federation federation =
        smallWhere(settings -> settings.domain().equals("b.test") && settings.node() == 0);
    OpenConversation pad = federation.user(ALICE).create("pad", ">", List.of(BOB));
    paste(federation, pad, 5);
    federation.runFor(ofSeconds(5));
    Sharing origin = new Sharing(federation, pad.id());
    assertThat(origin.succeed(BOB, "fits").conversation()).isEqualTo("b.test/fits");
    User.type(pad, PASTE.substring(60_000));
    federation.runFor(ofSeconds(5));

    assertThatThrownBy(() -> origin.succeed(BOB, "next"))
        .cause()
        .matches(denial -> DeniedException.hasCode(denial, Refusal.TOO_LARGE));

    var reads = new Reads(origin.nodeOf(BOB).domain(), BOB);
    assertThatThrownBy(() -> origin.await(reads.document("b.test/next", _ -> true)))
        .hasMessageContaining("knows of no conversation");
  }

  @Test
  void editsWaitWhileANodeIsTooSmallForAConversationThatHasGrown() {
    AtomicBoolean shrunk = new AtomicBoolean();
    Federation federation = smallWhere(_ -> shrunk.get());
    SimulatedDomain host = federation.domain("a.test");
    String id = create(federation, "pad", 9);
    SimulatedNode leader = host.leader();
    SimulatedNode small = host.nodes().get((leader.number() + 1) % SimulatedDomain.NODES);
    OpenConversation pad = federation.user(ALICE, leader.number(), ClientListener.NONE).open(id);
    shrunk.set(true);
    small.restart();
    federation.runFor(ofSeconds(5));

    User.type(pad, "x");
    federation.runFor(ofSeconds(10));
    assertThat(copy(small, id).version()).isEqualTo(10);

    shrunk.set(false);
    small.restart();
    federation.await("it is saved", () -> copy(leader, id).version() == 11);
  }

  @Test
  void aHostShowsAndTidiesWhatIsLargeOnlyByItsLongLinks() {
    AtomicBoolean shrunk = new AtomicBoolean();
    Federation federation =
        smallWhere(settings -> shrunk.get() && settings.domain().equals("a.test"));
    SimulatedDomain host = federation.domain("a.test");
    OpenConversation pad = federation.user(ALICE).create("pad", ">", List.of(BOB));
    Attributes link = Attributes.of("link", "q".repeat(2000));
    var _ = pad.edit(editor -> editor.insert(User.FIRST_MESSAGE, 0, "x".repeat(3000), link));
    federation.await("it is saved", () -> pad.saveState() == SaveState.SAVED);
    shrunk.set(true);
    host.nodes().forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(10));

    var _ = pad.edit(editor -> editor.delete(User.FIRST_MESSAGE, 0, 10).removeParticipant(BOB));
    federation.await("it is saved", () -> pad.saveState() == SaveState.SAVED);

    for (SimulatedNode node : host.nodes()) {
      var read =
          new Reads(node.domain(), ALICE).document(pad.id(), it -> it.text(User.FIRST_MESSAGE));
      assertSucceeds(federation, read);
      assertThat(read.join()).isEqualTo("x".repeat(2990) + ">");
    }
  }

  @Test
  void aFollowerKeepsAConversationThatItCannotShowAndSaysWhy() {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    SimulatedDomain follower = federation.domain("b.test");
    String small = create(federation, "small", 1);
    String large = create(federation, "large", 9);
    SimulatedNode node = follower.leader();
    federation.await("it has all", () -> copy(node, large).version() == 10);

    var read = new Reads(node.domain(), BOB).document(large, Conversation::version);
    federation.await("it is answered", read::isDone);

    assertThat(read.exceptionNow()).hasMessageContaining("too large for a node's memory");
    assertThat(
            follower
                .call(domain -> new Inbox(domain, BOB).list(new InboxQuery("", null, "", 9)))
                .conversations())
        .extracting(Summary::id)
        .containsExactly(large, small);
    assertThat(copy(node, large).stop()).isNull();
  }

  @Test
  void aMemberLeavesAConversationThatIsTooLargeForItsNode() {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    String id = shareTooLarge(federation);
    SimulatedNode node = federation.domain("b.test").leader();
    var write =
        new Write(
            node.domain(),
            node.process(),
            new Write.Caller(BOB, federation.account(BOB).token(), "leave", 10_000));

    Change leave = new Change.Plain(List.of(new Op.RemoveParticipant(BOB)));

    var first = write.apply(id, leave);
    assertSucceeds(federation, first);
    assertThat(first.join()).isInstanceOf(Outcome.Saved.class);
    assertThat(page(federation.domain("b.test"), BOB, "").partial()).isFalse();
    OpenConversation pad = federation.user(ALICE).open(id);
    assertThat(pad.document().role(BOB)).isNull();

    var _ = pad.edit(editor -> editor.setParticipant(BOB, Role.EDITOR));
    federation.await("he is back", () -> copy(node, id).version() == 12);
    var repeat = write.apply(id, leave);
    assertSucceeds(federation, repeat);
    federation.runFor(ofSeconds(3));
    assertThat(repeat.join()).isEqualTo(first.join());
    assertThat(pad.document().role(BOB)).isEqualTo(Role.EDITOR);
  }

  @Test
  void aMemberArchivesAConversationThatIsTooLargeForItsNode() {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    String id = shareTooLarge(federation);
    SimulatedNode node = federation.domain("b.test").leader();
    Choices archived = new Choices(null, true, null, null);

    assertSucceeds(federation, new Attentions(node.domain(), BOB, id).choose(archived));

    assertThat(page(federation.domain("b.test"), BOB, "").conversations())
        .noneMatch(summary -> !summary.attention().archived());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterChangeBringsItBackWhetherOrNotItIsThenMuted(boolean muted) {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    String id = shareTooLarge(federation);
    SimulatedDomain follower = federation.domain("b.test");
    Attentions bobs = new Attentions(follower.leader().domain(), BOB, id);
    assertSucceeds(federation, bobs.choose(new Choices(null, true, null, null)));

    User.type(federation.user(ALICE).open(id), "news");
    federation.await("it has all", () -> copy(follower.leader(), id).version() == 11);
    if (muted) {
      assertSucceeds(federation, bobs.choose(new Choices(true, null, null, null)));
    }

    assertThat(page(follower, BOB, "").conversations())
        .anyMatch(one -> !one.attention().archived());
  }

  @Test
  void oneWhoWasRemovedFromItIsToldThatItIsNotFound() {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    String id = shareTooLarge(federation);
    var _ = federation.user(ALICE).open(id).edit(editor -> editor.removeParticipant(BOB));
    federation.runFor(ofSeconds(5));

    var read =
        new Reads(federation.domain("b.test").leader().domain(), BOB).document(id, _ -> true);

    federation.await("it is answered", read::isDone);
    assertThat(read.exceptionNow()).isInstanceOf(DeniedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWritesOfOneWhoIsNoLongerInItAreNotFound(boolean split) {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    if (split) {
      var _ = federation.domain("b.test").call(root -> root.operator().halve(0));
    }
    String id = shareTooLarge(federation);
    assertSucceeds(federation, bobsWrite(federation, id, "leave").apply(id, LEAVE));

    assertNotFound(federation, bobsWrite(federation, id, "again").apply(id, LEAVE));
    assertNotFound(federation, bobsWrite(federation, id, "post").post(id, 0, HELLO));
    assertNotFound(federation, bobsWrite(federation, id, "post").post(id, 0, HELLO));
    assertSucceeds(federation, bobsWrite(federation, id, "leave").apply(id, LEAVE));

    OpenConversation pad = federation.user(ALICE).open(id);
    var _ = pad.edit(editor -> editor.setParticipant(BOB, Role.EDITOR));
    federation.runFor(ofSeconds(5));
    assertNotFound(federation, bobsWrite(federation, id, "again").apply(id, LEAVE));
    assertThat(pad.document().role(BOB)).isEqualTo(Role.EDITOR);
  }

  @Test
  void aWriteThatWasSavedBeforeItGrewIsNotDenied() {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    String id = create(federation, "large", 0);
    assertSucceeds(federation, bobsWrite(federation, id, "post").post(id, 0, HELLO));
    OpenConversation pad = federation.user(ALICE).open(id);
    paste(federation, pad, 9);
    var _ = pad.edit(editor -> editor.removeParticipant(BOB));
    federation.runFor(ofSeconds(5));

    var repeat = bobsWrite(federation, id, "post").post(id, 0, HELLO);

    federation.await("it is answered", repeat::isDone);
    assertThat(repeat.exceptionNow()).isInstanceOf(UnavailableException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerActsOnBlocksAndStatesStandingsInWhatIsTooLargeForIt(boolean restarts) {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    SimulatedDomain follower = federation.domain("b.test");
    federation.account(EVE);
    var _ = follower.call(root -> new BlockList(root, EVE).add(ALICE, 0));
    String id = shareTooLarge(federation);
    OpenConversation pad = federation.user(ALICE).open(id);
    var _ =
        pad.edit(
            editor ->
                editor
                    .setParticipant(EVE, Role.EDITOR)
                    .setParticipant(NOBODY, Role.EDITOR)
                    .setParticipant(BOB, Role.OWNER));
    federation.runFor(ofMillis(300));
    var _ = follower.call(root -> root.accounts().disable("bob"));
    if (restarts) {
      follower.nodes().forEach(SimulatedNode::restart);
    }
    federation.runFor(ofSeconds(30));

    assertThat(atHost(federation, id, Conversation::participants)).doesNotContainKey(EVE);
    assertThat(atHost(federation, id, Conversation::absent))
        .isEqualTo(Map.of(BOB, Standing.DISABLED, NOBODY, Standing.UNKNOWN));

    var _ = follower.call(root -> root.accounts().enable("bob"));
    federation.runFor(ofSeconds(10));
    assertThat(atHost(federation, id, Conversation::absent)).containsOnlyKeys(NOBODY);
    Store store = requireNonNull(follower.leader().domain().services()).ledger().store();
    for (Keys table : List.of(Keys.REVIEW, Keys.LATE_REVIEW)) {
      store.scan(table.of(), Keys.end(table.of()), (_, _) -> fail("a review is left"));
    }
  }

  @Test
  void aGuestWhoWasMadeItsLastOwnerHandsItBack() {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    String id = shareTooLarge(federation);
    OpenConversation pad = federation.user(ALICE).open(id);
    var _ =
        pad.edit(
            editor -> editor.setParticipant(BOB, Role.OWNER).setParticipant(ALICE, Role.EDITOR));
    federation.runFor(ofSeconds(5));

    var departure = bobsWrite(federation, id, "leave").apply(id, LEAVE);

    assertSucceeds(federation, departure);
    assertThat(departure.join()).isInstanceOf(Outcome.Saved.class);
    assertThat(atHost(federation, id, Conversation::participants))
        .isEqualTo(Map.of(ALICE, Role.OWNER));
  }

  private static <T> T atHost(Federation federation, String id, Function<Conversation, T> reader) {
    return federation.domain("a.test").call(root -> new Reads(root, ALICE).document(id, reader));
  }

  private static Write bobsWrite(Federation federation, String id, String key) {
    SimulatedNode node = federation.domain("b.test").leader();
    var caller = new Write.Caller(BOB, federation.account(BOB).token(), key, 10_000);
    return new Write(node.domainOf(id), node.process(), caller);
  }

  private static void assertNotFound(Federation federation, CompletableFuture<?> call) {
    federation.await("it is answered", call::isDone);
    assertThat(call.exceptionNow())
        .matches(failure -> DeniedException.hasCode(failure, DeniedException.NOT_FOUND));
  }

  @Test
  void aMemberMarksReadAConversationThatIsTooLargeForItsNode() {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    String id = shareTooLarge(federation);
    SimulatedNode node = federation.domain("b.test").leader();

    assertSucceeds(federation, new Inbox(node.domain(), BOB).markRead(id, 10));

    var ledger = requireNonNull(node.domain().services()).ledger();
    assertThat(ReadMarks.version(ledger, BOB, copy(node, id))).isEqualTo(10);
  }

  @Test
  void anInboxGetsPastAReplyWhoseParentInAnotherShardIsTooLarge() {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    SimulatedDomain follower = federation.domain("b.test");
    var _ = follower.leader().domain().operator().halve(0);
    federation.runFor(ofSeconds(5));
    String parent = create(federation, "large", 9);
    OpenConversation reply = federation.user(BOB).create("reply", ">", List.of());
    var _ = reply.edit(editor -> editor.setAttribute(PrivateReplies.PARENT, parent + "#1"));
    federation.runFor(ofSeconds(5));

    InboxPage page = page(follower, BOB, "");

    assertThat(page.conversations()).map(Summary::id).contains(reply.id(), parent);
    assertThat(page.partial()).isTrue();
  }

  private static String shareTooLarge(Federation federation) {
    String id = create(federation, "large", 9);
    SimulatedNode node = federation.domain("b.test").leader();
    federation.await("it has all", () -> copy(node, id).version() == 10);
    return id;
  }

  private static void assertSucceeds(Federation federation, CompletableFuture<?> call) {
    federation.await("it is answered", call::isDone);
    assertThat(call).isCompleted();
  }

  @Test
  void pagesThatMeetWhatDoesNotFitSayThatTheyArePartial() {
    Federation federation = smallWhere(settings -> settings.domain().equals("b.test"));
    SimulatedDomain follower = federation.domain("b.test");
    create(federation, "small", 1);
    federation.runFor(ofSeconds(3));
    assertThat(page(follower, BOB, "needle").partial()).isFalse();
    String id = create(federation, "large", 9);
    User.type(federation.user(ALICE).open(id), " needle ");
    federation.await("it has all", () -> copy(follower.nodes().getFirst(), id).version() == 11);

    assertThat(page(follower, BOB, "needle").partial()).isTrue();
    assertThat(page(follower, BOB, "").partial()).isTrue();
    assertThat(follower.call(domain -> new Inbox(domain, BOB).unread()).more()).isTrue();
    federation.runFor(ofSeconds(100)); // The index has it now.
    assertThat(page(follower, BOB, "needle").partial()).isTrue();
    assertThat(follower.nodes())
        .flatMap(node -> requireNonNull(node.domain().services()).ledger().documents().tooLarge())
        .containsOnly(id);
  }

  @Test
  void aPageIsPartialAtAHostThatHasShrunk() {
    AtomicBoolean shrunk = new AtomicBoolean();
    Federation federation = smallWhere(_ -> shrunk.get());
    SimulatedDomain host = federation.domain("a.test");
    create(federation, "large", 9);
    federation.runFor(ofSeconds(100));
    shrunk.set(true);
    host.nodes().forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(10));

    InboxPage page = page(host, ALICE, "");

    assertThat(page.partial()).isTrue();
  }

  private static InboxPage page(SimulatedDomain home, String address, String words) {
    return home.call(domain -> new Inbox(domain, address).list(new InboxQuery(words, null, "", 9)));
  }

  @Test
  void shardsDoNotEachKeepALargeDocument() {
    Federation federation = smallWhere(_ -> true);
    SimulatedDomain host = federation.domain("a.test");
    for (int shard : List.of(0, 1, 1, 2, 1, 2, 3, 4)) {
      var _ = host.leader().domain().operator().halve(shard);
      federation.runFor(ofSeconds(5));
    }
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      ids.add(create(federation, "pad" + i, 4));
    }
    federation.runFor(ofSeconds(3));

    for (SimulatedNode node : host.nodes()) {
      assertThat(
              ids.stream()
                  .map(id -> copy(node, id))
                  .mapToLong(copy -> copy.documentWeight() - copy.unloadedWeight())
                  .sum())
          .isLessThan(2 * SMALL.cacheBytes());
    }
  }

  @Test
  void resumesThatAreHeldBackCountTowardsTheirAccountsShare() {
    Federation federation = smallWhere(_ -> true);
    SimulatedNode node = federation.domain("a.test").leader();
    ClientFrame.Builder resumes = ClientFrame.newBuilder();
    for (int i = 0; i < 100; i++) {
      String id = create(federation, "pad" + i, 0);
      resumes
          .addMessagesBuilder()
          .getOpenBuilder()
          .setConversation(id)
          .setVersion(1)
          .setHash(copy(node, id).hash());
    }
    node.process().setTaskCost(ofMillis(1));
    List<RawClient> crowd = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      crowd.add(new RawClient(federation, ALICE, node));
      crowd.getLast().write(resumes.build().toByteString());
    }

    var heldBack = node.process().meters().queue("idle_resumes");
    long most = 0;
    for (int i = 0; i < 1000; i++) {
      federation.runFor(ofMillis(10));
      most = Math.max(most, heldBack.held());
    }
    assertThat(most).isBetween(200L, SMALL.openDocuments().shareBytes() / 512);
    assertThat(crowd).anyMatch(client -> !client.received(ServerMessage::hasClosed).isEmpty());
  }

  private static Federation smallWhere(Predicate<Settings> small) {

    Federation federation =
        new Federation(
            1,
            new Federation.Options(
                settings -> (small.test(settings) ? settings.withBudget(SMALL) : settings),
                Federation.Options.PRODUCTION.replica()),
            List.of("a.test", "b.test"));
    List.of(ALICE, BOB).forEach(federation::account);
    return federation;
  }

  private static String create(Federation federation, String name, int pastes) {
    OpenConversation pad = federation.user(ALICE).create(name, ">", List.of(BOB));
    paste(federation, pad, pastes);
    pad.close();
    return pad.id();
  }

  private static void paste(Federation federation, OpenConversation pad, int times) {
    for (int i = 0; i < times; i++) {
      User.type(pad, PASTE);
      federation.await("it is saved", () -> pad.saveState() == SaveState.SAVED);
    }
  }

  private static ConversationCopy copy(SimulatedNode node, String id) {
    return requireNonNull(node.domainOf(id).services()).ledger().conversation(id);
  }
}
