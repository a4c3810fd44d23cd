package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.Rows;
import org.lattice.domain.proto.MusterProto.Mustered;
import org.lattice.domain.proto.ShardProto.AccountChanges;
import org.lattice.domain.proto.ShardProto.AccountsAfter;
import org.lattice.platform.Store;

/**
 * The root's changes to accounts, in order, for the other shards to copy into their own logs. So
 * each shard decides invitations and deltas by its own log alone.
 */
public final class AccountFeed {
  private static final byte SWEEPS = Keys.SWEEP.of()[0];

  private AccountFeed() {}

  /** The root's log index of the last change that a shard has. */
  public static long through(Store store) {
    byte[] row = store.get(Keys.ACCOUNTS_THROUGH.of());
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  /** The numbering in which that counts, or 0 if the store's accounts are not to be relied on. */
  public static long name(Store store) {
    Mustered mustered = Epochs.mustered(store);
    return mustered.getAdopting() ? 0 : mustered.getFeed();
  }

  /** Asks for the changes that a shard lacks. */
  public static AccountsAfter question(Ledger ledger) {
    Store store = ledger.store();
    return AccountsAfter.newBuilder()
        .setShard(ledger.shard())
        .setIndex(through(store))
        .setFeed(name(store))
        .build();
  }

  /** What a shard logs for the answer. */
  public static List<Row> rows(AccountChanges changes) {
    List<Row> rows = new ArrayList<>();
    for (ByteString some : changes.getRowsList()) {
      rows.addAll(Stored.parse(Rows.parser(), some.toByteArray()).getRowsList());
    }
    rows.add(throughRow(changes.getThrough()));
    return rows;
  }

  public static List<Keys> tables() {
    return Stream.of(Keys.values())
        .filter(table -> Keys.ownerOf(table.of()[0]) == Owner.ACCOUNTS)
        .toList();
  }

  public static Row throughRow(long index) {
    return Stored.put(Keys.ACCOUNTS_THROUGH.of(), Stored.wrap(Longs.toByteArray(index)));
  }

  /** For the root's children, which have all that it had applied. */
  public static Store.Batch beginAt(long index, Store.Batch batch) {
    return batch.put(Keys.ACCOUNTS_THROUGH.of(), Longs.toByteArray(index));
  }

  public static boolean isChangedBy(List<Row> rows) {
    return rows.stream().anyMatch(AccountFeed::isOfAccounts);
  }

  /** At a root that has split. Each shard must review its own part of a changed account's inbox. */
  static void add(List<Row> rows, long index, long place, Store.Batch batch) {
    if (isChangedBy(rows)) {
      Rows.Builder copied = Rows.newBuilder();
      rows.stream()
          .filter(row -> isOfAccounts(row) || row.getKey().byteAt(0) == SWEEPS)
          .forEach(copied::addRows);
      beginAt(index, batch).put(Keys.ACCOUNT_CHANGE.of(index, place), copied.build().toByteArray());
    }
  }

  private static boolean isOfAccounts(Row row) {
    return Keys.ownerOf(row.getKey().byteAt(0)) == Owner.ACCOUNTS;
  }
}
