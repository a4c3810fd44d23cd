package org.lattice.domain.admin;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.host.RepeatedChanges;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Withdrawal;
import org.lattice.domain.service.Services;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.replication.ReplicatedLog;

/**
 * Puts into the log what {@link WithdrawalSearch} found on this node. Its siblings may have found
 * more or less, so it cannot go into their restored stores. The node serves only afterwards.
 */
public final class Withdrawals {
  private static final int MOST_PER_ENTRY = 256;
  private static final int ENTRY_BYTES = 256 << 10;
  private static final long RETRY_NANOS = 100 * MILLI;

  private final Supplier<@Nullable Services> serving;
  private final Runnable logged;
  private final Alarm retry;
  private List<Withdrawal> left;
  private boolean pending;

  /**
   * @param serving gives null while the log cannot be used
   * @param logged runs once this node has applied them all, unless there are none
   */
  public Withdrawals(
      Loop loop, List<Withdrawal> all, Supplier<@Nullable Services> serving, Runnable logged) {
    this.serving = serving;
    this.logged = logged;
    this.retry = new Alarm(loop, this::logNext);
    this.left = all;
    this.pending = !all.isEmpty();
    if (pending) {
      retry.after(0);
    }
  }

  public ReplicatedLog.Status limit(ReplicatedLog.Status status) {
    return !pending || !status.serving()
        ? status
        : new ReplicatedLog.Status(
            status.term(),
            status.leader(),
            status.leading(),
            false,
            "taking away the access that ended after the backup");
  }

  private void logNext() {
    Services services = serving.get();
    if (services == null || (left.isEmpty() && RepeatedChanges.areDue(services.ledger()))) {
      retry.after(RETRY_NANOS);
      return;
    }
    if (left.isEmpty()) {
      pending = false;
      logged.run();
      return;
    }
    List<Withdrawal> next = left.subList(0, nextCount());
    var _ =
        services
            .calls()
            .read(() -> change(services, next))
            .thenCompose(change -> change.commit(services))
            .whenComplete(
                (done, failure) -> {
                  if (failure != null || !done) {
                    retry.after(RETRY_NANOS);
                    return;
                  }
                  left = left.subList(next.size(), left.size());
                  retry.after(0);
                });
  }

  private int nextCount() {
    int count = 0;
    for (int bytes = 0; count < Math.min(left.size(), MOST_PER_ENTRY) && bytes < ENTRY_BYTES; ) {
      bytes += left.get(count++).getSerializedSize();
    }
    return count;
  }

  private static AccountChange change(Services services, List<Withdrawal> withdrawals) {
    AccountChange change = new AccountChange();
    for (Withdrawal withdrawal : withdrawals) {
      if (withdrawal.hasRow()) {
        byte[] key = withdrawal.getRow().getKey().toByteArray();
        if (!withdrawal.hasOnlyIf()
            || Arrays.equals(change.read(services, key), withdrawal.getOnlyIf().toByteArray())) {
          change.write(withdrawal.getRow());
        }
      } else {
        Withdrawal.Account account = withdrawal.getAccount();
        AccountRow now = change.readAccount(services, account.getName());
        // Otherwise a sibling knew as much, or the account has changed since the restore.
        if (account.getLater().getGeneration() > now.getGeneration()
            || now.equals(account.getRestored())) {
          change.write(account.getName(), now, account.getLater());
        }
      }
    }
    return change;
  }
}
