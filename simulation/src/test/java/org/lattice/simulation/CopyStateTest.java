package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Conversation;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.program.Freshness;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.Reads;
import org.lattice.domain.service.Services;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Status;

/** A copy is live only on its host's recent word. */
class CopyStateTest extends CallStory {
  private final Random random = new Random(1);

  @Test
  void aNewLeaderDoesNotCallAnUnreachableHostsCopyLive() {
    RawClient bob = openUntilSnapshot();
    federation.linkDown(B);
    federation.await("it is noticed", () -> state() == Status.State.HOST_UNREACHABLE);
    federation.runFor(ofSeconds(1));
    federation.domain(B).leader().replica().stepDown();

    assertThat(statesFor(10)).containsOnly(Status.State.HOST_UNREACHABLE);
    assertThat(bob.received(ServerMessage::hasStatus)).hasSize(1);
    federation.heal(B);
    federation.await("it is live", () -> state() == Status.State.LIVE);
  }

  @Test
  void aRestartedDomainDoesNotCallACopyLiveBeforeItsHostAnswers() {
    federation.linkDown(B);
    federation.domain(B).nodes().forEach(SimulatedNode::kill);
    federation.domain(B).nodes().forEach(SimulatedNode::restart);
    assertThat(statesFor(10)).doesNotContain(Status.State.LIVE);
  }

  @Test
  void aCopyIsNotLiveWhileItsHostCannotHearThisDomain() {
    federation.relay().intercept(parcel -> !parcel.from().equals(B));
    typeUpTo(2);
    federation.runFor(ofSeconds(20));
    for (int version = 3; version < 9; version++) {
      typeUpTo(version);
      assertThat(statesFor(3)).doesNotContain(Status.State.LIVE);
    }
  }

  @Test
  void aNodeThatMissedTheNewsDoesNotCallACopyLive() {
    SimulatedNode node = nodeOf(BOB);
    federation.domain(B).network().isolate(node.number());
    federation.linkDown(B);
    Services leader = requireNonNull(federation.domain(B).leader().domain().services());
    federation.await(
        "the leader knows", () -> leader.leadership().health().getUnreachableCount() > 0);
    federation.runFor(ofMillis(100));
    federation.domain(B).network().heal();
    assertThat(statesFor(3)).doesNotContain(Status.State.LIVE);
  }

  @Test
  void anOrdinaryChangeOfLeaderRaisesNoNotice() {
    RawClient bob = open(BOB, pad());
    for (String domain : List.of(A, B)) {
      federation.runFor(ofSeconds(5));
      federation.domain(domain).leader().replica().stepDown();
    }
    federation.runFor(ofSeconds(10));
    assertThat(bob.received(ServerMessage::hasStatus)).isEmpty();
  }

  @Test
  void aReadOfACopyThatNobodyWatchesIncludesWhatTheHostHad() {
    typeUnwatched();
    await(reads(BOB).prepare(PAD));
    assertThat(await(reads(BOB).document(PAD, Conversation::version))).isEqualTo(3);
    assertThat(state()).isEqualTo(Status.State.LIVE);
  }

  @Test
  void aReadThatTheHostDoesNotConfirmIsNotLive() {
    federation.runFor(ofSeconds(60));
    federation.linkDown(B);
    await(reads(BOB).prepare(PAD));
    assertThat(state()).isNotEqualTo(Status.State.LIVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5})
  void aCopyThatHasJustCaughtUpIsLive(int slowSeconds) {
    returnOverAThinLink();
    // The want that is under way left before this node's question, so it cannot answer that.
    SimulatedNode second = federation.domain(B).leader();
    Reads reads = new Reads(second.domain(), BOB);
    await(reads.prepare(PAD));
    federation.runFor(ofSeconds(slowSeconds));
    setRelay(100, Double.POSITIVE_INFINITY);
    Services services = requireNonNull(second.domain().services());
    federation.await("it has all", () -> services.ledger().conversation(PAD).version() == 21);

    await(reads.prepare(PAD));
    assertThat(state(second)).isEqualTo(Status.State.LIVE);
  }

