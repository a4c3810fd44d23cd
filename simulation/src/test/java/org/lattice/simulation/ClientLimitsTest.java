package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.client.Unsaved;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Limits;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Deferred;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Past a limit, a client gets a quick answer, loses nothing, and holds up nobody else. */
class ClientLimitsTest extends Story {
  private static final int MIB = 1 << 20;

  /** Attributes are replaced, so these deltas are large and leave the document small. */
  private static final List<Op> QUARTER_MIB =
      Collections.nCopies(
          31, new Op.SetAttribute("note", "x".repeat(Limits.ATTRIBUTE_VALUE_BYTES)));

  private final OpenConversation alice = startPad(BOB, "bea@b.test", "amy@a.test");

  @Test
  void aClientThatStopsReadingIsDroppedAndLaterResumes() {
    User slow = federation.user("amy@a.test");
    OpenConversation amy = slow.open(PAD);
    slow.process().pause();
    long before = clients();

    for (Delta delta : deltas(ALICE, 48)) {
      new RawClient(federation, ALICE).submit(PAD, delta);
      before++;
      federation.await("alice sees it", ofSeconds(1), () -> alice.version() > delta.number());
    }
    federation.runFor(ofSeconds(3));
    assertThat(clients()).isEqualTo(before - 1);

    slow.process().resume();
    federation.await("amy catches up", () -> amy.version() == alice.version());
    checker.compare(amy);
  }

  @Test
  void opensThatAreRefusedCountTowardsTheRate() {
    RawClient client = new RawClient(federation, ALICE);
    ClientMessage nameless = ClientMessage.newBuilder().setOpen(Open.getDefaultInstance()).build();

    client.write(
        ClientFrame.newBuilder()
            .addAllMessages(Collections.nCopies(50_000, nameless))
            .build()
            .toByteString());

    federation.await("it is closed", client::isClosed);
    assertThat(client.received(ServerMessage::hasClosed).size()).isEqualTo(20_000);
  }

  @Test
  void aFullOutboxDefersOneConversationAndLosesNothing() {
    OpenConversation other = federation.user(ALICE).create("other", ">", List.of("bea@b.test"));
    OpenConversation bea = federation.user("bea@b.test").open(other.id());
    converge();
    federation.linkDown(A);
    Told told = new Told();
    for (int tab = 0; tab < 2; tab++) {
      federation.user(BOB).client().resend(new Unsaved(PAD, deltas(BOB, 60)), told);
    }
    federation.runFor(ofSeconds(5));

    assertThat(outboxBytes()).isBetween(24L * MIB, 29L * MIB);
    type(bea, "room");
    federation.await("it is held", ofSeconds(1), () -> bea.saveState() == SaveState.HELD);

    federation.heal(A);
    federation.await("all are saved", () -> told.saved == 120);
    awaitText(other, ">room");
  }

  @Test
  void anAccountsShareOfTheOutboxDefersAtOnceAndLosesNothing() {
    List<OpenConversation> pads =
        Stream.of("p", "q", "r", "quiet")
            .map(name -> federation.user(ALICE).create(name, ">", List.of(BOB)))
            .toList();
    converge();
    OpenConversation quiet = federation.user(BOB).open(pads.getLast().id());
    Wire wire = new Wire(BOB);
    List<Deferred> deferrals = wire.deferrals;
    OpenConversation late = onLeader(BOB, wire).open(pads.getFirst().id());
    federation.linkDown(A);
    Told told = new Told();
    // 22 MiB for each of three conversations, the first of which is within his share.
    for (OpenConversation pad : pads.subList(0, 3)) {
      for (int tab = 0; tab < 2; tab++) {
        federation.user(BOB).client().resend(new Unsaved(pad.id(), deltas(pad, BOB, 44)), told);
      }
      federation.runFor(ofSeconds(2));
    }
    // What is already on its way still gets in: up to 4 MiB from each of two tabs.
    assertThat(outboxBytes()).isBetween(24L * MIB, 32L * MIB);

    type(late, "kept");
    federation.await("it is deferred", ofMillis(50), () -> !deferrals.isEmpty());
    assertThat(deferrals.getFirst().getReason())
        .isEqualTo("your share of the outbox is full until a.test answers");
    type(quiet, "room");
    federation.await("it is held", ofSeconds(1), () -> quiet.saveState() == SaveState.HELD);
    assertThat(late.saveState()).isEqualTo(SaveState.ON_DEVICE);

    federation.heal(A);
    federation.await("all are saved", () -> told.saved == 6 * 44);
    awaitText(pads.getFirst(), ">kept");
    awaitText(pads.getLast(), ">room");
    federation.await("the outbox is empty", () -> outboxBytes() == 0);
  }

