package org.lattice.domain.restore;

import com.google.common.collect.Maps;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.WithdrawalsProto.Coverage;
import org.lattice.domain.proto.WithdrawalsProto.Reach;

/**
 * A state covers its own epoch's log as far as it has applied it, and all the old data that the
 * restores before it have acted on. If it grants access that ended there, it was granted again.
 */
final class Coverages {
  private static final int EPOCH_BITS = 53;

  private Coverages() {}

  /** Names one shard's log in one epoch. The root's is named by the epoch alone. */
  static long key(long epoch, int shard) {
    return epoch + ((long) shard << EPOCH_BITS);
  }

  static long epochOf(long key) {
    return key % (1L << EPOCH_BITS);
  }

  /**
   * What data of this log must cover to be later. Its epoch's other logs have other conversations.
   */
  static Coverage asSeenFrom(long key, Coverage coverage) {
    LongPredicate beside = other -> other != key && (other - key) % (1L << EPOCH_BITS) == 0;
    return Coverage.newBuilder()
        .putAllEpochs(Maps.filterKeys(coverage.getEpochsMap(), other -> !beside.test(other)))
        .build();
  }

  static int epochs(Coverage coverage) {
    return (int)
        coverage.getEpochsMap().keySet().stream().map(Coverages::epochOf).distinct().count();
  }

  static Coverage parse(byte @Nullable [] row) {
    return row == null ? Coverage.getDefaultInstance() : Stored.parse(Coverage.parser(), row);
  }

  static Coverage of(long epoch, Reach reach) {
    return Coverage.newBuilder().putEpochs(epoch, reach).build();
  }

  /** A longer log of an earlier term may lack what was committed. */
  static boolean covers(Coverage one, Coverage other) {
    return union(one, other).equals(one);
  }

  static Coverage union(Coverage one, Coverage other) {
    Coverage.Builder both = one.toBuilder();
    other
        .getEpochsMap()
        .forEach(
            (epoch, reach) -> {
              Reach known = both.getEpochsOrDefault(epoch, reach);
              both.putEpochs(
                  epoch,
                  Reach.newBuilder()
                      .setIndex(Math.max(known.getIndex(), reach.getIndex()))
                      .setTerm(Math.max(known.getTerm(), reach.getTerm()))
                      .build());
            });
    return both.build();
  }
}