  @Test
  void aConnectionThatOutlastsAnOutageDoesNotMakeWhatItHeldUpLive() {
    List<OpenConversation> others =
        IntStream.range(0, 30)
            .mapToObj(i -> federation.user(ALICE).create("c" + i, ">", List.of(BOB)))
            .toList();
    for (int seconds : List.of(17, 27)) {
      federation.linkDown(B);
      federation.runFor(ofSeconds(seconds));
      federation.heal(B);
      federation.await("it is live", () -> state() == Status.State.LIVE);
      federation.runFor(ofSeconds(3));
    }
    federation.linkDown(B);
    others.forEach(other -> User.type(other, noise()));
    federation.runFor(ofSeconds(20));
    typeUpTo(2);
    federation.runFor(ofSeconds(15));
    setRelay(20, 2);
    federation.heal(B);

    Services services = requireNonNull(nodeOf(BOB).domain().services());
    while (services.ledger().conversation(PAD).version() < 2) {
      assertThat(state() != Status.State.LIVE || services.ledger().conversation(PAD).version() == 2)
          .isTrue();
      federation.runFor(ofMillis(100));
    }
    federation.await("it is live", () -> state() == Status.State.LIVE);
  }

  @Test
  void aHostsWordFromBeforeALongTimeWithoutALeaderGetsNoGrace() {
    federation.await("it is live", () -> state() == Status.State.LIVE);
    federation
        .domain(B)
        .nodes()
        .forEach(node -> federation.domain(B).network().isolate(node.number()));
    federation.runFor(ofSeconds(2));
    federation.linkDown(B);
    typeUpTo(2);
    federation.runFor(ofSeconds(16));
    federation.domain(B).network().heal();

    assertThat(statesFor(10)).doesNotContain(Status.State.LIVE);
  }

  @Test
  void aReadWaitsForTheWordOfADistantHost() {
    setRelay(700, Double.POSITIVE_INFINITY);
    federation.runFor(ofSeconds(60));
    assertThat(stateOfRead()).isEqualTo(Status.State.LIVE);
  }

  @Test
  void aCopyIsCatchingUpWhileALargeBlockCrossesAThinLink() {
    returnOverAThinLink();
    assertThat(statesFor(15)).containsOnly(Status.State.CATCHING_UP);

    federation.linkDown(B);
    federation.await("it is noticed", () -> state() == Status.State.HOST_UNREACHABLE);
  }

  @Test
  void anInboxEntryHasWhatTheHostHad() {
    typeUnwatched();
    assertThat(inbox().version()).isEqualTo(3);
    assertThat(state()).isEqualTo(Status.State.LIVE);
  }

  @Test
  void aSocketsResumeDoesNotPassForTheHostsWord() {
    ByteString first = alice.hash();
    setRelay(150, Double.POSITIVE_INFINITY);
    typeUnwatched();
    RawClient bob = open(BOB, pad().setVersion(1).setHash(first));
    federation.await("it resumes", () -> !bob.received(ServerMessage::hasResumed).isEmpty());

    assertThat(inbox().version()).isEqualTo(3);
  }

  @Test
  void anInboxThatIsListedOftenKeepsUp() {
    for (int version = 2; version < 12; version++) {
      federation.runFor(ofSeconds(8));
      typeUpTo(version);
      federation.runFor(ofMillis(300));
      assertThat(inbox().version()).isEqualTo(version);
    }
  }

  @Test
  void anInboxEntryThatTheHostDoesNotConfirmIsNotLive() {
    typeUnwatched();
    federation.linkDown(B);
    assertThat(inbox().version()).isLessThan(3);
    assertThat(state()).isNotEqualTo(Status.State.LIVE);
  }

  @Test
  void aFirstSnapshotHasWhatTheHostHad() {
    setRelay(50, Double.POSITIVE_INFINITY);
    typeUnwatched();
    RawClient bob = openUntilSnapshot();
    assertThat(bob.received(ServerMessage::hasSnapshot).getFirst().getSnapshot().getVersion())
        .isEqualTo(3);
    federation.runFor(ofSeconds(30));
    assertThat(bob.received(ServerMessage::hasStatus)).isEmpty();
  }

