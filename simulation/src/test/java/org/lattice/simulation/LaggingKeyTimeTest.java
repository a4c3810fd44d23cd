package org.lattice.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Role;
import org.lattice.domain.admin.Inspector;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.protocol.export.ExportPages;
import org.lattice.trust.Signer;

/** Every domain starts a day after its keys were made, so key time lags by that day. */
class LaggingKeyTimeTest {
  private static final String A = "a.test";
  private static final String B = "b.test";
  private static final String C = "c.test";
  private static final String BOB = "bob@b.test";
  private static final String PAD = "a.test/pad";

  private final Federation federation = Federation.of(1, A, B, C);
  private final Signer bobsKey = federation.trust().keyring(B).own();
  private final OpenConversation alice;

  LaggingKeyTimeTest() {
    federation.domains().forEach(SimulatedDomain::found);
    powerCycle(ofDays(1));
    federation.account(BOB);
    alice = federation.user("alice@a.test").create("pad", ">", List.of(BOB));
    federation.runFor(ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 120, 23 * 3600})
  void aRevocationFromBeforeAnEntryReachesIt(int seconds) {
    long before = now();
    bobPosts();

    revoke(before - Signatures.GRACE_MILLIS - seconds * 1000L);

    assertRevoked(A);
    assertRevoked(B);
  }

  @ParameterizedTest
  @ValueSource(ints = {90, -90, 7200, -7200})
  void itAlsoReachesItIfThePeersClocksAreOff(int seconds) {
    moveClocks(List.of(B, C), ofSeconds(seconds));
    powerCycle(ofDays(1));
    long before = now();
    bobPosts();

    revoke(before - ofHours(23).toMillis());

    assertRevoked(A);
  }

  @Test
  void andAtAHostThatHearsNoPeer() throws Exception {
    List.of(B, C).forEach(federation::linkDown);
    powerCycle(ofDays(1));
    Signer hosts = federation.trust().keyring(A).own();
    User.type(alice, "news");
    federation.await("it is saved", () -> alice.saveState() == SaveState.SAVED);
    byte[] file = export(A);

    federation.trust().revoke(hosts, now() - ofHours(1).toMillis(), now());

    assertThatThrownBy(() -> audit(file)).hasMessageContainingAll("version 2", "revoked");
  }

