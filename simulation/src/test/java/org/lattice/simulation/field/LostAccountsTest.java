package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.admin.AccountLists;
import org.lattice.domain.admin.AccountLog;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.relay.fault.Impairment;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;

/** A domain that has lost its accounts does not hand their conversations to the editors. */
class LostAccountsTest {
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";
  private static final String PAD = "a.test/pad";

  private final Federation federation = Federation.of(1, "a.test", "b.test");
  private final SimulatedDomain owners = federation.domain("b.test");

  @Test
  void anEmptyStartLeavesAnOwnerInPlace() {
    OpenConversation alice = handToBob();
    ByteString backup = backUp();

    startEmpty();
    type(alice, "meanwhile");
    federation.runFor(ofSeconds(20));

    assertThat(absent()).isEmpty();
    owners.restore(backup, 3);
    OpenConversation bob = federation.user(BOB).open(PAD);
    federation.await("bob has it", () -> bob.version() == alice.version());
    assertThat(bob.document().role(BOB)).isEqualTo(Role.OWNER);
  }

  @Test
  void soDoesOneDuringWhichTheOwnerIsFirstInvited() {
    addBob();
    startEmpty();
    federation.runFor(ofSeconds(5));

    OpenConversation alice = federation.user(ALICE).create("pad", ">", List.of());
    alice.edit(edit -> edit.setParticipant(BOB, Role.OWNER).setParticipant(ALICE, Role.EDITOR));
    federation.runFor(ofSeconds(20));
    assertThat(absent()).isEmpty();

    federation.enrol("bea@b.test");
    federation.await("it is stated", () -> absent().get(BOB) == Standing.UNKNOWN);
  }

  @Test
  void soDoesABackupFromBeforeTheAccountUntilTheOperatorDisablesIt() {
    ByteString backup = backUp();
    handToBob();

    owners.restore(backup, 3);
    federation.runFor(ofSeconds(20));
    assertThat(absent()).isEmpty();

    addBob();
    owners.call(domain -> domain.accounts().disable("bob"));
    federation.await("it is stated", () -> absent().containsKey(BOB));
  }

  @Test
  void nothingIsStatedOfALockedOwner() {
    ByteString backup = backUp();
    handToBob();
    federation.linkDown("a.test");
    owners.restore(backup, 3);
    AccountRow.Builder locked = AccountRow.newBuilder().setDisabled(true).setLock("in doubt");
    Function<AccountChange, Boolean> lock =
        change -> {
          change.put("bob", locked);
          return true;
        };
    owners.call(domain -> domain.call(services -> AccountLog.change(services, lock)));
    federation.heal("a.test");
    federation.runFor(ofSeconds(20));
    assertThat(absent()).isEmpty();

    owners.call(domain -> domain.accounts().disable("bob"));
    federation.await("it is stated", () -> absent().get(BOB) == Standing.DISABLED);
  }

  @Test
  void aTypoThatIsMadeOwnerAfterwardsIsStillFound() {
    OpenConversation alice = federation.user(ALICE).create("pad", ">", List.of(BOB));
    owners.restore(backUp(), 3);
    federation.runFor(ofSeconds(10));

    alice.edit(edit -> edit.setParticipant("bobb@b.test", Role.OWNER));

    federation.await("it is stated", () -> absent().get("bobb@b.test") == Standing.UNKNOWN);
  }

  @Test
  void anOwnerWhoBeganAsAnEditorStaysWhileTheHistoryComesBack() {
    ByteString backup = backUp();
    OpenConversation alice = federation.user(ALICE).create("pad", ">", List.of(BOB));
    writeAtLength(alice);
    alice.edit(edit -> edit.setParticipant(BOB, Role.OWNER).setParticipant(ALICE, Role.EDITOR));
    federation.runFor(ofSeconds(10));
    federation.relay().change(faults -> faults.impair(thin(faults.impairment())));

    owners.restore(backup, 3);
    federation.runFor(ofMinutes(2));

    assertThat(absent()).isEmpty();
  }

