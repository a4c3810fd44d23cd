package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

/** What one side of a split keeps. */
class HeldRowsTest {
  private static final String OWN = "a.test";
  private static final String ID = "b.test/talk";
  private static final String ANN = "ann@a.test";

  private static final Set<Keys> IN_THE_ROOT =
      Set.of(
          Keys.SHARDS,
          Keys.IDENTITY,
          Keys.EXPIRY,
          Keys.RESOURCE,
          Keys.RESOURCE_BY,
          Keys.GROUP_MEMBER,
          Keys.NAME_WORD,
          Keys.BACKED_UP,
          Keys.ACCOUNT_CHANGE);
  private static final Set<Keys> IN_EVERY_SHARD =
      Set.of(
          Keys.SPARE,
          Keys.BLOCKED,
          Keys.GROUP,
          Keys.EVER_MEMBER,
          Keys.WRONG_CLOCK,
          Keys.ACCOUNTS_THROUGH,
          Keys.ROWS_THROUGH,
          Keys.MARKS,
          Keys.HOLDING,
          Keys.MUSTERED,
          Keys.SHEDDING,
          Keys.CREATED,
          Keys.BEGAN,
          Keys.SWEEP,
          Keys.SWEPT,
          Keys.REBUILT,
          Keys.ACCOUNT,
          Keys.EPOCH,
          Keys.FILE_USE,
          Keys.FILE_STOCKTAKING,
          Keys.PUSH_KEY,
          Keys.LEGAL_HOLD,
          Keys.HOLDS_PLACED,
          Keys.RETENTION,
          Keys.SCRUB,
          Keys.SCRUB_WANTED,
          Keys.OWN_SCRUB,
          Keys.PEER,
          Keys.LEVEL,
          Keys.WITHDRAWING,
          Keys.COVERAGE,
          Keys.DOUBT,
          Keys.SIGNER,
          Keys.TOKEN,
          Keys.ENDED_TOKEN,
          Keys.VOUCHING,
          Keys.KEY_CLOCK,
          Keys.LAG,
          Keys.CORRECTIONS,
          Keys.HALLMARK,
          Keys.LINEAGE,
          Keys.RECENCY,
          Keys.RESTORED,
          Keys.BORROWING,
          Keys.RECOVERY);

  private final TestFederation trust = new TestFederation(1);
  private final MemoryStore store = MemoryStore.opened();

  /** A new table is taken to begin with its conversation, unless it is listed here. */
  @ParameterizedTest
  @EnumSource
  void aRowStaysWithWhatItIsAbout(Keys table) {
    byte[] row =
        switch (table) {
          case INBOX, READ, KEPT, CHOICES, MENTION, ADDED_AGAIN, FILE_CLAIM, OPEN_JOINED ->
              table.of(ANN, ID);
          case CHANGE, REVIEW, LATE_REVIEW, PUSH_DUE -> table.of(7L, ID);
          case AWAITS_LEVEL -> table.of("c.test", ID);
          case REPLY -> table.of("c.test/parent", ID);
          case CURSOR, AUDIENCE, RENEWED_FOR, UNHELD_ERASURES -> table.of("b.test");
          default -> table.of(ID);
        };
    long expected =
        IN_EVERY_SHARD.contains(table)
            ? Owner.EVERY_SHARD
            : IN_THE_ROOT.contains(table) ? 0 : ShardKey.of(ID, OWN);

    assertThat(Keys.ownerOf(row[0]).shardKey(row, OWN)).isEqualTo(expected);
  }

  @Test
  void aCommandThatWasLoggedBehindTheSplitHasNoEffect() {
    Ledger hosted = open(1, 1);
    var history =
        new ScriptedHistory(ID, trust::keyring, () -> 1234).create("bob@b.test", ">", List.of(ANN));
    Command late = Appends.command(OWN, history.segment(0, history.version()), false, 0);

    hosted.apply(
        1, Round.newBuilder().setFormat(Stored.FORMAT).addCommands(late).build().toByteArray());
    hosted.cache().flushAll();

    assertThat(hosted.appliedIndex()).isEqualTo(1);
    assertThat(store.get(Keys.CONVERSATION.of(ID))).isNull();
  }

  @Test
  void oneShardsFolderDoesNotPassForAnothers() {
    assertThatThrownBy(() -> open(1, 2)).hasMessageContaining("holds the data of shard 2");
  }

  private Ledger open(int shard, int stored) {
    store.write(Ledger.narrowing(KeyRange.ALL.startingAt(ShardKey.FIRST_HOSTED).heldBy(stored)));
    Ledger ledger =
        new Ledger(
            Settings.of(OWN, 0, List.of("ws://node0")).withShard(shard),
            new ScopedLoop(new Scheduler(1).newProcess("node")),
            (_, _, _) -> {},
            store,
            trust.keyring(OWN),
            _ -> {});
    ledger.open(0);
    return ledger;
  }
}
