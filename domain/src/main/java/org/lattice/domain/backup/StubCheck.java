package org.lattice.domain.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.Store;

/** Finds out whether {@link Stubs} would fill them all, with no store and eight bytes for each. */
final class StubCheck {
  private final String domain;
  private final LongStream.Builder seen = LongStream.builder();
  private final Supplier<long[]> stubs =
      Suppliers.memoize(() -> seen.build().sorted().distinct().toArray());
  private final BitSet filled = new BitSet();

  StubCheck(String domain) {
    this.domain = domain;
  }

  /** Takes rows of the last backup, all of which come first. */
  void last(Store.Batch rows, KeyRange held) {
    forEach(rows, held, true, seen);
  }

  void earlier(Store.Batch rows, KeyRange held) {
    forEach(
        rows,
        held,
        false,
        mark -> {
          int place = Arrays.binarySearch(stubs.get(), mark);
          if (place >= 0) {
            filled.set(place);
          }
        });
  }

  boolean areAllFilled() {
    return filled.cardinality() == stubs.get().length;
  }

  private void forEach(Store.Batch rows, KeyRange held, boolean stub, LongConsumer marks) {
    for (int i = 0; i < rows.size(); i++) {
      byte[] key = rows.key(i);
      if (key[0] == Changes.ROW && held.contains(ShardKey.of(Keys.name(key, 1), domain))) {
        ConversationRow row = Changes.parse(requireNonNull(rows.value(i)));
        if (Changes.isStub(row) == stub) {
          var mark = Hashing.sha256().newHasher().putBytes(key);
          marks.accept(mark.putBytes(row.getHash().asReadOnlyByteBuffer()).hash().asLong());
        }
      }
    }
  }
}