  @Test
  void anAccountThatFillsTheOutboxLeavesRoomForOthersAndForOtherHosts() {
    String bea = "bea@b.test";
    List<OpenConversation> pads =
        Stream.of("p", "q", "r", "s", "t", "u")
            .map(name -> federation.user(ALICE).create(name, ">", List.of(BOB, bea)))
            .toList();
    OpenConversation carol = federation.user(CAROL).create("healthy", ">", List.of(BOB, bea));
    converge();
    OpenConversation beside = federation.user(bea).open(pads.getFirst().id());
    Wire wire = new Wire(bea);
    OpenConversation elsewhere = onLeader(bea, wire).open(carol.id());
    OpenConversation own = federation.user(BOB).open(carol.id());
    federation.linkDown(A);
    Told told = new Told();
    for (OpenConversation pad : pads) {
      federation.user(BOB).client().resend(new Unsaved(pad.id(), deltas(pad, BOB, 44)), told);
      federation.runFor(ofSeconds(2));
    }

    String paste = "x".repeat(100_000);
    for (int i = 0; i < 10; i++) {
      type(elsewhere, paste);
      federation.runFor(ofMillis(20));
    }
    awaitText(carol, ">" + paste.repeat(10), ofSeconds(10));
    assertThat(wire.deferrals).isEmpty();
    type(beside, "room");
    federation.await("it is held", ofSeconds(1), () -> beside.saveState() == SaveState.HELD);
    type(own, "!");
    awaitSaved(own);

    federation.heal(A);
    federation.await("all are saved", () -> told.saved == 6 * 44);
  }

  @Test
  void aNodeFullOfUnansweredDeltasDefersAPasteButNotTyping() {
    List<String> hoarders = List.of(ALICE, "ann@a.test", "art@a.test");
    hoarders.forEach(federation::account);
    alice.edit(
        editor -> hoarders.stream().skip(1).forEach(a -> editor.setParticipant(a, Role.EDITOR)));
    awaitSaved(alice);
    Wire wire = new Wire("amy@a.test");
    List<Deferred> deferrals = wire.deferrals;
    OpenConversation amy = onLeader("amy@a.test", wire).open(PAD);

    // Each connection and each account keeps within its own limit. No first delta ever comes.
    List<RawClient> clients = new ArrayList<>();
    for (String hoarder : hoarders) {
      List<Delta> orphans = deltas(hoarder, 61).subList(1, 61);
      for (int tab = 0; tab < 3; tab++) {
        RawClient client = new RawClient(federation, hoarder);
        orphans.forEach(delta -> client.submit(PAD, delta));
        clients.add(client);
        federation.runFor(ofMillis(10));
      }
    }
    assertThat(clients.subList(0, 8))
        .allMatch(client -> client.received(ServerMessage::hasDeferred).isEmpty());
    Deferred first =
        clients.getLast().received(ServerMessage::hasDeferred).getFirst().getDeferred();
    assertThat(first.getReason()).contains("too many deltas");
    long deltaBytes = deltas(ALICE, 1).getFirst().bytes().size();
    assertThat((8 * 60 + first.getNumber()) * deltaBytes).isBetween(128L * MIB, 129L * MIB);

    type(amy, "typed ");
    awaitText(alice, ">typed ", ofMillis(100));
    assertThat(deferrals).isEmpty();
    String paste = "x".repeat(20_000);
    type(amy, paste);
    federation.await("it is deferred", ofMillis(50), () -> !deferrals.isEmpty());
    assertThat(deferrals.getFirst().getReason()).contains("too many deltas");
    assertThat(amy.saveState()).isEqualTo(SaveState.ON_DEVICE);

    awaitText(alice, ">typed " + paste, ofSeconds(6));
  }

