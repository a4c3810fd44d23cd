package org.lattice.domain.restore;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Links;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.ledger.AccountFeed;
import org.lattice.domain.ledger.Blocks;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Invitations;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.proto.ShardProto.Shards;
import org.lattice.domain.proto.WithdrawalsProto.Coverage;
import org.lattice.domain.proto.WithdrawalsProto.Findings;
import org.lattice.domain.proto.WithdrawalsProto.FindingsOrBuilder;
import org.lattice.domain.proto.WithdrawalsProto.Reach;
import org.lattice.domain.proto.WithdrawalsProto.Withdrawal;
import org.lattice.domain.proto.WithdrawalsProto.Witness;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Store;

/** Finds where old data differs from one shard of a restored backup in who has access. */
final class WithdrawalSearch {
  private final String domain;
  private final Store restored;
  private final AccountRows backedUp;
  private final int shard;
  private final long epoch;
  private final long index;

  WithdrawalSearch(String domain, Store restored, BackupLoader.Loaded backup) {
    this.domain = domain;
    this.restored = restored;
    this.backedUp = new AccountRows(restored);
    this.shard = backup.shard();
    this.epoch = backup.epoch();
    this.index = backup.index();
  }

  /** Nothing but what the backup covers, which a later restore will want to know. */
  Findings ofBackup() {
    Reach end = Reach.newBuilder().setIndex(index).build();
    return describe(coverage(restored), Coverages.key(epoch, shard), end)
        .setWhole(true)
        .setLater(true)
        .build();
  }

  private RangeSet<Long> own(RangeSet<Long> keys) {
    KeyRange own = Ledger.keysOf(restored, shard);
    return keys.subRangeSet(Range.closedOpen(own.from(), own.to()));
  }

  /**
   * What takes the histories that it has beyond the backup. Null unless it went on from there,
   * since the operator may have given up any other on purpose.
   */
  @Nullable SalvageSearch salvage(OldShard old, RangeSet<Long> keys, Spool spool) {
    RangeSet<Long> both = own(keys);
    return both.isEmpty() || !isNews(old, describe(old)) || !coversBackup(describe(old))
        ? null
        : new SalvageSearch(
            domain, restored, old, id -> both.contains(ShardKey.of(id, domain)), spool);
  }

  /** What must be logged before any history, whose erasures could otherwise be carried out. */
  Findings kept(OldShard old, RangeSet<Long> keys) {
    RangeSet<Long> both = own(keys);
    Findings.Builder found = describe(old).setKeeps(true);
    if (!both.isEmpty() && isNews(old, describe(old))) {
      new RecordSearch(domain, restored, old.store())
          .findKept(id -> both.contains(ShardKey.of(id, domain)), found);
    }
    return found.build();
  }

  /** Of its conversations, only those with these keys count. */
  List<Findings> in(OldShard old, RangeSet<Long> keys) {
    RangeSet<Long> both = own(keys);
    List<Findings> all = new ArrayList<>();
    if (!both.isEmpty()) {
      Findings.Builder found = describe(old);
      if (isNews(old, found)) {
        var records = new RecordSearch(domain, restored, old.store());
        if (shard == ShardMap.ROOT && old.shard() == ShardMap.ROOT) {
          findAccounts(old, name -> new AccountRows(old.store()).shares(name, backedUp), found);
          records.findShared(found);
        }
        RoleSearch.run(
            domain,
            restored,
            old.store(),
            old.epoch() != epoch && Epochs.lineage(restored).contains(old.epoch()),
            id -> both.contains(ShardKey.of(id, domain)),
            one -> found.addWithdrawalsBuilder().setParticipant(one));
        records.findErased(id -> both.contains(ShardKey.of(id, domain)), found);
      }
      if (shard == ShardMap.ROOT && old.shard() == ShardMap.ROOT) {
        findBlocks(old, found);
      }
      all.add(found.build());
    }
    if (shard == ShardMap.ROOT
        && old.shard() != ShardMap.ROOT
        && AccountFeed.name(old.store()) != 0) {
      all.add(inCopiedAccounts(old));
    }
    return all;
  }

