package org.lattice.domain.admin;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Hallmarks;
import org.lattice.domain.ledger.Invitations;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Tokens;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.proto.LedgerProto.Withdrawal;
import org.lattice.platform.Store;
import org.lattice.replication.Leftovers;
import org.lattice.replication.log.Position;

/** Finds, in data that was set aside, the access that was taken away after a restored backup. */
public final class WithdrawalSearch {
  /** Before any real time, and after any that {@link #undatedMillis} gives. */
  private static final long DATED_MILLIS = 1L << 40;

  private final Store restored;
  private final Store later;

  /** The rows of accounts, tokens and the epoch that only the log has. */
  private final Map<byte[], Row> logged = new TreeMap<>(Arrays::compareUnsigned);

  /** By name, the indexes at which the log created accounts. */
  private final Map<String, Long> createdAt = new HashMap<>();

  private final List<Withdrawal> found = new ArrayList<>();

  /**
   * When a backup was taken.
   *
   * @param epoch its row, which the restore has since deleted
   */
  public record Moment(ByteString epoch, long index) {}

  private WithdrawalSearch(Store restored, Store later) {
    this.restored = restored;
    this.later = later;
  }

  /** The leftovers are open. */
  public static List<Withdrawal> run(
      String domain, Store restored, Moment backup, Leftovers leftovers) {
    WithdrawalSearch search = new WithdrawalSearch(restored, leftovers.store());
    leftovers.forEachEntry(search::readRows);
    byte[] epoch = search.laterRow(Keys.EPOCH.of());
    boolean sameEpoch = epoch != null && Stored.wrap(epoch).equals(backup.epoch());
    if (epoch == null
        || (sameEpoch
            ? leftovers.lastIndex() <= backup.index()
            : !search.beganLater(epoch, leftovers.lastIndex(), backup))) {
      return List.of();
    }
    RoleSearch roles =
        new RoleSearch(
            domain,
            restored,
            leftovers.store(),
            sameEpoch,
            Invitations.beganMillis(search::laterRow),
            leftovers.lastIndex(),
            search::hadAccount);
    leftovers.forEachEntry(
        (entry, index) -> {
          if (!sameEpoch || index > backup.index()) {
            Round round = round(entry);
            round
                .getCommandsList()
                .forEach(command -> roles.read(command, index, round.getFormat()));
          }
        });
    boolean continues = sameEpoch && leftovers.isWhole();
    search.findAccounts(continues, leftovers.lastIndex());
    search.findTokens(continues);
    roles.rows().forEach(search::add);
    return search.found;
  }

  /**
   * What was found in newer data, with its undated changes after the older data's dated ones: the
   * domain had gone back to an earlier release. One of an earlier generation may just be the
   * backup's that it went back to, and so overrules nothing unless it disables.
   */
  public static List<Withdrawal> datedAfter(List<Withdrawal> older, List<Withdrawal> newer) {
    Map<String, AccountRow> dated = new HashMap<>();
    for (Withdrawal withdrawal : older) {
      AccountRow row = withdrawal.getAccount().getLater();
      if (row.getChangedMs() >= DATED_MILLIS) {
        dated.merge(
            withdrawal.getAccount().getName(),
            row,
            (one, other) -> Withdrawals.isLater(one, other) ? one : other);
      }
    }
    return newer.stream()
        .map(one -> datedAfter(dated.get(one.getAccount().getName()), one))
        .toList();
  }

  private static Withdrawal datedAfter(@Nullable AccountRow dated, Withdrawal withdrawal) {
    AccountRow row = withdrawal.getAccount().getLater();
    if (dated == null
        || row.getChangedMs() >= DATED_MILLIS
        || (!row.getDisabled() && row.getGeneration() < dated.getGeneration())) {
      return withdrawal;
    }
    Withdrawal.Builder later = withdrawal.toBuilder();
    // A sibling that lagged must come out earlier.
    later
        .getAccountBuilder()
        .getLaterBuilder()
        .setChangedMs(dated.getChangedMs() + 1 + row.getGeneration());
    return later.build();
  }

  /**
   * Each restore begins an epoch and ends the one before, so all of a later one came after the
   * backup. Clocks decide only if neither descends from the other. Earlier releases kept no time,
   * but each restore leaves a gap in the log's indexes.
   */
  private boolean beganLater(byte[] epoch, long lastIndex, Moment backup) {
    if (Hallmarks.descends(later, backup.epoch().toByteArray())) {
      return true;
    }
    if (Hallmarks.descends(restored, epoch)) {
      return false;
    }
    long laterMillis = Invitations.beganMillis(this::laterRow);
    long backupMillis = Invitations.beganMillis(restored::get);
    if (lastIndex < Position.RESTORE_GAP) {
      return false; // It began empty, and shares only names with the backup.
    }
    return laterMillis == backupMillis
        ? Restores.lieBetween(backup.index(), lastIndex)
        : laterMillis > backupMillis;
  }

  private static Round round(ByteString entry) {
    Round round = Stored.parse(Round.parser(), entry.toByteArray());
    Stored.checkFormat(round.getFormat());
    return round;
  }

