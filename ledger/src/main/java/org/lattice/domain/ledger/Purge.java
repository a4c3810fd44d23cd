package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.ErasedMessages;
import org.lattice.domain.proto.RecordsProto.BlankingJob;
import org.lattice.domain.proto.RecordsProto.ErasureRow;
import org.lattice.domain.proto.RecordsProto.ErasureStage;
import org.lattice.platform.Store;

/**
 * Finds the rows that dropped conversations and files have left in one node's store. Nothing reads
 * them, and each node has other blocks, so they are not deleted through the log. For any one thread
 * at a time.
 */
public final class Purge {
  private static final int BYTES_PER_STEP = 1 << 20;
  private static final int BYTES_PER_ROW = 2 << 10;

  /** What release 0.6.0 could bring back of a scrubbed conversation, from a chain of backups. */
  private static final List<Keys> FROM_BACKUPS =
      List.of(Keys.BLOCK, Keys.DOCUMENT, Keys.CHECKPOINT);

  private final Store store;
  private final long scrubbed;
  private final Set<String> dropped = new LinkedHashSet<>();

  /** The ranges of keys that are still to be read. */
  private final Deque<Range> ranges = new ArrayDeque<>();

  /** By conversation, what is being made blank. */
  private final Map<String, ErasedMessages> blanked = new HashMap<>();

  /** The {@link HashedRows} of those, which the last step has found. */
  private final List<byte[]> hashed = new ArrayList<>();

  private record Range(ByteString from, ByteString to) {}

  /** It only glances at conversations that were dropped before a scrub which has finished. */
  public Purge(Store store, long finishedScrub) {
    this.store = store;
    this.scrubbed = finishedScrub;
    ranges.add(whole(Keys.ERASURE.of()));
    ranges.add(whole(Keys.BLANKING_JOB.of()));
    ranges.add(whole(Keys.OWED_JOB.of()));
    tables(Owner.CONVERSATION_AFTER_NAME).forEach(table -> ranges.add(whole(table.of())));
  }

  public boolean isDone() {
    return ranges.isEmpty();
  }

  /** Blocks. Adds some deletions to the batch. */
  public void step(Store.Batch deletions) {
    long[] bytes = {0};
    while (!ranges.isEmpty() && bytes[0] < BYTES_PER_STEP) {
      Range range = ranges.remove();
      bytes[0] += BYTES_PER_ROW;
      store.scanSizes(
          range.from().toByteArray(),
          range.to().toByteArray(),
          (key, size) -> {
            visit(key, deletions);
            bytes[0] += BYTES_PER_ROW + (long) size;
            if (bytes[0] >= BYTES_PER_STEP) {
              ranges.addFirst(new Range(Stored.wrap(Keys.next(key)), range.to()));
            }
            return bytes[0] < BYTES_PER_STEP;
          });
    }
  }

  /** On the loop, after each step. The log may have written these rows since. */
  public void stripHashes(Store.Batch batch) {
    for (byte[] key : hashed) {
      HashedRows.strip(store, key, requireNonNull(blanked.get(secondName(key))), batch);
    }
    hashed.clear();
  }

  private static String secondName(byte[] key) {
    return Keys.name(key, Keys.afterName(key, 1));
  }

  private void addJob(String id, byte @Nullable [] row) {
    BlankingJob job = Stored.parse(BlankingJob.parser(), requireNonNullElse(row, Keys.NOTHING));
    blanked.put(id, BlankingPass.erasedBy(job.getBlanking()));
    for (long upload : job.getUploadsList()) {
      ranges.add(
          new Range(
              Stored.wrap(Keys.FILE_CHUNK.of(id, upload)),
              Stored.wrap(Keys.FILE_CHUNK.of(id, upload, Long.MAX_VALUE))));
    }
  }

  private void visit(byte[] key, Store.Batch deletions) {
    String first = Keys.name(key, 1);
    if (key[0] == Keys.BLANKING_JOB.of()[0] || key[0] == Keys.OWED_JOB.of()[0]) {
      addJob(first, OwnScrubs.job(store, first));
    } else if (key[0] == Keys.ERASURE.of()[0]) {
      ErasureRow row = Stored.parse(ErasureRow.parser(), requireNonNull(store.get(key)));
      if (row.getScrub() > scrubbed) {
        dropped.add(first);
        tables(Owner.CONVERSATION).forEach(table -> ranges.add(whole(table.of(first))));
      } else if (row.getStage() == ErasureStage.DROPPED) {
        FROM_BACKUPS.forEach(table -> ranges.add(whole(table.of(first))));
      }
    } else if (Keys.ownerOf(key[0]) == Owner.CONVERSATION || dropped.contains(secondName(key))) {
      deletions.delete(key);
    } else if (blanked.containsKey(secondName(key))) {
      hashed.add(key);
    }
  }

  /** The copy's own row is at version 0. */
  private static Stream<Keys> tables(Owner owner) {
    return Stream.of(Keys.values())
        .filter(table -> table != Keys.CONVERSATION && Keys.ownerOf(table.of()[0]) == owner)
        .filter(table -> table.holds() != Keys.Holds.NOTHING_WRITTEN || table == Keys.FILE_ENDED);
  }

  private static Range whole(byte[] prefix) {
    return new Range(Stored.wrap(prefix), Stored.wrap(Keys.end(prefix)));
  }
}
