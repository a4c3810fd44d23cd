package org.lattice.domain.restore;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.proto.WithdrawalsProto.Coverage;
import org.lattice.domain.proto.WithdrawalsProto.Findings;
import org.lattice.domain.proto.WithdrawalsProto.Reach;
import org.lattice.domain.proto.WithdrawalsProto.Withdrawal;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.FederationProto.Position;
import org.lattice.replication.Leftovers;
import org.lattice.trust.Keyring;

/** Finds where data that was set aside differs from a restored backup in who has access. */
public final class WithdrawalSearch {
  private final String domain;
  private final Store restored;
  private final AccountRows backedUp;
  private final long epoch;
  private final long index;

  /** The backup was taken in that epoch, at that index of the log. */
  public WithdrawalSearch(String domain, Store restored, long epoch, long index) {
    this.domain = domain;
    this.restored = restored;
    this.backedUp = new AccountRows(restored);
    this.epoch = epoch;
    this.index = index;
  }

  /** 0 if the store names none. */
  public static long epoch(Store store) {
    byte[] row = store.get(Keys.EPOCH.of());
    return row == null ? 0 : Stored.parse(Position.parser(), row).getEpoch();
  }

  /** Nothing but what the backup covers, which a later restore will want to know. */
  public Findings ofBackup() {
    Reach end = Reach.newBuilder().setIndex(index).build();
    return describe(restored, epoch, end).setWhole(true).setLater(true).build();
  }

  /** The leftovers are open. */
  public Findings in(Leftovers leftovers, Keyring keyring) {
    Replayed old = new Replayed(leftovers.store());
    boolean whole = old.replay(domain, keyring, leftovers::forEachEntry) && leftovers.isWhole();
    long oldEpoch = epoch(old);
    Reach end =
        Reach.newBuilder().setIndex(leftovers.lastIndex()).setTerm(leftovers.lastTerm()).build();
    Findings.Builder found = describe(old, oldEpoch, end).setWhole(whole);
    Coverage backup = ofBackup().getCoverage();
    if ((oldEpoch == epoch && end.getIndex() <= index)
        || Coverages.covers(backup, found.getCoverage())) {
      // It keeps its coverage, since a backup names no term, and a later restore reads it again.
      return found.build();
    }
    found.setLater(whole && Coverages.covers(found.getCoverage(), backup));
    AccountRows rows = new AccountRows(old);
    // Two logs that both began empty have only names in common.
    boolean related = oldEpoch == epoch || Restores.lieBetween(0, Math.max(index, end.getIndex()));
    rows.forEach(
        "",
        (name, row) -> {
          findAccount(name, row, related && rows.shares(name, backedUp), found::addWithdrawals);
          return true;
        });
    rows.forEachKnownToken(key -> findToken(rows, key, found));
    if (whole && oldEpoch == epoch) {
      // Release 0.1.0 revoked a token by deleting it.
      backedUp.forEachKnownToken(
          key -> {
            if (!rows.knows(key) && !backedUp.hasEnded(key)) {
              found.addWithdrawalsBuilder().setEndedToken(key);
            }
          });
    }
    RoleSearch.run(domain, restored, old, one -> found.addWithdrawalsBuilder().setParticipant(one));
    return found.build();
  }

  private static Findings.Builder describe(Store store, long epoch, Reach end) {
    Coverage earlier = Coverages.parse(store.get(Keys.COVERAGE.of()));
    return Findings.newBuilder()
        .setEnd(end)
        .setCoverage(Coverages.union(earlier, Coverages.of(epoch, end)));
  }

  /** A namesake never had the backup's password, so it can only show that the name is barred. */
  private void findAccount(String name, AccountRow row, boolean same, Consumer<Withdrawal> found) {
    if (same ? !row.equals(backedUp.get(name)) : row.getDisabled()) {
      var account = Withdrawal.Account.newBuilder().setName(name).setRow(row).setApart(!same);
      found.accept(Withdrawal.newBuilder().setAccount(account).build());
    }
  }

  /**
   * A valid token may have outlasted a new password, whose generation would otherwise end it. One
   * that is newer than the backup needs a trace too, or no later generation would.
   */
  private void findToken(AccountRows rows, ByteString key, Findings.Builder found) {
    String name = Tokens.name(key);
    TokenRow token = rows.token(key);
    // A log without its store may have a token and lack its account.
    if (backedUp.hasEnded(key) || (token != null && rows.find(name) == null)) {
      return;
    }
    if (rows.hasEnded(key)) {
      found.addWithdrawalsBuilder().setEndedToken(key);
    } else if (token != null
        && rows.shares(name, backedUp)
        && !(backedUp.knows(key) && token.getGeneration() == backedUp.get(name).getGeneration())) {
      var valid = Withdrawal.Token.newBuilder().setKey(key).setGeneration(token.getGeneration());
      found.addWithdrawalsBuilder().setValidToken(valid);
    }
  }
}
