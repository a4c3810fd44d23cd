package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.lattice.document.Delta;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

/** A node that shows nothing holds its domain's deltas while the history moves on. */
class HoldingTest {
  private static final String ID = "b.test/talk";
  private static final String ANN = "ann@a.test";
  private static final List<String> AUTHORS = List.of(ANN, "amy@a.test", "bob@b.test");

  private final TestFederation trust = new TestFederation(1);
  private final Scheduler scheduler = new Scheduler(1);
  private final MemoryStore store = MemoryStore.opened();
  private final ScriptedHistory history =
      new ScriptedHistory(ID, trust::keyring, () -> 1234)
          .create("bob@b.test", ">", AUTHORS.subList(0, 2));
  private final Ledger ledger = ledger();
  private final ConversationCopy copy = ledger.conversation(ID);

  @Test
  void holdingAKeystrokeReadsNoHistory() {
    append();
    type(ANN);
    type("bob@b.test");
    ledger.cache().flushOldest();
    store.close();

    Delta next = history.draft(ANN, "y");
    apply(Command.newBuilder().setConversation(ID).setHold(hold(next, 1, 0)).build());

    assertThat(copy.outbox.lastNumber(next.writer())).isEqualTo(2);
  }

  @Test
  void whatANodeRemembersNeverChangesItsAnswer() {
    Random random = new Random(1);
    append();
    int held = 0;
    for (int i = 0; i < 300; i++) {
      type(AUTHORS.get(random.nextInt(AUTHORS.size())));
      ledger.cache().flushOldest();
      Ledger restarted = ledger();
      Delta next = history.draft(ANN, "y");
      long seen = Math.max(1, copy.version() - random.nextInt(20));
      Hold hold = hold(next, seen, Math.max(0, next.number() - 1 - random.nextInt(6)));

      boolean continues = OwnDeltas.continues(ledger, copy, hold, next);

      assertThat(continues)
          .isEqualTo(OwnDeltas.continues(restarted, restarted.conversation(ID), hold, next));
      held += continues ? 1 : 0;
    }
    assertThat(held).isBetween(10, 290);
  }

  @Test
  void aCopyIsWrittenEvenIfTheWorkerNeverGetsATurn() {
    append();
    scheduler.runFor(Duration.ofSeconds(21)); // Twice the usual wait, and a little.
    assertThat(ledger.cache().settledIndex()).isEqualTo(1);
  }

  private void type(String author) {
    Delta delta = history.draft(author, "x");
    if (copy.isLocal(author)) {
      Hold hold = hold(delta, copy.version(), delta.number() - 1);
      apply(Command.newBuilder().setConversation(ID).setHold(hold).build());
    }
    history.order(delta);
    append();
  }

  private static Hold hold(Delta delta, long seenVersion, long seenNumber) {
    return Hold.newBuilder()
        .setDelta(delta.bytes())
        .setSeenVersion(seenVersion)
        .setSeenNumber(seenNumber)
        .build();
  }

  private void append() {
    apply(
        Appends.command(
            ledger.domain(), history.segment(copy.version(), history.version()), false, 0));
  }

  private void apply(Command command) {
    Round round = Round.newBuilder().setFormat(Stored.FORMAT).addCommands(command).build();
    ledger.apply(ledger.appliedIndex() + 1, round.toByteArray());
  }

  private Ledger ledger() {
    return new Ledger(
        Settings.of("a.test", 0, List.of("ws://node0")),
        new ScopedLoop(scheduler.newProcess("node")),
        (_, _, _) -> {},
        store,
        trust.keyring("a.test"),
        _ -> {});
  }
}
