package org.lattice.domain.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.replication.ReplicatedLog;
import org.lattice.trust.testing.TestFederation;

/** A host never supplies the signer that its segment names. */
class SignerPatienceTest {
  private final TestFederation trust = new TestFederation(1);
  private final Scheduler scheduler = new Scheduler(1);
  private final ScopedLoop loop = new ScopedLoop(scheduler.newProcess("node"));
  private final Fetch fetch = new Fetch("b.test/talk", 0, loop.nanos());
  private final List<String> steps = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {200, 3000, 10_000})
  void howeverSlowTheLinkTheSegmentIsWantedAgainBeforeItIsGivenUp(long timeoutMillis)
      throws BadHistoryException {
    var claims = claims();
    SignerWait wait = signerWait(timeoutMillis);

    assertThatThrownBy(
            () -> {
              for (int tries = 0; tries < 100; tries++) {
                wait.add(fetch, claims);
                scheduler.runFor(Duration.ofMillis(2 * timeoutMillis + 10));
              }
            })
        .hasMessageContaining("does not supply");

    assertThat(steps).containsSequence("ask", "want", "ask", "ask", "ask");
  }

  /** The shard that hosts it may stall, while its domain's link goes on answering. */
  @Test
  void theWaitForTheSegmentDoesNotCountAgainstItsKey() throws BadHistoryException {
    SignerWait wait = signerWait(200);
    while (!steps.contains("want")) {
      wait.add(fetch, claims());
      scheduler.runFor(Duration.ofMillis(410));
    }
    scheduler.runFor(Duration.ofMinutes(1));

    assertThatCode(() -> wait.add(fetch, claims())).doesNotThrowAnyException();
  }

  private List<Signatures.Claim> claims() throws BadHistoryException {
    return Signatures.claims(
        new ScriptedHistory("b.test/talk", trust::keyring, loop::wallMillis)
            .create("bob@b.test", "hi", List.of("ann@a.test"))
            .segment(0, 1));
  }

  private SignerWait signerWait(long timeoutMillis) {
    return new SignerWait(
        loop, gate(), link(timeoutMillis * MILLI), _ -> steps.add("ask"), _ -> steps.add("want"));
  }

  private SignerGate gate() {
    var keys = trust.keyring("a.test");
    var settings = Settings.of("a.test", 0, List.of("ws://127.0.0.1:23500"));
    var ledger = new Ledger(settings, loop, (_, _, _) -> {}, MemoryStore.opened(), keys, _ -> {});
    ReplicatedLog unusedLog = Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> false);
    var rounds = new Rounds(loop, unusedLog, 1, ledger.format(), Commons.whole(1 << 20));
    return new SignerGate(loop, ledger, keys, rounds);
  }

  private static PeerChannel link(long timeoutNanos) {
    return Reflection.newProxy(
        PeerChannel.class,
        (_, method, _) ->
            switch (method.getName()) {
              case "peer" -> "b.test";
              case "isLost" -> false;
              case "timeoutNanos" -> timeoutNanos;
              case "roundTripNanos" -> timeoutNanos / 3;
              case "out" -> Packet.newBuilder();
              default -> throw new AssertionError(method);
            });
  }
}
