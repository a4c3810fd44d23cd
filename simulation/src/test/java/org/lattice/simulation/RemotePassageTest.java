package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Mesh;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Ann's node has no copy of the left shard that serves, so her socket uses another node's. */
class RemotePassageTest extends ShardStory {
  private static final String ANN = "ann@a.test";
  private static final int HERE = 1;
  private static final int PASSAGE_CHANNEL = 4;

  private final Wire wire = new Wire(ANN);
  private final List<Runnable> repairs = new ArrayList<>();

  @AfterEach
  void repair() {
    repairs.forEach(Runnable::run);
    repairs.clear();
    sharded.network().heal();
  }

  @Test
  void aKeystrokeTakesOneMoreHopEachWay() {
    OpenConversation pad = start(idIn(LEFT, 0), ANN);
    stopCopy(HERE, LEFT);
    OpenConversation anns = ann().open(pad.id());

    User.type(anns, "x");

    assertThat(timed(() -> awaitSaved(anns))).isLessThan(ofMillis(20));
    assertThat(wire.disconnections).isEmpty();
    assertThat(wire.deferrals).isEmpty();
  }

  @Test
  void aCopyThatFallsSilentCostsUnderASecondAndNoSocket() {
    OpenConversation pad = start(idIn(LEFT, 0), ANN);
    stopCopy(HERE, LEFT);
    OpenConversation anns = ann().open(pad.id());
    for (int node : List.of(0, 2)) {
      Runnable plug = sharded.network().unplug(Mesh.address(node, LEFT), PASSAGE_CHANNEL);
      sharded.network().cut(node, HERE);

      User.type(anns, "x");

      assertThat(timed(() -> awaitSaved(anns))).isLessThan(ofSeconds(1));
      plug.run();
      sharded.network().heal();
      federation.runFor(ofSeconds(2));
    }
    assertThat(wire.deferrals).isNotEmpty();
    assertThat(wire.disconnections).isEmpty();
  }

  @Test
  void theNodesOwnCopyIsUsedAgainOnceItIsBack() {
    OpenConversation pad = start(idIn(LEFT, 0), ANN);
    stopCopy(HERE, LEFT);
    OpenConversation anns = ann().open(pad.id());

    repair();
    for (int i = 0; i < 100; i++) {
      User.type(anns, "x");
      federation.runFor(ofMillis(70));
    }

    awaitText(pad, ">" + "x".repeat(100));
    assertThat(node(HERE).shards().gateways()).allMatch(it -> it.otherNodeOf(LEFT).isEmpty());
    assertThat(wire.disconnections).isEmpty();
  }

  @Test
  void anOpenAtACopyThatLagsShowsAllThatWasSaved() {
    OpenConversation pad = start(idIn(LEFT, 0), ANN);
    String other = start(idIn(LEFT, 1), ANN).id();
    IntStream.range(0, 3)
        .forEach(
            _ ->
                sharded.call(
                    root ->
                        root.operator().addNode(sharded.member(sharded.startAnother().number()))));
    federation.runFor(ofSeconds(90));
    List<Integer> seats = sharded.leader().shards().map().holding(ShardKey.of(other, A)).nodes();
    SimulatedNode outside =
        sharded.nodes().stream()
            .filter(it -> !seats.contains(it.number()))
            .findFirst()
            .orElseThrow();
    RawClient ann = new RawClient(federation, ANN, outside);
    open(ann, other);
    federation.await("it has a session", () -> has(ann, ServerMessage::hasSnapshot));
    int leader =
        seats.stream()
            .filter(it -> copy(node(it), LEFT).logStatus().leading())
            .findFirst()
            .orElseThrow();
    OpenConversation alices = federation.user(ALICE, leader, new Wire(ALICE)).open(pad.id());
    int used = outside.shards().gateways().getFirst().otherNodeOf(LEFT).orElseThrow();
    assertThat(used).isNotEqualTo(leader);

    unplug(used, LEFT, LOG_CHANNEL);
    User.type(alices, "x");
    awaitSaved(alices);
    open(ann, pad.id());

    federation.await("it is shown", () -> ann.received(ServerMessage::hasSnapshot).size() == 2);
    assertThat(ann.received(ServerMessage::hasSnapshot).getLast().getSnapshot().getVersion())
        .isEqualTo(2);
  }

  @Test
  void anUpdateAndADocumentCrossOnceForAllViewers() {
    OpenConversation pad = start(idIn(LEFT, 0), ANN);
    paste(pad);
    stopCopy(HERE, LEFT);
    List<RawClient> crowd = Stream.generate(this::socket).limit(200).toList();
    federation.runFor(ofSeconds(1));
    long before = sharded.network().bytesSent();

    crowd.forEach(client -> open(client, pad.id()));
    federation.await(
        "all are shown", () -> crowd.stream().allMatch(it -> has(it, ServerMessage::hasSnapshot)));
    paste(pad);
    federation.await(
        "all see it", () -> crowd.stream().allMatch(it -> has(it, ServerMessage::hasUpdate)));

    // For each viewer they would be 20 MB.
    assertThat(sharded.network().bytesSent() - before).isLessThan(1 << 20);
  }

