package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.admin.BlockList;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;

/** Bob blocks Ann, who starts a conversation with him and Alice. */
class BlockedInvitationsTest extends CallStory {
  private static final String SPAM = "a.test/spam";
  private static final String WANTED = "a.test/wanted";
  private static final Op INVITATION = new Op.SetParticipant(BOB, Role.READER);
  private static final List<Op> FOISTING =
      List.of(new Op.SetParticipant(BOB, Role.OWNER), new Op.SetParticipant(ANN, Role.EDITOR));

  @Test
  void aBlockHoldsAtOnceWhateverClockDatedIt() {
    block(Long.MAX_VALUE / 2);
    invite();
    federation.runFor(ofSeconds(15));

    assertThat(bobReads()).isEqualTo("not_found");
    assertThat(copy().locals()).isEmpty();
  }

  @Test
  void hisInboxIsToldNothingOfIt() {
    block(0);
    RawClient bob = new RawClient(federation, BOB, nodeOf(BOB));
    bob.request(ClientMessage.newBuilder().setWatchInbox(true));
    invite();
    save(new Op.SetAttribute("title", "News"));
    federation.runFor(ofSeconds(8));

    assertThat(copy().version()).as("he has left").isEqualTo(2);
    assertThat(bob.received(_ -> true).toString()).contains(PAD).doesNotContain(SPAM);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatHeHasOpenEndsAtHisRemovalThoughSheAddsHimAgain(boolean resumed) {
    block(0);
    ByteString hash = await(reads(ALICE).document(PAD, Conversation::hash));
    RawClient bob = open(BOB, resumed ? pad().setVersion(1).setHash(hash) : pad());
    federation.runFor(ofSeconds(2));
    federation.linkDown(A);
    save(new Op.RemoveParticipant(BOB));
    await(write(ANN, "again").apply(PAD, new Change.Plain(List.of(INVITATION))));
    await(post(ANN, "taunt", "You cannot hide."));
    federation.heal(A);
    federation.runFor(ofSeconds(20));

    assertThat(bob.received(_ -> true).toString()).doesNotContain("cannot hide");
    assertThat(closings(bob)).containsExactly(Closed.Cause.REMOVED);
  }

  @Test
  void hisDepartureGivesWayToAFriendsInvitation() {
    block(0);
    setRelay(500, 100);
    invite();
    federation.await("he is leaving", () -> Access.isLeaving(copy(), BOB));

    var friends = write(ALICE, "friend").apply(SPAM, new Change.Plain(List.of(INVITATION)));
    assertThat(answer(friends)).isEqualTo("ok");
    federation.runFor(ofSeconds(15));

    assertThat(bobReads()).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asTheLastOwnerHeHandsItOnAndIsToldNothing(boolean heirLeaves) {
    block(0);
    RawClient bob = new RawClient(federation, BOB, nodeOf(BOB));
    bob.request(ClientMessage.newBuilder().setWatchInbox(true));
    setRelay(200, 100);
    invite();
    assertThat(answer(write(ANN, "foist").apply(SPAM, new Change.Plain(FOISTING)))).isEqualTo("ok");
    if (heirLeaves) {
      federation.await("he is handing it on", this::isHandingOn);
      var leave = new Change.Plain(List.of(new Op.RemoveParticipant(ANN)));
      assertThat(answer(write(ANN, "leave").apply(SPAM, leave))).isEqualTo("ok");
    }

    federation.await("he has left", () -> copy().version() > 0 && copy().locals().isEmpty());
    save(new Op.SetAttribute("title", "News"));
    federation.await("he has news", () -> bob.received(_ -> true).toString().contains(PAD));

    Map<String, Role> roles =
        await(reads(ALICE).document(SPAM, it -> Map.copyOf(it.participants())));
    assertThat(roles)
        .isEqualTo(
            heirLeaves ? Map.of(ALICE, Role.OWNER) : Map.of(ANN, Role.OWNER, ALICE, Role.EDITOR));
    assertThat(bob.received(_ -> true).toString()).doesNotContain(SPAM);
  }

  @Test
  void anHeirWhoBlocksHerTooHandsItOn() {
    String cat = "cat@b.test";
    federation.account(cat);
    block(0);
    var _ = federation.domain(B).call(domain -> new BlockList(domain, cat).add(ANN, 0));
    List<Op> people =
        List.of(
            new Op.SetParticipant(BOB, Role.OWNER),
            new Op.SetParticipant(cat, Role.EDITOR),
            new Op.SetParticipant(ANN, Role.READER));

    assertThat(answer(write(ANN, "spam").create(SPAM, people))).isEqualTo("ok");
    federation.runFor(ofSeconds(30));

    assertThat(answer(reads(cat).document(SPAM, _ -> true))).isEqualTo("not_found");
    assertThat(copy().locals()).isEmpty();
  }

  @Test
  void aRepeatGetsItsFirstAnswerWhileALaterInvitationIsDeclined() {
    Outcome first = postAndLeave();
    block(0);
    setRelay(500, 100);
    var again = write(ANN, "again").apply(SPAM, new Change.Plain(List.of(INVITATION)));
    assertThat(answer(again)).isEqualTo("ok");
    federation.await("he is added", () -> copy().locals().contains(BOB));
    federation.linkDown(A);

    assertThat(await(bobsPost("first"))).isEqualTo(first);
    assertThat(answer(bobsPost("new"))).isNotEqualTo("ok");
    assertThat(bobReads()).isNotEqualTo("ok");
  }

  @Test
  void soDoesOneAfterARestoreBringsBackABlock() {
    block(0);
    ByteString backup = backUp(B);
    unblock();
    Outcome first = postAndLeave();

    federation.domain(B).restoreOverOldData(backup);
    federation.runFor(ofSeconds(30));

    assertThat(await(bobsPost("first"))).isEqualTo(first);
  }

  @Test
  void nothingIsNotFoundWhileManyReturningInvitationsAreJudged() {
    block(0);
    ByteString backup = backUp(B);
    unblock();
    List<String> ids = IntStream.range(0, 60).mapToObj(i -> SPAM + i).toList();
    ids.forEach(id -> await(write(ANN, id).create(id, List.of(INVITATION))));
    federation.runFor(ofSeconds(3));
    federation.linkDown(A);
    federation.domain(B).restoreOverOldData(backup);
    federation.runFor(ofSeconds(10));
    federation.heal(A);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      calls.add(reads(BOB).document(ids.get(i % ids.size()), _ -> true));
      federation.runFor(ofMillis(10));
    }

    assertThat(calls.stream().map(this::answer).distinct())
        .contains("ok")
        .doesNotContain("not_found");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLiftedBlockRemovesNobodyWhateverTheHostsClockOrALaterChangeOfRole(boolean fastHost) {
    if (fastHost) {
      shiftClocks(A, 120_000);
    }
    block(0);
    ByteString backup = backUp(B);
    unblock();
    invite();
    federation.runFor(ofSeconds(5));
    federation.linkDown(B);
    federation.domain(B).restoreOverOldData(backup);
    federation.runFor(ofSeconds(10));
    if (!fastHost) {
      var promotion = new Change.Plain(List.of(new Op.SetParticipant(BOB, Role.OWNER)));
      assertThat(answer(write(ANN, "promote").apply(SPAM, promotion))).isEqualTo("ok");
    }

    federation.heal(B);
    federation.runFor(ofSeconds(40));

    assertThat(bobReads()).isEqualTo("ok");
  }

  @ParameterizedTest
  @CsvSource({B + ",3600000", A + ",0"})
  void aNewBlockHoldsAfterARestoreThoughAClockGoesBack(String domain, long aheadMillis) {
    ByteString backup = backUp(B);
    shiftClocks(domain, aheadMillis);
    federation.domain(B).restoreOverOldData(backup);
    federation.runFor(ofSeconds(20));
    shiftClocks(domain, aheadMillis == 0 ? -120_000 : -aheadMillis);

    block(nodeOf(BOB).process().wallMillis());
    invite();
    federation.runFor(ofSeconds(15));

    assertThat(bobReads()).isEqualTo("not_found");
  }

  /** Either he puts it again, or his server has heard all that the host had. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void soDoesOneThatNothingOrAFastClockHasDated(boolean madeSince, boolean putAgain) {
    if (!madeSince) {
      block(0);
    }
    ByteString backup = backUp(B);
    if (putAgain) {
      federation.linkDown(A);
    }
    shiftClocks(B, 3_600_000);
    federation.domain(B).restore(backup, 3);
    federation.runFor(ofSeconds(20));
    if (madeSince) {
      block(nodeOf(BOB).process().wallMillis());
    }
    shiftClocks(B, -3_600_000);
    federation.runFor(ofSeconds(20));
    if (putAgain) {
      block(nodeOf(BOB).process().wallMillis());
    }

    invite();
    federation.heal(A);
    federation.runFor(ofSeconds(30));

    assertThat(bobReads()).isEqualTo("not_found");
    assertThat(copy().version()).as("he has left").isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"before the catch-up", "before the invitation", "after it", "never"})
  void soDoesItIfTheInvitationArrivesOnlyAfterAFastClocksDate(String putRight) {
    Consumer<String> now = when -> shiftClocks(B, when.equals(putRight) ? -100_000 : 0);
    block(0);
    ByteString backup = backUp(B);
    federation.linkDown(A);
    shiftClocks(B, 100_000);
    federation.domain(B).restore(backup, 3);
    federation.runFor(ofSeconds(10));
    now.accept("before the catch-up");
    federation.heal(A);
    federation.runFor(ofSeconds(20));
    now.accept("before the invitation");

    federation.linkDown(A);
    federation.runFor(ofSeconds(5));
    invite();
    now.accept("after it");
    federation.domain(B).leader().restart();
    federation.runFor(ofSeconds(100));
    federation.heal(A);
    federation.runFor(ofSeconds(40));

    assertThat(bobReads()).isEqualTo("not_found");
    assertThat(copy().version()).as("he has left").isEqualTo(2);
  }

  private void shiftClocks(String domain, long millis) {
    federation.domain(domain).nodes().forEach(node -> node.moveClock(millis));
  }

  private Outcome postAndLeave() {
    List<Op> people = List.of(new Op.SetParticipant(BOB, Role.EDITOR));
    assertThat(answer(write(ANN, "spam").create(SPAM, people))).isEqualTo("ok");
    Outcome first = await(bobsPost("first"));
    var leave = new Change.Plain(List.of(new Op.RemoveParticipant(BOB)));
    assertThat(answer(write(BOB, "leave").apply(SPAM, leave))).isEqualTo("ok");
    return first;
  }

  private CompletableFuture<Outcome> bobsPost(String key) {
    Write write = write(BOB, key);
    return write.apply(SPAM, message(write, 0, "mine"));
  }

  @Test
  void aBlockThatARestoreBringsBackStopsOnlyNewInvitations() {
    block(0);
    ByteString backup = backUp(B);
    var _ = federation.domain(B).call(domain -> new BlockList(domain, BOB).remove(ANN));
    invite();
    federation.runFor(ofSeconds(5));

    federation.domain(B).restore(backup, 3);
    federation.runFor(ofSeconds(30));
    assertThat(bobReads()).isEqualTo("ok");

    assertThat(answer(write(ANN, "more").create(A + "/more", List.of(INVITATION)))).isEqualTo("ok");
    federation.runFor(ofSeconds(15));
    assertThat(answer(reads(BOB).document(A + "/more", _ -> true))).isEqualTo("not_found");
  }

  @ParameterizedTest
  @CsvSource({"false,false,not_found", "false,true,not_found", "true,true,ok"})
  void aRestoreShowsALastOwnerOnlyWhatHeSawBefore(boolean lifted, boolean oldData, String read) {
    block(0);
    ByteString backup = backUp(B);
    if (lifted) {
      var _ = federation.domain(B).call(domain -> new BlockList(domain, BOB).remove(ANN));
    }
    assertThat(answer(write(ANN, "spam").create(SPAM, FOISTING))).isEqualTo("ok");
    federation.runFor(ofSeconds(5));
    assertThat(bobReads()).isEqualTo(read);

    if (oldData) {
      federation.domain(B).restoreOverOldData(backup);
    } else {
      federation.domain(B).restore(backup, 3);
    }
    federation.runFor(ofSeconds(30));

    assertThat(copy().locals()).isEqualTo(lifted ? Set.of(BOB) : Set.of());
    assertThat(bobReads()).isEqualTo(read);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockThatNeverEndedStopsAnInvitationFromTheOutage(boolean changedSinceBackup) {
    block(0);
    federation.runFor(ofSeconds(5));
    ByteString backup = backUp(B);
    if (changedSinceBackup) {
      federation.account("bea@b.test");
    }
    federation.domain(B).nodes().forEach(SimulatedNode::kill);
    invite();
    federation.runFor(ofSeconds(5));

    federation.domain(B).restoreOverOldData(backup);
    federation.runFor(ofSeconds(30));

    assertThat(bobReads()).isEqualTo("not_found");
    assertThat(copy().version()).as("he has left").isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stood", "lifted", "lost"})
  void soDoesOneThatAnEarlierRestoreBroughtBack(String before) {
    block(0);
    ByteString backup = backUp(B);
    if (before.equals("lifted")) {
      unblock();
      assertThat(answer(write(ANN, "wanted").create(WANTED, List.of(INVITATION)))).isEqualTo("ok");
    }
    federation.runFor(ofSeconds(5));
    if (before.equals("lost")) {
      for (SimulatedNode node : federation.domain(B).nodes()) {
        node.kill();
        node.restart(new SimulatedStorage(federation.scheduler()));
      }
    }
    federation.domain(B).restoreOverOldData(backup);
    federation.runFor(ofSeconds(20));

    inviteWhileDown();
    federation.domain(B).restoreOverOldData(backup);
    federation.runFor(ofSeconds(30));

    assertThat(bobReads()).isEqualTo("not_found");
    assertThat(copy().version()).as("he has left").isEqualTo(2);
    if (before.equals("lifted")) {
      assertThat(answer(reads(BOB).document(WANTED, _ -> true))).isEqualTo("ok");
    }
  }

  @Test
  void aBlockThatWasMadeAnewStopsWhatCameSince() {
    block(0);
    ByteString backup = backUp(B);
    unblock();
    assertThat(answer(write(ANN, "wanted").create(WANTED, List.of(INVITATION)))).isEqualTo("ok");
    federation.runFor(ofSeconds(5));
    block(nodeOf(BOB).process().wallMillis());
    federation.runFor(ofSeconds(5));

    inviteWhileDown();
    federation.domain(B).restoreOverOldData(backup);
    federation.runFor(ofSeconds(30));

    assertThat(bobReads()).isEqualTo("not_found");
    assertThat(answer(reads(BOB).document(WANTED, _ -> true))).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaggingNodesDataDoesNotShowThatABlockStood(boolean restoredTwice) {
    block(0);
    ByteString backup = backUp(B);
    federation.account("bea@b.test");
    federation.runFor(ofSeconds(5));
    federation.domain(B).nodes().getLast().kill();
    federation.runFor(ofSeconds(5));
    unblock();
    invite();
    federation.runFor(ofSeconds(5));
    federation.domain(B).nodes().subList(0, 2).forEach(this::loseDisk);

    if (restoredTwice) {
      federation.linkDown(A);
      federation.domain(B).restoreOverOldData(backup);
      federation.runFor(ofSeconds(20));
      federation.domain(B).nodes().forEach(SimulatedNode::kill);
      federation.heal(A);
    }
    federation.domain(B).restoreOverOldData(backup);
    federation.runFor(ofSeconds(30));

    assertThat(bobReads()).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void thatOfTwoNodesDoesThoughOneOfThemLagged(int lost) {
    List<SimulatedNode> nodes = federation.domain(B).nodes();
    block(0);
    ByteString backup = backUp(B);
    federation.runFor(ofSeconds(5));
    nodes.get((lost + 1) % 3).kill();
    federation.runFor(ofSeconds(5));
    federation.account("bea@b.test");
    inviteWhileDown();
    loseDisk(nodes.get(lost));

    federation.domain(B).restoreOverOldData(backup);
    federation.runFor(ofSeconds(30));

    assertThat(bobReads()).isEqualTo("not_found");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void soDoesItIfThatOneEndsBeforeTheBackup(int lost) {
    List<SimulatedNode> nodes = federation.domain(B).nodes();
    federation.runFor(ofSeconds(5));
    nodes.get((lost + 1) % 3).kill();
    federation.runFor(ofSeconds(5));
    block(0);
    ByteString backup = backUp(B);
    inviteWhileDown();
    loseDisk(nodes.get(lost));

    federation.domain(B).restoreOverOldData(backup);
    federation.runFor(ofSeconds(30));

    assertThat(bobReads()).isEqualTo("not_found");
  }

  private void loseDisk(SimulatedNode node) {
    node.kill();
    node.restart(new SimulatedStorage(federation.scheduler()));
    node.kill();
  }

  @Test
  @ExpectedToFail(
      value = "106.2: nothing shows that the block stood",
      withExceptions = AssertionError.class)
  void aBlockStopsAnInvitationFromTheOutageThoughAllOldDataIsLost() {
    block(0);
    ByteString backup = backUp(B);
    inviteWhileDown();

    federation.domain(B).restore(backup, 3);
    federation.runFor(ofSeconds(30));

    assertThat(bobReads()).isEqualTo("not_found");
  }

  private void inviteWhileDown() {
    federation.domain(B).nodes().forEach(SimulatedNode::kill);
    invite();
    federation.runFor(ofSeconds(5));
  }

  private void unblock() {
    var _ = federation.domain(B).call(domain -> new BlockList(domain, BOB).remove(ANN));
  }

  private void block(long nowMillis) {
    var _ = federation.domain(B).call(domain -> new BlockList(domain, BOB).add(ANN, nowMillis));
  }

  private void invite() {
    List<Op> people = List.of(INVITATION, new Op.SetParticipant(ALICE, Role.EDITOR));
    assertThat(answer(write(ANN, "spam").create(SPAM, people))).isEqualTo("ok");
  }

  private boolean isHandingOn() {
    var outbox = copy().outbox();
    return outbox.writers().stream()
        .flatMap(writer -> outbox.after(writer, 0).stream())
        .anyMatch(delta -> delta.ops().size() > 1);
  }

  private String bobReads() {
    return answer(reads(BOB).document(SPAM, _ -> true));
  }

  private ConversationCopy copy() {
    return ShardStory.services(federation.domain(B).nodes().getFirst(), 0)
        .ledger()
        .conversation(SPAM);
  }
}
