package org.lattice.simulation.field;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Op;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;
import org.lattice.protocol.proto.ClientProto.Status.State;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.User;
import org.lattice.trust.Signer;

/** b.test is restored from a backup that lacks versions which a.test hosts and c.test follows. */
class RestoredFollowerTest {
  private static final String A = "a.test";
  private static final String B = "b.test";
  private static final String C = "c.test";
  private static final String D = "d.test";
  private static final String BOB = "bob@b.test";
  private static final String CAROL = "carol@c.test";
  private static final String PAD = "a.test/pad";

  private final Federation federation = Federation.of(1, A, B, C, D);
  private final SimulatedDomain host = federation.domain(A);
  private final SimulatedDomain restored = federation.domain(B);
  private final User user = federation.user("alice@a.test");
  private final OpenConversation alice = user.create("pad", ">", List.of(BOB, CAROL, "dan@d.test"));
  private ByteString backup = ByteString.EMPTY;
  private ByteString hostsBackup = ByteString.EMPTY;

  @BeforeEach
  void writeAfterTheBackup() {
    federation.account(BOB);
    federation.await("b.test has it", () -> version(B) == 1);
    backup = restored.call(_ -> restored.backUp(restored.leader()));
    hostsBackup = host.call(_ -> host.backUp(host.leader()));
    type(alice, "x");
    federation.await("c.test has it", () -> version(C) == 2);
  }

  @Test
  void itGetsTheVersionBackFromTheHost() {
    restore();

    assertThat(version(B)).isEqualTo(2);
  }

