package org.lattice.domain.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.admin.AccountLog;
import org.lattice.domain.call.Method;
import org.lattice.domain.host.EndedRoles;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.WithdrawalsProto.Coverage;
import org.lattice.domain.proto.WithdrawalsProto.Extent;
import org.lattice.domain.proto.WithdrawalsProto.Findings;
import org.lattice.domain.proto.WithdrawalsProto.LastRole;
import org.lattice.domain.proto.WithdrawalsProto.Withdrawal;
import org.lattice.domain.service.Services;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;
import org.lattice.replication.ReplicatedLog;

/**
 * Puts into the log what {@link OldDataSearch} found on this node. Its siblings may have found more
 * or less, so it cannot go into their restored stores. The nodes take turns by their {@link #bid
 * bids}, so that a lagging node's data is covered by the time that its turn comes. None serves
 * until all are done, or have been silent for a while.
 */
public final class Withdrawals {
  private static final Method<Withdrawal.Participant, Nothing> END_ROLE =
      new Method<>(Kind.END_ROLE, Withdrawal.Participant.parser(), Nothing.parser());
  static final Method<Findings, Nothing> LATE_FINDINGS =
      new Method<>(Kind.LATE_FINDINGS, Findings.parser(), Nothing.parser());

  static final int MOST_PER_ENTRY = 256;
  private static final int ENTRY_BYTES = 256 << 10;
  private static final long RETRY_NANOS = 50 * MILLI;
  private static final long SILENT_NANOS = 10 * SECOND;
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();
  private static final ByteString DONE = ByteString.copyFrom(new byte[Long.BYTES]);
  private static final ByteString UNHEARD = ByteString.copyFrom(new byte[] {-1});

  private final Settings settings;
  private final Loop loop;
  private final Supplier<@Nullable Services> serving;
  private final Runnable statusChanged;
  private final Alarm next;

  /** Highest bid first. */
  private final List<Findings> left = new ArrayList<>();

  /** How many withdrawals of the first are in the log. */
  private int taken;

  private Spool spool = new MemorySpool();

  /** Is at work on the first, if that has salvage, from the time that its turn has come. */
  private @Nullable Salvager salvager;

  private Runnable logged = () -> {};
  private boolean working;

  /** Those whose store was found to await nothing more. */
  private @Nullable Services settled;

  /** Each node's when this one last looked, and since when. */
  private List<ByteString> bids = List.of();

  private long bidsNanos;

  /** {@code serving} gives null while the log cannot be used. */
  public Withdrawals(
      Settings settings, Loop loop, Supplier<@Nullable Services> serving, Runnable statusChanged) {
    this.settings = settings;
    this.loop = loop;
    this.serving = serving;
    this.statusChanged = statusChanged;
    this.next = new Alarm(loop, this::step);
  }

  /** Marks a restored store, in the same way on every node that this release restores. */
  public static void await(Store store) {
    store.write(new Store.Batch().put(Keys.WITHDRAWING.of(), new byte[] {Stored.FORMAT}));
  }

  /** Until such a store has run, it knows just what its backup covered. */
  static void noteBackup(Store store, Coverage covered) {
    byte[] row = Bytes.concat(new byte[] {Stored.FORMAT}, covered.toByteArray());
    store.write(new Store.Batch().put(Keys.WITHDRAWING.of(), row));
  }

  /** Null for a store that has run, or that an earlier release restored. */
  static @Nullable Coverage backupOf(OldShard old) {
    byte[] row = old.epoch() == 0 ? old.store().get(Keys.WITHDRAWING.of()) : null;
    return row == null || row.length <= 1
        ? null
        : Coverages.parse(Arrays.copyOfRange(row, 1, row.length));
  }

  /**
   * Takes the findings of a node that started only after this shard had split from the restored
   * one, or after it had lost its seat.
   */
  public void serve(Services services) {
    services
        .shardCalls()
        .calls()
        .serve(
            LATE_FINDINGS,
            (found, answers) -> {
              if (serving.get() != null) {
                logForAnother(
                    services, found, 0, () -> answers.accept(Nothing.getDefaultInstance()));
              }
            });
    services
        .gathering()
        .serve(
            END_ROLE,
            () -> serving.get() != null,
            one -> {
              LastRole last = one.getLast().toBuilder().setInDoubt(true).build();
              Row row =
                  EndedRoles.row(one.getConversation(), last, services.ledger().appliedIndex());
              return services
                  .leadership()
                  .request(Stored.write(row))
                  .thenApply(_ -> Nothing.getDefaultInstance());
            });
  }

