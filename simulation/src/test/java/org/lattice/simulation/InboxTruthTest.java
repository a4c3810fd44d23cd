package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Inbox;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** An inbox is whole, current and in order, whatever happens while or before it is listed. */
class InboxTruthTest extends CallStory {
  @Test
  void aWalkThroughAnyNodesMeetsTheConversationsThatChangeMeanwhile() {
    List<OpenConversation> all = createMany(9);
    List<String> met = new ArrayList<>();
    int pages = 0;
    for (String after = ""; after != null; pages++) {
      SimulatedNode node = federation.domain(A).nodes().get(pages % 3);
      InboxPage page =
          await(new Inbox(node.domain(), ANN).list(new InboxQuery("", null, after, 2)));
      met.addAll(ids(page));
      after = page.next();
      type(all.get(pages % all.size()), "news");
      federation.runFor(ofMillis(100));
    }
    assertThat(met)
        .containsAll(all.stream().map(OpenConversation::id).toList())
        .contains(PAD)
        .doesNotHaveDuplicates();
  }

  @Test
  void aWalkGivesNothingTwiceThroughANodeThatHasRestarted() {
    assertThat(walkAcrossRestartsOf(1)).hasSize(6).doesNotHaveDuplicates();
  }

  /** A known issue, so it is expected to fail. */
  @Test
  void aWalkGivesNothingTwiceAfterEveryNodeHasRestarted() {
    List<String> met = walkAcrossRestartsOf(3);
    OpenFaultsTest.stillFails(() -> assertThat(met).doesNotHaveDuplicates());
  }

  private List<String> walkAcrossRestartsOf(int nodes) {
    List<OpenConversation> all = createMany(5);
    SimulatedNode node = federation.domain(A).nodes().getFirst();
    List<String> met = new ArrayList<>();
    for (String after = ""; after != null; ) {
      if (met.size() == 4) {
        federation.domain(A).nodes().subList(0, nodes).forEach(SimulatedNode::restart);
        all.forEach(one -> type(one, "news"));
        federation.runFor(ofSeconds(20));
      }
      InboxPage page =
          await(new Inbox(node.domain(), ANN).list(new InboxQuery("", null, after, 2)));
      met.addAll(ids(page));
      after = page.next();
    }
    return met;
  }

  @Test
  void aWalkMeetsAFollowedConversationWhoseLateChangeMovesItOnlyPartOfTheWay() {
    User bob = federation.user(BOB);
    bob.create("older", ">", List.of());
    federation.linkDown(B);
    typeUpTo(2);
    federation.runFor(ofSeconds(2));
    bob.create("newer", ">", List.of());
    InboxPage first = list(BOB, new InboxQuery("", null, "", 2));
    assertThat(ids(first)).containsExactly("b.test/newer", "b.test/older");

    federation.heal(B);
    federation.runFor(ofSeconds(10));
    String next = String.valueOf(first.next());
    assertThat(ids(list(BOB, new InboxQuery("", null, next, 2)))).containsExactly(PAD);
  }

