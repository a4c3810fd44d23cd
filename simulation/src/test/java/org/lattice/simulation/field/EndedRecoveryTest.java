package org.lattice.simulation.field;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.domain.admin.Inspector.Stopped;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;

/**
 * An operator's override loses versions that a follower holds. That breaks promise 1, so no checker
 * watches. The follower must find out by itself, with nobody typing.
 */
class EndedRecoveryTest {
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";
  private static final String PAD = "a.test/pad";

  private final Federation federation = Federation.of(1, "a.test", "b.test");
  private final SimulatedDomain host = federation.domain("a.test");
  private final SimulatedDomain follower = federation.domain("b.test");

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void aNewBranchIsAForkWhetherShorterEqualOrLonger(int newVersions) {
    OpenConversation bob = loseThreeVersions();
    write(federation.user(ALICE).open(PAD), newVersions);

    federation.heal(follower.name());

    awaitFork();
    federation.await("bob is told", () -> bob.status().getState() == Status.State.STOPPED);
    assertThat(text(bob)).isEqualTo(">xxx");

    follower.call(domain -> domain.operator().resume(PAD));
    awaitFork();
  }

  @Test
  void lostVersionsAreReportedBeforeAnyTakesTheirPlace() {
    loseThreeVersions();

    federation.heal(follower.name());

    federation.await("it is stopped", () -> !stopped().isEmpty());
    federation.runFor(Duration.ofMinutes(2));
    assertThat(stopped()).containsExactly(new Stopped(PAD, lost(1), false));

    write(federation.user(ALICE).open(PAD), 1);
    awaitFork();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aResumedCopyStaysStoppedUntilItsHostAgrees(int newVersions) {
    loseThreeVersions();
    write(federation.user(ALICE).open(PAD), newVersions);
    federation.heal(follower.name());
    federation.runFor(Duration.ofMinutes(2));

    follower.call(domain -> domain.operator().resume(PAD));
    assertThat(federation.scheduler().runUntil(() -> stopped().isEmpty(), Duration.ofSeconds(5)))
        .isFalse();
  }

  @Test
  void conversationsThatTheHostNoLongerKnowsAreAllReportedDespiteARestart() {
    var alice = federation.user(ALICE);
    ByteString backup = backUp();
    List<String> ids =
        IntStream.range(0, 600)
            .mapToObj(i -> alice.create("n" + i, ">", List.of(BOB)).id())
            .toList();
    federation.runFor(Duration.ofSeconds(10));
    alice.client().disconnect();
    restoreWithoutTheFollower(backup);
    federation.runFor(Duration.ofMinutes(3));

    federation.heal(follower.name());
    federation.await("the first is stopped", () -> !stopped().isEmpty());
    follower.nodes().forEach(SimulatedNode::restart);

    federation.runFor(Duration.ofSeconds(30));
    assertThat(stopped()).extracting(Stopped::reason).containsOnly(lost(0));
    Store store = requireNonNull(follower.leader().domain().services()).ledger().store();
    assertThat(Stored.names(store, Keys.STOPPED.of())).containsExactlyInAnyOrderElementsOf(ids);
    String unlisted = Collections.max(ids);
    assertThat(stopped()).extracting(Stopped::conversation).doesNotContain(unlisted);
    boolean found = follower.call(domain -> domain.inspector().isStopped(unlisted));
    assertThat(found).isTrue();
  }

  @Test
  void aHostThatProceedsOnOldDisksIsFoundOutToo() {
    var user = federation.user(ALICE);
    OpenConversation alice = user.create("pad", ">", List.of(BOB));
    OpenConversation bob = federation.user(BOB).open(PAD);
    List<SimulatedStorage> old = host.nodes().stream().map(node -> node.storage().copy()).toList();
    write(alice, 3);
    federation.await("bob has them", () -> bob.version() == 4);
    user.client().disconnect();
    federation.linkDown(follower.name());
    host.nodes().forEach(SimulatedNode::kill);
    host.nodes().subList(0, 2).forEach(node -> node.restart(old.get(node.number())));
    federation.runFor(Duration.ofSeconds(5));
    host.nodes().getFirst().replica().proceedWithout(2);
    write(federation.user(ALICE).open(PAD), 3);

    federation.heal(follower.name());

    awaitFork();
  }

  /** No new epoch tells the follower, and the host has no more versions than it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void soIsOneWhoseDisksWereAllRolledBack(int newVersions) {
    var user = federation.user(ALICE);
    OpenConversation alice = user.create("pad", ">", List.of(BOB));
    OpenConversation bob = federation.user(BOB).open(PAD);
    List<SimulatedStorage> old = host.nodes().stream().map(node -> node.storage().copy()).toList();
    write(user.create("other", ">", List.of(BOB)), 30);
    write(alice, 3);
    federation.await("bob has them", () -> bob.version() == 4);
    bob.close();
    federation.runFor(Duration.ofMinutes(2));
    user.client().disconnect();
    federation.linkDown(follower.name());
    host.nodes().forEach(SimulatedNode::kill);
    host.nodes().forEach(node -> node.restart(old.get(node.number())));
    write(federation.user(ALICE).open(PAD), newVersions);

    federation.heal(follower.name());

    federation.runFor(Duration.ofMinutes(1));
    assertThat(stopped()).extracting(Stopped::conversation).contains(PAD);
  }

  /** Nor does the length of the host's log. */
  @ParameterizedTest
  @CsvSource({"0, false", "3, false", "3, true", "5, true"})
  void alsoIfTheFollowerIsAwayUntilTheHostHasWrittenMore(int newVersions, boolean restarts) {
    var user = federation.user(ALICE);
    federation.enrol(BOB);
    List<OpenConversation> pads =
        List.of(user.create("other", ">", List.of(BOB)), user.create("pad", ">", List.of(BOB)));
    federation.runFor(Duration.ofSeconds(10));
    List<SimulatedStorage> old = host.nodes().stream().map(node -> node.storage().copy()).toList();
    pads.forEach(pad -> write(pad, 3));
    federation.runFor(Duration.ofMinutes(2));
    user.client().disconnect();
    federation.linkDown(follower.name());
    host.nodes().forEach(SimulatedNode::kill);
    host.nodes().forEach(node -> node.restart(old.get(node.number())));
    user = federation.user(ALICE);
    String fresh = user.create("fresh", ">", List.of(BOB)).id();
    write(user.open("a.test/other"), 3);
    write(user.open(PAD), newVersions);
    write(user.create("private", ">", List.of()), 200);
    if (restarts) {
      follower.nodes().forEach(SimulatedNode::restart);
    }

    federation.heal(follower.name());

    federation.runFor(Duration.ofMinutes(1));
    assertThat(stopped()).extracting(Stopped::conversation).containsOnly(PAD, "a.test/other");
    var services = requireNonNull(follower.leader().domain().services());
    assertThat(services.ledger().conversation(fresh).version()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "U7: the host uses indexes again that the follower has passed",
      withExceptions = AssertionError.class)
  void aFollowerThatLostNothingHearsOfWhatTheRolledBackHostWrote() {
    federation.enrol(BOB);
    var _ = federation.user(ALICE).create("pad", ">", List.of(BOB));
    federation.runFor(Duration.ofSeconds(10));
    List<SimulatedStorage> old = host.nodes().stream().map(node -> node.storage().copy()).toList();
    var user = federation.user(ALICE);
    lengthenLog(user.create("lost", ">", List.of()), 50);
    user.client().disconnect();
    federation.user(BOB).open(PAD).close();
    federation.runFor(Duration.ofSeconds(10));
    federation.linkDown(follower.name());
    host.nodes().forEach(SimulatedNode::kill);
    host.nodes().forEach(node -> node.restart(old.get(node.number())));
    String fresh = federation.user(ALICE).create("fresh", ">", List.of(BOB)).id();
    lengthenLog(federation.user(ALICE).create("private", ">", List.of()), 200);

    federation.heal(follower.name());

    federation.runFor(Duration.ofMinutes(1));
    var services = requireNonNull(follower.leader().domain().services());
    assertThat(services.ledger().conversation(fresh).version()).isOne();
  }

  /** Keys that are typed at once share an entry. */
  private void lengthenLog(OpenConversation pad, int entries) {
    for (int i = 0; i < entries; i++) {
      write(pad, 1);
      federation.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void aDepartureLeavesAForkedCopyBehindItsAuthorsOtherEdits() {
    loseThreeVersions();
    OpenConversation alice = federation.user(ALICE).open(PAD);
    write(alice, 3);
    federation.heal(follower.name());
    awaitFork();

    holdOnFirstVersion(1, new Op.SetAttribute("title", "goodbye"));
    holdOnFirstVersion(2, new Op.RemoveParticipant(BOB));

    federation.await("bob has left", () -> alice.document().role(BOB) == null);
    assertThat(alice.document().attributes()).containsEntry("title", "goodbye");
  }

  /** As an HTTP write of bob's is held, on the version that both histories share. */
  private void holdOnFirstVersion(long writer, Op op) {
    var services = requireNonNull(follower.leader().domain().services());
    var copy = services.ledger().conversation(PAD);
    ByteString hash = services.ledger().histories().hashAt(copy, 1);
    Delta delta = Delta.of(new WriterId(BOB, writer), 1, 1, hash, ByteString.EMPTY, List.of(op));
    Hold.Builder hold = Hold.newBuilder().setDelta(delta.bytes()).setSeenVersion(copy.version());
    Command command = Command.newBuilder().setConversation(PAD).setHold(hold).build();
    follower.call(_ -> services.leadership().request(command));
  }

  private OpenConversation loseThreeVersions() {
    var user = federation.user(ALICE);
    OpenConversation alice = user.create("pad", ">", List.of(BOB));
    OpenConversation bob = federation.user(BOB).open(PAD);
    ByteString backup = backUp();
    write(alice, 3);
    federation.await("bob has them", () -> bob.version() == 4);
    user.client().disconnect();
    restoreWithoutTheFollower(backup);
    return bob;
  }

  private ByteString backUp() {
    return host.call(_ -> host.backUp(host.leader()));
  }

  private void restoreWithoutTheFollower(ByteString backup) {
    federation.linkDown(follower.name());
    host.restore(backup, 3);
    host.call(domain -> domain.operator().overrideRecovery());
  }

  private void write(OpenConversation open, int versions) {
    for (int i = 0; i < versions; i++) {
      type(open, "x");
    }
    federation.await("they are saved", () -> open.saveState() == SaveState.SAVED);
  }

  private void awaitFork() {
    federation.await(
        "it is a fork", Duration.ofSeconds(10), () -> stopped().stream().anyMatch(Stopped::fork));
  }

  private List<Stopped> stopped() {
    return follower.leader().domain().inspector().status().stopped();
  }

  private static String lost(int version) {
    return "a.test has lost the versions after " + version;
  }
}