  @Test
  void aConnectionCannotPileUpUnansweredDeltas() {
    RawClient client = new RawClient(federation, ALICE);
    List<Delta> flood = deltas(ALICE, 80);
    flood.stream().skip(1).forEach(delta -> client.submit(PAD, delta));
    federation.runFor(ofMillis(10));

    Deferred first = client.received(ServerMessage::hasDeferred).getFirst().getDeferred();
    assertThat(first.getReason()).contains("too many deltas");
    assertThat(first.getNumber() * flood.getFirst().bytes().size()).isBetween(16L * MIB, 17L * MIB);
    type(alice, "fine");
    awaitSaved(alice);
  }

  @Test
  void oneAccountsPastesHoldUpNeitherKeystrokesNorAnothersPaste() {
    federation.account("amy@a.test");
    SimulatedNode leader = federation.domain(A).leader();
    RawClient greedy = new RawClient(federation, ALICE, leader);
    RawClient amy = new RawClient(federation, "amy@a.test", leader);
    federation.runFor(ofSeconds(1));
    Stream.generate(() -> deltas(ALICE, 1).getFirst())
        .limit(40)
        .forEach(paste -> greedy.submit(PAD, paste));
    federation.await("they begin", () -> !greedy.received(ServerMessage::hasSaved).isEmpty());
    long before = checker.history(PAD).head();

    amy.submit(PAD, deltas("amy@a.test", 1).getFirst());
    List<Op> key = List.of(new Op.SetAttribute("title", "a"));
    amy.submit(
        PAD,
        Delta.of(
            new WriterId("amy@a.test", 1),
            1,
            alice.version(),
            alice.hash(),
            ByteString.EMPTY,
            key));

    federation.await("all are saved", () -> greedy.received(ServerMessage::hasSaved).size() == 40);
    assertThat(amy.received(ServerMessage::hasSaved))
        .hasSize(2)
        .allMatch(answer -> answer.getSaved().getVersion() <= before + 6);
  }

  @Test
  void anAccountThatPastesTooFastStillTypes() {
    SimulatedNode leader = federation.domain(A).leader();
    Wire wire = new Wire(ALICE);
    OpenConversation typing = onLeader(ALICE, wire).create("own", ">", List.of());
    RawClient pasting = new RawClient(federation, ALICE, leader);
    int pastes = 0;
    while (pasting.received(ServerMessage::hasDeferred).isEmpty()) {
      assertThat(++pastes).as("pastes at 25 MiB a second").isLessThan(400);
      pasting.submit(typing.id(), deltas(typing, ALICE, 1).getFirst());
      federation.runFor(ofMillis(10));
    }

    assertThat(pasting.received(ServerMessage::hasDeferred).getFirst().getDeferred().getReason())
        .contains("too fast");
    type(typing, "fine");
    awaitSaved(typing);
    assertThat(wire.deferrals).isEmpty();
  }

  @Test
  void anAccountCannotSubmitWithoutEnd() {
    Delta orphan = deltas(ALICE, 2).getLast();
    List<RawClient> clients =
        Stream.generate(() -> new RawClient(federation, ALICE)).limit(300).toList();
    clients.forEach(client -> client.submit(PAD, orphan));
    federation.runFor(ofMillis(100));

    assertThat(clients.getFirst().received(ServerMessage::hasDeferred)).isEmpty();
    assertThat(clients.getLast().received(ServerMessage::hasDeferred))
        .singleElement()
        .satisfies(answer -> assertThat(answer.getDeferred().getReason()).contains("too fast"));
    OpenConversation amy = federation.user("amy@a.test").open(PAD);
    type(amy, "fine");
    awaitText(alice, ">fine", ofSeconds(1));
  }

