package org.lattice.domain.recovery;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Loop;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;

/**
 * Looks through the hosted histories that were ever cut, and logs each {@link Hole} for the {@link
 * Patcher}. Every node does so after its start, since each one's blocks end elsewhere.
 */
public final class HoleSearch {
  private static final int ROWS_PER_STEP = 256;
  private final Loop loop;
  private final Ledger ledger;
  private final Function<Command, CompletableFuture<?>> log;
  private final Queue<String> cut = new ArrayDeque<>();
  private byte[] from = Keys.CONVERSATION.of();
  private long version;

  public HoleSearch(Loop loop, Ledger ledger, Function<Command, CompletableFuture<?>> log) {
    this.loop = loop;
    this.ledger = ledger;
    this.log = log;
  }

  public void start() {
    if (ledger.store().get(Keys.RESTORED.of()) != null) {
      loop.schedule(10 * SECOND, this::beginOnceRecovered);
    }
  }

  private void beginOnceRecovered() {
    if (ledger.isRecovering()) {
      start();
    } else {
      new BackgroundWork(loop).add(() -> cut.isEmpty() ? list() : read(), () -> false);
    }
  }

  private boolean list() {
    List<byte[]> keys = new ArrayList<>();
    ledger
        .store()
        .scan(
            from,
            Keys.end(Keys.CONVERSATION.of()),
            (key, row) -> {
              if (Stored.parse(ConversationRow.parser(), row).getRetreatIndex() != 0) {
                cut.add(Keys.name(key, 1));
              }
              from = Keys.next(key);
              return keys.add(key) && keys.size() < ROWS_PER_STEP;
            });
    return !keys.isEmpty();
  }

  private boolean read() {
    ConversationCopy copy = ledger.cache().glance(cut.element());
    if (!copy.hosted() || version >= copy.version()) {
      cut.remove();
      version = 0;
      return true;
    }
    Segment block = Stored.segment(ledger.histories().blockAfter(copy, version).bytes());
    try {
      var _ = Signatures.claims(block);
    } catch (BadHistoryException _) {
      report(new Hole(copy.id(), version, block.end()));
    }
    version = block.end();
    return true;
  }

  private void report(Hole hole) {
    var _ =
        log.apply(Stored.write(Stored.put(hole.key(), ByteString.EMPTY)))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    loop.schedule(10 * SECOND, () -> report(hole));
                  }
                });
  }
}
