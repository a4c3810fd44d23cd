package org.lattice.domain.follow;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.replication.ReplicatedLog;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.testing.TestFederation;

/** A spare core's verdict on a segment's keys spares the loop work, and never a refusal. */
class ScreeningTest {
  private static final String ID = "b.test/talk";
  private static final long HOUR_MILLIS = 3_600_000;

  private final TestFederation trust = new TestFederation(1);
  private final ScopedLoop loop = new ScopedLoop(new Scheduler(1).newProcess("node"));
  private final Ledger ledger =
      new Ledger(
          Settings.of("a.test", 0, List.of("ws://node0")),
          loop,
          (_, _, _) -> {},
          MemoryStore.opened(),
          trust.keyring("a.test"),
          _ -> {});
  private final ReplicatedLog unusedLog =
      Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> false);
  private final SignerGate gate =
      new SignerGate(
          loop,
          ledger,
          trust.keyring("a.test"),
          new Rounds(loop, unusedLog, 1, ledger.format(), Commons.whole(1 << 20)));
  private final Signer hostKey = trust.keyring("b.test").own();
  private final Segment segment =
      new ScriptedHistory(ID, trust::keyring, loop::wallMillis)
          .create("bob@b.test", "hi", List.of("ann@a.test"))
          .segment(0, 1);

  @Test
  void aKeyThatTheLogLacksIsLeftToTheLoop() throws BadHistoryException {
    long until = Screening.keysCountUntil(segment, gate, loop.wallMillis());

    assertThat(until).isZero();
    assertThat(screen(until)).hasSize(1);
  }

  @Test
  void aLoggedKeyThatCountsPasses() throws BadHistoryException {
    gate.log(hostKey);
    long until = Screening.keysCountUntil(segment, gate, loop.wallMillis());

    assertThat(until).isGreaterThan(loop.wallMillis());
    assertThat(screen(until)).isEmpty();
  }

  @Test
  void aRevokedKeyGetsNoVerdictAndIsTurnedDown() {
    gate.log(hostKey);
    revoke();
    long until = Screening.keysCountUntil(segment, gate, loop.wallMillis());

    assertThat(until).isZero();
    assertThatThrownBy(() -> screen(until)).hasMessageContaining("revoked");
  }

  @Test
  void aVerdictThatIsOldOrFromAClockThatWentBackCountsForNothing() {
    gate.log(hostKey);
    long old = Screening.keysCountUntil(segment, gate, loop.wallMillis() - 2000);
    long early = Screening.keysCountUntil(segment, gate, loop.wallMillis() + 2000);
    revoke();

    assertThat(List.of(old, early)).doesNotContain(0L);
    assertThatThrownBy(() -> screen(old)).hasMessageContaining("revoked");
    assertThatThrownBy(() -> screen(early)).hasMessageContaining("revoked");
  }

  @Test
  @ExpectedToFail(
      value = "U17: without a root, any key could be the author's",
      withExceptions = AssertionError.class)
  void recoveredHistoryWithAMadeUpAuthorsKeyIsTurnedDown() {
    Keyring madeUp = trust.untrusted("c.test");
    trust.lackRoot("a.test", "c.test");
    gate.log(trust.keyring("a.test").own());
    gate.log(madeUp.own());
    Segment forged =
        new ScriptedHistory(
                "a.test/pad",
                name -> name.equals("c.test") ? madeUp : trust.keyring(name),
                loop::wallMillis)
            .create("ann@a.test", "hi", List.of("cy@c.test"))
            .type("cy@c.test", "!")
            .segment(0, 2);
    var received = new ReceivedSegment(forged, 0, false, 0, null);
    var screening = new Screening(loop, ledger, gate);

    assertThatThrownBy(
        () ->
            checkState(
                screening.keys(ledger.conversation("a.test/pad"), received, false).isEmpty()));
  }

  private void revoke() {
    trust.revoke(hostKey, loop.wallMillis() - HOUR_MILLIS);
  }

  private List<Signatures.Claim> screen(long keysCountUntilMillis) throws BadHistoryException {
    var received = new ReceivedSegment(segment, 0, false, keysCountUntilMillis, null);
    return new Screening(loop, ledger, gate).keys(ledger.conversation(ID), received, true);
  }
}
