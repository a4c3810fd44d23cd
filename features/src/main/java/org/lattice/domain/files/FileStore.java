package org.lattice.domain.files;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.schedule.Patience;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.setup.FileQuotas;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Store;
import org.lattice.platform.StoreFiles;
import org.lattice.platform.Worker;

/** One copy's way to its shard's files, which are rows like any other. */
final class FileStore {
  static final int CHUNK_BYTES = FileRows.CHUNK_BYTES;

  /** In place of a payer, for a file that has been counted already. */
  static final String PAID = "";

  /** What the smallest file counts for. */
  private static final int LEAST_COUNTED_BYTES = 4 << 10;

  private final Ledger ledger;
  private final Neighbours neighbours;
  private final Store store;
  private final StoreFiles disk;
  private final Worker aside;
  private final Patience patience;
  private final FileQuotas quotas;
  private final UseElsewhere elsewhere;
  private final Leadership leadership;
  private final PendingCalls calls;
  private final Queue<Write> writes = new ArrayDeque<>();

  private record Write(Command command, CompletableFuture<Boolean> result) {}

  FileStore(FileParts parts, Environment environment, FileQuotas quotas) {
    this.ledger = parts.ledger();
    this.neighbours = environment.neighbours();
    this.store = ledger.store();
    this.disk = environment.store().files();
    this.aside = parts.loop().guard(environment.aside());
    this.patience = new Patience(parts.loop());
    this.quotas = quotas;
    this.elsewhere = new UseElsewhere(parts);
    this.leadership = parts.leadership();
    this.calls = parts.calls();
  }

  void serve(BooleanSupplier serving) {
    elsewhere.serve(serving);
  }

  @Nullable FileRow find(FileId id) {
    return FileRows.find(store, id.conversation(), id.digest());
  }

  @Nullable DueRow due(FileId id) {
    return FileRows.due(store, id.conversation(), id.digest());
  }

  /** For a file that is not here: whether it can be noted that no history names it. */
  boolean isUnnamed(FileId id) {
    return ledger.format() >= FileRows.UPLOADERS_FORMAT && due(id) == null;
  }

  /** From the offset to the end of its chunk. */
  CompletableFuture<ByteString> read(String conversation, FileRow file, long offset) {
    if (offset >= file.getSize()) {
      return completedFuture(ByteString.EMPTY);
    }
    byte[] key = Keys.FILE_CHUNK.of(conversation, file.getUpload(), offset / CHUNK_BYTES);
    return aside(
        () -> Stored.wrap(requireNonNull(store.get(key))).substring((int) (offset % CHUNK_BYTES)));
  }

  /** Fails with {@link NoRoomException} unless an account or a peer may add such files. */
  CompletableFuture<Void> checkRoom(String payer, long... sizes) {
    return elsewhere
        .ask(payer, false)
        .thenCompose(_ -> aside(disk::room))
        .thenAccept(
            room -> {
              var _ = charge(payer, sizes);
              room.spareBytes().ifPresent(spare -> checkDisk(spare, LongStream.of(sizes).sum()));
              checkDisks(LongStream.of(sizes).sum());
            });
  }

  /** Every copy of the shard stores each file, and one that is away does when it returns. */
  void checkDisks(long bytes) {
    ShardMap.Shard shard = neighbours.map().holding(ledger.keys().from());
    Stream.concat(shard.nodes().stream(), Stream.ofNullable(shard.move()).map(move -> move.getTo()))
        .flatMap(node -> neighbours.roll().spareBytes(node).stream())
        .forEach(spareBytes -> checkDisk(spareBytes, bytes));
  }

  /** The log holds the bytes too, for a while. */
  private static void checkDisk(long spareBytes, long bytes) {
    if (spareBytes < 2 * bytes) {
      throw new NoRoomException("This server's disk is too full to take files.");
    }
  }

  /** What the payer's rows become with these files too. */
  List<Row> charge(String payer, long... sizes) {
    Row before = asStored(Keys.FILE_USE.of(payer));
    if (payer.equals(PAID) || sizes.length == 0) {
      return List.of(before);
    }
    long used = elsewhere.here(payer);
    long after = used + counted(sizes);
    long quota = quota(payer);
    if (after + elsewhere.of(payer) > quota) {
      throw new NoRoomException(
          "This server has a quota of %d MiB for files from %s, and %d MiB are used."
              .formatted(quota >> 20, payer, (used + elsewhere.of(payer)) >> 20));
    }
    Row count = before.toBuilder().setValue(Stored.wrap(Longs.toByteArray(after))).build();
    return Stream.concat(Stream.of(count), elsewhere.adding(payer, after - used)).toList();
  }

  static long counted(long... sizes) {
    return LongStream.of(sizes).map(size -> Math.max(size, LEAST_COUNTED_BYTES)).sum();
  }

  boolean sharesQuota(String payer) {
    return elsewhere.isShared(payer);
  }

  /** Whether the quota has room for all that is stored and claimed, in every shard. */
  CompletableFuture<Boolean> claimsFit(String payer) {
    return elsewhere
        .ask(payer, true)
        .thenApply(
            taken -> taken + elsewhere.here(payer) + Charge.claimed(store, payer) <= quota(payer));
  }

  private long quota(String payer) {
    return Names.isAddress(payer) ? quotas.accountBytes() : quotas.peerBytes();
  }

  boolean isStored(Row row) {
    return asStored(row.getKey().toByteArray()).equals(row);
  }

  Row asStored(byte[] key) {
    byte[] value = store.get(key);
    return value == null ? Stored.delete(key) : Stored.put(key, Stored.wrap(value));
  }

  /**
   * Logs rows if the expected ones are still so, which must make a repeat harmless. Writes go one
   * at a time, so that however many files arrive, a round of keystrokes carries little of them.
   */
  CompletableFuture<Boolean> write(String conversation, List<Row> rows, List<Row> expected) {
    if (ledger.holds(conversation)
        && ledger.conversation(conversation).isDropped()
        && rows.stream().anyMatch(Row::hasValue)) {
      return failedFuture(new UnavailableException("the conversation has been erased"));
    }
    Command command =
        Stored.write(rows).toBuilder()
            .setConversation(conversation)
            .addAllExpected(expected)
            .build();
    Write write = new Write(command, calls.start());
    writes.add(write);
    if (writes.size() == 1) {
      sendFirst();
    }
    return write.result();
  }

  private void sendFirst() {
    Write first = writes.peek();
    if (first == null) {
      return;
    }
    var _ =
        leadership
            .insist(first.command())
            .whenComplete(
                (current, failure) -> {
                  if (first.result().isDone()) {
                    return;
                  }
                  writes.remove();
                  sendFirst();
                  if (failure == null) {
                    first.result().complete(current);
                  } else {
                    first.result().completeExceptionally(failure);
                  }
                });
  }

  /** The work may be done twice, and at the same time. */
  private <T> CompletableFuture<T> aside(Supplier<T> work) {
    CompletableFuture<T> result = calls.start();
    AtomicReference<Supplier<T>> outcome = new AtomicReference<>(work);
    Runnable ended =
        patience.await(
            () -> {
              var _ = result.completeAsync(outcome.get(), Runnable::run);
            });
    aside.submit(
        () -> outcome.set(Suppliers.ofInstance(work.get())),
        ended,
        failure -> {
          result.completeExceptionally(failure);
          ended.run();
        });
    return result;
  }
}
