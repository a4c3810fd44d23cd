package org.lattice.domain.files;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;

/**
 * Logs files together with the rise of their payer's count. In a split domain it first logs a
 * <i>claim</i>, and then reads every shard's, so of any two charges at least one sees the other.
 * The files are logged only while the claim stands, so anyone may delete one.
 */
final class Charge {
  private static final long PATIENCE_NANOS = 10 * SECOND;
  private static final long FIRST_PAUSE_NANOS = 50 * MILLI;

  private final Loop loop;
  private final FileStore files;
  private final String conversation;
  private final String payer;
  private final long[] sizes;
  private final long startNanos;
  private int clashes;

  Charge(Loop loop, FileStore files, String conversation, String payer, long... sizes) {
    this.loop = loop;
    this.files = files;
    this.conversation = conversation;
    this.payer = payer;
    this.sizes = sizes;
    this.startNanos = loop.nanos();
  }

  static long claimed(Store store, String payer) {
    List<Long> claims = new ArrayList<>();
    byte[] prefix = Keys.FILE_CLAIM.of(payer);
    store.scan(prefix, Keys.end(prefix), (_, bytes) -> claims.add(Longs.fromByteArray(bytes)));
    return claims.stream().mapToLong(Long::longValue).sum();
  }

  static void withdraw(FileStore files, byte[] claim) {
    String conversation = Keys.name(claim, Keys.FILE_CLAIM.of(Keys.name(claim, 1)).length);
    var _ = files.write(conversation, List.of(Stored.delete(claim)), List.of());
  }

  /** As {@link FileStore#write}, or fails with {@link NoRoomException}. */
  CompletableFuture<Boolean> write(List<Row> rows, List<Row> expected) {
    if (sizes.length == 0 || !files.sharesQuota(payer)) {
      return count(rows, expected);
    }
    if (!expected.stream().allMatch(files::isStored)) {
      return completedFuture(false);
    }
    var _ = files.charge(payer, sizes);
    byte[] key = Keys.FILE_CLAIM.of(payer, conversation, loop.random().nextLong());
    List<Row> claim =
        List.of(Stored.put(key, Stored.wrap(Longs.toByteArray(FileStore.counted(sizes)))));
    return files
        .write(conversation, claim, List.of())
        .thenCompose(_ -> files.claimsFit(payer))
        .thenCompose(
            fit -> {
              if (fit) {
                return count(join(rows, List.of(Stored.delete(key))), join(expected, claim));
              }
              withdraw(files, key);
              return pause().thenCompose(_ -> write(rows, expected));
            })
        .whenComplete(
            (written, failure) -> {
              if (failure != null || !written) {
                withdraw(files, key);
              }
            });
  }

  private CompletableFuture<Boolean> count(List<Row> rows, List<Row> expected) {
    List<Row> counted = List.of(files.asStored(Keys.FILE_USE.of(payer)));
    return files
        .write(conversation, join(rows, files.charge(payer, sizes)), join(expected, counted))
        .thenCompose(
            written ->
                !written && expected.stream().allMatch(files::isStored)
                    ? count(rows, expected)
                    : completedFuture(written));
  }

  /** Claims that do not fit together may all be withdrawn, so each comes again at another time. */
  private CompletableFuture<Void> pause() {
    if (loop.nanos() - startNanos > PATIENCE_NANOS) {
      throw new UnavailableException("other files may be using the rest of the quota; try again");
    }
    CompletableFuture<Void> over = new CompletableFuture<>();
    long longest = Nanos.backoff(FIRST_PAUSE_NANOS, clashes++, SECOND);
    loop.schedule(loop.random().nextLong(longest), () -> over.complete(null));
    return over;
  }

  private static List<Row> join(List<Row> some, List<Row> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }
}
