package org.lattice.domain.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Entry;
import org.lattice.domain.account.Doubts;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.files.FileId;
import org.lattice.domain.ledger.Appends;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.WithdrawalsProto.Extent;
import org.lattice.domain.proto.WithdrawalsProto.Salvage;
import org.lattice.domain.service.Services;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;

/**
 * Logs what a {@link SalvageSearch} spooled. Versions that continue a history are appended to it,
 * as a follower's would be, so all that they did returns as itself: text, roles, controls, raises
 * and erasures. Any step may be repeated, also with another node's copy of the same data.
 */
final class Salvager {
  private static final long RETRY_NANOS = 50 * MILLI;

  private final Supplier<@Nullable Services> serving;
  private final Alarm next;
  private final Spool spool;
  private final Iterator<Extent> parts;
  private Salvage part = Salvage.getDefaultInstance();

  /** The conversations of which the rest does not continue what the domain holds. */
  private final Set<String> misfits = new HashSet<>();

  /** Doubts that are yet to be logged. */
  private final List<Row> doubts = new ArrayList<>();

  /** The appends that the log has last applied. If the same are due again, they do not replay. */
  private List<Command> applied = List.of();

  private int progress;
  private boolean done;

  /** It begins at once. {@code serving} gives null while the log cannot be used. */
  Salvager(Loop loop, Supplier<@Nullable Services> serving, Spool spool, List<Extent> parts) {
    this.serving = serving;
    this.spool = spool;
    this.parts = parts.iterator();
    this.next = new Alarm(loop, this::goOn);
    next.after(0);
  }

  boolean isDone() {
    return done;
  }

  /** Rises as long as the work goes on. */
  int progress() {
    return progress;
  }

  private void goOn() {
    Services services = serving.get();
    if (services == null) {
      next.after(RETRY_NANOS);
      return;
    }
    var _ =
        step(services)
            .whenComplete(
                (more, failure) -> {
                  done = failure == null && !more;
                  if (!done) {
                    next.after(failure == null ? 0 : RETRY_NANOS);
                  }
                });
  }

  /** Completes with whether more remains. After a failure, the next call does the same again. */
  private CompletableFuture<Boolean> step(Services services) {
    CompletableFuture<?> step;
    if (!doubts.isEmpty()) {
      step = services.leadership().request(Stored.write(doubts)).thenRun(doubts::clear);
    } else if (part.getRowsCount() > 0) {
      step = logRows(services);
    } else if (part.getBlocksCount() > 0) {
      step = logBlocks(services);
    } else if (part.getFilesCount() > 0) {
      step = logFile(services, part.getFiles(0));
    } else if (parts.hasNext()) {
      part = Stored.parse(Salvage.parser(), spool.read(parts.next()).toByteArray());
      step = completedFuture(null);
    } else {
      return completedFuture(false);
    }
    return step.thenRun(() -> progress++).thenApply(_ -> true);
  }

  private CompletableFuture<?> logRows(Services services) {
    Ledger ledger = services.ledger();
    List<Row> lacking = new ArrayList<>(part.getRowsList());
    lacking.removeIf(
        row -> {
          byte[] key = row.getKey().toByteArray();
          return !ledger.holdsRow(key) || ledger.store().get(key) != null;
        });
    return write(services, lacking).thenRun(() -> part = part.toBuilder().clearRows().build());
  }