  @Test
  void andAtANewcomerThatHasNoRootForTheAuthor() {
    federation.trust().lackRoot(C, B);
    moveClocks(List.of(B, C), ofSeconds(90));
    powerCycle(ofDays(1));
    bobPosts();
    federation.runFor(ofMinutes(10));

    revoke(now() - ofHours(1).toMillis());
    inviteCarol();

    assertThat(stoppedAt(C)).singleElement().asString().contains("version 2", "revoked");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatOneClockDatedAheadOutlastsALaterRevocation(boolean backdated) throws Exception {
    moveClocks(List.of(A), ofDays(2));
    bobPosts();
    byte[] uncorrected = export(A);
    moveClocks(List.of(A), ofDays(-2));
    federation.runFor(ofHours(1));

    federation.trust().revoke(bobsKey, now() - (backdated ? ofMinutes(30).toMillis() : 0), now());

    assertThat(audit(uncorrected).document().hash()).isEqualTo(alice.hash());
  }

  @Test
  void onceCorrectedItEvenOutlastsOneThatSpansItsShownTime() throws Exception {
    moveClocks(List.of(A), ofMinutes(40));
    bobPosts();
    moveClocks(List.of(A), ofMinutes(-40));
    federation.runFor(ofHours(1));

    revoke(now() - ofMinutes(45).toMillis());

    assertThat(audit(A).document().hash()).isEqualTo(alice.hash());
    assertThat(audit(B).document().hash()).isEqualTo(alice.hash());
  }

  @Test
  void aRevocationFromAfterItDoesNot() throws Exception {
    bobPosts();

    revoke(now() - Signatures.GRACE_MILLIS);

    assertThat(audit(A).document().hash()).isEqualTo(alice.hash());
  }

  @Test
  void aNewcomerWithTheListTakesNoEntryThatTheHostTookWithoutIt() {
    federation.trust().revokeOnlyAt(C, bobsKey, now());
    federation.runFor(ofMinutes(6));
    bobPosts();
    federation.runFor(ofMinutes(6));

    inviteCarol();

    assertThat(stoppedAt(C)).singleElement().asString().contains("version 2", "revoked");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasMadeWhileAllClocksWereAheadVerifiesOnceTheyAreRight(boolean restart)
      throws Exception {
    postWhileAhead(restart);

    revoke(now());
    federation.runFor(ofMinutes(6));
    inviteCarol();

    assertThat(stoppedAt(C)).isEmpty();
    for (String domain : List.of(A, B, C)) {
      assertThat(audit(domain).document().hash()).isEqualTo(alice.hash());
    }
  }

  @Test
  void theCorrectionOfAClockLeavesTheTrueLagCounted() {
    long before = now();
    postWhileAhead(false);

    revoke(before - ofHours(1).toMillis());

    assertRevoked(A);
  }

  @Test
  void aClockThatGoesBackAloneCorrectsNothing() {
    long before = now();
    bobPosts();
    moveClocks(List.of(A), ofDays(-1));
    federation.runFor(ofSeconds(30));
    moveClocks(List.of(A), ofDays(1));

    revoke(before - ofHours(1).toMillis());

    assertRevoked(A);
  }

  private void postWhileAhead(boolean restart) {
    moveClocks(List.of(A, B, C), ofDays(2));
    federation.runFor(ofSeconds(30));
    bobPosts();
    moveClocks(List.of(A, B, C), ofDays(-2));
    if (restart) {
      powerCycle(ofSeconds(1));
    }
    federation.runFor(ofSeconds(30));
  }

  private void bobPosts() {
    OpenConversation bob = federation.user(BOB).open(PAD);
    User.type(bob, "news");
    federation.await("it is saved", () -> bob.saveState() == SaveState.SAVED);
    federation.runFor(ofSeconds(3));
  }

  private void inviteCarol() {
    federation.account("carol@c.test");
    alice.edit(edit -> edit.setParticipant("carol@c.test", Role.EDITOR));
    federation.runFor(ofSeconds(30));
  }

  private void revoke(long sinceMillis) {
    federation.trust().rotate(B);
    federation.trust().revoke(bobsKey, sinceMillis, now());
  }

  private void powerCycle(Duration off) {
    List<SimulatedNode> nodes = nodes(List.of(A, B, C));
    nodes.forEach(SimulatedNode::losePower);
    federation.runFor(off);
    nodes.forEach(SimulatedNode::restart);
    federation.await("all serve", () -> nodes.stream().allMatch(SimulatedNode::isServing));
  }

  private void moveClocks(List<String> domains, Duration by) {
    nodes(domains).forEach(node -> node.moveClock(by.toMillis()));
  }

  private List<SimulatedNode> nodes(List<String> domains) {
    return domains.stream().flatMap(domain -> federation.domain(domain).nodes().stream()).toList();
  }

  private List<Inspector.Stopped> stoppedAt(String domain) {
    return federation.domain(domain).leader().domain().inspector().status().stopped();
  }

  private long now() {
    return federation.domain(A).leader().process().wallMillis();
  }

  private void assertRevoked(String domain) {
    assertThatThrownBy(() -> audit(domain)).hasMessageContainingAll("version 2", "revoked");
  }

  private byte[] export(String domain) {
    Inspector.Export export =
        federation.domain(domain).call(node -> node.inspector().export(PAD, 0));
    return ExportPages.encode(
        PAD, export.signers(), export.vouchings(), export.segments(), export.end(), true);
  }

  private ExportAudit audit(String domain) throws Exception {
    return audit(export(domain));
  }

  /** A year on, when every shown time has come. */
  private ExportAudit audit(byte[] file) throws Exception {
    return ExportAudit.of(
        new ByteArrayInputStream(file),
        federation.trust().keyring(C),
        now() + ofDays(365).toMillis());
  }
}