  @Test
  void aDocumentMayBeLargerThanTheWindow() {
    OpenConversation pad = start(idIn(LEFT, 0), ANN);
    for (int i = 0; i < 16; i++) {
      User.type(pad, "東".repeat(50_000));
      awaitSaved(pad);
    }
    stopCopy(HERE, LEFT);

    assertThat(User.text(ann().open(pad.id()))).hasSize(800_001);
  }

  @Test
  void aDocumentThatTakesSecondsToCrossDoesSoOnce() {
    OpenConversation pad = start(idIn(LEFT, 0), ANN);
    for (int i = 0; i < 40; i++) {
      paste(pad);
    }
    stopCopy(HERE, LEFT);
    RawClient ann = welcomed();
    sharded.network().setBytesPerSecond(2 << 20);
    long before = sharded.network().bytesSent();

    open(ann, pad.id());

    federation.await("it is shown", ofSeconds(20), () -> has(ann, ServerMessage::hasSnapshot));
    assertThat(sharded.network().bytesSent() - before).isLessThan(3 << 20);
  }

  @Test
  void aWatcherIsSentAwayFromANodeThatCannotReachAShard() {
    RawClient early = watching();
    RawClient idle = welcomed();
    unplug(HERE, Mesh.FIRST_GATEWAY, PASSAGE_CHANNEL);
    unplug(HERE, Mesh.FIRST_GATEWAY + 1, PASSAGE_CHANNEL);
    stopCopy(HERE, LEFT);
    RawClient late = watching();

    federation.await("both are closed", ofSeconds(7), () -> early.isClosed() && late.isClosed());
    assertThat(idle.isClosed()).isFalse();
  }

  @Test
  void aTokenIsTakenAndRevokedWithNoRootHere() {
    federation.account(ANN);
    IntStream.rangeClosed(ShardMap.ROOT, RIGHT).forEach(shard -> stopCopy(HERE, shard));
    RawClient ann = welcomed();

    revoke();

    federation.await("it is closed", ofSeconds(1), ann::isClosed);
    assertThat(ann.received(ServerMessage::hasGoodbye).getFirst().getGoodbye().getCause())
        .isEqualTo(Goodbye.Cause.UNAUTHORIZED);
  }

  @Test
  void watchersCostOneSessionEachAndNotAllAtTheRoot() {
    for (int i = 0; i < 30; i++) {
      new RawClient(federation, "watcher" + i + "@" + A, node(HERE))
          .request(ClientMessage.newBuilder().setWatchInbox(true));
    }
    federation.runFor(ofSeconds(1));

    int[] sessions =
        IntStream.rangeClosed(ShardMap.ROOT, RIGHT)
            .map(shard -> services(node(HERE), shard).sessions().count())
            .toArray();

    assertThat(IntStream.of(sessions).sum()).isEqualTo(30);
    assertThat(sessions).doesNotContain(0);
  }

  @Test
  void aWatcherIsToldJustWhatChangedWhileItTurnedToAnotherCopy() {
    OpenConversation pad = start(idIn(LEFT, 0), ANN);
    var _ = start(idIn(LEFT, 1), ANN);
    OpenConversation elsewhere = federation.user(ALICE, 0, new Wire(ALICE)).open(pad.id());
    RawClient ann = watching();

    unplug(HERE, LEFT, LOG_CHANNEL);
    User.type(elsewhere, "x");
    federation.runFor(ofSeconds(6));

    assertThat(news(ann)).containsOnly(pad.id());
    assertThat(ann.isClosed()).isFalse();
  }

