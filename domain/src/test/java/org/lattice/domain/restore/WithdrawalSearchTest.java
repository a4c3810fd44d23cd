package org.lattice.domain.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.replication.log.Position.RESTORE_GAP;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Links;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.admin.Restore;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Enabling;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.proto.WithdrawalsProto.Coverage;
import org.lattice.domain.proto.WithdrawalsProto.Findings;
import org.lattice.domain.proto.WithdrawalsProto.Reach;
import org.lattice.platform.Storage;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.protocol.proto.FederationProto;
import org.lattice.replication.Leftovers;
import org.lattice.replication.log.Position;
import org.lattice.replication.log.SettledMark;
import org.lattice.trust.testing.TestFederation;

/** The backup is of epoch 2, which began with a restore. */
class WithdrawalSearchTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final long BACKED_UP = RESTORE_GAP + 10;

  private final MemoryStore restored = MemoryStore.opened();
  private final AccountRows accounts = new AccountRows(restored);

  @Test
  void aPasswordThatAnEarlierReleaseSetInTheSameLogIsTaken() {
    restored.write(erin(begun(2, 0), password("first", 0)));

    actOn(erin(begun(2, 0), password("second", 0)), BACKED_UP + 1);

    assertThat(accounts.get("erin").getPasswordHash()).isEqualTo("second");
  }

  @Test
  void aStoreThatEndsBeforeTheBackupChangesNothing() {
    restored.write(erin(begun(2, 0), password("second", 1)));

    actOn(erin(begun(2, 0), disabled(1)), BACKED_UP);

    assertThat(accounts.get("erin")).isEqualTo(password("second", 1).build());
  }

  @Test
  void aTokenThatTheFirstReleaseDeletedHasEnded() {
    ByteString key = Tokens.key("erin.secret");
    restored.write(
        erin(begun(2, 0), password("first", 0))
            .put(key.toByteArray(), TokenRow.getDefaultInstance().toByteArray()));
    assertThat(accounts.owner(key)).isEqualTo("erin");

    actOn(erin(begun(2, 0), password("first", 0)), BACKED_UP + 1);

    assertThat(accounts.hasEnded(key)).isTrue();
  }

  @Test
  void noListCanGrantALimitedTokenThatARestoreTookAway() {
    ByteString backedUp = Tokens.key("erin.first");
    ByteString newer = Tokens.key("erin.second");
    byte[] row =
        TokenRow.newBuilder().setScope(TokenRow.Scope.getDefaultInstance()).build().toByteArray();
    restored.write(erin(begun(2, 0), password("first", 0)).put(backedUp.toByteArray(), row));
    Restore.endTokens(restored);

    Store.Batch old = erin(begun(2, 0), password("first", 0));
    actOn(old.put(backedUp.toByteArray(), row).put(newer.toByteArray(), row), BACKED_UP + 1);

    assertThat(List.of(backedUp, newer)).allMatch(accounts::hasEnded);
  }

  @Test
  void aSubscriptionThatHasEndedStaysSoAndItsTokenValid() {
    ByteString key = Tokens.key("erin.secret");
    TokenRow.Builder token = TokenRow.newBuilder();
    token.getPushBuilder().setEndpoint("an endpoint");
    restored.write(
        erin(begun(2, 0), password("first", 0))
            .put(key.toByteArray(), token.build().toByteArray()));

    actOn(
        erin(begun(2, 0), password("first", 0))
            .put(key.toByteArray(), token.clearPush().build().toByteArray()),
        BACKED_UP + 1);

    assertThat(accounts.validAt(key, 0)).isEqualTo(token.build());
  }

  @Test
  void ofTheAccountsThatAreNewerThanTheBackupTheDisabledOnesAreLocked() {
    restored.write(begun(2, 0));
    Store.Batch old = erin(begun(2, 0), disabled(1));

    actOn(
        old.put(Keys.ACCOUNT.of("carol"), password("hers", 1).build().toByteArray()),
        BACKED_UP + 1);

    assertThat(accounts.find("carol")).isNull();
    assertThat(accounts.get("erin").getDisabled()).isTrue();
    assertThat(accounts.get("erin").getLock()).isNotEmpty();
  }

  /** The backup is from an upgrade that was given up. Epoch 3 is 0.2.0's, which dates nothing. */
  @Test
  void anUndatedDisablingOutlastsTheBackupsDatedChange() {
    restored.write(erin(begun(2, 0), password("dated", 5).setChangedMs(NOW_MILLIS)));

    actOn(erin(begun(3, 0), disabled(1)), 2 * RESTORE_GAP + 20);

    assertThat(accounts.get("erin").getDisabled()).isTrue();
    assertThat(accounts.get("erin").getPasswordHash()).isEmpty();
  }

  /** Epochs 2 and 3 began from one backup. */
  @ParameterizedTest
  @CsvSource({"-5000, -1", "-5000, 1", "5000, -1", "5000, 1"})
  void aDisablingInASiblingEpochCountsWhateverItsClockAndLength(long millis, long entries) {
    restored.write(erin(begun(2, NOW_MILLIS), password("first", 0)));

    actOn(erin(begun(3, NOW_MILLIS + millis), disabled(1)), BACKED_UP + entries);

    assertThat(accounts.get("erin").getDisabled()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false", "3, false"})
  void anotherEpochsPasswordIsNeverTakenInDoubt(long generation, boolean keepsItsOwn) {
    restored.write(erin(begun(2, 0), password("own", 2)));

    actOn(erin(begun(3, 0), password("other", generation)), BACKED_UP + 1);

    assertThat(accounts.get("erin").getPasswordHash()).isEqualTo(keepsItsOwn ? "own" : "");
    assertThat(accounts.get("erin").getLock().isEmpty()).isEqualTo(keepsItsOwn);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dataInDoubtEndsALinkSoThatEnablingDoesNotGiveItBack(boolean wasDisabled) {
    var leaver = Links.identity("https://login.test", "leaver");
    restored.write(erin(begun(2, 0), disabled(1).setDisabled(wasDisabled).setIdentity(leaver)));

    actOn(erin(begun(3, 0), AccountRow.newBuilder().setGeneration(2)), BACKED_UP + 1);

    assertThat(accounts.get("erin").hasIdentity()).isFalse();
    assertThat(accounts.get("erin").getLock()).contains("link");
  }

  @Test
  void provisioningCannotEnableSomeoneWhomTheOperatorDisabledInDataInDoubt() {
    restored.write(erin(begun(2, 0), disabled(1).setDeactivated(true)));

    actOn(erin(begun(3, 0), disabled(2)), BACKED_UP + 1);

    assertThat(accounts.get("erin").getDeactivated()).isFalse();
    assertThat(accounts.get("erin").getLock()).isNotEmpty();
  }

  /** The backup descends from epochs 5 and 1, and nothing orders epoch 3. */
  @ParameterizedTest
  @CsvSource({
    "1, 2, 99, false, false",
    "5, 1, 99, false, false",
    "1, 2, 101, false, true",
    "1, 2, 99, true, true",
    "3, 2, 99, false, true",
    "1, 1, 99, false, true",
    "1, 5, 99, false, true"
  })
  void onlyAnEnablingThatIsSurelyLaterSparesAnAccount(
      long disabledIn, long enabledIn, long disabledMillis, boolean left, boolean locked) {
    var enabling = Enabling.newBuilder().setEpoch(enabledIn).setTimeMs(100);
    byte[] lineage = Bytes.concat(Longs.toByteArray(5), Longs.toByteArray(1), Longs.toByteArray(2));
    restored.write(
        erin(begun(4, 0), password("again", 1).setEnabled(enabling))
            .put(Keys.LINEAGE.of(), lineage));

    actOn(erin(begun(disabledIn, 0), disabled(1).setChangedMs(disabledMillis).setLeft(left)), 20);

    assertThat(accounts.get("erin").getDisabled()).isEqualTo(locked);
  }

  @Test
  void aLeaverWhoIsNewerThanTheBackupIsStillKnownByTheirExternalId() {
    restored.write(begun(2, 0));

    actOn(erin(begun(2, 0), disabled(1).setDeactivated(true).setLeftAs("e1")), BACKED_UP + 1);

    AccountChange change = new AccountChange(restored, NOW_MILLIS);
    assertThat(Links.lastHolder(change, Links.withoutIssuer("e1"))).isEqualTo("erin");
    assertThat(accounts.get("erin").getLeft()).isTrue();
  }

  @Test
  void dataInDoubtEnablesNobody() {
    restored.write(erin(begun(2, 0), disabled(1)));

    actOn(erin(begun(3, 0), password("other", 2)), BACKED_UP + 1);

    assertThat(accounts.get("erin")).isEqualTo(disabled(1).build());
  }

  @ParameterizedTest
  @CsvSource({"20, false", "21, true"})
  void oldDataCountsOnlyPastWhatTheBackupCovers(long index, boolean locked) {
    restored.write(
        erin(begun(2, 0), password("again", 2))
            .put(Keys.COVERAGE.of(), coverage(1, 20, 1).toByteArray()));

    actOn(erin(begun(1, 0), disabled(1)), index);

    assertThat(accounts.get("erin").getDisabled()).isEqualTo(locked);
  }

  @ParameterizedTest
  @CsvSource({"0, later", "-1, ''"})
  void aLaterEpochsPasswordIsTakenIfItCoversTheBackup(long entries, String hash) {
    restored.write(erin(begun(2, 0), password("own", 1)));
    byte[] covered = coverage(2, BACKED_UP + entries, 1).toByteArray();

    actOn(erin(begun(3, 0), password("later", 2)).put(Keys.COVERAGE.of(), covered), BACKED_UP);

    assertThat(accounts.get("erin").getPasswordHash()).isEqualTo(hash);
  }

  /** The domain was idle from the first backup until its restore. */
  @Test
  void aStoreThatEndedWithAnEarlierBackupLocksNobodyWhoWasEnabledSince() {
    MemoryStore earlier = MemoryStore.opened();
    earlier.write(erin(begun(1, 0), disabled(1)));
    var first = new WithdrawalSearch("a.test", earlier, new BackupLoader.Loaded(0, 1, 20));
    Findings found = find(first, erin(begun(1, 0), disabled(1)), 20);
    Coverage covered = Coverages.union(first.ofBackup().getCoverage(), found.getCoverage());
    restored.write(
        erin(begun(2, 0), password("again", 2)).put(Keys.COVERAGE.of(), covered.toByteArray()));

    actOn(erin(begun(1, 0), disabled(1)), 20);

    assertThat(accounts.get("erin")).isEqualTo(password("again", 2).build());
  }

  @Test
  void aLongerLogOfAnEarlierTermCoversNothing() {
    assertThat(Coverages.covers(coverage(1, 110, 3), coverage(1, 105, 4))).isFalse();
    assertThat(Coverages.covers(coverage(1, 110, 4), coverage(1, 105, 3))).isTrue();
  }

  private static Findings find(WithdrawalSearch search, Store.Batch rows, long index) {
    Scheduler scheduler = new Scheduler(1);
    Storage storage = new SimulatedStorage(scheduler).mount(scheduler.newProcess("node"));
    storage.store().open();
    storage.store().write(rows);
    SettledMark.write(storage.store(), new Position(index, 1));
    storage.store().close();
    try (Leftovers old = new Leftovers(storage)) {
      old.open();
      OldShard root =
          OldShard.read(
              "a.test",
              0,
              OptionalInt.empty(),
              old,
              new TestFederation(1).keyring("a.test"),
              new MemorySpool());
      return Iterables.getOnlyElement(search.in(root, ImmutableRangeSet.of(Range.<Long>all())));
    }
  }

  private void actOn(Store.Batch rows, long index) {
    Findings found =
        find(
            new WithdrawalSearch("a.test", restored, new BackupLoader.Loaded(0, 2, BACKED_UP)),
            rows,
            index);
    AccountChange change = new AccountChange(restored, NOW_MILLIS);
    found.getWithdrawalsList().forEach(one -> Verdicts.add(one, found.getLater(), 0, change));
    for (Row row : change.command().getRows().getRowsList()) {
      byte[] key = row.getKey().toByteArray();
      Store.Batch batch = new Store.Batch();
      restored.write(
          row.hasValue() ? batch.put(key, row.getValue().toByteArray()) : batch.delete(key));
    }
  }

  private static Coverage coverage(long epoch, long index, int term) {
    return Coverages.of(epoch, Reach.newBuilder().setIndex(index).setTerm(term).build());
  }

  private static Store.Batch begun(long epoch, long millis) {
    return new Store.Batch()
        .put(
            Keys.EPOCH.of(),
            FederationProto.Position.newBuilder().setEpoch(epoch).build().toByteArray())
        .put(Keys.BEGAN.of(), Longs.toByteArray(millis));
  }

  private static Store.Batch erin(Store.Batch rows, AccountRow.Builder row) {
    return rows.put(Keys.ACCOUNT.of("erin"), row.build().toByteArray());
  }

  private static AccountRow.Builder password(String hash, long generation) {
    return AccountRow.newBuilder().setPasswordHash(hash).setGeneration(generation);
  }

  private static AccountRow.Builder disabled(long generation) {
    return AccountRow.newBuilder().setDisabled(true).setGeneration(generation);
  }
}
