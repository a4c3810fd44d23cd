package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.LedgerProto.Cut;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.Pack;
import org.lattice.protocol.Segment;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

class PackerTest {
  private static final String PAD = "a.test/pad";
  private static final String CAROL = "carol@c.test";

  private final Scheduler scheduler = new Scheduler(1);
  private final TestFederation trust = new TestFederation(1);
  private final MemoryStore store = MemoryStore.opened();
  private final ScriptedHistory history =
      new ScriptedHistory(PAD, trust::keyring, () -> LedgerStory.NOW)
          .create("alice@a.test", ">", List.of("bob@b.test", CAROL));
  private final List<ByteString> blocks = new ArrayList<>();
  private final List<MemoryStore> crashes = new ArrayList<>();
  private Runnable duringJob = () -> {};
  private int format = Stored.FORMAT;
  private ScopedLoop loop = new ScopedLoop(scheduler.newProcess("node"));
  private Ledger ledger = open();

  @Test
  void historyOfAnEarlierFormatIsPackedOnceTheUpgradeIsFinished() {
    format = 3;
    receive(40, 10);
    settle();
    assertThat(rows()).isEqualTo(blocks);

    LedgerStory.apply(ledger, 4, Stored.write(List.of()).toBuilder());
    settle();

    assertThat(rows()).singleElement().matches(Pack::isPack);
    assertThat(served()).isEqualTo(blocks);
  }

  @Test
  void aRestartAtAnyMomentLosesNothingAndThePackingGoesOn() {
    receive(1200, 1);
    duringJob = () -> crashes.add(store.checkpoint());
    var _ = scheduler.runUntil(() -> Pack.isPack(rows().getFirst()), Duration.ofHours(1));
    assertThat(Pack.isPack(rows().getLast())).isFalse();

    restart();
    settle();

    assertThat(rows()).hasSizeLessThan(5).allMatch(Pack::isPack);
    assertThat(served()).isEqualTo(blocks);
    assertThat(crashes).hasSizeGreaterThan(2).allSatisfy(this::assertHasEveryBlock);
  }

  @Test
  void aLineADayEndsInFewPacks() {
    for (int day = 0; day < 150; day++) {
      receive(1, 8);
      settle();
    }

    assertThat(rows()).hasSizeLessThan(9).allMatch(Pack::isPack);
    assertThat(served()).isEqualTo(blocks);
    settle();
    long events = scheduler.eventsRun();
    settle();
    assertThat(scheduler.eventsRun()).isEqualTo(events);
  }

  @Test
  void aPasteStaysAsItIs() {
    receive(5, 5);
    history.type(CAROL, new BigInteger(100_000, new Random(1)).toString(36));
    receive(history.segment(history.version() - 1, history.version()));
    receive(5, 5);
    settle();

    assertThat(rows()).extracting(Pack::isPack).containsExactly(true, false, true);
    assertThat(served()).isEqualTo(blocks);
  }

  @Test
  void aCutInsideAPackKeepsTheBlocksBeforeItAndCanBeMended() {
    receive(10, 10);
    settle();

    cutTo(55);
    assertThat(served()).hasSize(6).startsWith(blocks.subList(0, 5).toArray(ByteString[]::new));
    settle();
    assertThat(rows()).singleElement().matches(Pack::isPack);

    Command.Builder crossing =
        Appends.command("b.test", history.segment(50, 60), true, 0).toBuilder();
    var _ = crossing.getAppendBuilder().getSeamBuilder();
    LedgerStory.apply(ledger, format, crossing);
    assertThat(served()).isEqualTo(blocks.subList(0, 6));
    settle();
    assertThat(rows()).singleElement().matches(Pack::isPack);
    assertThat(served()).isEqualTo(blocks.subList(0, 6));
  }

  @Test
  void whatWasPackedDuringACutIsThrownAway() {
    receive(1, 10);
    settle();
    receive(9, 10);
    duringJob = () -> cutTo(50);

    settle();

    assertThat(StoredBlocks.read(store, PAD, 50)).isEmpty();
    assertThat(rows()).singleElement().matches(Pack::isPack);
    assertThat(served()).isEqualTo(blocks.subList(0, 5));
  }

  @Test
  void onlyASweepThatFindsMuchHasTheStoreCompacted() {
    byte[] bloated = Keys.SHEDDING.of(0L);
    AtomicBoolean compacted = new AtomicBoolean();
    store.watchRows((key, _) -> compacted.compareAndSet(false, Arrays.equals(key, bloated)));
    receive(10, 10);
    settle();
    assertThat(compacted).isFalse();

    ConversationRow years = ConversationRow.newBuilder().setVersion(5_000_000).build();
    store.write(new Store.Batch().put(Keys.CONVERSATION.of("a.test/old"), years.toByteArray()));
    restart();
    settle();

    assertThat(compacted).isTrue();
    assertThat(store.get(bloated)).isNull();
  }

  private void restart() {
    loop.close();
    loop = new ScopedLoop(scheduler.newProcess("node"));
    ledger = open();
  }

  private Ledger open() {
    Ledger opened =
        new Ledger(
            Settings.of("b.test", 0, List.of("ws://node0")),
            loop,
            (job, done, _) ->
                loop.execute(
                    () -> {
                      job.run();
                      duringJob.run();
                      done.run();
                    }),
            store,
            trust.keyring("b.test"),
            _ -> {});
    opened.open(blocks.size());
    return opened;
  }

  private void receive(int bursts, int keys) {
    for (int i = 0; i < bursts; i++) {
      long after = ledger.conversation(PAD).version();
      while (history.version() < after + keys) {
        history.type(keys == 1 ? "alice@a.test" : CAROL, "x");
      }
      receive(history.segment(after, after + keys));
    }
  }

  private void receive(Segment segment) {
    LedgerStory.apply(ledger, format, Appends.command("b.test", segment, true, 0).toBuilder());
    ledger.cache().flushAll();
    blocks.add(segment.bytes());
  }

  private void cutTo(long version) {
    Cut.Builder cut =
        Cut.newBuilder()
            .setGoodVersion(version)
            .setBadVersion(history.version())
            .setBadHash(history.hashAt(history.version()));
    LedgerStory.apply(
        ledger,
        format,
        Command.newBuilder().setConversation(PAD).setStop(Stop.newBuilder().setCut(cut)));
  }

  private void settle() {
    scheduler.runFor(Duration.ofMinutes(10));
  }

  private List<ByteString> rows() {
    List<ByteString> rows = new ArrayList<>();
    store.scan(Keys.BLOCK.of(), Keys.end(Keys.BLOCK.of()), (_, row) -> rows.add(Stored.wrap(row)));
    return rows;
  }

  private List<ByteString> served() {
    List<ByteString> served = new ArrayList<>();
    ConversationCopy copy = ledger.conversation(PAD);
    for (long at = 0; at < copy.version(); ) {
      Histories.Block block = ledger.histories().blockAfter(copy, at);
      assertThat(ledger.histories().hashAt(copy, at)).isEqualTo(history.hashAt(at));
      served.add(block.bytes());
      at = block.end();
    }
    return served;
  }

  private void assertHasEveryBlock(MemoryStore left) {
    left.open();
    List<StoredBlocks.Block> found = new ArrayList<>();
    while (found.size() < blocks.size()) {
      assertThat(found.addAll(StoredBlocks.read(left, PAD, found.size()))).isTrue();
    }
    assertThat(found).extracting(StoredBlocks.Block::bytes).isEqualTo(blocks);
  }
}
