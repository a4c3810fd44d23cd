package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.type;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.RemoteCursor;
import org.lattice.document.Role;
import org.lattice.domain.lead.Leader;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

class PresenceTest extends Story {
  private static final String BEA = "bea@b.test";

  private final OpenConversation alice = startPad(BOB, BEA, CAROL);
  private final User bobsClient = federation.user(BOB);
  private final OpenConversation bob = bobsClient.open(PAD);
  private final OpenConversation carol = federation.user(CAROL).open(PAD);

  @Test
  void aSelectionOfUnsavedTextReachesOtherDomainsOnTheSameWords() {
    type(bob, "hello");
    bob.showCursor(FIRST_MESSAGE, 2, 6);
    alice.edit(edit -> edit.insert(FIRST_MESSAGE, 0, "123"));

    federation.runFor(ofSeconds(1));

    RemoteCursor expected = new RemoteCursor(bob.writer(), FIRST_MESSAGE, 5, 9);
    assertThat(alice.cursors()).containsExactly(expected);
    assertThat(carol.cursors()).containsExactly(expected);
  }

  @Test
  void someoneWhoNeverPausesIsStillSeenToMove() {
    for (int i = 0; i < 100; i++) {
      type(bob, "x");
      bob.showCursor(FIRST_MESSAGE, i + 2, i + 2);
      federation.runFor(ofMillis(30));
    }

    assertThat(carol.cursors().getFirst().head()).isGreaterThan(70);
  }

  @Test
  void cursorsAreNeverLogged() {
    converge();
    federation.runFor(ofSeconds(5));
    List<Long> before = logIndexes();

    bob.showCursor(FIRST_MESSAGE, 0, 1);
    federation.await("carol sees it", () -> !carol.cursors().isEmpty());

    assertThat(logIndexes()).isEqualTo(before);
  }

  @Test
  void aNewcomerNeedNotWaitForRepeats() {
    alice.showCursor(0, 0, 0);
    federation.runFor(ofSeconds(1));
    OpenConversation bea = federation.user(BEA, 2, ClientListener.NONE).open(PAD);

    bea.showCursor(0, 0, 0);
    federation.runFor(ofMillis(1500));

    assertThat(authors(bea)).containsExactly(ALICE);
  }

  @Test
  void aCursorGoesWithItsConnectionOrElseExpires() {
    bob.showCursor(0, 0, 0);
    alice.showCursor(0, 0, 0);
    federation.runFor(ofSeconds(20));
    assertThat(authors(carol)).containsExactlyInAnyOrder(ALICE, BOB);

    bobsClient.client().disconnect();
    federation.runFor(ofSeconds(1));
    assertThat(authors(carol)).containsExactly(ALICE);

    federation.linkDown(A);
    federation.runFor(ofSeconds(15));
    assertThat(authors(carol)).isEmpty();
    federation.heal(A);
  }

  @Test
  void colleaguesSeeEachOtherWhileTheHostIsAway() {
    OpenConversation bea = federation.user(BEA).open(PAD);
    federation.linkDown(A);

    type(bob, "held");
    bob.showCursor(FIRST_MESSAGE, 5, 5);
    federation.runFor(ofSeconds(2));

    assertThat(bea.cursors()).containsExactly(new RemoteCursor(bob.writer(), 0, 0, 0));
    federation.heal(A);
  }

  @Test
  void anOutsiderNeitherSeesNorIsSeenAndNobodySpeaksForAnother() {
    RawClient outsider = new RawClient(federation, "eve@b.test");
    RawClient impostor = new RawClient(federation, BEA);
    alice.showCursor(0, 0, 0);
    for (RawClient client : List.of(outsider, impostor)) {
      client.request(ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(PAD)));
      federation.await(
          "it is answered",
          () -> !client.received(answer -> answer.hasSnapshot() || answer.hasClosed()).isEmpty());
      client.request(ClientMessage.newBuilder().setCursors(cursorOf(BOB)));
    }
    // A server can pass on whatever it likes, but the host believes it only about its own users.
    Leader leader =
        requireNonNull(
            requireNonNull(federation.domain(B).leader().domain().services())
                .leadership()
                .leader());
    leader.exchange().fromNode(7, cursorOf(CAROL));
    leader.exchange().fromNode(8, cursorOf("eve@b.test"));
    federation.runFor(ofSeconds(2));