  /** Comes before the node starts. */
  public void set(Handout.Part part) {
    left.addAll(part.found());
    left.sort(Comparator.comparing(this::bid, ORDER.reversed()));
    spool = part.spool();
    logged = part.logged();
    settled = null;
  }

  /** Work that has begun ends only with {@code statusChanged}, which lets clients in. */
  public ReplicatedLog.Status limit(ReplicatedLog.Status status) {
    if (!status.serving() || (!working && isSettled())) {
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
        "taking in what old data has beyond the backup");
  }

  private boolean isSettled() {
    Services services = serving.get();
    if (services == null) {
      return false;
    }
    if (!services.equals(settled)
        && left.isEmpty()
        && !Restores.areWithdrawing(services.ledger())
        && !EndedRoles.areDue(services.ledger())
        && !services.ledger().erasures().areBeingRepeated()) {
      settled = services;
    }
    return services.equals(settled);
  }

  private void step() {
    Services services = serving.get();
    if (services == null) {
      bids = List.of();
      next.after(RETRY_NANOS);
    } else if (isSettled()) {
      working = false;
      logged.run();
      statusChanged.run();
    } else if (!left.isEmpty() && left.getFirst().getSalvageCount() > 0) {
      bidForSalvage(services);
    } else {
      var _ =
          AccountLog.change(services, change -> fill(change, services.ledger()))
              .thenCompose(
                  count ->
                      count == 0
                          ? passOn(services, left.getFirst(), taken)
                          : completedFuture(count))
              .whenComplete(
                  (count, failure) -> {
                    boolean advanced = failure == null && count >= 0;
                    taken += advanced ? count : 0;
                    if (advanced && taken == left.getFirst().getWithdrawalsCount()) {
                      left.removeFirst();
                      taken = 0;
                    }
                    next.after(advanced ? 0 : RETRY_NANOS);
                  });
    }
  }

  /** It goes on bidding beside the work, to show that this node is not silent. */
  private void bidForSalvage(Services services) {
    Findings found = left.getFirst();
    if (salvager != null && salvager.isDone()) {
      salvager = null;
      left.removeFirst();
      taken = 0;
      next.after(0);
      return;
    }
    taken = salvager == null ? 0 : salvager.progress();
    var _ =
        AccountLog.change(services, this::hasTurn)
            .whenComplete(
                (turn, failure) -> {
                  if (failure == null && turn && salvager == null) {
                    List<Extent> parts =
                        isAbandoned(found, services.ledger()) ? List.of() : found.getSalvageList();
                    salvager = new Salvager(loop, serving, spool, parts);
                  }
                  next.after(RETRY_NANOS);
                });
  }

  private static void logForAnother(Services services, Findings found, int taken, Runnable done) {
    var _ =
        AccountLog.change(
                services,
                change -> {
                  change.awaitNoOtherShard();
                  return add(found, taken, false, change, services.ledger());
                })
            .thenCompose(
                count -> count == 0 ? passOn(services, found, taken) : completedFuture(count))
            .thenAccept(
                count -> {
                  if (taken + count == found.getWithdrawalsCount()) {
                    done.run();
                  } else {
                    logForAnother(services, found, taken + count, done);
                  }
                });
  }

  /** Gives the next withdrawal, if any is left, to the shard that now has its conversation. */
  private static CompletableFuture<Integer> passOn(Services services, Findings found, int taken) {
    if (taken == found.getWithdrawalsCount()) {
      return completedFuture(0);
    }
    Withdrawal.Participant one = found.getWithdrawals(taken).getParticipant();
    return services.gathering().askHolder(one.getConversation(), END_ROLE, one).thenApply(_ -> 1);
  }

  /** Returns how many withdrawals the change deals with, or -1 if this is not the node's turn. */
  private int fill(AccountChange change, Ledger ledger) {
    return !hasTurn(change) || left.isEmpty()
        ? -1
        : add(left.getFirst(), taken, isAwaited(change), change, ledger);
  }

  private boolean hasTurn(AccountChange change) {
    // A restored shard takes the root's accounts only once these are all logged.
    change.awaitNoOtherShard();
    return !isAwaited(change) || takeTurn(change);
  }

  private static boolean isAwaited(AccountChange change) {
    return change.read(Keys.WITHDRAWING.of()) != null;
  }

  /** An epoch that the restore was to end has gone on, so the restore was given up. */
  private static boolean isAbandoned(Findings found, Ledger ledger) {
    return found.getEndedEpochsList().contains(Epochs.setup(ledger.store()));
  }