  @Test
  void aWatcherMissesNothingThoughTheOtherCopiesHaveRestartedSince() {
    OpenConversation pad = start(idIn(LEFT, 0), ANN);
    OpenConversation elsewhere = federation.user(ALICE, 0, new Wire(ALICE)).open(pad.id());
    RawClient ann = watching();
    unplug(HERE, Mesh.FIRST_GATEWAY, PASSAGE_CHANNEL);
    unplug(HERE, Mesh.FIRST_GATEWAY + 1, PASSAGE_CHANNEL);
    unplug(HERE, LEFT, LOG_CHANNEL);
    User.type(elsewhere, "x");
    awaitSaved(elsewhere);
    List.of(0, 2)
        .forEach(other -> sharded.network().unplug(Mesh.address(other, LEFT), LOG_CHANNEL));
    federation.await(
        "no copy serves",
        () -> sharded.nodes().stream().noneMatch(it -> copy(it, LEFT).logStatus().serving()));
    repairs.subList(0, 2).forEach(Runnable::run);
    for (int other : List.of(0, 2)) {
      federation.runFor(ofSeconds(40));
      assertThat(news(ann)).isEmpty();
      node(other).restart();
    }
    federation.runFor(ofSeconds(5));

    assertThat(ann.isClosed()).isFalse();
    assertThat(news(ann)).contains(pad.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {LEFT, RIGHT})
  void noNewsFollowsARevocationThatTheWatchersOwnCopyHasYetToApply(int changing) {
    OpenConversation pad = start(idIn(changing, 0), ANN);
    OpenConversation elsewhere = federation.user(ALICE, 0, new Wire(ALICE)).open(pad.id());
    node(HERE).shards().copies().forEach(copy -> copy.log().stepDown());
    RawClient ann = watching();
    unplug(HERE, ShardMap.ROOT, LOG_CHANNEL);
    unplug(HERE, LEFT + RIGHT - changing, LOG_CHANNEL);

    revoke();
    User.type(elsewhere, "x");
    awaitSaved(elsewhere);
    federation.await("it is closed", ann::isClosed);

    assertThat(news(ann)).isEmpty();
  }

  @Test
  void aShardWithNoMajoritySendsAwayOnlyThoseWhoNeedIt() {
    OpenConversation left = start(idIn(LEFT, 0), ANN);
    OpenConversation right = start(idIn(RIGHT, 0), ANN);
    RawClient needy = welcomed();
    open(needy, left.id());
    List<RawClient> others =
        IntStream.range(0, 12)
            .mapToObj(i -> new RawClient(federation, "idle" + i + "@" + A, node(HERE)))
            .toList();
    RawClient watcher = watching();
    OpenConversation anns = ann().open(right.id());

    repairs.add(deafen(LEFT, LOG_CHANNEL));
    federation.runFor(ofSeconds(30));
    User.type(anns, "x");
    awaitSaved(anns);
    federation.runFor(ofSeconds(2));

    assertThat(needy.isClosed()).isTrue();
    assertThat(others).noneMatch(RawClient::isClosed);
    assertThat(news(watcher)).containsExactly(right.id());
    assertThat(watcher.promises()).doesNotContain(1);
    assertThat(wire.disconnections).isEmpty();
  }

  @Test
  void aNodeThatIsCutOffLosesItsTypistsSoonAndThenEveryone() {
    OpenConversation pad = start(idIn(LEFT, 0), ANN);
    OpenConversation anns = ann().open(pad.id());
    // One at each of the node's two gateways, which give up apart.
    List<RawClient> idle = List.of(welcomed(), welcomed());

    sharded.network().isolate(HERE);
    User.type(anns, "x");

    assertThat(timed(() -> awaitSaved(anns))).isLessThan(ofMillis(1500));
    federation.await(
        "the idle have gone", ofSeconds(2), () -> idle.stream().allMatch(RawClient::isClosed));
    assertThat(List.of(socket(), socket())).allMatch(RawClient::isClosed);
  }

  private SimulatedNode node(int number) {
    return sharded.nodes().get(number);
  }

  private User ann() {
    federation.account(ANN);
    return federation.user(ANN, HERE, wire);
  }

  private RawClient socket() {
    return new RawClient(federation, ANN, node(HERE));
  }

  private RawClient welcomed() {
    RawClient client = socket();
    federation.await("a welcome", () -> has(client, ServerMessage::hasWelcome));
    return client;
  }

  private RawClient watching() {
    federation.runFor(ofSeconds(3));
    RawClient client = welcomed();
    client.request(ClientMessage.newBuilder().setWatchInbox(true));
    federation.runFor(ofSeconds(3));
    return client;
  }

  private void revoke() {
    String id = AccountTokens.idOf(federation.account(ANN).token());
    sharded.call(root -> root.accounts().tokens().revoke("ann", id));
  }

  private void paste(OpenConversation pad) {
    User.type(pad, "x".repeat(50_000));
    awaitSaved(pad);
  }

  private void unplug(int node, int part, int channel) {
    repairs.add(sharded.network().unplug(Mesh.address(node, part), channel));
  }

  private void stopCopy(int node, int shard) {
    unplug(node, shard, LOG_CHANNEL);
    federation.await("it stops", () -> !copy(node(node), shard).logStatus().serving());
    federation.runFor(ofSeconds(1));
  }

  private static void open(RawClient client, String id) {
    client.request(ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(id)));
  }

  private static boolean has(RawClient client, Predicate<ServerMessage> kind) {
    return !client.received(kind).isEmpty();
  }

  private static List<String> news(RawClient client) {
    return client.received(ServerMessage::hasInboxChanged).stream()
        .map(ServerMessage::getInboxChanged)
        .toList();
  }
}
