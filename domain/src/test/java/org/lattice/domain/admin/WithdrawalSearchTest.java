package org.lattice.domain.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Tokens;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.proto.LedgerProto.Withdrawal;
import org.lattice.platform.Storage;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.protocol.proto.FederationProto;
import org.lattice.replication.Leftovers;
import org.lattice.replication.log.Position;
import org.lattice.replication.log.SettledMark;

class WithdrawalSearchTest {
  private static final ByteString EPOCH = ByteString.copyFromUtf8("an epoch");
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @Test
  void passwordsThatAnEarlierReleaseSetAreOrderedByTheLengthOfTheLog() {
    AccountRow lagging = found("second", 20);
    AccountRow latest = found("third", 30);

    assertThat(latest.getPasswordHash()).isEqualTo("third");
    assertThat(Withdrawals.isLater(latest, lagging)).isTrue();
    assertThat(Withdrawals.isLater(lagging, latest)).isFalse();
  }

  @Test
  void aTokenThatTheFirstReleaseDeletedHasEnded() {
    byte[] key = Tokens.key("erin.secret").toByteArray();
    Storage restored = storage("first", 10);
    restored.store().open();
    restored.store().write(new Store.Batch().put(key, TokenRow.getDefaultInstance().toByteArray()));
    try (Leftovers old = new Leftovers(storage("first", 20))) {
      old.open();
      var backup = new WithdrawalSearch.Moment(EPOCH, 10);

      assertThat(WithdrawalSearch.run("a.test", restored.store(), backup, old))
          .extracting(Withdrawal::getRow)
          .containsExactly(Stored.delete(key), TokenRows.ended(key));
    }
  }

  /** Epoch 2 began from a backup of epoch 1, once the clock had been put back. */
  @ParameterizedTest
  @CsvSource({"1, 2, 1", "2, 1, 0"})
  void descentOrdersTwoEpochsWhateverTheirClocksSaid(long backups, long olds, int withdrawals) {
    Storage restored = storage(epochRows(backups, 0), backups * Position.RESTORE_GAP + 1);
    restored.store().open();
    var backup =
        new WithdrawalSearch.Moment(
            Restore.epoch(restored.store()), backups * Position.RESTORE_GAP + 1);
    Restore.prepare(restored.store());

    try (Leftovers old =
        new Leftovers(storage(epochRows(olds, 1), olds * Position.RESTORE_GAP + 1))) {
      old.open();
      assertThat(WithdrawalSearch.run("a.test", restored.store(), backup, old))
          .hasSize(withdrawals);
    }
  }

  @Test
  @ExpectedToFail(
      value = "45.3: only the backup's accounts are searched",
      withExceptions = AssertionError.class)
  void ofTheAccountsThatAreNewerThanTheBackupTheDisabledOnesAreKept() {
    Storage restored = storage("first", 10);
    restored.store().open();
    AccountRow.Builder row = AccountRow.newBuilder().setGeneration(1);
    Store.Batch rows =
        new Store.Batch()
            .put(Keys.EPOCH.of(), EPOCH.toByteArray())
            .put(Keys.ACCOUNT.of("carol"), row.build().toByteArray())
            .put(Keys.ACCOUNT.of("dan"), row.setDisabled(true).build().toByteArray());

    try (Leftovers old = new Leftovers(storage(rows, 20))) {
      old.open();
      var backup = new WithdrawalSearch.Moment(EPOCH, 10);
      assertThat(WithdrawalSearch.run("a.test", restored.store(), backup, old))
          .extracting(Withdrawal::getAccount)
          .allMatch(account -> account.getLater().getDisabled())
          .extracting(Withdrawal.Account::getName)
          .containsExactly("dan");
    }
  }

  /** One of an earlier generation may have come with the backup that the domain went back to. */
  @ParameterizedTest
  @CsvSource({"true, 1, true", "false, 2, true", "false, 1, false"})
  void anUndatedChangeInNewerDataFollowsADatedOne(boolean disabled, long generation, boolean wins) {
    AccountRow dated = AccountRow.newBuilder().setGeneration(2).setChangedMs(NOW_MILLIS).build();
    AccountRow undated =
        found("second", 20).toBuilder().setDisabled(disabled).setGeneration(generation).build();

    List<Withdrawal> newer = WithdrawalSearch.datedAfter(ofErin(dated), ofErin(undated));

    assertThat(Withdrawals.isLater(newer.getFirst().getAccount().getLater(), dated))
        .isEqualTo(wins);
  }

  @Test
  void aNewerAccountThatWasEnabledAgainDoesNotComeBackDisabled() {
    AccountRow erin =
        erinAfterRestoring(
            begun(1, NOW_MILLIS),
            10,
            storage(withErin(begun(1, NOW_MILLIS), true, NOW_MILLIS + 1), 20),
            storage(
                withErin(begun(2, NOW_MILLIS + 2), false, NOW_MILLIS + 3),
                Position.RESTORE_GAP + 20));

    assertThat(erin.getDisabled()).isFalse();
  }