  /** They are the root's as far as the shard had copied them, but it has dated them by itself. */
  private Findings inCopiedAccounts(OldShard old) {
    Reach end = Reach.newBuilder().setIndex(AccountFeed.through(old.store())).build();
    Coverage earlier = old.epoch() == epoch ? coverage(restored) : Coverage.getDefaultInstance();
    Findings.Builder found = describe(earlier, old.epoch(), end);
    if (isNews(old, found)) {
      findAccounts(old, name -> backedUp.find(name) != null, found);
      new RecordSearch(domain, restored, old.store()).findShared(found);
    }
    findBlocks(old, found);
    return found.build();
  }

  /**
   * Data that ends just where the backup does is no news, but shows that the blocks stood. A root's
   * that ends before it is still one of two copies.
   */
  private void findBlocks(OldShard old, Findings.Builder found) {
    boolean sameLog = old.whole() && old.epoch() == epoch;
    boolean behind = !found.getLater() && !(sameLog && found.getEnd().getIndex() >= index);
    if (behind && !(sameLog && old.shard() == ShardMap.ROOT)) {
      return;
    }
    Witness.Builder witness =
        Witness.newBuilder()
            .setLog(Coverages.key(old.epoch(), old.shard()))
            .addAllSeats(seats(old));
    restored.scan(
        Keys.BLOCKED.of(),
        Keys.end(Keys.BLOCKED.of()),
        (key, row) -> {
          long since = stoodSince(key, row, old.store(), found.getEnd().getIndex());
          Withdrawal.Block.Builder block = found.addWithdrawalsBuilder().getBlockBuilder();
          block.setKey(Stored.wrap(key)).setStoodSinceMs(since).setBehind(behind);
          old.node().ifPresent(node -> block.setWitness(witness.setNode(node)));
          return true;
        });
  }

  private static List<Integer> seats(OldShard old) {
    byte[] map = old.shard() == ShardMap.ROOT ? old.store().get(Keys.SHARDS.of()) : null;
    return map == null
        ? List.of()
        : new ShardMap(Stored.parse(Shards.parser(), map)).holding(0).nodes();
  }

  /** Data that was itself restored may have a block only because its backup had. */
  private static long stoodSince(byte[] key, byte[] backedUp, Store old, long oldIndex) {
    byte[] row = old.get(key);
    if (row == null) {
      return Long.MAX_VALUE;
    }
    long made = Blocks.madeMillis(row);
    long renewed = made == Blocks.madeMillis(backedUp) ? 0 : made;
    long began = Invitations.beganMillis(old);
    return Restores.lieBetween(0, oldIndex) && made < began
        ? Math.max(renewed, Math.min(began, Blocks.stoodSince(row, oldIndex).orElse(began)))
        : renewed;
  }

  /**
   * Other data keeps its coverage, since a backup names no term, and a later restore reads it
   * again.
   */
  private boolean isNews(OldShard old, Findings.Builder found) {
    Coverage backup = ofBackup().getCoverage();
    boolean later = old.whole() && coversBackup(found);
    Coverage reached = found.getCoverage();
    found.setWhole(old.whole()).setCoverage(requireNonNullElse(Withdrawals.backupOf(old), reached));
    if ((old.epoch() == epoch && found.getEnd().getIndex() <= index)
        || Coverages.covers(backup, found.getCoverage())) {
      return false;
    }
    found.setLater(later);
    return true;
  }

  private boolean coversBackup(FindingsOrBuilder found) {
    Coverage backup = Coverages.asSeenFrom(found.getLog(), ofBackup().getCoverage());
    return Coverages.covers(found.getCoverage(), backup);
  }

