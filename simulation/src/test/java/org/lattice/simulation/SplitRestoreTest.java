package org.lattice.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Role;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Doubts;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.backup.Dumps;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.BackupProto.Moment;
import org.lattice.domain.proto.GatherProto.Told;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Mesh;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;

/** Backups, restores and recoveries of a domain of three shards. */
class SplitRestoreTest extends ShardStory {
  private static final String ANN = "ann@a.test";
  private static final Duration A_WHILE = Duration.ofSeconds(30);

  @Test
  void aBackupThatHoldsAnEditHoldsThoseThatOtherShardsSavedBeforeIt() throws IOException {
    OpenConversation left = start(idIn(LEFT, 0));
    OpenConversation right = start(idIn(RIGHT, 0));
    SimulatedNode node = sharded.leader();
    boolean[] paused = {false};
    services(node, LEFT)
        .ledger()
        .listen(
            new Ledger.Listener() {
              @Override
              public void applied(Command command) {
                paused[0] |= command.getTicket() != 0;
              }
            });
    // The right shard hears of each step two seconds late, when the left one has gone on.
    Runnable hurry =
        sharded
            .network()
            .delay(Mesh.address(node.number(), RIGHT), CALL_CHANNEL, Duration.ofSeconds(2));
    List<Runnable> plugs =
        sharded.nodes().stream()
            .filter(other -> !other.equals(node))
            .map(
                other ->
                    sharded.network().unplug(Mesh.address(other.number(), RIGHT), CALL_CHANNEL))
            .toList();
    CompletableFuture<ByteString> backup = sharded.backUp(node);
    int roundsSincePause = 0;
    while (!backup.isDone()) {
      for (OpenConversation pad : List.of(left, right)) {
        type(pad, "x");
        awaitSaved(pad);
      }
      // The round in which the pause came may have been saved ahead of it.
      if (paused[0] && ++roundsSincePause > 1) {
        hurry.run();
      }
    }
    plugs.forEach(Runnable::run);

    Map<String, Long> versions = new HashMap<>();
    load(
        backup.join(),
        (store, shard) -> {
          if (shard != ShardMap.ROOT) {
            byte[] row = requireNonNull(store.get(Keys.CONVERSATION.of(idIn(shard, 0))));
            versions.put(idIn(shard, 0), Stored.parse(ConversationRow.parser(), row).getVersion());
          }
        });
    assertThat(versions.get(left.id())).isGreaterThanOrEqualTo(versions.get(right.id()));
  }

  @Test
  void aBackupFailsWithoutOneShardAndHoldsNobodyUp() {
    OpenConversation pad = start(idIn(LEFT, 0));
    Runnable reconnect = deafen(RIGHT, CALL_CHANNEL);

    CompletableFuture<ByteString> backup = sharded.backUp(sharded.leader());
    type(pad, "x");
    assertThat(timed(() -> awaitSaved(pad))).isLessThan(Duration.ofMillis(150));
    federation.await("it ends", backup::isDone);

    assertThat(backup.exceptionNow()).hasMessageContaining("shard 2 does not answer");
    reconnect.run();
  }

  @Test
  void aShardIsReadFromAnotherNodeIfThisOnesCopyDoesNotServe() {
    OpenConversation pad = start(idIn(RIGHT, 0));
    IntStream.range(0, 12).forEach(_ -> paste(pad));
    SimulatedNode node = sharded.leader();
    Runnable reconnect = sharded.network().unplug(Mesh.address(node.number(), RIGHT), CALL_CHANNEL);
    sharded.network().setLoss(0.03);
    ByteString backup = sharded.call(_ -> sharded.backUp(node));
    sharded.network().setLoss(0);
    reconnect.run();

    sharded.restore(backup, 3);

    assertThat(backup.size()).isGreaterThan(2 << 20);
    assertThat(federation.user(ALICE).open(pad.id()).version()).isEqualTo(pad.version());
  }

