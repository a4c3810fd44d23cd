package org.lattice.simulation.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Role;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.User;

/**
 * A recovery was ended without b.test, which alone holds the branch that was so given up. c.test
 * holds what was saved instead, and d.test neither. Then the host is restored again.
 */
class SecondRestoreTest {
  private static final String ALICE = "alice@a.test";
  private static final String ANN = "ann@a.test";
  private static final String PAD = "a.test/pad";
  private static final String B = "b.test";
  private static final String C = "c.test";
  private static final String D = "d.test";

  private final Federation federation = Federation.of(1, "a.test", B, C, D);
  private final SimulatedDomain host = federation.domain("a.test");
  private long aheadMillis;
  private List<String> ahead = List.of("a.test");
  private boolean restoredBefore;
  private boolean sameBackupTwice;
  private ByteString ofKept = ByteString.EMPTY;
  private ByteString early = ByteString.EMPTY;
  private ByteString ofAbandoned = ByteString.EMPTY;

  @ParameterizedTest
  @CsvSource({"1,3,b.test", "3,3,b.test", "5,1,b.test", "1,3,c.test", "5,1,c.test", "3,3,both"})
  void theLaterBranchComesBackWhoeverAnswersFirst(int abandoned, int kept, String first) {
    branch(abandoned, kept);

    host.restore(early, 3);
    if (!first.equals("both")) {
      federation.heal(D);
      federation.heal(first);
      federation.await("two have reported", () -> status("a.test").unreported().size() == 1);
      federation.runFor(Duration.ofSeconds(5));
    }

    awaitKept(kept);
  }

