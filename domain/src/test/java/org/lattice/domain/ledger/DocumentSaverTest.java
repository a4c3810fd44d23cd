package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Conversation;
import org.lattice.domain.Settings;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.Scope;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

class DocumentSaverTest {
  private static final String ID = "b.test/c";
  private static final String AUTHOR = "bo@b.test";

  private final Scheduler scheduler = new Scheduler(1);
  private final Scope loop = new Scope(scheduler.newProcess("node"));
  private final MemoryStore store = MemoryStore.opened();
  private final TestFederation trust = new TestFederation(1);
  private final ScriptedHistory history =
      new ScriptedHistory(ID, trust::keyring, loop::wallMillis)
          .create(AUTHOR, "hi", List.of("ann@a.test"));
  private final ArrayDeque<Runnable> aside = new ArrayDeque<>();
  private Ledger ledger = ledger();

  @Test
  void theDocumentIsStoredAsItStoodWhenItsSaveBegan() throws Exception {
    type(100);
    var content = history.document().content();
    ledger.library().keepDocument(book());
    type(100);
    assertThat(store.get(Keys.DOCUMENT.of(ID))).isNull();

    aside.remove().run();
    ledger = ledger();
    Conversation loaded = ledger.documents().of(book());
    assertThat(loaded.version()).isEqualTo(101);
    assertThat(loaded.content()).isEqualTo(content);
    assertThat(book().version()).isEqualTo(201);
  }

  @Test
  void aDocumentThatAnEarlierReleaseSavedGivesWayToTheHistory() throws Exception {
    type(100);
    ledger.library().keepDocument(book());
    aside.remove().run();
    byte[] formatThree = {3};
    store.write(new Store.Batch().put(Keys.DOCUMENT.of(ID), formatThree));

    ledger = ledger();
    assertThat(ledger.documents().of(book()).version()).isZero();
    assertThat(book().storedDocumentVersion).isZero();
    assertThat(book().unchecked()).isEqualTo(101);
  }

  @Test
  void aSaveOfVersionsThatWereCutMeanwhileIsDropped() throws Exception {
    type(100);
    ledger.library().keepDocument(book());
    ledger.library().cut(book(), 50);
    aside.remove().run();
    assertThat(store.get(Keys.DOCUMENT.of(ID))).isNull();
    assertThat(ledger.documents().of(book()).version()).isZero();
  }

  @Test
  void aBookLeavesMemoryOnlyOnceItsDocumentIsStored() throws Exception {
    type(100);
    scheduler.runFor(Duration.ofMinutes(5));
    assertThat(ledger.library().cached(ID)).isNotNull();

    while (!aside.isEmpty()) {
      aside.remove().run();
    }
    scheduler.runFor(Duration.ofMinutes(5));
    assertThat(ledger.library().cached(ID)).isNull();
    assertThat(ledger.documents().of(book()).version()).isEqualTo(101);
  }

  @Test
  void whileTooMuchWaitsForTheWorkerTheLoopEncodesByItself() throws Exception {
    type(100);
    DocumentSaver saver = new DocumentSaver(loop, (_, _, _) -> {}, 0, (_, b) -> store.write(b));
    Book other = new Book("b.test/other", "a.test", new OutboxShares(Budget.USUAL));
    other.document = history.document();
    saver.keep(other, false);
    saver.keep(book(), false);
    assertThat(store.get(Keys.DOCUMENT.of(other.id()))).isNull();
    assertThat(store.get(Keys.DOCUMENT.of(ID))).isNotNull();
  }

  private Ledger ledger() {
    return new Ledger(
        Settings.of("a.test", 0, List.of("ws://node0")),
        loop,
        (job, done, _) ->
            aside.add(
                () -> {
                  job.run();
                  done.run();
                }),
        store,
        trust.keyring("a.test"),
        _ -> {});
  }

  private Book book() {
    return ledger.library().get(ID);
  }

  private void type(int keys) throws Documents.FailedCheck {
    for (int i = 0; i < keys; i++) {
      history.type(AUTHOR, "x");
    }
    Round.Builder round = Round.newBuilder().setFormat(Stored.FORMAT);
    for (var segment : history.segmentsAfter(book().version(), keys)) {
      round.addCommands(Appends.command(book(), segment, true, 0));
    }
    ledger.apply(ledger.appliedIndex() + 1, round.build().toByteArray());
    while (ledger.documents().advance(book())) {
      // Checks it all, as a reader would.
    }
  }
}