  private void readRows(ByteString entry, long index) {
    for (Command command : round(entry).getCommandsList()) {
      for (Row row : command.getRows().getRowsList()) {
        byte table = row.getKey().byteAt(0);
        if (Tokens.dependOn(row) || table == Keys.EPOCH.of()[0] || table == Keys.BEGAN.of()[0]) {
          logged.put(row.getKey().toByteArray(), row);
        } else if (table == Keys.CREATED.of()[0]) {
          createdAt.put(Keys.name(row.getKey().toByteArray(), 1), index);
        }
      }
    }
  }

  private boolean hadAccount(String address, long index) {
    String name = address.substring(0, address.indexOf('@'));
    if (createdAt.containsKey(name)) {
      return createdAt.get(name) < index;
    }
    // Release 0.1.0 logged an account without saying that it was new.
    return later.get(Keys.ACCOUNT.of(name)) == null
        ? logged.containsKey(Keys.ACCOUNT.of(name))
        : Invitations.existedBefore(later, address, index);
  }

  /** If not, any account of that name in the old data was made apart from the restored one. */
  private boolean isInBoth(String name) {
    byte[] created = later.get(Keys.CREATED.of(name));
    return restored.get(Keys.ACCOUNT.of(name)) != null
        && laterRow(Keys.ACCOUNT.of(name)) != null
        && (created == null || Arrays.equals(created, restored.get(Keys.CREATED.of(name))));
  }

  /** Only in data that {@code continues} the backup does every difference stand for a change. */
  private void findAccounts(boolean continues, long lastIndex) {
    for (String name : Stored.names(restored, Keys.ACCOUNT.of())) {
      if (!isInBoth(name)) {
        continue;
      }
      AccountRow before = Tokens.account(restored, name);
      AccountRow after =
          Stored.parse(AccountRow.parser(), requireNonNull(laterRow(Keys.ACCOUNT.of(name))));
      boolean changed =
          continues ? !after.equals(before) : after.getGeneration() > before.getGeneration();
      if (changed && after.getChangedMs() == 0) {
        after = after.toBuilder().setChangedMs(undatedMillis(lastIndex)).build();
      }
      if (Withdrawals.isLater(after, before)) {
        Withdrawal.Account.Builder account =
            Withdrawal.Account.newBuilder().setName(name).setLater(after);
        found.add(Withdrawal.newBuilder().setAccount(account).build());
      }
    }
  }

  /**
   * Stands in for the time of a change under an earlier release, which kept none. It rises with the
   * length of the log that holds the change, and is before any real time.
   */
  private static long undatedMillis(long lastIndex) {
    long restores = lastIndex / Position.RESTORE_GAP;
    return (restores << Integer.SIZE) + Math.min(lastIndex % Position.RESTORE_GAP, 0xffff_ffffL);
  }

  private void findTokens(boolean continues) {
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    for (Store store : List.of(later, restored)) {
      for (Keys table : List.of(Keys.TOKEN, Keys.ENDED_TOKEN)) {
        store.scan(
            table.of(),
            Keys.end(table.of()),
            (key, _) -> {
              keys.add(Tokens.keyOfTrace(key));
              return true;
            });
      }
    }
    logged.keySet().stream()
        .filter(key -> key[0] == Keys.TOKEN.of()[0] || key[0] == Keys.ENDED_TOKEN.of()[0])
        .forEach(key -> keys.add(Tokens.keyOfTrace(key)));
    for (byte[] key : keys) {
      if (Tokens.hasEnded(restored::get, key)) {
        continue;
      }
      byte[] valid = laterRow(key);
      // Release 0.1.0 revoked a token by deleting it.
      boolean deleted = continues && valid == null && laterRow(Tokens.endedKey(key)) == null;
      if (deleted || Tokens.hasEnded(this::laterRow, key)) {
        add(Stored.delete(key));
        add(TokenRows.ended(key));
      } else if (valid != null) {
        keep(key, Stored.parse(TokenRow.parser(), valid));
      }
    }
  }

  /**
   * A token may have outlasted a new password, whose generation would otherwise end it. One that is
   * newer than the backup needs a trace too, or no later generation would.
   */
  private void keep(byte[] key, TokenRow token) {
    boolean suspended = restored.get(key) == null;
    byte[] at = suspended ? Tokens.endedKey(key) : key;
    byte[] before = restored.get(at);
    byte[] after = suspended ? Tokens.suspended(token) : token.toByteArray();
    if ((before != null || isInBoth(Keys.name(key, 1))) && !Arrays.equals(before, after)) {
      Row row = Stored.put(at, Stored.wrap(after));
      found.add(Withdrawal.newBuilder().setKeptToken(row).build());
    }
  }

  private void add(Row row) {
    found.add(Withdrawal.newBuilder().setRow(row).build());
  }

  private byte @Nullable [] laterRow(byte[] key) {
    Row row = logged.get(key);
    if (row == null) {
      return later.get(key);
    }
    return row.hasValue() ? row.getValue().toByteArray() : null;
  }
}