  /** {@code shared} says whether an account is the backup's, and no namesake. */
  private void findAccounts(OldShard old, Predicate<String> shared, Findings.Builder found) {
    AccountRows rows = new AccountRows(old.store());
    // Two logs that both began empty have only names in common.
    boolean related =
        old.epoch() == epoch || Restores.lieBetween(0, Math.max(index, old.end().getIndex()));
    Map<String, String> ids = Links.idsWithoutIssuer(old.store());
    rows.forEach(
        "",
        (name, row) -> {
          // Before format 5, only the index had a leaver's id.
          boolean lacksId =
              AccountRows.hasLeft(row)
                  && row.getLeftAs().isEmpty()
                  && !row.equals(backedUp.get(name));
          AccountRow whole =
              lacksId ? row.toBuilder().setLeftAs(ids.getOrDefault(name, "")).build() : row;
          findAccount(name, whole, related && shared.test(name), old.epoch(), found);
          return true;
        });
    rows.forEachKnownToken(
        key -> {
          // A restore whose epoch was never named has not run, and has ended nothing.
          if (old.epoch() != 0 || !rows.wasEndedByRestore(key)) {
            findToken(rows, key, shared, found);
          } else if (!backedUp.knows(key)) {
            found.addWithdrawalsBuilder().setLimitedToken(key);
          }
        });
    if (old.whole() && old.epoch() == epoch) {
      // Release 0.1.0 revoked a token by deleting it.
      backedUp.forEachKnownToken(
          key -> {
            if (!rows.knows(key) && !backedUp.hasEnded(key)) {
              found.addWithdrawalsBuilder().setEndedToken(key);
            }
          });
    }
  }

  Findings.Builder describe(OldShard old) {
    return describe(coverage(old.store()), Coverages.key(old.epoch(), old.shard()), old.end());
  }

  private Findings.Builder describe(Coverage earlier, long log, Reach end) {
    return Findings.newBuilder()
        .setShard(shard)
        .setLog(log)
        .setEnd(end)
        .setCoverage(Coverages.union(earlier, Coverages.of(log, end)));
  }

  private static Coverage coverage(Store store) {
    return Coverages.parse(store.get(Keys.COVERAGE.of()));
  }

  /** A namesake never had the backup's password, so it can only show that the name is barred. */
  private void findAccount(
      String name, AccountRow row, boolean same, long oldEpoch, Findings.Builder found) {
    if (same ? !row.equals(backedUp.get(name)) : row.getDisabled()) {
      var account = Withdrawal.Account.newBuilder().setName(name).setRow(row).setApart(!same);
      found.addWithdrawalsBuilder().setAccount(account.setEpoch(oldEpoch));
    }
  }

  /**
   * A valid token may have outlasted a new password, whose generation would otherwise end it. One
   * that is newer than the backup needs a trace too, or no later generation would.
   */
  private void findToken(
      AccountRows rows, ByteString key, Predicate<String> shared, Findings.Builder found) {
    String name = Tokens.name(key);
    TokenRow token = rows.token(key);
    // A log without its store may have a token and lack its account.
    if (backedUp.hasEnded(key) || (token != null && rows.find(name) == null)) {
      return;
    }
    TokenRow earlier = backedUp.token(key);
    boolean unsubscribed =
        token != null
            && earlier != null
            && earlier.hasPush()
            && !earlier.getPush().equals(token.getPush());
    if (rows.hasEnded(key)) {
      found.addWithdrawalsBuilder().setEndedToken(key);
    } else if (rows.isLimited(key) && !backedUp.knows(key)) {
      found.addWithdrawalsBuilder().setLimitedToken(key);
    } else if (token != null
        && shared.test(name)
        && (unsubscribed
            || !backedUp.knows(key)
            || token.getGeneration() != backedUp.get(name).getGeneration())) {
      var valid = Withdrawal.Token.newBuilder().setKey(key).setGeneration(token.getGeneration());
      found.addWithdrawalsBuilder().setValidToken(valid.setUnsubscribed(unsubscribed));
    }
  }
}
