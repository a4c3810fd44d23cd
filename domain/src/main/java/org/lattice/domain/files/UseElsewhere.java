package org.lattice.domain.files;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.lattice.domain.call.Method;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.FilesProto.FileUse;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.LruMap;

/**
 * What an account or a peer has stored in the other shards. Both halves of a split keep the whole
 * count, so each shard also notes what it has added itself, and only that is summed.
 */
final class UseElsewhere {
  private static final Method<FileUse, FileUse> ADDED =
      new Method<>(Kind.FILE_USE, FileUse.parser(), FileUse.parser());
  private static final int FIRST_FORMAT = 5;
  private static final int MOST_PAYERS = 1024;

  /** After so long a shard's last answer counts, so that no other stops with it. */
  private static final long PATIENCE_NANOS = SECOND;

  private final FileParts parts;
  private final Ledger ledger;

  /** By payer and shard, the bytes that this shard's own count lacks. */
  private final Map<String, Map<Integer, Long>> heard = new LruMap<>(MOST_PAYERS);

  UseElsewhere(FileParts parts) {
    this.parts = parts;
    this.ledger = parts.ledger();
  }

  void serve(BooleanSupplier serving) {
    parts
        .gathering()
        .serve(
            ADDED,
            serving,
            use ->
                use.getLatest() ? parts.calls().read(() -> told(use)) : completedFuture(told(use)));
  }

  private FileUse told(FileUse question) {
    String payer = question.getPayer();
    return question.toBuilder()
        .setBytes(addedBy(ledger.shard(), payer))
        .setClaimed(Charge.claimed(ledger.store(), payer))
        .build();
  }

  /** As of the last {@link #ask}. */
  long of(String payer) {
    return heard.getOrDefault(payer, Map.of()).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Whether other shards count against the same quota. */
  boolean isShared(String payer) {
    return !parts.gathering().isAlone()
        && ledger.format() >= FIRST_FORMAT
        && !payer.equals(FileStore.PAID);
  }

  /**
   * Gives what they have stored and claimed together, as of their {@code latest} commits or not.
   */
  CompletableFuture<Long> ask(String payer, boolean latest) {
    if (!isShared(payer)) {
      return completedFuture(0L);
    }
    Map<Integer, Long> taken = new HashMap<>(heard.getOrDefault(payer, Map.of()));
    FileUse question = FileUse.newBuilder().setPayer(payer).setLatest(latest).build();
    CompletableFuture<Void> done = parts.calls().start();
    parts.loop().schedule(PATIENCE_NANOS, () -> done.complete(null));
    var answers =
        parts.gathering().shards().stream()
            .filter(shard -> shard.number() != ledger.shard())
            .map(shard -> ask(shard, question).thenAccept(sum -> taken.put(shard.number(), sum)))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> done.complete(null));
    return done.thenApply(_ -> taken.values().stream().mapToLong(Long::longValue).sum());
  }

  private CompletableFuture<Long> ask(ShardMap.Shard shard, FileUse question) {
    String payer = question.getPayer();
    return parts
        .gathering()
        .ask(shard, ADDED, question)
        .thenApply(
            use -> {
              long unknown = Math.max(0, use.getBytes() - addedBy(shard.number(), payer));
              heard.computeIfAbsent(payer, _ -> new HashMap<>()).put(shard.number(), unknown);
              return unknown + use.getClaimed();
            });
  }

  /** To be logged with each rise of this shard's count. */
  Stream<Row> adding(String payer, long bytes) {
    long sum = addedBy(ledger.shard(), payer) + bytes;
    return bytes == 0 || ledger.format() < FIRST_FORMAT
        ? Stream.empty()
        : Stream.of(Stored.put(key(ledger.shard(), payer), Stored.wrap(Longs.toByteArray(sum))));
  }

  private long addedBy(int shard, String payer) {
    byte[] row = ledger.store().get(key(shard, payer));
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  private static byte[] key(long shard, String payer) {
    return Keys.FILE_USE.of(payer, shard);
  }
}
