package org.lattice.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.shard.ShardMap.ROOT;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.client.OpenConversation;
import org.lattice.domain.Domain;
import org.lattice.domain.Overrides;
import org.lattice.domain.Shards;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Links;
import org.lattice.domain.account.Resources;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.admin.AccountLog;
import org.lattice.domain.admin.Groups;
import org.lattice.domain.admin.Provisioning;
import org.lattice.domain.admin.SignOns;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.BackupProto.Moment;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.PeopleProto.ResourceRow;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.Mesh;
import org.lattice.platform.simulated.SimulatedStorage;

/** The last node is lost, the other two have old data of some shard, and the operator overrides. */
class WentBackTest extends ShardStory {
  private static final String ANN = "ann@a.test";
  private static final String NED = "ned@a.test";

  private final List<SimulatedNode> kept = List.copyOf(sharded.nodes().subList(0, 2));
  private final SimulatedNode lost = sharded.nodes().getLast();

  /** Each story splits when it is ready. */
  @BeforeEach
  @Override
  void split() {
    List.of(ALICE, ANN).forEach(federation::enrol);
    converge();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "0, 2", "1, 1", "1, 2", "2, 2"})
  void oneShardGoesBackAndNeitherKeysNorAccessReturn(int shard, int splitsBefore) {
    IntStream.range(0, splitsBefore).forEach(this::halve);
    List<SimulatedStorage> old = disks();
    IntStream.range(splitsBefore, 2).forEach(this::halve);
    OpenConversation elsewhere = start(idIn(shard == RIGHT ? LEFT : RIGHT, 0), BOB, NED);
    sharded.call(root -> root.accounts().disable("ann"));
    federation.runFor(Duration.ofMinutes(3)); // The root forgets the changes that all have copied.

    override(node -> node.storage().copyWith(shard, old.get(node.number())));
    federation.await(
        "all serve",
        () -> {
          kept.forEach(this::checkWhatServes);
          return kept.stream().allMatch(SimulatedNode::servesEveryShard);
        });

    assertThat(kept.getFirst().shards().map().shards()).hasSize(3);
    type(federation.user(NED).open(elsewhere.id()), "!");
    awaitText(federation.user(BOB).open(elsewhere.id()), ">!");
    // The root numbers these as it did those that it lost.
    for (int hosted : List.of(LEFT, RIGHT)) {
      String newcomer = "new" + hosted + "@" + A;
      assertThat(federation.user(newcomer).open(start(idIn(hosted, 1), newcomer).id()).isEditable())
          .isTrue();
    }
    lost.restart();
  }

  @Test
  void aSecondOverrideFinishesASplitOfAShardThatMissedTheFirst() {
    halve(ROOT);
    List<SimulatedStorage> old = disks();
    // Only the root needs the first override, and the shard hears no ruling after it.
    sharded.nodes().forEach(SimulatedNode::kill);
    kept.forEach(node -> node.restart(node.storage().copyWith(ROOT, old.get(node.number()))));
    lost.restart();
    sharded.network().unplug(Mesh.address(lost.number(), ROOT), LOG_CHANNEL);
    federation.runFor(Duration.ofSeconds(5));
    var _ = deafen(LEFT, CALL_CHANNEL);
    federation.runFor(Duration.ofSeconds(5));
    kept.getFirst().shards().root().log().proceedWithout(lost.number());
    federation.await("the root serves", () -> sharded.currentLeader().isPresent());
    boolean begun = sharded.call(root -> root.operator().halve(LEFT));
    assertThat(begun).isTrue();
    Split split = requireNonNull(sharded.leader().shards().map().pending());
    services(kept.getFirst(), LEFT).leadership().send(Command.newBuilder().setSplit(split).build());
    federation.await(
        "it forks", () -> kept.stream().allMatch(it -> it.shards().copy(RIGHT) != null));

    override(node -> node.storage().copy());

    federation.await("all serve", () -> kept.stream().allMatch(SimulatedNode::servesEveryShard));
    assertThat(kept.getFirst().shards().map().shards()).hasSize(3);
    lost.restart();
  }

  @Test
  void aRootThatWentBackStillKnowsADisabledPersonByTheirLink() {
    halve(ROOT);
    List<SimulatedStorage> old = disks();
    var identity = Links.identity("an issuer", "ann's subject");
    sharded.call(root -> new SignOns(root).link(List.of(new SignOns.Link("ann", identity)), false));
    sharded.call(root -> root.accounts().disable("ann"));

    override(node -> node.storage().copyWith(ROOT, old.get(node.number())));
    federation.await("all serve", () -> kept.stream().allMatch(SimulatedNode::servesEveryShard));

    var signIn =
        new SignOns(kept.getFirst().domain())
            .signIn(
                new SignOns.Person(identity, () -> "renamed", ""),
                new SignOns.Visit(ByteString.copyFromUtf8("a visit"), 1),
                "secret",
                0);
    federation.await("it is answered", signIn::isDone);
    assertThat(signIn).isCompletedExceptionally();
    assertThat(signIn.exceptionNow()).hasMessageContaining("disabled");
    lost.restart();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDirectoryCanStillDeleteAUserWhoIsNewerThanTheRoot(boolean makesHimAnew) {
    var user = new Provisioning.User(null, null, true);
    overrideAfter(
        root -> directoryOf(root).putUser(draft("1"), user).thenCompose(_ -> dropSpares(root)));
    Provisioning directory = directoryOf(kept.getFirst().domain());

    if (makesHimAnew) {
      var identity = Links.identity("an issuer", "his subject");
      sharded.call(
          root -> new SignOns(root).link(List.of(new SignOns.Link("new", identity)), false));
      sharded.call(_ -> directory.putUser(draft("2"), new Provisioning.User(null, identity, true)));
    }
    sharded.call(_ -> directory.removeUser(makesHimAnew ? "2" : "1"));

    assertThat(sharded.call(root -> root.accounts().find("new")).orElseThrow().disabled()).isTrue();
  }

  @Test
  void aGroupOutlastsARootThatWentBack() {
    Provisioning directory =
        loseAtTheRoot(
            before ->
                before
                    .putGroup(draft("1"))
                    .thenCompose(
                        made ->
                            new Groups(sharded.leader().domain())
                                .replace(made.orElseThrow().row(), Map.of())));

    var found = sharded.call(_ -> directory.find(Resources.GROUPS, "1"));

    assertThat(found).isPresent();
  }

  @Test
  void soDoesARemovalFromOne() {
    var user = new Provisioning.User(null, null, true);
    sharded.call(root -> directoryOf(root).putUser(draft("1"), user));
    ResourceRow group =
        sharded.call(root -> directoryOf(root).putGroup(draft("2"))).orElseThrow().row();
    sharded.call(root -> new Groups(root).replace(group, Map.of("1", "new")).thenApply(_ -> true));
    assertThat(sharded.call(root -> new Groups(root).members("2", _ -> true, 9)).size()).isOne();

    overrideAfter(root -> new Groups(root).replace(group, Map.of()).thenApply(_ -> true));

    assertThat(sharded.call(root -> new Groups(root).members("2", _ -> true, 9)).size()).isZero();
  }

  @Test
  void aUserWhoWasMadeAnewIsFoundByName() {
    var user = new Provisioning.User(null, null, true);
    sharded.call(root -> directoryOf(root).putUser(draft("2"), user));
    var identity = Links.identity("an issuer", "his subject");
    sharded.call(root -> new SignOns(root).link(List.of(new SignOns.Link("new", identity)), false));

    Provisioning directory =
        loseAtTheRoot(
            before ->
                before
                    .removeUser("2")
                    .thenCompose(
                        _ ->
                            before.putUser(
                                draft("1"), new Provisioning.User(null, identity, true))));

    var found = sharded.call(_ -> directory.page(Resources.USERS, draft("1").unique(), 0, 9));
    assertThat(found.resources()).extracting(one -> one.row().getId()).containsExactly("1");
  }

  private <T> Provisioning loseAtTheRoot(Function<Provisioning, CompletableFuture<T>> call) {
    overrideAfter(root -> call.apply(directoryOf(root)));
    return directoryOf(kept.getFirst().domain());
  }

  private <T> void overrideAfter(Function<Domain, CompletableFuture<T>> call) {
    halve(ROOT);
    List<SimulatedStorage> old = disks();
    sharded.call(call);
    override(node -> node.storage().copyWith(ROOT, old.get(node.number())));
    federation.await("all serve", () -> kept.stream().allMatch(SimulatedNode::servesEveryShard));
    lost.restart();
  }

  /** What was provisioned before format 5 has none. */
  private static CompletableFuture<Boolean> dropSpares(Domain root) {
    var services = requireNonNull(root.services());
    List<Row> rows = new ArrayList<>();
    byte[] table = Keys.SPARE.of();
    services
        .ledger()
        .store()
        .scan(table, Keys.end(table), (key, _) -> rows.add(Stored.delete(key)));
    return AccountLog.change(
        services,
        change -> {
          rows.forEach(change::write);
          return true;
        });
  }

  private static Provisioning directoryOf(Domain root) {
    return new Provisioning(root, new Provisioning.Naming(false, null), _ -> Optional.empty());
  }

  private static Provisioning.Draft draft(String id) {
    ResourceRow row = ResourceRow.newBuilder().setId(id).build();
    return new Provisioning.Draft(null, row, new Resources.Term("name", "new"), List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRootThatReplaysAfterItsMusterCreatesNoAccountTwice(int restarts) {
    federation.enrol(NED);
    federation.runFor(Duration.ofMillis(200));
    List<SimulatedStorage> old = disks();
    halve(ROOT);
    OpenConversation pad = start(idIn(LEFT, 0), NED);
    converge();

    override(node -> node.storage().copyWith(ROOT, old.get(node.number())));
    federation.await("all serve", () -> kept.stream().allMatch(SimulatedNode::servesEveryShard));
    SimulatedNode replaying = kept.get(restarts);
    replaying.storage().store().flush();
    replaying.restart();
    lost.restart();
    federation.runFor(Duration.ofSeconds(20));
    powerCycle(A, Duration.ofSeconds(1));

    awaitText(federation.user(NED).open(pad.id()), ">");
  }

  @Test
  void threeRootsFromBeforeTheSplitFindTheirShardsWithoutAnOverride() {
    List<SimulatedStorage> old = disks();
    halve(ROOT);
    OpenConversation pad = start(idIn(LEFT, 0), BOB);
    sharded.call(root -> root.accounts().disable("ann"));
    converge();

    sharded.nodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : sharded.nodes()) {
      node.restart(node.storage().copyWith(ROOT, old.get(node.number())));
    }
    type(pad, "x");

    awaitText(federation.user(BOB).open(pad.id()), ">x");
    ByteString anns = Tokens.key(federation.account(ANN).token());
    assertThat(new AccountRows(services(lost, ROOT).ledger().store()).owner(anns)).isNull();
  }

  @Test
  void aRemovedNodeThatWasEmptiedIsNoThirdSeatForTwoOldRoots() {
    List<SimulatedStorage> old = disks();
    SimulatedNode added = sharded.startAnother();
    sharded.call(root -> root.operator().addNode(sharded.member(added.number())));
    federation.runFor(Duration.ofSeconds(2));
    sharded.call(root -> root.operator().setDraining(lost.number(), true));
    federation.await("it is removed", () -> added.shards().map().member(lost.number()) == null);
    lost.restart(new SimulatedStorage(federation.scheduler()));
    OpenConversation pad = startPad(BOB);
    converge();

    added.kill();
    kept.forEach(SimulatedNode::kill);
    kept.forEach(node -> node.restart(old.get(node.number())));
    federation.runFor(Duration.ofSeconds(20));
    assertThat(sharded.nodes()).noneMatch(SimulatedNode::isServing);

    added.restart();
    type(pad, "x");
    awaitText(federation.user(BOB).open(PAD), ">x");
  }

  @Test
  void shardsThatRanOnFollowARootThatWentBack() {
    List.of(ROOT, LEFT).forEach(this::halve);
    List<SimulatedStorage> old = disks();
    IntStream.range(0, 20).forEach(n -> federation.enrol("guest" + n + "@" + A));
    converge();

    override(
        node -> node.storage().copyWith(ROOT, old.get(node.number())).withMemoryOf(node.storage()));
    federation.await("all serve", () -> kept.stream().allMatch(SimulatedNode::servesEveryShard));
    sharded.call(root -> root.accounts().disable("ann"));

    assertThat(copy(kept.getFirst(), RIGHT).logStatus().era()).isZero();
    federation.runFor(Duration.ofSeconds(1));
    kept.forEach(this::checkWhatServes);
    lost.restart();
  }

  @Test
  void aShardThatOnlyTheLostNodeHasIsNotTakenForALaterOne() {
    halve(ROOT);
    List<SimulatedStorage> old = disks();
    halve(LEFT);
    String id = idIn(RIGHT, 0);
    override(node -> old.get(node.number()));
    OpenConversation pad = start(id, BOB);
    lost.restart();
    converge();

    kept.getFirst().kill();
    var _ = sharded.call(root -> root.operator().halve(LEFT));
    federation.runFor(Duration.ofSeconds(10));
    type(pad, "x");
    awaitSaved(pad);
    kept.getFirst().restart();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFastClockGivesTheMapOfAForgottenOverrideNoRank(boolean allRestart) {
    OpenConversation pad = forgetAnOverrideUnderAFastClockAndSplit();

    if (allRestart) {
      kept.forEach(SimulatedNode::restart);
    }
    lost.restart();
    federation.runFor(Duration.ofSeconds(10));

    assertThat(sharded.nodes()).allMatch(node -> node.shards().map().shards().size() == 3);
    type(pad, "x");
    awaitSaved(pad);
  }

  @Test
  @ExpectedToFail(
      value = "U4: the old map has the later time",
      withExceptions = AssertionError.class)
  void notEvenAtANodeWhoseRootDoesNotServe() {
    var _ = forgetAnOverrideUnderAFastClockAndSplit();
    federation.runFor(Duration.ofSeconds(10));

    sharded.nodes().forEach(SimulatedNode::restart);

    for (int millis = 0; millis < 10_000; millis++) {
      assertThat(kept)
          .as("after %d ms", millis)
          .allMatch(node -> node.shards().map().shard(RIGHT) != null);
      federation.runFor(Duration.ofMillis(1));
    }
  }

  /** Returns a conversation of the shard that the forgotten map lacks. */
  private OpenConversation forgetAnOverrideUnderAFastClockAndSplit() {
    halve(ROOT);
    List<SimulatedStorage> old = disks();
    sharded.nodes().forEach(node -> node.moveClock(Duration.ofHours(1).toMillis()));
    override(node -> node.storage().copy());
    lost.restart();
    converge();
    sharded.nodes().forEach(node -> node.moveClock(-Duration.ofHours(1).toMillis()));
    override(node -> node.storage().copyWith(ROOT, old.get(node.number())));
    federation.await("all serve", () -> kept.stream().allMatch(SimulatedNode::servesEveryShard));
    var _ = sharded.call(root -> root.operator().halve(LEFT));
    federation.await("it is split", () -> sharded.leader().shards().map().pending() == null);
    OpenConversation pad = start(idIn(RIGHT, 0));
    awaitSaved(pad);
    return pad;
  }

  @Test
  void aChildThatIsLostWithItsParentIsSplitOffAgain() {
    halve(ROOT);
    List<OpenConversation> pads =
        IntStream.range(0, 6).mapToObj(n -> start(A + "/pad" + n, BOB)).toList();
    converge();
    List<SimulatedStorage> old = disks();
    halve(LEFT);

    override(
        node -> {
          SimulatedStorage disk = node.storage().copyWith(LEFT, old.get(node.number()));
          disk.lose(RIGHT);
          return disk;
        });

    pads.forEach(pad -> type(pad, "x"));
    pads.forEach(this::awaitSaved);
    lost.restart();
  }

  @Test
  void aBackupOfChangesTakesNothingForGrantedAfterAnOverride() throws IOException {
    halve(ROOT);
    OpenConversation pad = start(idIn(LEFT, 0));
    converge();
    List<SimulatedStorage> old = disks();
    federation.runFor(Duration.ofMinutes(1));
    ByteString whole = sharded.call(_ -> sharded.backUp(lost));
    override(node -> old.get(node.number()));
    type(pad, "x"); // At an index that the first backup has passed.
    awaitSaved(pad);
    federation.await("all serve", () -> kept.stream().allMatch(SimulatedNode::servesEveryShard));

    Moment since = BackupLoader.momentOf(whole.newInput());
    sharded.restore(List.of(whole, sharded.call(_ -> sharded.backUp(kept.getFirst(), since))), 3);

    awaitText(federation.user(ALICE).open(pad.id()), ">x");
  }

  @Test
  void aFollowerThatSleptThroughASecondOverrideOfOneEraMissesNothing() {
    OpenConversation pad = startPad(BOB);
    OpenConversation other = start(A + "/other", BOB);
    converge();
    List<SimulatedStorage> old = disks();
    override(node -> node.storage().copy());
    // The follower's cursor passes entries that change nothing of its own.
    IntStream.range(0, 50).forEach(n -> federation.enrol("guest" + n + "@" + A));
    powerCycle(B, Duration.ofSeconds(1));
    federation.runFor(Duration.ofMinutes(1));
    federation.domain(B).nodes().forEach(SimulatedNode::kill);

    override(node -> old.get(node.number()));
    List.of(pad, other).forEach(open -> type(open, "x"));
    List.of(pad, other).forEach(this::awaitSaved);
    IntStream.range(0, 200).forEach(n -> federation.enrol("later" + n + "@" + A));
    federation.runFor(Duration.ofMinutes(1));
    lost.restart();
    powerCycle(A, Duration.ofSeconds(1));

    federation.domain(B).nodes().forEach(SimulatedNode::restart);
    converge();
    assertThat(checker.history(PAD).stored(B)).isEqualTo(pad.version());
  }

  @Test
  void anOverrideStraightAfterAStartIsNotTakenByAnOldMap() {
    List<SimulatedStorage> old = disks();
    splitAndGrow();
    var shards =
        lost.shards().map().shards().stream().filter(one -> !one.nodes().contains(2)).toList();

    lost.kill();
    for (SimulatedNode node : kept) {
      node.losePower();
      node.restart(node.storage().copyWith(ROOT, old.get(node.number())));
    }
    federation.runFor(Duration.ofMillis(50));
    var _ = Overrides.proceedWithout(kept.getFirst().shards(), lost.number());
    federation.runFor(Duration.ofSeconds(10));
    lost.restart();

    converge();
    assertThat(shards)
        .isNotEmpty()
        .allMatch(
            one ->
                copy(sharded.nodes().get(one.nodes().getFirst()), one.number()).logStatus().era()
                    == 0);
  }

  private void splitAndGrow() {
    List.of(ROOT, LEFT, LEFT).forEach(this::halve);
    for (int node = 3; node < 6; node++) {
      var member = sharded.member(sharded.startAnother().number());
      sharded.call(root -> root.operator().addNode(member));
    }
    federation.runFor(Duration.ofSeconds(30));
    converge();
  }

  @Test
  void aRootFromBeforeNodesWereAddedWaitsForTheirMap() {
    List<SimulatedStorage> old = disks();
    splitAndGrow();

    List.of(3, 4, 5).forEach(sharded.network()::isolate);
    lost.kill();
    for (SimulatedNode node : kept) {
      node.restart(node.storage().copyWith(ROOT, old.get(node.number())));
    }
    proceed();
    federation.runFor(Duration.ofSeconds(10));
    sharded.network().heal();
    lost.restart();

    converge();
    assertThat(lost.shards().map().members()).hasSize(6);
  }

  @Test
  void anEmptyRootFoundsNoDomainBesideShardsOfAnother() {
    List.of(ROOT, LEFT).forEach(this::halve);
    start(idIn(RIGHT, 0), BOB);
    converge();
    sharded.nodes().forEach(SimulatedNode::kill);
    List<SimulatedStorage> intact = disks();

    var empty = new SimulatedStorage(federation.scheduler());
    kept.forEach(node -> node.restart(empty.copy()));
    lost.restart(lost.storage().copyWith(ROOT, empty));
    federation.runFor(Duration.ofMinutes(1));

    assertThat(sharded.nodes()).noneMatch(SimulatedNode::isServing);
    assertThat(lost.domain().logStatus().state()).contains("restore");
    sharded.nodes().forEach(node -> node.restart(intact.get(node.number())));
  }

  private void checkWhatServes(SimulatedNode node) {
    ByteString anns = Tokens.key(federation.account(ANN).token());
    for (Shards.Copy copy : node.shards().copies()) {
      Services services = copy.domain().services();
      if (services != null && copy.domain().logStatus().serving()) {
        assertThat(new AccountRows(services.ledger().store()).owner(anns)).isNull();
        assertThat(services.ledger().keys().to() == ShardKey.END).isEqualTo(copy.shard() == RIGHT);
      }
    }
  }

  private List<SimulatedStorage> disks() {
    return sharded.nodes().stream().map(node -> node.storage().copy()).toList();
  }

  private void override(Function<SimulatedNode, SimulatedStorage> disk) {
    sharded.nodes().forEach(SimulatedNode::kill);
    kept.forEach(node -> node.restart(disk.apply(node)));
    proceed();
  }

  private void proceed() {
    federation.runFor(Duration.ofSeconds(5));
    CompletableFuture<Void> told =
        Overrides.proceedWithout(kept.getFirst().shards(), lost.number());
    federation.await("the override is taken", told::isDone);
    told.join();
  }
}