  @Test
  void anEarlierEntryWithAFastClockDeposesNoLostOwner() {
    ByteString backup = backUp();
    moveHostsClock(1);
    OpenConversation alice = federation.user(ALICE).create("pad", ">", List.of());
    moveHostsClock(-1);
    addBob();
    alice.edit(edit -> edit.setParticipant(BOB, Role.OWNER).setParticipant(ALICE, Role.EDITOR));
    federation.runFor(ofSeconds(10));

    owners.restore(backup, 3);
    federation.runFor(ofSeconds(30));

    assertThat(absent()).isEmpty();
  }

  @Test
  void aStatementThatAFastClockDatedStillBars() {
    ByteString backup = backUp();
    moveHostsClock(1);
    OpenConversation alice = federation.user(ALICE).create("pad", ">", List.of());
    alice.edit(edit -> edit.setParticipant(BOB, Role.EDITOR));
    federation.await("it is stated", () -> absent().get(BOB) == Standing.UNKNOWN);
    moveHostsClock(-1);

    federation.linkDown("a.test");
    owners.restore(backup, 3);
    addBob();
    federation.heal("a.test");
    federation.runFor(ofMinutes(1));

    assertThat(bobIsBarred()).isTrue();
  }

  @Test
  void aLostEditorIsStillFound() {
    ByteString backup = backUp();
    federation.user(ALICE).create("pad", ">", List.of(BOB));
    federation.runFor(ofSeconds(5));

    owners.restore(backup, 3);

    federation.await("it is stated", () -> absent().get(BOB) == Standing.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAccountThatIsBackBeforeTheHistoryGetsOnlyTheAccessThatItHad(boolean invitedAgain) {
    ByteString backup = backUp();
    OpenConversation alice = federation.user(ALICE).create("pad", ">", List.of());
    alice.edit(edit -> edit.setParticipant(BOB, Role.EDITOR));
    federation.await("it is stated", () -> absent().get(BOB) == Standing.UNKNOWN);
    addBob();
    if (invitedAgain) {
      inviteBobAgain(alice);
    }

    federation.linkDown("a.test");
    owners.restore(backup, 3);
    addBob();
    federation.heal("a.test");
    federation.runFor(ofMinutes(1));

    assertThat(absent().containsKey(BOB)).isEqualTo(!invitedAgain);
    assertThat(bobIsBarred()).isEqualTo(!invitedAgain);
    inviteBobAgain(alice);
    assertThat(bobIsBarred()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAnEmptyStartStatedBarsNoAccountThatComesBack(boolean fromBackup) {
    federation.user(ALICE).create("pad", ">", List.of(BOB));
    federation.runFor(ofSeconds(5));
    ByteString backup = backUp();
    List<SimulatedStorage> disks = owners.nodes().stream().map(SimulatedNode::storage).toList();
    startEmpty();
    federation.await("it is stated", () -> absent().get(BOB) == Standing.UNKNOWN);

    if (fromBackup) {
      owners.restore(backup, 3);
    } else {
      owners.nodes().forEach(SimulatedNode::kill);
      owners.nodes().forEach(node -> node.restart(disks.get(node.number())));
    }
    federation.runFor(ofMinutes(1));

    assertThat(bobIsBarred()).isFalse();
    assertThat(absent()).isEmpty();
  }

  @Test
  void askingAboutAnAddressWithoutAnAccountAdmitsNoLaterOne() {
    OpenConversation alice = federation.user(ALICE).create("pad", ">", List.of());
    alice.edit(edit -> edit.setParticipant(BOB, Role.EDITOR));
    federation.await("it is stated", () -> absent().get(BOB) == Standing.UNKNOWN);
    var _ = bobIsBarred();

    addBob();

    assertThat(bobIsBarred()).isTrue();
  }

  @Test
  void aStatementThatComesBackLateStillBars() {
    assertThat(barsWhileALongHistoryComesBack().getLast()).isTrue();
  }

  @Test
  void theAccountIsBarredUntilThenToo() {
    assertThat(barsWhileALongHistoryComesBack()).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAccountThatOpensItMeanwhileWaitsForTheRest(boolean hadAccess) {
    ByteString backup = backUp();
    OpenConversation alice =
        federation.user(ALICE).create("pad", ">", hadAccess ? List.of(BOB) : List.of());
    if (!hadAccess) {
      federation.linkDown("a.test");
      alice.edit(edit -> edit.setParticipant(BOB, Role.EDITOR));
    }
    writeAtLength(alice);
    federation.heal("a.test");
    federation.await("it is stated", () -> hadAccess || absent().containsKey(BOB));
    federation.linkDown("a.test");
    federation.relay().change(faults -> faults.impair(thin(faults.impairment())));
    owners.restore(backup, 3);
    var again = new AccountLists.NewAccount("bob", null, federation.account(BOB).token());
    owners.call(domain -> domain.accounts().lists().put(List.of(again)));
    federation.heal("a.test");
    federation.await("a part is back", () -> ledger().conversation(PAD).version() > 1);
    assertThat(ledger().conversation(PAD).version()).isLessThan(alice.version());

    OpenConversation bob = federation.user(BOB).open(PAD);

    assertThat(bob.isClosed()).isEqualTo(!hadAccess);
    assertThat(bob.version()).isEqualTo(hadAccess ? alice.version() : 0);
  }

  private List<Boolean> barsWhileALongHistoryComesBack() {
    ByteString backup = backUp();
    OpenConversation alice = federation.user(ALICE).create("pad", ">", List.of());
    federation.linkDown("a.test");
    alice.edit(edit -> edit.setParticipant(BOB, Role.EDITOR));
    writeAtLength(alice);
    federation.heal("a.test");
    federation.await("it is stated", () -> absent().get(BOB) == Standing.UNKNOWN);
    federation.linkDown("a.test");
    federation.relay().change(faults -> faults.impair(thin(faults.impairment())));
    owners.restore(backup, 3);
    addBob();
    federation.heal("a.test");
    List<Boolean> bars = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      federation.runFor(ofMillis(100));
      if (ledger().conversation(PAD).version() > 1) {
        bars.add(bobIsBarred());
      }
    }
    return bars;
  }

  private void writeAtLength(OpenConversation alice) {
    Random random = new Random(1);
    for (int i = 0; i < 45; i++) {
      type(alice, random.ints(20_000, 'a', 'z').mapToObj(Character::toString).collect(joining()));
      federation.await("it is saved", () -> alice.saveState() == SaveState.SAVED);
    }
  }

  private void moveHostsClock(int hours) {
    federation.domain("a.test").nodes().forEach(node -> node.moveClock(hours * 3_600_000L));
  }

  private Ledger ledger() {
    return requireNonNull(owners.leader().domain().services()).ledger();
  }

  private void addBob() {
    var account = new AccountLists.NewAccount("bob", null, null);
    owners.call(domain -> domain.accounts().lists().put(List.of(account)));
  }

  private void inviteBobAgain(OpenConversation alice) {
    alice.edit(edit -> edit.setParticipant(BOB, Role.EDITOR));
    federation.runFor(ofSeconds(20));
    assertThat(absent()).isEmpty();
  }

  private boolean bobIsBarred() {
    return ledger().access().isBarred(ledger().conversation(PAD), BOB);
  }

  private static Impairment thin(Impairment usual) {
    return new Impairment(
        usual.delays(), usual.jitterMs(), usual.loss(), usual.duplicate(), usual.reorder(), 1);
  }

  private OpenConversation handToBob() {
    OpenConversation alice = federation.user(ALICE).create("pad", ">", List.of(BOB));
    alice.edit(edit -> edit.setParticipant(BOB, Role.OWNER).setParticipant(ALICE, Role.EDITOR));
    federation.runFor(ofSeconds(5));
    return alice;
  }

  private void startEmpty() {
    owners.nodes().forEach(SimulatedNode::kill);
    owners.nodes().forEach(node -> node.restart(new SimulatedStorage(federation.scheduler())));
    owners.found();
  }

  /** One from before a new domain's first entry would be of the earlier format. */
  private ByteString backUp() {
    owners.leader();
    federation.await("the domain has begun", () -> !ledger().isBlank());
    return owners.call(_ -> owners.backUp(owners.leader()));
  }

  private Map<String, Standing> absent() {
    var ledger = requireNonNull(federation.domain("a.test").leader().domain().services()).ledger();
    return ledger.documents().of(ledger.conversation(PAD)).absent();
  }
}
