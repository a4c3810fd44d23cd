package org.lattice.domain.program;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.platform.Store;

/**
 * Documents that a playback left in this node's store, so that the next need not start at version
 * 0. Each is its history hash, then its {@code Content}.
 */
final class Checkpoints {
  private static final int HASH_BYTES = 32;
  private static final int LEAST_GAP = 8192;

  /** About what a version takes in the history, so checkpoints at most double a conversation. */
  private static final int BYTES_PER_VERSION = 20;

  private Checkpoints() {}

  /** How many versions to leave between a checkpoint of this size and the next. */
  static long gapAfter(int contentBytes) {
    return Math.max(LEAST_GAP, contentBytes / BYTES_PER_VERSION);
  }

  static void put(Store store, Reads.Snapshot snapshot) {
    byte[] row = snapshot.hash().concat(snapshot.content()).toByteArray();
    store.write(new Store.Batch().put(key(snapshot.conversation(), snapshot.version()), row));
  }

  /** The last at or before a version, unless its history has since been cut. */
  static Optional<Reads.Snapshot> before(Ledger ledger, Book book, long version) {
    List<Reads.Snapshot> found = new ArrayList<>(1);
    ledger
        .store()
        .scan(
            key(book.id(), version),
            Keys.end(Keys.CHECKPOINT.of(book.id())),
            (key, value) -> {
              long at = Long.MAX_VALUE - Keys.number(key, key.length - Long.BYTES);
              ByteString row = Stored.wrap(value);
              found.add(
                  new Reads.Snapshot(
                      book.id(), at, row.substring(0, HASH_BYTES), row.substring(HASH_BYTES)));
              return false;
            });
    return found.stream()
        .filter(last -> ledger.histories().hashAt(book, last.version()).equals(last.hash()))
        .findFirst();
  }

  /** Newest first, since scans only go forward. */
  private static byte[] key(String conversation, long version) {
    return Keys.CHECKPOINT.of(conversation, Long.MAX_VALUE - version);
  }
}
