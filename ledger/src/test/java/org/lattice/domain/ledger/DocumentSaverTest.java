package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

class DocumentSaverTest {
  private static final String ID = "b.test/c";
  private static final String AUTHOR = "bo@b.test";
  private static final int LONG_MESSAGE = 200_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.newProcess("node");
  private final ScopedLoop loop = new ScopedLoop(process);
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
    ledger.cache().keepDocument(copy());
    type(100);
    assertThat(store.get(Keys.DOCUMENT.of(ID))).isNull();

    aside.remove().run();
    ledger = ledger();
    Conversation loaded = ledger.documents().of(copy());
    assertThat(loaded.version()).isEqualTo(101);
    assertThat(loaded.content()).isEqualTo(content);
    assertThat(copy().version()).isEqualTo(201);
  }

  @Test
  void aDocumentThatAnEarlierReleaseSavedGivesWayToTheHistory() throws Exception {
    type(100);
    ledger.cache().keepDocument(copy());
    aside.remove().run();
    byte[] formatThree = {3};
    store.write(new Store.Batch().put(Keys.DOCUMENT.of(ID), formatThree));

    ledger = ledger();
    assertThat(ledger.documents().of(copy()).version()).isZero();
    assertThat(copy().storedDocumentVersion).isZero();
    assertThat(copy().unchecked()).isEqualTo(101);
  }

  @Test
  void aSaveOfVersionsThatWereCutMeanwhileIsDropped() throws Exception {
    type(100);
    ledger.cache().keepDocument(copy());
    ledger.cache().cut(copy(), 50);
    aside.remove().run();
    assertThat(store.get(Keys.DOCUMENT.of(ID))).isNull();
    assertThat(ledger.documents().of(copy()).version()).isZero();
  }

  @Test
  void aCopyLeavesMemoryOnlyOnceItsDocumentIsStored() throws Exception {
    type(100);
    scheduler.runFor(Duration.ofMinutes(5));
    assertThat(ledger.cache().cached(ID)).isNotNull();

    while (!aside.isEmpty()) {
      aside.remove().run();
    }
    scheduler.runFor(Duration.ofMinutes(5));
    assertThat(ledger.cache().cached(ID)).isNull();
    assertThat(ledger.documents().of(copy()).version()).isEqualTo(101);
  }

  @Test
  void whileTooMuchWaitsForTheWorkerTheLoopEncodesByItself() throws Exception {
    type(100);
    DocumentSaver saver =
        new DocumentSaver(loop, (_, _, _) -> {}, withoutCache(), (_, b) -> store.write(b));
    ConversationCopy other =
        new ConversationCopy(
            "b.test/other", "a.test", new OutboxShares(Budget.USUAL, Commons.whole(1 << 20)));
    other.document = history.document();
    saver.keep(other, false);
    saver.keep(copy(), false);
    assertThat(store.get(Keys.DOCUMENT.of(other.id()))).isNull();
    assertThat(store.get(Keys.DOCUMENT.of(ID))).isNotNull();
  }

  private static Settings withoutCache() {
    return Settings.of("a.test", 0, List.of()).withCache(0, 0);
  }

  @Test
  void aDocumentThatCannotBeEncodedIsLeftToItsHistory() throws Exception {
    List<RuntimeException> faults = process.surviveFaults();
    type(100);
    DocumentSaver saver =
        new DocumentSaver(
            loop,
            (_, _, failed) -> failed.accept(new ArithmeticException()),
            withoutCache(),
            (_, _) -> {});

    saver.keep(copy(), false);
    saver.keep(copy(), false);

    assertThat(faults).singleElement().isInstanceOf(ArithmeticException.class);
    assertThat(copy().saving).isFalse();
    assertThat(copy().storedDocumentVersion).isZero();
  }

  @Test
  void aFewLongFormatsAreWorthStoring() throws Exception {
    storeLongMessage();
    format(10);
    type(0);

    ledger.cache().keepDocument(copy());
    aside.remove().run();

    assertThat(copy().storedDocumentVersion).isEqualTo(history.version());
  }

  @Test
  void aBlockOfLongFormatsIsCheckedInSeveralSteps() throws Exception {
    storeLongMessage();
    format(50);
    log(50);

    assertThat(ledger.documents().advance(copy())).isTrue();
    assertThat(copy().unchecked()).isBetween(40L, 49L);
  }

  private void storeLongMessage() throws Exception {
    history.type(AUTHOR, "x".repeat(LONG_MESSAGE));
    type(0);
    ledger.cache().putAway(copy());
  }

  private void format(int times) {
    for (int i = 0; i < times; i++) {
      Step step = new Step.Format(0, LONG_MESSAGE, Attributes.of("n", Integer.toString(i)));
      List<Op> ops = List.of(new Op.Edit(ScriptedHistory.MESSAGE, List.of(step)));
      history.order(history.draft(AUTHOR, history.version(), ops));
    }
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

  private ConversationCopy copy() {
    return ledger.conversation(ID);
  }

  private void type(int keys) throws Documents.FailedCheck {
    for (int i = 0; i < keys; i++) {
      history.type(AUTHOR, "x");
    }
    log(keys);
    while (ledger.documents().advance(copy())) {
      // Checks it all, as a reader would.
    }
  }

  private void log(int entriesPerSegment) {
    Round.Builder round = Round.newBuilder().setFormat(Stored.FORMAT);
    for (var segment : history.segmentsAfter(copy().version(), entriesPerSegment)) {
      round.addCommands(Appends.command(ledger.domain(), segment, true, 0));
    }
    ledger.apply(ledger.appliedIndex() + 1, round.build().toByteArray());
  }
}
