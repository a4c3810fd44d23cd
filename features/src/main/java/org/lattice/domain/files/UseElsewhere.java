package org.lattice.domain.files;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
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
 * count, so each shard also notes what it has added itself, and only that is summed. Of the counts
 * from before format 5 the largest is taken, since nothing shows how much they have in common.
 */
final class UseElsewhere {
  private static final Method<FileUse, FileUse> ADDED =
      new Method<>(Kind.FILE_USE, FileUse.parser(), FileUse.parser());
  private static final int MOST_PAYERS = 1024;

  /** After so long a shard's last answer counts, so that no other stops with it. */
  private static final long PATIENCE_NANOS = SECOND;

  private final FileParts parts;
  private final Ledger ledger;

  /** By payer and shard. */
  private final Map<String, Map<Integer, Excess>> heard = new LruMap<>(MOST_PAYERS);

  /** The bytes of another shard's count that this one's lacks. */
  private record Excess(long added, long earlier) {
    static long total(Collection<Excess> all) {
      return all.stream().mapToLong(Excess::added).sum()
          + all.stream().mapToLong(Excess::earlier).max().orElse(0);
    }
  }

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
        .setEarlier(earlier(payer))
        .setClaimed(Charge.claimed(ledger.store(), payer))
        .build();
  }

  /** As of the last {@link #ask}. */
  long of(String payer) {
    return Excess.total(heard.getOrDefault(payer, Map.of()).values());
  }

  /** Whether other shards count against the same quota. */
  boolean isShared(String payer) {
    return !parts.gathering().isAlone() && !payer.equals(FileStore.PAID);
  }

  /**
   * Gives what they have stored and claimed together, as of their {@code latest} commits or not.
   */
  CompletableFuture<Long> ask(String payer, boolean latest) {
    if (!isShared(payer)) {
      return completedFuture(0L);
    }
    Map<Integer, Excess> taken = new HashMap<>(heard.getOrDefault(payer, Map.of()));
    FileUse question = FileUse.newBuilder().setPayer(payer).setLatest(latest).build();
    CompletableFuture<Void> done = parts.calls().start();
    parts.loop().schedule(PATIENCE_NANOS, () -> done.complete(null));
    var answers =
        parts.gathering().shards().stream()
            .filter(shard -> shard.number() != ledger.shard())
            .map(shard -> ask(shard, question).thenAccept(sum -> taken.put(shard.number(), sum)))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> done.complete(null));
    return done.thenApply(_ -> Excess.total(taken.values()));
  }

  private CompletableFuture<Excess> ask(ShardMap.Shard shard, FileUse question) {
    String payer = question.getPayer();
    return parts
        .gathering()
        .ask(shard, ADDED, question)
        .thenApply(
            use -> {
              long added = Math.max(0, use.getBytes() - addedBy(shard.number(), payer));
              long earlier = Math.max(0, use.getEarlier() - earlier(payer));
              heard
                  .computeIfAbsent(payer, _ -> new HashMap<>())
                  .put(shard.number(), new Excess(added, earlier));
              return new Excess(added + use.getClaimed(), earlier);
            });
  }

  /** To be logged with each rise of this shard's count. */
  Stream<Row> adding(String payer, long bytes) {
    long sum = addedBy(ledger.shard(), payer) + bytes;
    return bytes == 0
        ? Stream.empty()
        : Stream.of(Stored.put(key(ledger.shard(), payer), Stored.wrap(Longs.toByteArray(sum))));
  }

  /** This shard's own count. */
  long here(String payer) {
    return count(Keys.FILE_USE.of(payer));
  }

  /** The part of that which no shard has noted as its own. */
  private long earlier(String payer) {
    List<Long> added = new ArrayList<>();
    byte[] whole = Keys.FILE_USE.of(payer);
    ledger
        .store()
        .scan(Keys.next(whole), Keys.end(whole), (_, row) -> added.add(Longs.fromByteArray(row)));
    return here(payer) - added.stream().mapToLong(Long::longValue).sum();
  }

  private long addedBy(int shard, String payer) {
    return count(key(shard, payer));
  }

  private long count(byte[] key) {
    byte[] row = ledger.store().get(key);
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  private static byte[] key(long shard, String payer) {
    return Keys.FILE_USE.of(payer, shard);
  }
}
