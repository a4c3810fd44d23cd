package org.lattice.domain.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.host.EndedRoles;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Tokens;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.Withdrawal;
import org.lattice.domain.service.Services;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;
import org.lattice.replication.ReplicatedLog;

/**
 * Puts into the log what {@link WithdrawalSearch} found on this node. Its siblings may have found
 * more or less, so it cannot go into their restored stores. No node serves until all have done so,
 * or one has been silent for a while.
 */
public final class Withdrawals {
  private static final int MOST_PER_ENTRY = 256;
  private static final int ENTRY_BYTES = 256 << 10;
  private static final long RETRY_NANOS = 50 * MILLI;
  private static final long SILENT_NANOS = 10 * SECOND;
  private static final long UNHEARD = -1;

  private final Settings settings;
  private final Loop loop;
  private final Supplier<@Nullable Services> serving;
  private final Runnable statusChanged;
  private final Alarm next;
  private List<Withdrawal> left = List.of();
  private Runnable logged = () -> {};
  private boolean working;

  /** Those whose store was found to await nothing more. */
  private @Nullable Services settled;

  /** How many each node had left when this one last looked, and since when. */
  private List<Long> counts = List.of();

  private long countsNanos;

  /** {@code serving} gives null while the log cannot be used. */
  public Withdrawals(
      Settings settings, Loop loop, Supplier<@Nullable Services> serving, Runnable statusChanged) {
    this.settings = settings;
    this.loop = loop;
    this.serving = serving;
    this.statusChanged = statusChanged;
    this.next = new Alarm(loop, this::step);
  }

  /** Marks a restored store, in the same way on every node. */
  public static void await(Store store) {
    store.write(new Store.Batch().put(Keys.WITHDRAWING.of(), Keys.NOTHING));
  }

  static boolean isLater(AccountRow row, AccountRow than) {
    return row.getChangedMs() > than.getChangedMs();
  }

  /** Comes before the node starts. {@code onLogged} runs once it needs them no longer. */
  public void set(List<Withdrawal> found, Runnable onLogged) {
    left = found;
    logged = onLogged;
  }

  public ReplicatedLog.Status limit(ReplicatedLog.Status status) {
    if (!status.serving() || isSettled()) {
      return status;
    }
    if (!working) {
      working = true;
      next.after(0);
    }
    return new ReplicatedLog.Status(
        status.term(),
        status.leader(),
        status.leading(),
        false,
        "taking away the access that ended after the backup");
  }

  private boolean isSettled() {
    Services services = serving.get();
    if (services == null) {
      return false;
    }
    if (!services.equals(settled)
        && left.isEmpty()
        && !EndedRoles.areBeingLogged(services.ledger())
        && !EndedRoles.areDue(services.ledger())) {
      settled = services;
    }
    return services.equals(settled);
  }

  private void step() {
    Services services = serving.get();
    if (services == null) {
      counts = List.of();
      next.after(RETRY_NANOS);
    } else if (isSettled()) {
      working = false;
      logged.run();
      statusChanged.run();
    } else {
      List<Withdrawal> some = left.subList(0, nextCount());
      var _ =
          services
              .calls()
              .read(() -> change(services, some))
              .thenCompose(
                  change -> change.isEmpty() ? completedFuture(true) : change.commit(services))
              .whenComplete(
                  (done, failure) -> {
                    if (failure == null && done) {
                      left = left.subList(some.size(), left.size());
                    }
                    next.after(failure == null && !left.isEmpty() ? 0 : RETRY_NANOS);
                  });
    }
  }

  private int nextCount() {
    int count = 0;
    for (int bytes = 0; count < Math.min(left.size(), MOST_PER_ENTRY) && bytes < ENTRY_BYTES; ) {
      bytes += left.get(count++).getSerializedSize();
    }
    return count;
  }

  private AccountChange change(Services services, List<Withdrawal> some) {
    AccountChange change = new AccountChange();
    boolean awaited = change.read(services, Keys.WITHDRAWING.of()) != null;
    some.forEach(withdrawal -> add(services, withdrawal, awaited, change));
    if (awaited) {
      report(services.ledger().store(), left.size() - some.size(), change);
    }
    return change;
  }

  private static void add(
      Services services, Withdrawal withdrawal, boolean awaited, AccountChange change) {
    if (withdrawal.hasRow()) {
      change.write(awaited ? withdrawal.getRow() : EndedRoles.late(withdrawal.getRow()));
      return;
    }
    if (withdrawal.hasKeptToken()) {
      Row kept = withdrawal.getKeptToken();
      byte[] now = change.read(services, kept.getKey().toByteArray());
      // Once the domain has gone on, the same generation may stand for another password.
      if ((awaited || now == null) && Tokens.renews(kept, now)) {
        change.write(kept);
      }
      return;
    }
    String name = withdrawal.getAccount().getName();
    AccountRow later = withdrawal.getAccount().getLater();
    AccountRow now = change.readAccount(services, name);
    // Otherwise a sibling knew as much, or the account has changed since the restore.
    if (isLater(later, now)) {
      long generation = Math.max(later.getGeneration(), now.getGeneration());
      change.writeAsDated(name, now, later.toBuilder().setGeneration(generation).build());
    }
  }

  /** Says how many this node has left, or else ends the wait if it is time. */
  private void report(Store store, long own, AccountChange change) {
    List<Long> now = new ArrayList<>();
    for (long node = 0; node < settings.nodeUrls().size(); node++) {
      byte[] row = store.get(Keys.WITHDRAWING.of(node));
      now.add(row == null ? UNHEARD : Longs.fromByteArray(row));
    }
    if (!now.equals(counts)) {
      counts = now;
      countsNanos = loop.nanos();
    }
    if (now.get(settings.node()) != own) {
      byte[] key = Keys.WITHDRAWING.of((long) settings.node());
      change.write(Stored.put(key, Stored.wrap(Longs.toByteArray(own))));
    } else if (Collections.frequency(now, 0L) == now.size()
        || loop.nanos() - countsNanos >= SILENT_NANOS) {
      change.write(Stored.delete(Keys.WITHDRAWING.of()));
      for (long node = 0; node < now.size(); node++) {
        change.write(Stored.delete(Keys.WITHDRAWING.of(node)));
      }
    }
  }
}