  @Test
  void aSnapshotThatTheHostHasNotConfirmedIsLiveOnlyOnceItHas() {
    setRelay(900, Double.POSITIVE_INFINITY);
    typeUnwatched();
    RawClient bob = openUntilSnapshot();
    assertThat(statuses(bob)).containsExactly(Status.State.CATCHING_UP);
    federation.runFor(ofSeconds(3));
    assertThat(statuses(bob)).endsWith(Status.State.LIVE);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 2, 50})
  void aSocketIsToldLiveOnlyAfterAllThatAnOutageHeldUp(double mbitS) {
    federation.account(BOB);
    List<RawClient> sockets =
        federation.domain(B).nodes().stream()
            .map(node -> new RawClient(federation, BOB, node))
            .toList();
    sockets.forEach(socket -> socket.request(ClientMessage.newBuilder().setOpen(pad())));
    federation.runFor(ofSeconds(3));
    missPosts();
    setRelay(20, mbitS);
    federation.heal(B);

    for (RawClient socket : sockets) {
      federation.await("it is live", () -> statuses(socket).contains(Status.State.LIVE));
      assertThat(versionWhenFirstLive(socket)).isEqualTo(21);
    }
  }

  @Test
  void aSlowReaderIsToldLiveOnlyAfterAllThatAnOutageHeldUp() {
    ByteString first = alice.hash();
    typeUpTo(2);
    federation.runFor(ofSeconds(5));
    missPosts();
    RawClient bob = open(BOB, pad().setVersion(1).setHash(first));
    bob.leaveUnread(2 << 20);
    federation.runFor(ofSeconds(1));
    federation.heal(B);
    federation.await("the copy is live", () -> state() == Status.State.LIVE);
    federation.runFor(ofSeconds(2));
    bob.leaveUnread(0);

    federation.await("it is live", () -> statuses(bob).contains(Status.State.LIVE));
    assertThat(versionWhenFirstLive(bob)).isEqualTo(22);
  }

  @Test
  void historyThatIsNotCommittedYetDoesNotMakeACopyLive() {
    openUntilSnapshot();
    missPosts();
    setRelay(20, 2);
    federation.heal(B);
    SimulatedNode leader = federation.domain(B).leader();
    while (state(leader) != Status.State.LIVE) {
      federation.runFor(ofMillis(1).dividedBy(5));
    }
    Services services = requireNonNull(leader.domain().services());
    assertThat(services.ledger().conversation(PAD).version()).isEqualTo(21);
  }

  @Test
  void aReadThatOutlastsACatchUpIsNotLive() {
    returnOverAThinLink();
    Freshness freshness = await(reads(BOB).confirm(PAD));
    assertThat(await(reads(BOB).document(PAD, Conversation::version))).isLessThan(21);
    setRelay(20, Double.POSITIVE_INFINITY);
    federation.await("it is live", () -> state() == Status.State.LIVE);

    assertThat(freshness.status(PAD).getState()).isEqualTo(Status.State.CATCHING_UP);
    assertThat(await(reads(BOB).confirm(PAD)).status(PAD).getState()).isEqualTo(Status.State.LIVE);
  }

  @ParameterizedTest
  @ValueSource(doubles = {2, 50})
  void anInboxEntryIsLiveOnlyWithAllThatAnOutageHeldUp(double mbitS) {
    openUntilSnapshot();
    missPosts();
    setRelay(20, mbitS);
    federation.heal(B);
    // The pages overlap, so that one is under way at every moment.
    List<CompletableFuture<InboxPage>> pages = new ArrayList<>();
    while (pages.stream()
        .filter(CompletableFuture::isDone)
        .noneMatch(page -> isLive(page.join()))) {
      pages.add(page());
      federation.runFor(ofMillis(2));
    }
    assertThat(pages.stream().map(this::await).filter(CopyStateTest::isLive))
        .allMatch(page -> page.conversations().getFirst().version() == 21);
  }

  @Test
  void anInboxEntryThatCaughtUpWhileItsPageWaitedForAnotherHostIsMadeAgain() {
    Federation three = Federation.of(1, A, B, "c.test");
    OpenConversation pad = three.user(ALICE).create("pad", ">", List.of(BOB));
    three.user("carol@c.test").create("pad", ">", List.of(BOB));
    three.runFor(ofSeconds(3));
    three.linkDown(A);
    User.type(pad, "x");
    three.runFor(ofSeconds(40));
    three.heal(A);
    SimulatedNode leader = three.domain(B).leader();
    Services services = requireNonNull(leader.domain().services());
    List<CompletableFuture<InboxPage>> pages = new ArrayList<>();
    three.linkDown("c.test");
    while (services.ledger().conversation(PAD).version() < 2) {
      pages.add(new Inbox(leader.domain(), BOB).list(new InboxQuery("", null, "", 2)));
      three.runFor(ofMillis(20));
    }
    three.await("they are answered", () -> pages.stream().allMatch(CompletableFuture::isDone));
    assertThat(pages.getLast().join().conversations())
        .filteredOn(summary -> summary.id().equals(PAD))
        .extracting(Summary::version)
        .containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConversationInWhichPeopleAreTypingIsLive(boolean watched) {
    if (watched) {
      openUntilSnapshot();
    }
    federation.runFor(ofSeconds(60));
    List<CompletableFuture<InboxPage>> pages = new ArrayList<>();
    List<CompletableFuture<Status>> reads = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      User.type(alice, "x");
      pages.add(page());
      reads.add(statusOfRead(BOB));
      federation.runFor(ofMillis(2));
    }
    assertThat(pages.stream().map(this::await)).allMatch(CopyStateTest::isLive);
    assertThat(reads.stream().map(read -> await(read).getState())).containsOnly(Status.State.LIVE);
  }

  private CompletableFuture<Status> statusOfRead(String address) {
    Reads reads = reads(address);
    return reads.confirm(PAD).thenCompose(seen -> reads.document(PAD, _ -> seen.status(PAD)));
  }

  private CompletableFuture<InboxPage> page() {
    return new Inbox(nodeOf(BOB).domain(), BOB).list(new InboxQuery("", null, "", 1));
  }

  private static boolean isLive(InboxPage page) {
    return page.copies().stream().anyMatch(copy -> copy.getState() == Status.State.LIVE);
  }

  private static long versionWhenFirstLive(RawClient socket) {
    return socket.received(_ -> true).stream()
        .takeWhile(one -> !one.hasStatus() || one.getStatus().getState() != Status.State.LIVE)
        .mapToLong(one -> one.getUpdate().getVersion())
        .max()
        .orElse(0);
  }

  /** The host is then holding version 3 back. */
  private void typeUnwatched() {
    federation.runFor(ofSeconds(60));
    typeUpTo(2);
    federation.runFor(ofMillis(300));
    typeUpTo(3);
  }

  private Summary inbox() {
    return await(page()).conversations().getFirst();
  }

  private RawClient openUntilSnapshot() {
    RawClient bob = open(BOB, pad());
    federation.await("it is shown", () -> !bob.received(ServerMessage::hasSnapshot).isEmpty());
    return bob;
  }

  private static List<Status.State> statuses(RawClient client) {
    return client.received(ServerMessage::hasStatus).stream()
        .map(message -> message.getStatus().getState())
        .toList();
  }

  /** Returns once a read says that the copy is catching up. */
  private void returnOverAThinLink() {
    missPosts();
    setRelay(20, 0.1);
    federation.heal(B);
    while (stateOfRead() != Status.State.CATCHING_UP) {
      federation.runFor(ofMillis(100));
    }
  }

  /** The link goes down, and the host saves twenty large versions. */
  private void missPosts() {
    federation.linkDown(B);
    federation.await("it is noticed", () -> state() == Status.State.HOST_UNREACHABLE);
    for (int i = 0; i < 20; i++) {
      await(post(ALICE, "post " + i, noise()));
    }
    federation.runFor(ofSeconds(5));
  }

  /** Text that does not compress. */
  private String noise() {
    byte[] noise = new byte[30_000];
    random.nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise);
  }

  private Set<Status.State> statesFor(int seconds) {
    Set<Status.State> states = new HashSet<>();
    for (int i = 0; i < 10 * seconds; i++) {
      states.add(state());
      federation.runFor(ofMillis(100));
    }
    return states;
  }

  private Status.State stateOfRead() {
    await(reads(BOB).prepare(PAD));
    return state();
  }

  private Status.State state() {
    return state(nodeOf(BOB));
  }

  private Status.State state(SimulatedNode node) {
    return await(
        node.domain()
            .call(
                services -> {
                  CompletableFuture<Void> learnt = new CompletableFuture<>();
                  services
                      .copies()
                      .targets()
                      .learn(List.of(PAD), () -> true, () -> learnt.complete(null));
                  return learnt.thenApply(
                      _ ->
                          services.copies().status(services.ledger().conversation(PAD)).getState());
                }));
  }
}