    assertThat(authors(alice)).containsExactly(BEA);
    assertThat(outsider.received(ServerMessage::hasCursors)).isEmpty();
  }

  @Test
  void aCrowdCostsEachReaderAFewMessagesASecond() {
    List<OpenConversation> crowd =
        IntStream.range(0, 300)
            .mapToObj(i -> federation.user(i % 2 == 0 ? BOB : CAROL, i % 3, ClientListener.NONE))
            .map(user -> user.client().open(PAD, new Told()))
            .toList();
    List<Cursors> heard = new ArrayList<>();
    ClientListener counter =
        new ClientListener() {
          @Override
          public void received(ServerMessage message) {
            if (message.hasCursors()) {
              heard.add(message.getCursors());
            }
          }
        };
    OpenConversation reader = federation.user(BEA, 0, counter).open(PAD);
    federation.await("all are in", () -> crowd.stream().allMatch(OpenConversation::isEditable));

    for (int tick = 0; tick < 50; tick++) {
      crowd.forEach(one -> one.showCursor(FIRST_MESSAGE, 0, 1));
      federation.runFor(ofMillis(100));
    }

    assertThat(reader.cursors()).hasSize(32);
    assertThat(heard)
        .hasSizeLessThanOrEqualTo(27)
        .allMatch(some -> some.getCursorsList().stream().filter(it -> !it.getGone()).count() <= 32);
    crowd.forEach(OpenConversation::close);
  }

  @Test
  void peopleWhoOnlyReadCostEachOtherNoFrames() {
    long before = heartbeatsInAMinute();
    List<OpenConversation> readers = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      readers.add(federation.user(BEA, i % 3, ClientListener.NONE).open(PAD));
      readers.getLast().showCursor(0, 0, 0);
      federation.runFor(ofMillis(250));
    }
    federation.runFor(ofSeconds(5));

    // Any other frame would put off the next heartbeat.
    assertThat(heartbeatsInAMinute()).isGreaterThanOrEqualTo(before - 2).isPositive();
    assertThat(carol.cursors()).hasSize(20);
    readers.forEach(OpenConversation::close);
  }

  @Test
  void aCrowdIsCountedOnEveryDomainAndWhoeverMovesIsShown() {
    List<OpenConversation> crowd = gather(150);
    alice.showCursor(0, 0, 0);
    federation.runFor(ofSeconds(10));
    for (OpenConversation one : List.of(alice, crowd.getFirst(), crowd.getLast())) {
      assertThat(one.cursors()).hasSizeBetween(31, 32);
      assertThat(one.cursors().size() + one.unshownCount()).isEqualTo(150);
    }

    crowd.getLast().showCursor(FIRST_MESSAGE, 0, 1);
    federation.runFor(ofSeconds(2));
    RemoteCursor moved = new RemoteCursor(crowd.getLast().writer(), FIRST_MESSAGE, 0, 1);
    assertThat(alice.cursors()).contains(moved);
    assertThat(crowd.get(148).cursors()).contains(moved);

    crowd.subList(10, 150).forEach(OpenConversation::close);
    federation.runFor(ofSeconds(6));
    assertThat(alice.cursors()).hasSize(10);
    assertThat(alice.unshownCount()).isZero();
    crowd.forEach(OpenConversation::close);
  }

  @Test
  void aCrowdIsNotToldOfEachChangeInWhichOfItsReadersAreNamed() {
    List<OpenConversation> crowd = gather(300);
    List<ServerMessage> lists = new ArrayList<>();
    ClientListener counter =
        new ClientListener() {
          @Override
          public void received(ServerMessage message) {
            if (message.getCursors().getCursorsCount() > 0) {
              lists.add(message);
            }
          }
        };
    federation.user(ALICE, 0, counter).open(PAD).showCursor(0, 0, 0);
    federation.runFor(ofSeconds(10));
    lists.clear();

    for (OpenConversation one : crowd.subList(0, 60)) {
      one.close();
      federation.runFor(ofMillis(100));
    }

    assertThat(lists).hasSizeBetween(1, 4);
  }

  @Test
  void whoRestsSendsAndGetsNoCursorsAndStaysPresent() {
    List<Object> traffic = new ArrayList<>();
    ClientListener counter =
        new ClientListener() {
          @Override
          public void sent(ClientMessage message) {
            traffic.add(message);
          }

          @Override
          public void received(ServerMessage message) {
            traffic.add(message);
          }
        };
    OpenConversation bea = federation.user(BEA, 0, counter).open(PAD);
    List.of(alice, bob, bea).forEach(one -> one.showCursor(FIRST_MESSAGE, 0, 1));
    federation.runFor(ofSeconds(5));
    traffic.clear();

    for (int second = 0; second < 300; second++) {
      federation.runFor(ofSeconds(1));
      assertThat(authors(bea)).containsExactlyInAnyOrder(ALICE, BOB);
      // Carol has shown no cursor, so her client drops any that is not repeated.
      assertThat(authors(carol)).containsExactlyInAnyOrder(ALICE, BOB, BEA);
    }
    assertThat(traffic).isEmpty();
  }

  @Test
  void aNewcomerSeesWhereTypingEnded() {
    bob.showCursor(FIRST_MESSAGE, 1, 1);
    federation.runFor(ofSeconds(1));
    bob.edit(edit -> edit.insert(FIRST_MESSAGE, 0, "123"));
    federation.runFor(ofSeconds(7));

    OpenConversation bea = federation.user(BEA).open(PAD);
    bea.showCursor(0, 0, 0);
    federation.runFor(ofSeconds(1));

    assertThat(bea.cursors()).containsExactly(new RemoteCursor(bob.writer(), FIRST_MESSAGE, 4, 4));
  }

  @ParameterizedTest
  @ValueSource(strings = {A, B, C})
  void everyoneIsBackSoonAfterALeaderIsLost(String domain) {
    List<OpenConversation> all = List.of(alice, bob, carol);
    all.forEach(one -> one.showCursor(0, 0, 0));
    federation.runFor(ofSeconds(7));

    SimulatedNode leader = federation.domain(domain).leader();
    leader.losePower();
    federation.runFor(ofSeconds(12));

    assertThat(all).allSatisfy(one -> assertThat(one.cursors()).hasSize(2));
    leader.restart();
  }

  /** So many more people of two domains, who are all present. */
  private List<OpenConversation> gather(int count) {
    List<String> addresses =
        IntStream.range(0, count).mapToObj(i -> "p" + i + "@" + (i % 2 == 0 ? B : C)).toList();
    addresses.forEach(federation::account);
    alice.edit(edit -> addresses.forEach(address -> edit.setParticipant(address, Role.READER)));
    converge();
    List<OpenConversation> crowd = new ArrayList<>();
    for (String address : addresses) {
      User user = federation.user(address, crowd.size() % 3, ClientListener.NONE);
      crowd.add(user.client().open(PAD, new Told()));
    }
    federation.await("all are in", () -> crowd.stream().allMatch(OpenConversation::isEditable));
    crowd.forEach(one -> one.showCursor(0, 0, 0));
    return crowd;
  }

  /** On Carol's domain. */
  private long heartbeatsInAMinute() {
    long before = heartbeats();
    federation.runFor(ofSeconds(60));
    return heartbeats() - before;
  }

  private long heartbeats() {
    return federation.domain(C).nodes().stream()
        .mapToLong(node -> node.process().meters().counter("heartbeats_sent", "").value())
        .sum();
  }

  private static Cursors cursorOf(String author) {
    return Cursors.newBuilder()
        .setConversation(PAD)
        .addCursors(Cursor.newBuilder().setAuthor(author).setWriter(7))
        .build();
  }

  private static List<String> authors(OpenConversation conversation) {
    return conversation.cursors().stream().map(cursor -> cursor.writer().author()).toList();
  }

  private List<Long> logIndexes() {
    return federation.domains().stream()
        .map(domain -> domain.leader().domain().inspector().status().counters().appliedIndex())
        .toList();
  }
}
