package org.lattice.simulation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.Unsaved;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.LevelWish;
import org.lattice.document.Levels;
import org.lattice.document.Op;
import org.lattice.document.Restriction;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.document.WriterId;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.simulation.check.Checker;
import org.lattice.simulation.check.Convergence;
import org.lattice.simulation.check.Trace;

/**
 * C has not finished its upgrade, so it stands for a domain of the release before. Each story ends
 * with it finishing, and having all that it may read.
 */
@ParameterizedClass(name = "split: {0}")
@ValueSource(booleans = {false, true})
class LevelsTest {
  private static final String A = "a.test";
  private static final String B = "b.test";
  private static final String C = "c.test";
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";
  private static final String CAROL = "carol@c.test";
  private static final String PAD = "a.test/pad";
  private static final String SAVED = "saved";
  private static final String AT_C = "outdated: This needs a newer release of Lattice at c.test.";
  private static final Op WISH = new LevelWish(Levels.SECOND, false).op();
  private static final Op RESTRICT = Controls.restrict(Restriction.INVITE, true);
  private static final Op WISH_NOW = new LevelWish(Levels.SECOND, true).op();

  private final Federation federation =
      Federation.of(
          1,
          new Federation.Options(
              settings -> settings.domain().equals(C) ? settings.withFirstFormat(5) : settings,
              Federation.Options.PRODUCTION.replica()),
          List.of(A, B, C));
  private final Checker checker = new Checker(federation, Trace.NONE);
  private final boolean split;

  LevelsTest(boolean split) {
    this.split = split;
  }

  @BeforeEach
  void begin() {
    List.of(ALICE, BOB, CAROL).forEach(federation::enrol);
    for (String name : split ? List.of(A, B) : List.<String>of()) {
      SimulatedDomain domain = federation.domain(name);
      boolean begun = domain.call(root -> root.operator().halve(0));
      assertThat(begun).isTrue();
      federation.await("it is split", () -> domain.leader().shards().map().pending() == null);
      converge();
    }
  }

  @AfterEach
  void allEndWithTheSameDocuments() {
    finish(C);
    converge();
    new Convergence(federation, checker).compareDocuments();
  }

  @Test
  void anEditorsWishIsGrantedInTheNextVersionWhileOthersType() {
    OpenConversation alice = start(BOB);
    OpenConversation bob = federation.user(BOB).open(PAD);
    type(bob, "x");

    assertThat(submit(BOB, PAD, WISH)).isEqualTo(SAVED);
    type(alice, "y");
    converge();

    assertThat(bob.version()).isEqualTo(5);
    for (OpenConversation open : List.of(alice, bob, federation.user(BOB).open(PAD))) {
      assertThat(open.document().level()).isEqualTo(Levels.SECOND);
      checker.compare(open);
    }
    assertThat(submit(BOB, PAD, WISH)).isEqualTo(SAVED);
    assertThat(checker.history(PAD).head()).isEqualTo(6);
  }

  @Test
  void aMemberThatNeverUpgradesIsNamedAndCanBeRemoved() {
    start(BOB, CAROL);

    for (String user : List.of(ALICE, BOB, CAROL)) {
      assertThat(submit(user, PAD, WISH)).isEqualTo(AT_C);
    }
    assertThat(submit(ALICE, PAD, new Op.RemoveParticipant(CAROL))).isEqualTo(SAVED);

    assertThat(submit(BOB, PAD, WISH)).isEqualTo(SAVED);
    assertThat(checker.history(PAD).level()).isEqualTo(Levels.SECOND);
  }

  @Test
  void aHostThatWouldIgnoreTheWishIsNamedUntilItHasUpgraded() {
    String theirs = federation.user(CAROL).create("pad", ">", List.of(BOB)).id();
    converge();
    assertThat(submit(BOB, theirs, WISH)).isEqualTo(AT_C);

    finish(C);
    converge();

    assertThat(submit(BOB, theirs, WISH)).isEqualTo(SAVED);
    assertThat(checker.history(theirs).level()).isEqualTo(Levels.SECOND);
  }

  @Test
  void aLevelThatTheHostDoesNotKnowIsRefused() {
    start(BOB);

    assertThat(submit(BOB, PAD, new LevelWish(3, false).op())).endsWith("at a.test.");
  }

  @Test
  void aReaderAndAStrangerLearnOfNoDomain() {
    start(CAROL);
    assertThat(submit(ALICE, PAD, WISH_NOW, new Op.DeleteMessage(7))).startsWith("no_message");
    assertThat(submit(ALICE, PAD, new Op.SetParticipant(BOB, Role.READER))).isEqualTo(SAVED);
    converge();

    assertThat(submit(BOB, PAD, WISH)).startsWith("forbidden");
    assertThat(submit("eve@a.test", PAD, WISH)).startsWith("not_participant");
    assertThat(checker.history(PAD).level()).isEqualTo(Levels.FIRST);
  }