  /** Returns how many withdrawals, after those that are taken, the change deals with. */
  private static int add(
      Findings found, int taken, boolean awaited, AccountChange change, Ledger ledger) {
    List<Withdrawal> rest = found.getWithdrawalsList().subList(taken, found.getWithdrawalsCount());
    Coverage covered = Coverages.parse(change.read(Keys.COVERAGE.of()));
    if (isAbandoned(found, ledger)) {
      return rest.size();
    }
    if (Coverages.covers(covered, found.getCoverage())) {
      return second(rest, change, ledger);
    }
    // Once the domain has gone on, no old data is later than it.
    boolean proven =
        awaited
            && found.getLater()
            && Coverages.covers(found.getCoverage(), Coverages.asSeenFrom(found.getLog(), covered));
    int count = 0;
    for (int bytes = 0; count < Math.min(rest.size(), MOST_PER_ENTRY) && bytes < ENTRY_BYTES; ) {
      Withdrawal one = rest.get(count);
      if (one.hasParticipant() && !ledger.holds(one.getParticipant().getConversation())) {
        break;
      }
      count++;
      bytes += one.getSerializedSize();
      // A conversation that has left since the restore is erased on its peers' word.
      if (!one.hasRecord() || ledger.holdsRow(one.getRecord().getKey().toByteArray())) {
        Verdicts.add(one, proven, ledger.appliedIndex(), change);
      }
    }
    if (count == rest.size() && found.getWhole()) {
      Coverage both = Coverages.union(covered, found.getCoverage());
      change.write(Stored.put(Keys.COVERAGE.of(), both.toByteString()));
    }
    return count;
  }

  /**
   * Likewise, for data that is covered. It may still show that a copy which was read did not lag.
   */
  private static int second(List<Withdrawal> rest, AccountChange change, Ledger ledger) {
    int count = 0;
    for (int blocks = 0; count < rest.size() && blocks < MOST_PER_ENTRY; count++) {
      if (rest.get(count).hasBlock()) {
        blocks++;
        Verdicts.second(rest.get(count).getBlock(), ledger.appliedIndex(), change);
      }
    }
    return count;
  }

  /** Otherwise it bids, gives up on a silent node, or ends the wait, if any of those is due. */
  private boolean takeTurn(AccountChange change) {
    List<ByteString> now = new ArrayList<>();
    for (long node = 0; node < settings.nodeUrls().size(); node++) {
      byte[] row = change.read(Keys.WITHDRAWING.of(node));
      now.add(row == null ? UNHEARD : Stored.wrap(row));
    }
    if (!now.equals(bids)) {
      bids = now;
      bidsNanos = loop.nanos();
    }
    ByteString own = left.isEmpty() ? DONE : bid(left.getFirst());
    ByteString highest = Collections.max(now, ORDER);
    if (!now.get(settings.node()).equals(own)) {
      change.write(Stored.put(Keys.WITHDRAWING.of((long) settings.node()), own));
    } else if (highest.equals(DONE)) {
      change.write(Stored.delete(Keys.WITHDRAWING.of()));
      for (long node = 0; node < now.size(); node++) {
        change.write(Stored.delete(Keys.WITHDRAWING.of(node)));
      }
    } else if (highest.equals(own)) {
      return true;
    } else if (loop.nanos() - bidsNanos >= SILENT_NANOS) {
      change.write(Stored.put(Keys.WITHDRAWING.of((long) now.indexOf(highest)), DONE));
    }
    return false;
  }

  /**
   * Holds go first, and then salvage, the latest restore's before those whose histories it may have
   * given up. Then comes what is later than the backup, an earlier restore's before one that may
   * cover it. Of one epoch, the log that went furthest is first. The end shows that the node is
   * making progress.
   */
  private ByteString bid(Findings found) {
    boolean isSalvage = found.getSalvageCount() > 0;
    Coverage coverage = found.getCoverage();
    return ByteString.copyFrom(
        ByteBuffer.allocate(5 * Integer.BYTES + Long.BYTES)
            .putInt(found.getKeeps() ? 4 : isSalvage ? 3 : found.getLater() ? 2 : 1)
            .putInt(
                isSalvage
                    ? Coverages.epochs(coverage)
                    : Integer.MAX_VALUE - coverage.getEpochsCount())
            .putInt(found.getEnd().getTerm())
            .putLong(found.getEnd().getIndex())
            .putInt(settings.node())
            .putInt(taken)
            .flip());
  }
}