  @Test
  void orFromAnotherFollowerIfTheHostIsGone() {
    host.nodes().forEach(SimulatedNode::kill);

    restore();

    assertThat(version(B)).isEqualTo(2);
    OpenConversation bob = federation.user(BOB).open(PAD);
    assertThat(text(bob)).isEqualTo(text(alice));
    assertThat(bob.status().getState()).isEqualTo(State.HOST_UNREACHABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoInALargeFederationWhoseHostNamesItsAudienceByADigest(boolean grewWhileAway) {
    if (grewWhileAway) {
      loseTheHost();
      federation.runFor(ofSeconds(30));
    }
    IntStream.range(0, 80).forEach(n -> federation.trust().keyring("member" + n + ".test"));
    federation.runFor(ofSeconds(5));
    host.leader().restart();
    federation.heal(A);
    federation.runFor(ofSeconds(30));
    loseTheHost();

    restore();

    assertThat(version(B)).isEqualTo(2);
  }

  @Test
  void alsoIfTheDirectoryHasRetiredTheHost() {
    loseTheHost();
    federation.trust().retire(A);
    restore();

    assertThat(version(B)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfItsOperatorBlockedTheHostOnceItWasGone(boolean retired) {
    loseTheHost();
    if (retired) {
      federation.trust().retire(A);
    }
    blockTheHost();
    restore();

    assertThat(version(B)).isEqualTo(2);
  }

  @Test
  void butNothingThatTheBlockKeptOut() {
    blockTheHost();
    String later = user.create("later", ">", List.of(BOB, CAROL)).id();
    loseTheHost();
    restore();

    assertThat(version(B)).isEqualTo(2);
    for (String name : List.of(B, C)) {
      var services = requireNonNull(federation.domain(name).leader().domain().services());
      assertThat(services.ledger().conversation(later).version()).isEqualTo(name.equals(B) ? 0 : 1);
    }
  }

  private void blockTheHost() {
    federation.runFor(ofSeconds(1));
    federation.trust().block(B, A);
    federation.runFor(ofSeconds(1));
  }

  @Test
  void alsoIfTheDirectoryIsReadLongAfterTheStart() {
    loseTheHost();
    federation.trust().forgetDirectory(B);
    restore();
    federation.trust().readDirectory(B);

    federation.await("b.test has it", ofMinutes(2), () -> version(B) == 2);
  }

  @Test
  void aFollowerThatComesBackAfterTheRecoveryWasEndedStillGivesIt() {
    List.of(A, C, D).forEach(federation::linkDown);
    restore();
    restored.call(domain -> domain.operator().overrideRecovery());
    restored.nodes().forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(10));
    assertThat(version(B)).isEqualTo(1);

    federation.heal(C);

    federation.await("b.test has it", ofMinutes(5), () -> version(B) == 2);
  }

  @Test
  void itGetsPagesOfConversationsThatItsBackupNeverHeardOf() {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 140; i++) {
      OpenConversation open = user.create("new" + i, ">", List.of(BOB, CAROL));
      ids.add(open.id());
      open.close();
    }
    String others = user.create("new70-private", ">", List.of(CAROL)).id();
    loseTheHost();

    restore();

    assertThat(ids).allMatch(id -> copy(B, id).version() == 1);
    assertThat(copy(C, others).version()).isEqualTo(1);
    assertThat(copy(B, others).version()).isZero();
  }

  @Test
  void theCorrectionsOfTheHostsClockComeWithIt() {
    loseTheHostAfterItCorrectsItsClock();

    restore();

    assertThat(version(B)).isEqualTo(3);
  }

  @Test
  void theCorrectionsComeWithItThoughTheHostsKeyHasEnded() {
    loseTheHostAfterItCorrectsItsClock();
    Signer hostsKey = federation.trust().keyring(A).own();
    federation.trust().revoke(hostsKey, host.leader().process().wallMillis());

    restore();

    assertThat(version(B)).isEqualTo(3);
  }

  @Test
  void itGetsNothingFromAfterItsRemoval() {
    alice.edit(edit -> edit.removeParticipant(BOB));
    awaitSaved(alice);
    type(alice, "secret");
    loseTheHost();

    restore();

    assertThat(version(C)).isEqualTo(4);
    assertThat(version(B)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"blocked", "removed", "blocked under another root", "without a root"})
  void itGetsNothingIfTheHostHadCutItOff(String how) {
    switch (how) {
      case "removed" -> federation.trust().removeRoot(A, B);
      case "without a root" -> federation.trust().lackRoot(A, B);
      case "blocked" -> federation.trust().block(A, B);
      default -> {
        federation.trust().addOtherRoot(A, B);
        federation.trust().block(A, B);
      }
    }
    federation.runFor(ofSeconds(5));
    type(alice, "secret");
    loseTheHost();

    restore();

    assertThat(version(C)).isEqualTo(3);
    assertThat(version(B)).isEqualTo(1);
  }

  @Test
  void itGetsItOnceTheHostHasLetItInAgain() {
    federation.trust().block(A, B);
    federation.runFor(ofSeconds(5));
    type(alice, "y");
    awaitSaved(alice);
    federation.trust().unblock(A, B);
    loseTheHost();

    restore();

    assertThat(version(B)).isEqualTo(3);
  }

  @Test
  void aLenderWhoseBackupPredatesTheBlockLendsNothingThatItBorrowed() {
    SimulatedDomain lender = federation.domain(C);
    ByteString lendersBackup = lender.call(_ -> lender.backUp(lender.leader()));
    federation.trust().block(A, B);
    federation.runFor(ofSeconds(5));
    type(alice, "secret");
    loseTheHost();
    lender.restore(lendersBackup, 3);
    federation.await("c.test has borrowed it", ofMinutes(2), () -> version(C) == 3);

    restore();

    assertThat(version(B)).isLessThan(3);
  }

  /** The relay loses every frame of the host's that is too short to hold the secret. */
  @Test
  void norDoesOneThatGotAVersionAheadOfTheWordOfTheBlock() {
    String secret = "secret".repeat(100);
    federation.linkDown(D);
    federation
        .relay()
        .intercept(parcel -> !parcel.from().equals(A) || parcel.frame().length > secret.length());
    federation.trust().block(A, B);
    federation.runFor(ofMillis(1100));
    type(alice, secret);
    federation.await("c.test has it", () -> version(C) == 3);
    federation.linkDown(A);

    restore();

    assertThat(version(B)).isLessThan(3);
  }

  @Test
  void norOneWhoseHostWentRightAfterTheBlock() {
    federation.trust().block(A, B);
    type(alice, "secret");
    federation.await("c.test has it", () -> version(C) == 3);
    federation.linkDown(A);

    restore();

    assertThat(version(B)).isLessThan(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHostsWordForARootComesWithIt(boolean keyHasEnded) {
    federation.trust().lackRoot(B, D);
    federation.trust().lackRoot(C, D);
    OpenConversation dan = federation.user("dan@d.test").open(PAD);
    type(dan, "d");
    awaitSaved(dan);
    loseTheHost();
    if (keyHasEnded) {
      federation.trust().revoke(federation.trust().keyring(A).own(), copy(C, PAD).timeMillis() + 1);
    }

    restore();

    OpenConversation bob = federation.user(BOB).open(PAD);
    assertThat(text(bob)).isEqualTo(text(dan));
    assertThat(bob.status().getVouchedList()).containsExactly(D);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void headsOfARevokedKeyAreTakenOnlyUnderALaterOneThatCounts(boolean signedAgain) {
    federation.runFor(ofMinutes(1));
    type(alice, "y");
    federation.runFor(ofMinutes(1));
    Signer old = federation.trust().keyring(A).own();
    if (signedAgain) {
      federation.trust().rotate(A);
      federation.runFor(ofMinutes(1));
      type(alice, "z");
    }
    loseTheHost();
    federation.trust().revoke(old, 0);

    restore();

    assertThat(version(B)).isEqualTo(signedAgain ? 4 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsLiveOnceTheHostHasConfirmedIt(boolean hostHasMore) {
    loseTheHost();
    if (hostHasMore) {
      type(alice, "y");
    }
    restore();
    restored.nodes().forEach(SimulatedNode::restart);
    OpenConversation bob = federation.user(BOB).open(PAD);
    assertThat(bob.version()).isEqualTo(2);

    federation.heal(A);

    awaitLive(bob, alice);
    assertThat(copy(B, PAD).retreatIndex()).isZero();
  }

  /** The branch that c.test and d.test hold also removes bob, and so takes away his hint. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4})
  void aBranchThatTheHostGaveUpYieldsToTheHosts(int kept) {
    alice.edit(edit -> edit.removeParticipant(BOB));
    loseTheHost();
    OpenConversation again = giveUpTheBranch(kept);
    restore();
    assertThat(version(B)).isEqualTo(3);

    List.of(C, D).forEach(federation::linkDown);
    federation.heal(A);

    federation.await("it agrees", ofMinutes(2), () -> copy(B, PAD).hash().equals(again.hash()));
    OpenConversation bob = federation.user(BOB).open(PAD);
    type(bob, "b");
    awaitSaved(bob);
    awaitLive(bob, again);
    assertThat(copy(B, PAD).locals()).containsExactly(BOB);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void itsReadersAreNeverToldThatSuchABranchIsLive(int kept) {
    loseTheHost();
    OpenConversation again = giveUpTheBranch(kept);
    restore();
    OpenConversation bob = federation.user(BOB).open(PAD);
    assertThat(text(bob)).contains("x");

    List.of(C, D).forEach(federation::linkDown);
    federation.heal(A);

    federation.await(
        "the branch has gone",
        ofMinutes(2),
        () -> {
          boolean shown = bob.isEditable() && text(bob).contains("x");
          assertThat(shown && bob.status().getState() == State.LIVE).isFalse();
          return !shown;
        });
    awaitLive(federation.user(BOB).open(PAD), again);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void whatTakesThePlaceOfSuchABranchIsUnread(int kept) {
    type(alice, "y");
    loseTheHost();
    OpenConversation again = giveUpTheBranch(kept);
    restore();
    restored.call(domain -> new Inbox(domain, BOB).markRead(PAD, 3));
    assertThat(inbox(true)).isEmpty();

    List.of(C, D).forEach(federation::linkDown);
    federation.heal(A);
    federation.await("it agrees", ofMinutes(2), () -> copy(B, PAD).hash().equals(again.hash()));
    type(again, "new");
    awaitLive(federation.user(BOB).open(PAD), again);
    federation.await("b.test has it", () -> version(B) == kept + 2);
    restored.nodes().forEach(SimulatedNode::restart);
    restored.leader();

    assertThat(inbox(true)).extracting(Summary::readVersion).containsExactly(1L);
    restored.call(domain -> new Inbox(domain, BOB).markRead(PAD, kept + 2));
    assertThat(inbox(true)).isEmpty();
    assertThat(inbox(false)).extracting(Summary::readVersion).containsExactly(kept + 2L);
  }

  @Test
  void aMarkInALoanThatTheHostConfirmsStays() {
    loseTheHost();
    restore();
    restored.call(domain -> new Inbox(domain, BOB).markRead(PAD, 2));
    type(alice, "y");

    federation.heal(A);

    awaitLive(federation.user(BOB).open(PAD), alice);
    assertThat(inbox(true)).extracting(Summary::readVersion).containsExactly(2L);
  }

  @Test
  void inboxesHearThatSuchABranchHasGone() {
    alice.edit(edit -> edit.removeParticipant(BOB));
    String invented = user.create("new", ">", List.of(BOB, CAROL)).id();
    loseTheHost();
    giveUpTheBranch(0);
    restore();
    List<String> heard = new ArrayList<>();
    ClientListener listener =
        new ClientListener() {
          @Override
          public void inboxChanged(String conversation) {
            heard.add(conversation);
          }
        };
    federation.user(BOB, 0, listener).client().watchInbox();
    assertThat(inbox(false)).extracting(Summary::id).containsExactly(invented);

    List.of(C, D).forEach(federation::linkDown);
    federation.heal(A);

    federation.await("bob hears", ofMinutes(2), () -> heard.containsAll(List.of(PAD, invented)));
    assertThat(inbox(false)).extracting(Summary::id).containsExactly(PAD);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void theRepeatOfAWriteOnSuchABranchSaysThatItWasRefused(int kept) {
    loseTheHost();
    OpenConversation again = giveUpTheBranch(kept);
    restore();
    assertThatThrownBy(this::writeOnVersionTwo).hasCauseInstanceOf(UnavailableException.class);
    assertThat(copy(B, PAD).outbox().writers()).hasSize(1);

    List.of(C, D).forEach(federation::linkDown);
    federation.heal(A);
    federation.await(
        "it is answered",
        ofMinutes(2),
        () -> copy(B, PAD).hash().equals(again.hash()) && copy(B, PAD).outbox().isEmpty());

    assertThat(writeOnVersionTwo())
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.code()).isEqualTo("bad_base"));
  }

  private void loseTheHostAfterItCorrectsItsClock() {
    List<SimulatedNode> wrong = new ArrayList<>(host.nodes());
    wrong.addAll(federation.domain(C).nodes());
    wrong.forEach(node -> node.moveClock(ofDays(1).toMillis()));
    federation.runFor(ofSeconds(30));
    OpenConversation carol = federation.user(CAROL).open(PAD);
    type(carol, "c");
    awaitSaved(carol);
    wrong.forEach(node -> node.moveClock(-ofDays(1).toMillis()));
    federation.runFor(ofMinutes(5));
    var old = federation.trust().keyring(C).own();
    federation.trust().rotate(C);
    federation.trust().revoke(old, host.leader().process().wallMillis());
    loseTheHost();
    federation
        .domains()
        .forEach(all -> all.nodes().forEach(node -> node.moveClock(ofDays(2).toMillis())));
  }

  private Outcome writeOnVersionTwo() {
    var caller = new Write.Caller(BOB, federation.account(BOB).token(), "key", 0);
    Change change = new Change.Plain(2, List.of(new Op.SetAttribute("title", "Mine")));
    SimulatedNode node = restored.leader();
    return restored.call(_ -> new Write(node.domain(), node.process(), caller).apply(PAD, change));
  }

  private List<Summary> inbox(boolean unread) {
    InboxQuery query = new InboxQuery("", null, unread, "", 10);
    return restored.call(domain -> new Inbox(domain, BOB).list(query)).conversations();
  }

  private OpenConversation giveUpTheBranch(int kept) {
    user.client().disconnect();
    host.restore(hostsBackup, 3);
    host.call(domain -> domain.operator().overrideRecovery());
    OpenConversation again = federation.user("alice@a.test").open(PAD);
    for (int i = 0; i < kept; i++) {
      type(again, "k");
      awaitSaved(again);
    }
    return again;
  }

  private void awaitLive(OpenConversation bob, OpenConversation atHost) {
    federation.await(
        "it is live",
        ofMinutes(2),
        () -> bob.status().getState() == State.LIVE && bob.hash().equals(atHost.hash()));
    Inspector.Status status = restored.leader().domain().inspector().status();
    assertThat(status.stopped()).isEmpty();
    assertThat(copy(B, PAD).isBorrowed()).isFalse();
  }

  private void awaitSaved(OpenConversation open) {
    federation.await("it is saved", () -> open.saveState() == SaveState.SAVED);
  }

  private void loseTheHost() {
    federation.runFor(ofSeconds(10));
    federation.linkDown(A);
  }

  private void restore() {
    restored.restore(backup, 3);
    federation.runFor(ofMinutes(2));
  }

  private ConversationCopy copy(String domain, String id) {
    return requireNonNull(federation.domain(domain).leader().domain().services())
        .ledger()
        .conversation(id);
  }

  private long version(String domain) {
    var services = federation.domain(domain).currentLeader().map(node -> node.domain().services());
    return services.map(live -> live.ledger().conversation(PAD).version()).orElse(0L);
  }
}
