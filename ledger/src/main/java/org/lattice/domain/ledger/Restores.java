package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;
import org.lattice.replication.log.Position;

/**
 * Which versions may have had a second meaning. A restore, an override or a cut can lose entries
 * that were shown, and later entries then get their numbers. What comes back from another domain is
 * no surer, since that domain may have been restored too, or hold what an earlier restore began.
 */
public final class Restores {
  /** From this one on, a restore takes old data's histories, and mends an erasure that it cuts. */
  public static final int WHOLE_FORMAT = 7;

  private static final long LOOK_NANOS = 20 * MILLI;
  private static final long NEVER = Long.MAX_VALUE;
  private static final ByteString KEY = Stored.wrap(Keys.RESTORED.of());

  private final Store store;

  /** Log entries after this index may renumber versions. */
  private long sinceIndex = NEVER;

  Restores(Store store) {
    this.store = store;
  }

  /** Whether the domain was restored between these two entries of its log. */
  public static boolean lieBetween(long earlierIndex, long index) {
    return before(earlierIndex) < before(index);
  }

  /** How many a log had been through at that entry. */
  public static long before(long index) {
    return index / Position.RESTORE_GAP;
  }

  /** Whether some restored node may yet log more access that had ended since the backup. */
  public static boolean areWithdrawing(Ledger ledger) {
    return ledger.store().get(Keys.WITHDRAWING.of()) != null;
  }

  /** Runs a task once that is over, so that old data is heard before any other domain. */
  public static void afterWithdrawing(LeaderTerm term, Runnable task) {
    if (areWithdrawing(term.ledger())) {
      term.loop().schedule(LOOK_NANOS, () -> afterWithdrawing(term, task));
    } else {
      task.run();
    }
  }

  /**
   * Whether the hosted versions after this one came from the end of an old log, which may not have
   * been committed.
   */
  public static boolean areUnsure(Ledger ledger, String conversation, long version) {
    byte[] row = ledger.store().get(Keys.UNSURE.of(conversation));
    return row != null && version >= Longs.fromByteArray(row);
  }

  void open() {
    byte[] row = store.get(Keys.RESTORED.of());
    sinceIndex = row == null ? NEVER : index(row);
  }

  /** Whether the domain has ever been restored or overridden. */
  public boolean any() {
    return sinceIndex != NEVER;
  }

  /** Says that the copies had all of a host's history at that entry of the log, in that era. */
  public static Row caughtUp(String host, long index, int era) {
    byte[] row = Bytes.concat(Longs.toByteArray(index), Ints.toByteArray(era));
    return Stored.put(Keys.RESTORED.of(host), Stored.wrap(row));
  }

  /** Says what that host's clock showed then. */
  public static Row caughtUpAt(String host, long index, long hostMillis) {
    byte[] row = Bytes.concat(Longs.toByteArray(index), Longs.toByteArray(hostMillis));
    return Stored.put(clockKey(host), Stored.wrap(row));
  }

  /** Empty unless that has been said since the last restore before this entry. */
  public OptionalLong caughtUpMillis(String host, long index) {
    byte[] row = store.get(clockKey(host));
    return row == null || lieBetween(index(row), index)
        ? OptionalLong.empty()
        : OptionalLong.of(Keys.number(row, Long.BYTES));
  }

  /**
   * Whether a catch-up has been noted in this era, and since the last restore before this entry.
   */
  public boolean hasCaughtUp(String host, long index, int era) {
    byte[] row = store.get(Keys.RESTORED.of(host));
    return row != null
        && !lieBetween(index(row), index)
        && Stored.wrap(row).endsWith(Stored.wrap(Ints.toByteArray(era)));
  }

  /** The same, but going by when it was said, and not by whether it has been by now. */
  public boolean hadCaughtUp(String host, long index) {
    byte[] row = store.get(Keys.RESTORED.of(host));
    return row != null && index(row) < index && !lieBetween(index(row), index);
  }

  /** The first version whose number may have been another entry's. It may be yet to come. */
  public long firstAmbiguous(ConversationCopy copy) {
    if (copy.reorderedFrom != 0) {
      return copy.reorderedFrom;
    }
    return any() ? copy.version + 1 : Long.MAX_VALUE;
  }

  /** For a leader, before it logs anything else. An override leaves no other trace in the store. */
  public void noteOverride(int era, long appliedIndex, Rounds rounds) {
    if (era > 0 && !any()) {
      rounds.add(
          Stored.write(
              Stored.put(Keys.RESTORED.of(), Stored.wrap(Longs.toByteArray(appliedIndex)))));
    }
  }

  void written(Row row) {
    if (row.getKey().equals(KEY)) {
      sinceIndex = index(row.getValue().toByteArray());
    }
  }

  /** The copy is about to grow, by the log entry that last touched it. */
  void extending(ConversationCopy copy) {
    if (copy.reorderedFrom == 0 && copy.lastDirtyIndex > sinceIndex) {
      copy.reorderedFrom = copy.version + 1;
    }
  }

  /** The copy has just been cut. */
  void cut(ConversationCopy copy) {
    copy.reorderedFrom = Math.min(firstAmbiguous(copy), copy.version + 1);
  }

  private static byte[] clockKey(String host) {
    return Keys.RESTORED.of(host, "clock");
  }

  private static long index(byte[] row) {
    return row.length == 0 ? 0 : Longs.fromByteArray(row);
  }
}