  @Test
  void aBackupThatIsCutShortOrDamagedAnywhereIsRefused() {
    start(idIn(RIGHT, 0));
    ByteString backup = backUp();
    for (int at = 0; at < backup.size(); at++) {
      byte[] damaged = backup.toByteArray();
      damaged[at] ^= 1;
      ByteString part = backup.substring(0, at);
      assertThatThrownBy(() -> load(ByteString.copyFrom(damaged)))
          .as("byte %d", at)
          .isInstanceOf(IOException.class);
      assertThatThrownBy(() -> load(part)).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> Dumps.transfer(part.newInput(), ByteString.newOutput()))
          .isInstanceOf(EOFException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void eachShardGetsItsHistoryBackFromItsFollowers(int restoredNodes) {
    List<OpenConversation> pads =
        new ArrayList<>(List.of(start(idIn(LEFT, 0), BOB), start(idIn(RIGHT, 0), CAROL)));
    ByteString backup = backUp();
    pads.addAll(List.of(start(idIn(LEFT, 1), CAROL), start(idIn(RIGHT, 1), BOB)));
    federation.trust().rotate(B);
    pads.add(federation.user(BOB).open(idIn(RIGHT, 1)));
    typeInAll(pads);

    sharded.restore(backup, restoredNodes);
    typeInAll(pads);

    awaitText(pads.getFirst(), ">xx");
    awaitText(pads.getLast(), ">xxxx");
  }

  /** Each shard reads every page of the report, and together they want more than a peer allows. */
  @Test
  void manyShardsRecoverManyConversationsOnOneConnection() {
    List.of(LEFT, RIGHT, LEFT, RIGHT, 3, 4).forEach(this::halve);
    federation.enrol(BOB);
    ByteString backup = backUp();
    int count = 5000;
    for (int first = 0; first < count; first += 250) {
      User alice = federation.user(ALICE);
      IntStream.range(first, first + 250)
          .mapToObj(
              n ->
                  alice
                      .client()
                      .create(
                          A + "/many" + n,
                          new Told(),
                          edit ->
                              edit.setParticipant(BOB, Role.EDITOR)
                                  .addMessage(1, 0)
                                  .insert(1, 0, noise(300))))
          .toList()
          .forEach(this::awaitSaved);
      alice.process().kill();
    }
    converge();

    // History now comes more slowly than the report.
    var thin =
        new Impairment(
            LinkDelays.of(List.of(A, B, C), (_, _) -> 5),
            0,
            new Impairment.Loss(0, 0),
            0,
            new Impairment.Reorder(0, 0),
            4);
    federation.changeRelays(faults -> faults.impair(thin));
    sharded.restore(backup, 3);
    converge();

    assertThat(federation.domain(B).leader().domain().inspector().status().peers())
        .allMatch(peer -> peer.lastError().isEmpty());
  }

  @Test
  void laterBackupsHoldWhatChangedAcrossASplit() throws IOException {
    List<OpenConversation> pads =
        IntStream.range(0, 12).mapToObj(n -> start(A + "/pad" + n)).toList();
    pads.forEach(this::paste);
    List<ByteString> files = new ArrayList<>(List.of(backUp()));
    for (int n = 0; n < 2; n++) {
      SimulatedNode node = sharded.nodes().get(n);
      halve(LEFT);
      typeInAll(List.of(pads.get(n), start(A + "/new" + n)));
      Moment since = BackupLoader.momentOf(files.getLast().newInput());
      files.add(sharded.call(_ -> sharded.backUp(node, since)));
      assertThat(files.getLast().size()).isLessThan(files.getFirst().size() / 10);
    }
    assertThatThrownBy(() -> verify(files.get(0), files.get(2)))
        .hasMessageContaining("since file 1");
    assertThatThrownBy(() -> verify(files.get(1), files.get(2)))
        .hasMessageContaining("holds only changes");

    sharded.restore(files, 3);
    typeInAll(pads);
  }

  @Test
  void nodesThatWereNotRestoredChangeNothing() {
    for (int added = 0; added < 3; added++) {
      SimulatedNode node = sharded.startAnother();
      sharded.call(root -> root.operator().addNode(sharded.member(node.number())));
    }
    OpenConversation pad = start(idIn(RIGHT, 0), BOB);
    OpenConversation bobs = federation.user(BOB).open(pad.id());
    pad.close();
    IntStream.range(0, 3)
        .forEach(first -> sharded.call(root -> root.operator().setDraining(first, true)));
    federation.await(
        "all is moved",
        Duration.ofMinutes(10),
        () -> sharded.nodes().getLast().shards().map().members().size() == 3);
    ByteString backup = backUp();
    typeInAll(List.of(bobs));
    List<SimulatedNode> others = sharded.nodes().subList(3, 6);
    List<SimulatedStorage> disks = others.stream().map(SimulatedNode::storage).toList();

    sharded.restore(backup, 3);
    awaitServing();
    others.forEach(node -> node.restart(disks.get(node.number() - 3)));
    federation.runFor(A_WHILE);

    type(bobs, "y");
    awaitText(federation.user(ALICE).open(pad.id()), ">xy");
    assertThat(sharded.nodes().getFirst().shards().map().shards())
        .hasSize(3)
        .allMatch(shard -> shard.nodes().equals(List.of(0, 1, 2)));
    others.forEach(SimulatedNode::kill);
  }

  @Test
  void theRecoveryWaitsForAShardThatIsDown() {
    OpenConversation pad = start(idIn(RIGHT, 0), BOB);
    ByteString backup = backUp();
    typeInAll(List.of(pad));

    sharded.restore(backup, 3);
    federation.linkDown(A);
    awaitServing();
    Runnable reconnect = deafen(RIGHT, INNER_CHANNEL);
    federation.heal(A);
    federation.runFor(A_WHILE);

    assertThat(sharded.leader().domain().inspector().status().unreported()).containsExactly(B, C);
    reconnect.run();
    typeInAll(List.of(pad));
    awaitText(pad, ">xx");
  }

  @Test
  void endingTheRecoveryEndsItInEveryShard() {
    List<OpenConversation> pads = List.of(start(idIn(LEFT, 0), BOB), start(idIn(RIGHT, 0), BOB));
    ByteString backup = backUp();
    federation.linkDown(C);
    sharded.restore(backup, 3);
    pads.forEach(pad -> type(pad, "x"));
    federation.runFor(A_WHILE);
    assertThat(pads).allMatch(pad -> pad.version() == 1);
    assertThat(sharded.leader().domain().inspector().status().unreported()).containsExactly(C);

    sharded.call(root -> root.operator().overrideRecovery());

    pads.forEach(pad -> awaitText(federation.user(BOB).open(pad.id()), ">x"));
    federation.heal(C);
  }

  @Test
  void newConversationsBeginInEveryShardDuringTheRecovery() {
    ByteString backup = backUp();
    federation.linkDown(C);
    sharded.restore(backup, 3);
    User alice = federation.user(ALICE);
    federation.await("a welcome", () -> !alice.client().nameSuffix().isEmpty());

    List<String> ids =
        IntStream.range(0, 12)
            .mapToObj(
                n -> alice.create("new" + n + alice.client().nameSuffix(), ">", List.of(BOB)).id())
            .toList();

    assertThat(ids.stream().map(sharded.leader()::domainOf).distinct()).hasSize(2);
    federation.heal(C);
  }

  @Test
  void followedHistoryIsBorrowedWhileItsHostIsAway() {
    OpenConversation bobs = federation.user(BOB).create("pad", ">", List.of(ALICE, CAROL));
    ByteString backup = backUp();
    typeInAll(List.of(bobs));
    federation.linkDown(B);

    sharded.restore(backup, 3);

    awaitText(federation.user(ALICE).open(bobs.id()), ">x", Duration.ofMinutes(2));
    federation.heal(B);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noShardServesBeforeItHasLostWhatOldDataShowsToHaveEnded(boolean rootsDataIsLost) {
    String token = federation.account(ANN).token();
    ByteString backup = backUp();
    sharded.call(root -> root.accounts().disable("ann"));
    converge();
    if (rootsDataIsLost) {
      var empty = new SimulatedStorage(federation.scheduler());
      sharded.nodes().forEach(node -> node.restart(node.storage().copyWith(ShardMap.ROOT, empty)));
    }

    sharded.restoreOverOldData(backup);
    // The root alone waits ten seconds for this node's findings.
    SimulatedNode late = sharded.nodes().getLast();
    federation.await(
        "the logs run", () -> sharded.nodes().stream().allMatch(ShardStory::hasRunningLogs));
    Runnable reconnect = sharded.network().unplug(late.number(), LOG_CHANNEL);

    SimulatedNode node = sharded.nodes().getFirst();
    for (int shard : List.of(LEFT, RIGHT)) {
      federation.await("it serves", () -> copy(node, shard).logStatus().serving());
      assertThat(new AccountRows(services(node, shard).ledger().store()).owner(Tokens.key(token)))
          .isNull();
    }
    reconnect.run();
    assertThat(doubts()).isEmpty();
  }

  private List<Doubts.Doubt> doubts() {
    return sharded.call(root -> root.accounts().doubts("", 10));
  }

  private void paste(OpenConversation pad) {
    type(pad, noise(100_000));
    awaitSaved(pad);
  }

  private String noise(int length) {
    return new String(
        federation.scheduler().random().ints(length, 0x4e00, 0x9000).toArray(), 0, length);
  }

  private static void verify(ByteString first, ByteString second) throws IOException {
    BackupLoader.verify(List.of(first.newInput(), second.newInput()), A);
  }

  private void awaitServing() {
    federation.await(
        "all serve",
        () -> sharded.nodes().stream().limit(3).allMatch(SimulatedNode::servesEveryShard));
  }

  private ByteString backUp() {
    SimulatedNode node = sharded.leader();
    return sharded.call(_ -> sharded.backUp(node));
  }

  private static void load(ByteString backup) throws IOException {
    load(backup, (_, _) -> {});
  }

  private static void load(ByteString backup, ObjIntConsumer<Store> look) throws IOException {
    Scheduler scheduler = new Scheduler(1);
    SimulatedProcess process = scheduler.newProcess("restore");
    var _ =
        BackupLoader.load(
            List.of(backup.newInput()),
            new BackupLoader.Target(A, 3, _ -> new SimulatedStorage(scheduler).mount(process)),
            look);
  }

  private void typeInAll(List<OpenConversation> pads) {
    pads.forEach(pad -> type(pad, "x"));
    pads.forEach(this::awaitSaved);
    converge();
  }
}