  @Test
  void deltasWhoseFirstNeverComesAreHandedBack() {
    RawClient client = new RawClient(federation, BOB);
    converge();
    client.submit(PAD, deltas(BOB, 2).getLast());
    federation.runFor(ofSeconds(5));

    assertThat(client.received(ServerMessage::hasDeferred))
        .singleElement()
        .satisfies(answer -> assertThat(answer.getDeferred().getReason()).contains("missing"));
  }

  @Test
  void onlyTwoThousandConversationsOpenOnOneConnection() {
    RawClient client = new RawClient(federation, ALICE);
    for (int i = 0; i <= 2000; i++) {
      String id = "a.test/new" + i;
      Open.Builder open =
          Open.newBuilder().setConversation(id).setHash(Conversation.firstHash(id)).setCreate(true);
      client.write(
          ClientFrame.newBuilder()
              .addMessages(ClientMessage.newBuilder().setOpen(open))
              .build()
              .toByteString());
    }
    federation.runFor(ofSeconds(1));

    assertThat(client.received(ServerMessage::hasResumed)).hasSize(2000);
    assertThat(client.received(ServerMessage::hasClosed))
        .extracting(message -> message.getClosed().getCause())
        .containsExactly(Closed.Cause.TOO_MANY);
  }

  @ParameterizedTest
  @ValueSource(strings = {ALICE, BOB})
  void aRepeatWithOtherContentChangesNothing(String address) {
    Delta first = deltas(address, 1).getFirst();
    converge();
    new RawClient(federation, address).submit(PAD, first);
    federation.await("it is saved", () -> alice.version() == 2);

    RawClient client = new RawClient(federation, address);
    client.submit(
        PAD,
        Delta.of(
            first.writer(),
            1,
            1,
            first.baseHash(),
            ByteString.EMPTY,
            List.of(new Op.SetAttribute("title", "other"))));
    assertBadRequest(client);
    assertThat(checker.history(PAD).head()).isEqualTo(2);
  }

  @Test
  void aDeltaInAnothersNameAndAMalformedFrameEndTheConnection() {
    RawClient forger = new RawClient(federation, "amy@a.test");
    forger.submit(PAD, deltas(ALICE, 1).getFirst());
    assertBadRequest(forger);

    RawClient garbler = new RawClient(federation, ALICE);
    garbler.write(ByteString.copyFromUtf8("not a frame"));
    assertBadRequest(garbler);
    assertThat(checker.history(PAD).head()).isEqualTo(1);
  }

  private void assertBadRequest(RawClient client) {
    federation.await("the connection is closed", client::isClosed);
    assertThat(client.received(ServerMessage::hasGoodbye))
        .extracting(message -> message.getGoodbye().getCause())
        .containsExactly(Goodbye.Cause.BAD_REQUEST);
  }

  private long outboxBytes() {
    return federation.domain(B).leader().domain().inspector().status().counters().outboxBytes();
  }

  private long clients() {
    return federation.domain(A).nodes().stream()
        .mapToLong(node -> node.domain().inspector().status().counters().clients())
        .sum();
  }

  private List<Delta> deltas(String author, int count) {
    return deltas(alice, author, count);
  }

  /** A new writer's first deltas, of a quarter of a MiB each. */
  private List<Delta> deltas(OpenConversation base, String author, int count) {
    WriterId writer = new WriterId(author, federation.scheduler().random().nextLong(1, 1 << 30));
    List<Delta> deltas = new ArrayList<>();
    ByteString previous = ByteString.EMPTY;
    for (int number = 1; number <= count; number++) {
      deltas.add(Delta.of(writer, number, base.version(), base.hash(), previous, QUARTER_MIB));
      previous = deltas.getLast().link();
    }
    return deltas;
  }
}
