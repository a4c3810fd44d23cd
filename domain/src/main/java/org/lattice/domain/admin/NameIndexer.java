package org.lattice.domain.admin;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.NameWords;
import org.lattice.domain.account.Resources;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.PeopleProto.ResourceRow;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Store;

/**
 * Adds the {@link NameWords} that earlier releases left out. Each process that leads the root looks
 * through all names once, and logs only what is missing.
 */
public final class NameIndexer {
  private static final int NAMES_PER_STEP = 128;
  private static final long REST_NANOS = 10 * MILLI;

  private final Services services;
  private final Alarm next;
  private boolean leading;
  private boolean committing;

  // The last keys that are done, or null once all are.
  private byte @Nullable [] account = Keys.ACCOUNT.of();
  private byte @Nullable [] group = Resources.GROUPS.table();

  public NameIndexer(Services services) {
    this.services = services;
    var background = new BackgroundWork(services.loop());
    this.next = new Alarm(services.loop(), () -> background.add(this::step));
  }

  public void setLeading(boolean now) {
    leading = now && services.ledger().shard() == ShardMap.ROOT;
    if (isDue()) {
      next.roughlyWithin(SECOND);
    }
  }

  private boolean isDue() {
    return leading && !committing && (account != null || group != null);
  }

  private boolean step() {
    if (isDue()) {
      indexSome();
    }
    return false;
  }

  private void indexSome() {
    Store store = services.ledger().store();
    AccountChange change = AccountLog.begin(services);
    change.letShardsLag();
    byte[] lastAccount =
        visit(
            Keys.ACCOUNT.of(),
            account,
            (key, row) ->
                NameWords.complete(
                    store, change, Keys.name(key, 1), Stored.parse(AccountRow.parser(), row)));
    byte[] lastGroup =
        visit(
            Resources.GROUPS.table(),
            group,
            (_, row) -> Resources.completeGroup(change, Stored.parse(ResourceRow.parser(), row)));
    committing = true;
    var _ =
        AccountLog.commit(services, change)
            .whenComplete(
                (done, failure) -> {
                  committing = false;
                  if (failure == null && done) {
                    account = lastAccount;
                    group = lastGroup;
                  }
                  if (isDue()) {
                    next.within(failure == null ? REST_NANOS : SECOND);
                  }
                });
  }

  /** Visits a table's next rows. Returns the last one's key, or null at the end. */
  private byte @Nullable [] visit(
      byte[] table, byte @Nullable [] after, BiConsumer<byte[], byte[]> visitor) {
    if (after == null) {
      return null;
    }
    List<byte[]> keys = new ArrayList<>();
    services
        .ledger()
        .store()
        .scan(
            Keys.next(after),
            Keys.end(table),
            (key, row) -> {
              visitor.accept(key, row);
              keys.add(key);
              return keys.size() < NAMES_PER_STEP;
            });
    return keys.size() < NAMES_PER_STEP ? null : keys.getLast();
  }
}