  @Test
  void itReplacesAnAbandonedBranchThatTheBackupHolds() {
    branch(3, 2);

    host.restore(ofAbandoned, 3);

    awaitKept(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClockThatWasAheadDoesNotMakeTheAbandonedBranchTheLater(boolean backupHoldsKept) {
    aheadMillis = Duration.ofHours(1).toMillis();
    branch(2, 2);

    host.restore(backupHoldsKept ? ofKept : early, 3);
    federation.heal(B);
    federation.runFor(Duration.ofSeconds(30));

    awaitKept(2);
  }

  @Test
  void ofTwoBranchesFromAfterARestoreTheLaterComesBack() {
    assertKeptWithClocksAhead(Duration.ZERO);
  }

  @Test
  void itDoesSoTooIfTwoClocksWereAheadAlike() {
    assertKeptWithClocksAhead(Duration.ofHours(1));
  }

  @ParameterizedTest
  @CsvSource({"early,b.test", "early,c.test", "abandoned,c.test", "kept,b.test", "later,b.test"})
  void whicheverBackupIsRestoredAndWhoeverAnswersFirst(String backup, String first) {
    putTwoClocksAhead(Duration.ofHours(1));
    branch(2, 3);
    if (backup.equals("later")) {
      restoreAndWriteOn(ofKept);
      restoreAndWriteOn(ofKept);
    }

    host.restore(
        backup.equals("early") ? early : backup.equals("abandoned") ? ofAbandoned : ofKept, 3);
    federation.heal(first);
    federation.runFor(Duration.ofSeconds(30));

    awaitKept(backup.equals("later") ? 5 : 3);
  }

  /** Nothing but clocks can order two restores of one backup. */
  @Test
  void ofTwoBranchesThatBeganFromOneBackupTheOperatorChooses() {
    putTwoClocksAhead(Duration.ofHours(1));
    sameBackupTwice = true;
    branch(2, 3);

    host.restore(early, 3);
    federation.heal(B);
    federation.runFor(Duration.ofSeconds(30));
    List.of(C, D).forEach(federation::heal);
    federation.runFor(Duration.ofSeconds(60));

    assertThat(status("a.test").unreported()).containsExactly(C);
    assertThat(status("a.test").peers()).anyMatch(peer -> peer.lastError().startsWith(PAD));
    federation.trust().block("a.test", B);
    host.restore(early, 3);
    federation.await("c.test has reported", () -> status("a.test").unreported().equals(List.of(B)));
    host.call(domain -> domain.operator().overrideRecovery());
    federation.trust().unblock("a.test", B);
    federation.runFor(Duration.ofMinutes(1));
    awaitKept(3);
  }

  @Test
  void aBranchThatTheOperatorWentBackToIsNotCutOutOfALaterBackup() {
    branch(2, 3);
    federation.heal(B);
    host.restore(early, 3);
    federation.await("it is back", Duration.ofMinutes(1), () -> version("a.test") == version(B));
    host.call(domain -> domain.operator().overrideRecovery());

    host.restore(backUp(), 3);
    List.of(C, D).forEach(federation::heal);
    federation.runFor(Duration.ofMinutes(1));

    assertThat(version("a.test")).isEqualTo(version(B)).isStrictlyBetween(1L, version(C));
    assertThat(status("a.test").unreported()).containsExactly(C);
  }

  /** Release 0.2.0 signs no hallmark after a restore, nor does a domain whose disks went back. */
  @Test
  void aLaterBranchWithoutAHallmarkIsNotGivenUpForItsSlowClock() {
    startFromAnEarlierReleasesStore();
    User user = federation.user(ALICE);
    OpenConversation alice = user.create("pad", ">", List.of("bob@b.test", "carol@c.test"));
    federation.runFor(Duration.ofSeconds(5));
    List<SimulatedStorage> disks =
        host.nodes().stream().map(node -> node.storage().copy()).toList();
    federation.linkDown(C);
    host.restore(backUp(), 3);
    host.call(domain -> domain.operator().overrideRecovery());
    write(alice, "x", 1);
    ofAbandoned = backUp();
    user.client().disconnect();

    federation.linkDown(B);
    moveClocks(-Duration.ofHours(1).toMillis());
    host.nodes().forEach(SimulatedNode::kill);
    host.nodes().forEach(node -> node.restart(disks.get(node.number())));
    federation.heal(C);
    User again = federation.user(ALICE);
    write(again.open(PAD), "k", 3);
    again.client().disconnect();
    assertThat(version(C)).isEqualTo(4);

    moveClocks(Duration.ofHours(1).toMillis());
    host.restore(ofAbandoned, 3);
    federation.runFor(Duration.ofMinutes(1));

    assertThat(version("a.test") == 4 || status("a.test").unreported().contains(C))
        .as("the later branch is back, or the operator is asked")
        .isTrue();
  }

  private void startFromAnEarlierReleasesStore() {
    var noSecret = Stored.write(Stored.delete(Keys.HALLMARK.of()));
    host.call(domain -> domain.call(services -> services.leadership().request(noSecret)));
    federation.runFor(Duration.ofSeconds(5));
    host.nodes().forEach(SimulatedNode::restart);
    federation.runFor(Duration.ofSeconds(10));
  }

  private void restoreAndWriteOn(ByteString backup) {
    host.restore(backup, 3);
    host.call(domain -> domain.operator().overrideRecovery());
    federation.heal(C);
    User again = federation.user(ALICE);
    write(again.open(PAD), "k", 1);
    ofKept = backUp();
    again.client().disconnect();
    federation.linkDown(C);
  }

  private void putTwoClocksAhead(Duration by) {
    restoredBefore = true;
    ahead = List.of("a.test", B);
    aheadMillis = by.toMillis();
  }

  private void assertKeptWithClocksAhead(Duration by) {
    putTwoClocksAhead(by);
    branch(2, 3);

    host.restore(ofKept, 3);
    List.of(B, C, D).forEach(federation::heal);
    federation.runFor(Duration.ofSeconds(30));

    assertThat(version("a.test")).as("the kept branch's length").isEqualTo(4);
  }

  private void awaitKept(int kept) {
    List.of(B, C, D).forEach(federation::heal);
    federation.runFor(Duration.ofSeconds(5));
    federation.await("all have reported", () -> status("a.test").unreported().isEmpty());
    OpenConversation alice = federation.user(ALICE).open(PAD);
    federation.await("it is open", () -> alice.version() > 0);
    type(alice, "!");
    String expected = ">!" + "k".repeat(kept);
    for (String member : List.of("carol@c.test", "dan@d.test")) {
      OpenConversation open = federation.user(member).open(PAD);
      federation.await(member + " has it", Duration.ofMinutes(1), () -> open.version() == 2 + kept);
      assertThat(text(open)).containsOnlyOnce("!").hasSameSizeAs(expected).doesNotContain("x");
    }
    assertThat(status(C).stopped()).isEmpty();
    assertThat(status(D).stopped()).isEmpty();
    federation.await("b.test is told", () -> !status(B).stopped().isEmpty());

    host.nodes().forEach(SimulatedNode::restart);
    OpenConversation ann = federation.user(ANN).open(PAD);
    federation.await("it survives a restart", () -> ann.version() == 2 + kept);
  }

  /** The abandoned branch also removes ann and d.test's only member. */
  private void branch(int abandoned, int kept) {
    federation.user(ANN);
    User user = federation.user(ALICE);
    OpenConversation alice =
        user.create("pad", ">", List.of(ANN, "bob@b.test", "carol@c.test", "dan@d.test"));
    federation.runFor(Duration.ofSeconds(5));
    early = backUp();
    if (restoredBefore) {
      host.restore(early, 3);
      federation.runFor(Duration.ofSeconds(30));
      early = sameBackupTwice ? early : backUp();
    }
    federation.linkDown(C);
    federation.linkDown(D);
    moveClocks(aheadMillis);
    alice.edit(
        edit -> {
          edit.setParticipant("bob@b.test", Role.READER);
          edit.removeParticipant(ANN);
          edit.removeParticipant("dan@d.test");
        });
    write(alice, "x", abandoned - 1);
    ofAbandoned = backUp();
    moveClocks(-aheadMillis);
    user.client().disconnect();
    federation.linkDown(B);

    host.restore(early, 3);
    host.call(domain -> domain.operator().overrideRecovery());
    federation.heal(C);
    User again = federation.user(ALICE);
    write(again.open(PAD), "k", kept);
    federation.await("c.test has it", () -> version(C) == 1 + kept);
    ofKept = backUp();
    again.client().disconnect();
    federation.linkDown(C);
  }

  private void moveClocks(long millis) {
    ahead.forEach(name -> federation.domain(name).nodes().forEach(node -> node.moveClock(millis)));
    if (ahead.size() > 1) {
      federation.runFor(Duration.ofSeconds(30));
    }
  }

  private void write(OpenConversation open, String letter, int versions) {
    for (int i = 0; i < versions; i++) {
      type(open, letter);
    }
    federation.await("they are saved", () -> open.saveState() == SaveState.SAVED);
    federation.runFor(Duration.ofSeconds(5));
  }

  private long version(String domain) {
    var services = federation.domain(domain).leader().domain().services();
    return services == null ? 0 : services.ledger().conversation(PAD).version();
  }

  private ByteString backUp() {
    return host.call(_ -> host.backUp(host.leader()));
  }

  private Inspector.Status status(String domain) {
    return federation.domain(domain).leader().domain().inspector().status();
  }
}