  @Test
  void anInvitationThatCrossesAWishEitherStopsItOrComesTooLate() {
    start(BOB);
    Op invitation = new Op.SetParticipant(CAROL, Role.EDITOR);
    assertThat(submit(BOB, PAD, WISH, invitation)).isEqualTo(AT_C);

    List<String> wish = send(BOB, PAD, WISH);
    assertThat(submit(ALICE, PAD, invitation)).isEqualTo(SAVED);
    federation.await("the wish is answered", () -> !wish.isEmpty());

    assertThat(wish).containsExactly(AT_C);
  }

  @Test
  void aDomainThatIsInvitedLaterGetsNothingUntilItUpgrades() {
    OpenConversation alice = start(BOB);
    assertThat(submit(ALICE, PAD, WISH)).isEqualTo(SAVED);
    // Its position in the host's log then moves past the invitation.
    OpenConversation other = federation.user(ALICE).create("other", ">", List.of(CAROL));
    assertThat(submit(BOB, PAD, new Op.SetParticipant(CAROL, Role.EDITOR))).isEqualTo(SAVED);
    type(alice, "x");
    federation.runFor(ofSeconds(10));
    type(other, "y");
    federation.domain(C).leader().restart();
    federation.runFor(ofSeconds(20));

    assertThat(absentAt(B)).isEqualTo(Map.of(CAROL, Standing.OUTDATED));
    assertThat(federation.user(CAROL).open(PAD).isClosed()).isTrue();
    assertThat(checker.history(PAD).stored(C)).isZero();
    assertThat(text(federation.user(CAROL).open(other.id()))).isEqualTo(">y");
    federation.runFor(ofMinutes(1));

    finish(C);
    converge();
    assertThat(absentAt(B)).isEmpty();
    assertThat(text(federation.user(CAROL).open(PAD))).isEqualTo(">x");
  }

  @Test
  void aDomainThatWasNeverHeardIsCalledOutdatedOnlyIfItIs() {
    federation.linkDown(B);
    federation.linkDown(C);
    start();
    assertThat(submit(ALICE, PAD, WISH)).isEqualTo(SAVED);
    for (String guest : List.of(BOB, CAROL)) {
      assertThat(submit(ALICE, PAD, new Op.SetParticipant(guest, Role.EDITOR))).isEqualTo(SAVED);
    }
    federation.runFor(ofSeconds(10));
    assertThat(absentAt(A)).isEmpty();
    federation.domain(A).nodes().forEach(SimulatedNode::restart);

    federation.heal(B);
    federation.heal(C);
    federation.runFor(ofMinutes(2));

    assertThat(absentAt(B)).isEqualTo(Map.of(CAROL, Standing.OUTDATED));
    assertThat(checker.history(PAD).head()).isEqualTo(6);
  }

  @Test
  void aMemberThatAnOwnerLeavesBehindStopsAtTheRaiseAndLosesNothing() {
    OpenConversation alice = start(BOB, CAROL);
    OpenConversation carol = federation.user(CAROL).open(PAD);
    type(carol, "c");
    converge();
    assertThat(submit(BOB, PAD, WISH_NOW)).startsWith("forbidden");

    assertThat(submit(ALICE, PAD, WISH_NOW)).isEqualTo(SAVED);
    federation.runFor(ofSeconds(1));
    type(alice, "a");
    federation.runFor(ofSeconds(10));
    type(carol, "h");
    federation.runFor(ofMinutes(5));

    assertThat(carol.status().getState()).isEqualTo(Status.State.STOPPED);
    assertThat(carol.status().getReason()).contains("upgrade");
    assertThat(carol.document().level()).isEqualTo(Levels.FIRST);
    assertThat(checker.history(PAD).stored(C)).isEqualTo(4);
    assertThat(text(alice)).isEqualTo(">cha");

    finish(C);
    federation.await("it goes on", ofSeconds(30), () -> text(carol).equals(">cha"));
  }

  @ParameterizedTest(name = "read: {0}")
  @ValueSource(booleans = {false, true})
  void aCopyThatIsLeftBehindKeepsNoOtherInDoubt(boolean read) {
    OpenConversation alice = start(BOB, CAROL);
    assertThat(submit(ALICE, PAD, WISH_NOW)).isEqualTo(SAVED);
    type(alice, "a");
    if (read) {
      federation.user(CAROL).client().open(PAD, new ConversationListener() {});
    }
    federation.runFor(ofSeconds(10));

    federation.domain(C).nodes().forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(30));