  private CompletableFuture<?> logBlocks(Services services) {
    List<Command> due = due(services.ledger());
    if (due.equals(applied)) {
      due.stream().filter(Command::hasAppend).forEach(one -> misfit(one.getConversation(), true));
      due = List.of();
    }
    applied = List.of();
    if (due.isEmpty()) {
      part = part.toBuilder().clearBlocks().build();
      return completedFuture(null);
    }
    List<Command> sent = due;
    List<CompletableFuture<Boolean>> outcomes =
        sent.stream().map(services.leadership()::attempt).toList();
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> applied = outcomes.stream().allMatch(CompletableFuture::join) ? sent : List.of());
  }

  private List<Command> due(Ledger ledger) {
    List<Command> due = new ArrayList<>();
    Map<String, Long> ends = new HashMap<>();
    for (Salvage.Block block : part.getBlocksList()) {
      String id = block.getConversation();
      if (misfits.contains(id) || !ledger.holds(id)) {
        continue;
      }
      ConversationCopy copy = ledger.conversation(id);
      long sure = block.getSureThrough();
      // The last sure block speaks for those before it.
      if (copy.isErased() || (block.getEnd() < sure && sure <= copy.version())) {
        continue;
      }
      Segment segment = Stored.segment(block.getSegment());
      if (!ends.containsKey(id) && !fits(ledger, copy, segment)) {
        misfit(id, segment.after() < sure);
      } else if (segment.end() > copy.version()) {
        if (copy.hosted() && segment.end() > sure && ends.getOrDefault(id, 0L) <= sure) {
          due.add(Stored.write(unsure(ledger, id, Math.max(sure, copy.version()))));
        }
        ends.put(id, segment.end());
        due.add(Appends.command(ledger.domain(), segment, copy.hosted(), 0));
      }
    }
    return due;
  }

  /** An earlier part, or another node, may have given the first of them. */
  private static Row unsure(Ledger ledger, String id, long after) {
    byte[] key = Keys.UNSURE.of(id);
    byte[] known = ledger.store().get(key);
    return Stored.put(key, Stored.wrap(known != null ? known : Longs.toByteArray(after)));
  }

  private static boolean fits(Ledger ledger, ConversationCopy copy, Segment segment) {
    long last = Math.min(copy.version(), segment.end());
    if (segment.after() > last) {
      return false;
    }
    ByteString own = ledger.histories().hashAt(copy, last);
    if (own.equals(segment.hashAt(last))) {
      return true;
    }
    // A stand-in agrees with any hash, but an entry keeps its writer and time when it is blank.
    return Blanks.agree(own, segment.hashAt(last))
        && (last == segment.after()
            || isSame(
                entryAt(ledger.histories().after(copy, last - 1), last), entryAt(segment, last)));
  }

  private static Entry entryAt(Segment segment, long version) {
    return segment.versionsAfter(version - 1).getFirst().entry();
  }

  private static boolean isSame(Entry one, Entry other) {
    return one.timeMillis() == other.timeMillis()
        && one.delta().writer().equals(other.delta().writer())
        && one.delta().number() == other.delta().number();
  }

  private void misfit(String id, boolean wasSaved) {
    if (misfits.add(id) && wasSaved) {
      doubts.add(Doubts.ofPart("versions", id, "only in old data, which has another history"));
    }
  }

  /** Only one that the history names, and that has not been erased since, is due. */
  private CompletableFuture<?> logFile(Services services, Salvage.File file) {
    String id = file.getConversation();
    Ledger ledger = services.ledger();
    Iterator<Extent> chunks = file.getChunksList().iterator();
    CompletableFuture<?> stored =
        !ledger.holds(id) || FileRows.due(ledger.store(), id, file.getDigest()) == null
            ? completedFuture(null)
            : services
                .files()
                .supply(
                    new FileId(id, file.getDigest()),
                    file.getName(),
                    file.getSize(),
                    () -> {
                      progress++;
                      return completedFuture(
                          chunks.hasNext() ? spool.read(chunks.next()) : ByteString.EMPTY);
                    });
    return stored
        .exceptionallyCompose(
            failure -> {
              Throwable cause = Throwables.getRootCause(failure);
              if (cause instanceof UnavailableException) {
                return CompletableFuture.failedFuture(failure);
              }
              String reason = "only in old data: " + cause.getMessage();
              doubts.add(Doubts.ofPart("file " + file.getDigest(), id, reason));
              return completedFuture(null);
            })
        .thenRun(() -> part = part.toBuilder().removeFiles(0).build());
  }

  private static CompletableFuture<?> write(Services services, List<Row> rows) {
    return rows.isEmpty()
        ? completedFuture(null)
        : services.leadership().request(Stored.write(rows));
  }
}