  /** The backup is from an upgrade that was given up. Epoch 2 is 0.2.0's, which dates nothing. */
  @Test
  @ExpectedToFail(
      value = "45.7: the backup's own dated change beats every undated one",
      withExceptions = AssertionError.class)
  void anUndatedDisablingInNewerDataFollowsTheBackupsDatedChange() {
    AccountRow erin =
        erinAfterRestoring(
            withErin(begun(1, 0), false, NOW_MILLIS),
            10,
            storage(withErin(begun(2, 0), true, 0), Position.RESTORE_GAP + 20));

    assertThat(erin.getDisabled()).isTrue();
  }

  /** Epochs 2 and 3 began from one backup, and the clock was put back between them. */
  @Test
  @ExpectedToFail(
      value = "39.4: clocks order two epochs of which neither descends from the other",
      withExceptions = AssertionError.class)
  void aDisablingInALaterSiblingEpochCountsWhateverTheirClocksSaid() {
    AccountRow erin =
        erinAfterRestoring(
            withErin(begun(2, NOW_MILLIS + 5000), false, 0),
            Position.RESTORE_GAP + 10,
            storage(
                withErin(begun(3, NOW_MILLIS), true, NOW_MILLIS + 1), Position.RESTORE_GAP + 20));

    assertThat(erin.getDisabled()).isTrue();
  }

  /** Searches the old data as a node does, oldest first, and gives the row that prevails. */
  private static AccountRow erinAfterRestoring(Store.Batch rows, long index, Storage... olds) {
    var restored = storage(rows, index).store();
    restored.open();
    var backup = new WithdrawalSearch.Moment(Restore.epoch(restored), index);
    List<Withdrawal> all = new ArrayList<>();
    for (Storage storage : olds) {
      try (Leftovers old = new Leftovers(storage)) {
        old.open();
        List<Withdrawal> found = WithdrawalSearch.run("a.test", restored, backup, old);
        all.addAll(WithdrawalSearch.datedAfter(all, found));
      }
    }
    return all.stream()
        .map(withdrawal -> withdrawal.getAccount().getLater())
        .reduce(
            Tokens.account(restored, "erin"),
            (now, row) -> Withdrawals.isLater(row, now) ? row : now);
  }

  private static Store.Batch begun(long epoch, long millis) {
    return new Store.Batch()
        .put(
            Keys.EPOCH.of(),
            FederationProto.Position.newBuilder().setEpoch(epoch).build().toByteArray())
        .put(Keys.BEGAN.of(), Longs.toByteArray(millis));
  }

  private static Store.Batch withErin(Store.Batch rows, boolean disabled, long changedMillis) {
    AccountRow row =
        AccountRow.newBuilder()
            .setDisabled(disabled)
            .setGeneration(disabled ? 1 : 0)
            .setChangedMs(changedMillis)
            .build();
    return rows.put(Keys.ACCOUNT.of("erin"), row.toByteArray());
  }

  private static List<Withdrawal> ofErin(AccountRow row) {
    var account = Withdrawal.Account.newBuilder().setName("erin").setLater(row);
    return List.of(Withdrawal.newBuilder().setAccount(account).build());
  }

  private static Store.Batch epochRows(long epoch, long accountChangedMillis) {
    return withErin(begun(epoch, epoch == 1 ? 5000 : 1000), false, accountChangedMillis)
        .put(Keys.LINEAGE.of(), epoch == 1 ? Keys.NOTHING : Longs.toByteArray(1));
  }

  private static AccountRow found(String password, long index) {
    Storage restored = storage("first", 10);
    restored.store().open();
    try (Leftovers old = new Leftovers(storage(password, index))) {
      old.open();
      var backup = new WithdrawalSearch.Moment(EPOCH, 10);
      List<AccountRow> rows =
          WithdrawalSearch.run("a.test", restored.store(), backup, old).stream()
              .map(withdrawal -> withdrawal.getAccount().getLater())
              .toList();
      assertThat(rows).hasSize(1);
      return rows.getFirst();
    }
  }

  private static Storage storage(String password, long index) {
    byte[] account = AccountRow.newBuilder().setPasswordHash(password).build().toByteArray();
    return storage(
        new Store.Batch()
            .put(Keys.EPOCH.of(), EPOCH.toByteArray())
            .put(Keys.ACCOUNT.of("erin"), account),
        index);
  }

  private static Storage storage(Store.Batch rows, long index) {
    Scheduler scheduler = new Scheduler(1);
    Storage storage = new SimulatedStorage(scheduler).mount(scheduler.newProcess("node"));
    storage.store().open();
    storage.store().write(rows);
    SettledMark.write(storage.store(), new Position(index, 1));
    storage.store().flush();
    storage.store().close();
    return storage;
  }
}