  @Test
  void aCatchUpThatIsNotCheckedYetIsListedAndSearchedWhole() {
    typeUpTo(12_000);
    type(alice, " needle");
    federation.runFor(ofSeconds(10));
    // The node has stored the history, and stops before it has stored what it checked.
    SimulatedNode node = nodeOf(BOB);
    await(node.domain().operator().flush());
    node.storage().store().write(new Store.Batch().delete(Keys.DOCUMENT.of(PAD)));
    node.storage().store().flush();
    node.kill();
    node.restart();
    federation.await("it serves", node::isServing);

    InboxPage page =
        await(new Inbox(node.domain(), BOB).list(new InboxQuery("needle", null, "", 9)));
    assertThat(page.conversations()).extracting(Summary::version).containsExactly(12_001L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anOlderChangeThatArrivesAfterNewLeadersStaysBelowNewerOnes(int leaders) {
    User bob = federation.user(BOB);
    bob.create("oldest", ">", List.of());
    federation.linkDown(B);
    federation.runFor(ofSeconds(5));
    typeUpTo(2);
    federation.runFor(ofSeconds(10));
    OpenConversation own = bob.create("own", ">", List.of());
    for (int i = 0; i < leaders; i++) {
      if (i > 0) {
        type(own, "x");
      }
      federation.runFor(ofSeconds(2));
      federation.domain(B).leader().replica().stepDown();
      federation.runFor(ofSeconds(3));
    }
    federation.heal(B);
    federation.runFor(ofSeconds(10));
    assertThat(ids(list(BOB, search("")))).containsExactly("b.test/own", PAD, "b.test/oldest");
  }

  @Test
  void theMatchIsTheMessageWithTheMostWordsEvenIfTheTitleHasThem() {
    List<String> texts = List.of("the checkout database is down", "checkout", "database", "down");
    for (int i = 0; i < texts.size(); i++) {
      int index = i;
      alice.edit(edit -> edit.addMessage(2 + index, 0).insert(2 + index, 0, texts.get(index)));
    }
    assertThat(first(ANN, "checkout database down").match()).isEqualTo(2);
    save(new Op.SetAttribute("title", "Checkout"));
    assertThat(first(ANN, "checkout").match()).isEqualTo(3);
  }

  @Test
  void aFirstLinesMarkerInsideAWordDoesNotBreakIt() {
    Attributes marker = Attributes.of(Map.of("first", "1"));
    List<Span> spans =
        List.of(
            new Span("re", Attributes.NONE),
            new Span("\n", marker),
            new Span("start\nplan", Attributes.NONE));
    await(write(ALICE, "k").apply(PAD, new Change.Plain(Change.post(2, 0, spans))));
    assertThat(first(ANN, "restart").snippet()).isEqualTo("restart plan");
    assertThat(first(ANN, "").snippet()).isEqualTo("restart plan");
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void anInvitationAfterADismissalIsNewUntilItsGuestWrites(String guest) {
    var leave = new Change.Plain(List.of(new Op.RemoveParticipant(guest)));
    await(write(guest, "leave").apply(PAD, leave));
    save(new Op.SetParticipant(guest, Role.EDITOR));
    assertThat(first(guest, "").newGuest()).isTrue();
    assertThat(first(guest, "").invited()).as("a departure is one of the writes").isFalse();
    await(post(guest, "k", "hello"));
    assertThat(first(guest, "").newGuest()).isFalse();
  }

  @Test
  void oneWhoHasWrittenIsNotANewGuestAfterLeaving() {
    await(post(BOB, "k", "hello"));
    await(write(BOB, "leave").apply(PAD, new Change.Plain(List.of(new Op.RemoveParticipant(BOB)))));
    save(new Op.SetParticipant(BOB, Role.EDITOR));
    assertThat(first(BOB, "").newGuest()).isFalse();
  }

  @Test
  void aPageThatIsAskedForAgainIsTheSame() {
    List<OpenConversation> all = createMany(5);
    String next = String.valueOf(list(ANN, new InboxQuery("", null, "", 3)).next());
    all.forEach(conversation -> type(conversation, "news"));
    federation.runFor(ofSeconds(1));
    var second = new InboxQuery("", null, next, 2);
    assertThat(ids(list(ANN, second))).hasSize(2).isEqualTo(ids(list(ANN, second)));
  }

  @Test
  void aDepartureThatOnesOwnDomainRefusesIsAnnounced() {
    RawClient watcher = new RawClient(federation, ALICE);
    watcher.request(ClientMessage.newBuilder().setWatchInbox(true));
    var leave = new Change.Plain(List.of(new Op.RemoveParticipant(ALICE)));
    assertThat(answer(write(ALICE, "leave").apply(PAD, leave))).isEqualTo("last_owner");
    federation.runFor(ofSeconds(3));
    assertThat(watcher.received(ServerMessage::hasInboxChanged)).hasSize(1);
  }

  private List<OpenConversation> createMany(int count) {
    User user = federation.user(ALICE);
    return IntStream.range(0, count)
        .mapToObj(i -> user.create("n" + i, ">", List.of(ANN)))
        .toList();
  }

  private Summary first(String address, String words) {
    federation.runFor(ofSeconds(3));
    List<Summary> found = list(address, search(words)).conversations();
    assertThat(found).isNotEmpty();
    return found.getFirst();
  }

  private InboxPage list(String address, InboxQuery query) {
    return await(new Inbox(nodeOf(address).domain(), address).list(query));
  }

  private static InboxQuery search(String words) {
    return new InboxQuery(words, null, "", 50);
  }

  private static List<String> ids(InboxPage page) {
    return page.conversations().stream().map(Summary::id).toList();
  }
}
