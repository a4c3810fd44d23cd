package org.lattice.domain.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.ledger.BlankingPass;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;

/**
 * The leader reads its shard's histories once, for files that are neither stored nor due. Release
 * 0.4.0 forgot those that nobody offered when it asked, and earlier ones noted none.
 */
final class Stocktaking {

  /** Before it begins, and between notes of how far it has come. */
  private static final long GAP_NANOS = 10 * SECOND;

  private final Loop loop;
  private final FileParts parts;
  private final Ledger ledger;
  private final FileStore files;
  private final BackgroundWork background;
  private final Runnable found;
  private String after = "";
  private String reading = "";
  private long version;
  private long notedNanos;

  Stocktaking(Loop loop, FileParts parts, FileStore files, Runnable found) {
    this.loop = loop;
    this.parts = parts;
    this.ledger = parts.ledger();
    this.files = files;
    this.found = found;
    this.background = new BackgroundWork(loop);
  }

  /** Whether the conversation's history may name files that are neither stored nor due. */
  static boolean isAhead(Ledger ledger, String conversation) {
    byte[] row = ledger.store().get(Keys.FILE_STOCKTAKING.of());
    return row == null || (row.length > 0 && new String(row, UTF_8).compareTo(conversation) < 0);
  }

  void start() {
    loop.schedule(GAP_NANOS, this::resume);
  }

  private void resume() {
    byte[] row = ledger.store().get(Keys.FILE_STOCKTAKING.of());
    if (row == null || row.length > 0) {
      after = row == null ? "" : new String(row, UTF_8);
      notedNanos = loop.nanos();
      carryOn();
    }
  }

  /** A history that cannot be read names no file that anybody could ask for. */
  private void carryOn() {
    background.add(this::step, this::endConversation);
  }

  private boolean step() {
    if (reading.isEmpty()) {
      List<String> next = ledger.cache().ids("", after, 1);
      if (next.isEmpty()) {
        noteProgress("");
        return false;
      }
      reading = next.getFirst();
      version = 0;
    }
    ConversationCopy copy = ledger.cache().glance(reading);
    if (version >= copy.version()) {
      return endConversation();
    }
    Segment segment = ledger.histories().after(copy, version);
    version = segment.end();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    if (segment.outline().mentions()) {
      FileRows.unnoted(ledger.store(), segment, BlankingPass.dropped(ledger.store(), reading))
          .forEach((digest, due) -> writes.add(makeDue(digest, due)));
    }
    if (!writes.isEmpty()) {
      var _ = writes.getLast().thenRunAsync(found, loop::execute).thenRun(this::carryOn);
    }
    return writes.isEmpty();
  }

  private CompletableFuture<?> makeDue(String digest, DueRow due) {
    byte[] key = Keys.FILE_DUE.of(reading, digest);
    return files.write(
        reading,
        List.of(Stored.put(key, due.toByteString())),
        List.of(Stored.delete(key), Stored.delete(Keys.FILE.of(reading, digest))));
  }

  private boolean endConversation() {
    after = reading;
    reading = "";
    if (loop.nanos() - notedNanos >= GAP_NANOS) {
      noteProgress(after);
    }
    return true;
  }

  private void noteProgress(String last) {
    notedNanos = loop.nanos();
    var row = Stored.put(Keys.FILE_STOCKTAKING.of(), ByteString.copyFromUtf8(last));
    parts.leadership().send(Stored.write(row));
  }
}