    var services = requireNonNull(federation.domain(C).leader().domain().services());
    for (int look = 0; look < 600; look++) {
      federation.runFor(ofMillis(100));
      assertThat(services.copies().targets().mayBeBehind("a.test/other")).isFalse();
    }
    assertThat(federation.user(CAROL).open("a.test/other").isClosed()).isTrue();
  }

  @ParameterizedTest(name = "came late: {0}")
  @ValueSource(booleans = {false, true})
  void aClientOutlastsItsDomainsReturnToBeforeTheUpgrade(boolean cameLate) {
    OpenConversation alice = cameLate ? start(BOB) : start(BOB, CAROL);
    ByteString backup = backUp(C);
    finish(C);
    federation.runFor(ofSeconds(10));
    assertThat(submit(ALICE, PAD, WISH)).isEqualTo(SAVED);
    assertThat(submit(ALICE, PAD, new Op.SetParticipant(CAROL, Role.OWNER))).isEqualTo(SAVED);
    type(alice, "x");
    converge();
    OpenConversation carol = federation.user(CAROL).open(PAD);

    federation.domain(C).restore(backup, SimulatedDomain.NODES);
    type(alice, "y");
    federation.runFor(ofMinutes(2));
    assertThat(text(carol)).isEqualTo(">x");

    finish(C);
    federation.await("it goes on", ofSeconds(60), () -> text(carol).equals(">xy"));
  }

  @Test
  void aLoanToAnOlderDomainEndsAtTheRaise() {
    OpenConversation alice = start(BOB, CAROL);
    ByteString backup = backUp(C);
    assertThat(submit(ALICE, PAD, WISH_NOW)).isEqualTo(SAVED);
    type(alice, "x");
    federation.runFor(ofSeconds(10));
    federation.linkDown(A);
    federation.runFor(ofSeconds(20));

    federation.domain(C).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofMinutes(2));

    assertThat(checker.history(PAD).stored(C)).isBetween(2L, 3L);
    assertThat(checker.history(PAD).head()).isEqualTo(5);
    federation.heal(A);
  }

  @Test
  void aRestoredHostGetsBackItsLevelAndWhoCameLate() {
    OpenConversation alice = start(BOB);
    ByteString backup = backUp(A);
    assertThat(submit(ALICE, PAD, WISH)).isEqualTo(SAVED);
    assertThat(submit(ALICE, PAD, new Op.SetParticipant(CAROL, Role.EDITOR))).isEqualTo(SAVED);
    federation.runFor(ofSeconds(10));

    federation.domain(A).restore(backup, SimulatedDomain.NODES);
    type(alice, "x");
    federation.runFor(ofMinutes(2));

    assertThat(text(federation.user(BOB).open(PAD))).isEqualTo(">x");
    assertThat(checker.history(PAD).stored(C)).isZero();
  }

  @Test
  void aHostThatGoesBackByABackupRecoversOnceItHasUpgradedAgain() {
    OpenConversation carol = federation.user(CAROL).create("pad", ">", List.of(BOB));
    converge();
    ByteString backup = backUp(C);
    finish(C);
    converge();
    assertThat(submit(CAROL, carol.id(), WISH)).isEqualTo(SAVED);
    type(carol, "x");
    converge();

    federation.domain(C).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofMinutes(2));

    assertThat(federation.domain(C).leader().domain().inspector().status().unreported())
        .containsExactly(B);
    assertThat(checker.history(carol.id()).stored(C)).isLessThan(3);
  }

  @Test
  void typingWaitsAtAMemberThatHasGoneBackToBeforeItCame() {
    ByteString backup = backUp(C);
    finish(C);
    OpenConversation alice = start(BOB);
    assertThat(submit(ALICE, PAD, WISH)).isEqualTo(SAVED);
    assertThat(submit(ALICE, PAD, new Op.SetParticipant(CAROL, Role.EDITOR))).isEqualTo(SAVED);
    converge();
    OpenConversation carol = federation.user(CAROL).open(PAD);

    federation.domain(C).restore(backup, SimulatedDomain.NODES);
    type(carol, "x");
    federation.runFor(ofMinutes(1));
    finish(C);

    federation.await("it arrives", ofMinutes(2), () -> text(alice).equals(">x"));
  }

  @Test
  void aControlRaisesTheLevelOnlyIfItIsTaken() {
    OpenConversation alice = start(BOB);
    assertThat(submit(BOB, PAD, RESTRICT)).startsWith("forbidden: Only an owner");
    assertThat(checker.history(PAD).level()).isEqualTo(Levels.FIRST);

    assertThat(submit(BOB, PAD, new Op.SetParticipant(BOB, Role.CONTRIBUTOR))).isEqualTo(SAVED);
    converge();

    assertThat(alice.document().level()).isEqualTo(Levels.SECOND);
    assertThat(alice.document().role(BOB)).isEqualTo(Role.CONTRIBUTOR);
  }

  @Test
  void aControlNamesTheOldDomainWhereverItIsMade() {
    start(BOB, CAROL);
    String theirs = federation.user(CAROL).create("pad", ">", List.of(BOB)).id();
    converge();
    Op demotion = new Op.SetParticipant(BOB, Role.CONTRIBUTOR);

    assertThat(submit(ALICE, PAD, RESTRICT)).isEqualTo(AT_C);
    assertThat(submit(BOB, PAD, demotion)).isEqualTo(AT_C);
    assertThat(submit(CAROL, PAD, demotion)).isEqualTo(AT_C);
    assertThat(submit(BOB, theirs, demotion)).isEqualTo(AT_C);
    assertThat(submit(CAROL, theirs, RESTRICT)).isEqualTo(AT_C);
  }

  @Test
  void typingThatWasHeldForHoursMeetsALockAndIsKept() {
    OpenConversation alice = start(BOB);
    List<String> refusals = new ArrayList<>();
    OpenConversation bob =
        federation
            .user(BOB)
            .client()
            .open(
                PAD,
                new ConversationListener() {
                  @Override
                  public void refused(Unsaved edits, String code, String reason) {
                    refusals.add(edits.text() + ": " + reason);
                  }
                });
    federation.await("it is open", bob::isEditable);
    federation.linkDown(B);
    type(bob, "all clear");
    alice.edit(edit -> edit.lock(alice.document().messageId(0), true));
    federation.runFor(ofHours(3));

    federation.heal(B);
    converge();

    assertThat(refusals)
        .containsExactly("all clear: That message is locked, so only an owner may change it.");
    assertThat(text(bob)).isEqualTo(">");
  }

  @Test
  void aControlWaitsForAHostThatHasGoneBackAndHoldsUpNothingElse() {
    OpenConversation carol = federation.user(CAROL).create("pad", ">", List.of(BOB));
    OpenConversation other = federation.user(CAROL).create("other", ">", List.of(BOB));
    converge();
    ByteString backup = backUp(C);
    finish(C);
    federation.runFor(ofSeconds(10));
    federation.linkDown(B);
    List<String> answers = send(BOB, carol.id(), new Op.SetParticipant(BOB, Role.CONTRIBUTOR));
    federation.runFor(ofSeconds(10));

    federation.domain(C).restore(backup, SimulatedDomain.NODES);
    federation.heal(B);
    type(federation.user(BOB).open(other.id()), "x");
    federation.await("typing arrives", ofMinutes(5), () -> text(other).equals(">x"));
    assertThat(answers).isEmpty();

    finish(C);
    federation.await("it is answered", ofMinutes(2), () -> !answers.isEmpty());
  }

  private OpenConversation start(String... editors) {
    OpenConversation open = federation.user(ALICE).create("pad", ">", List.of(editors));
    federation.runFor(ofSeconds(10));
    return open;
  }

  /** As a new writer. Returns the answer. */
  private String submit(String address, String id, Op... ops) {
    List<String> answers = send(address, id, ops);
    federation.await("it is answered", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  private List<String> send(String address, String id, Op... ops) {
    var client = federation.user(address).client();
    WriterId writer = new WriterId(address, client.newId());
    Delta delta =
        Delta.of(writer, 1, 0, Conversation.firstHash(id), ByteString.EMPTY, List.of(ops));
    List<String> answers = new ArrayList<>();
    client.resend(
        new Unsaved(id, List.of(delta)),
        new ConversationListener() {
          @Override
          public void saved(Delta saved, long version, ByteString hash) {
            answers.add(SAVED);
          }

          @Override
          public void refused(Unsaved edits, String code, String reason) {
            answers.add(code + ": " + reason);
          }
        });
    return answers;
  }

  private Map<String, Standing> absentAt(String domain) {
    var read =
        federation
            .domain(domain)
            .leader()
            .domainOf(PAD)
            .inspector()
            .read(PAD, document -> Map.copyOf(document.absent()));
    federation.await("it is read", read::isDone);
    return read.join();
  }

  private ByteString backUp(String name) {
    SimulatedDomain domain = federation.domain(name);
    return domain.call(_ -> domain.backUp(domain.leader()));
  }

  private void finish(String name) {
    List<Integer> unready = federation.domain(name).call(root -> root.operator().finishUpgrade());
    assertThat(unready).isEmpty();
  }

  private void converge() {
    new Convergence(federation, checker).await(Optional::empty);
  }
}
