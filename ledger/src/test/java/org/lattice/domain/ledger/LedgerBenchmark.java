package org.lattice.domain.ledger;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.lattice.document.Refusal;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.Segment;
import org.lattice.trust.testing.TestFederation;

/**
 * What an edit costs one node, from a committed round to a checked document and a stored block.
 * Thousands of conversations take turns, so the processor's caches are cold, as on a real node.
 *
 * <p>Arguments: conversations, typists, edits in a round, rounds, passes. See
 * journal/cost-of-an-edit.md.
 */
public final class LedgerBenchmark {
  private static final int KEYS_PER_SECOND = 6;
  private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final TestFederation trust = new TestFederation(1);
  private final List<byte[]> log = new ArrayList<>();
  private final List<String> open;
  private final long edits;
  private final Duration gap;

  /** The part of the time that a node spends on another thread. */
  private long asideNanos;

  private LedgerBenchmark(int conversations, int typists, int perRound, int rounds) throws Refusal {
    Traffic traffic = new Traffic(trust, conversations, typists);
    log.add(traffic.creations());
    for (int i = 0; i < rounds; i++) {
      log.add(traffic.typing(perRound));
    }
    open = traffic.open();
    edits = (long) perRound * rounds;
    gap = Duration.ofSeconds(perRound).dividedBy((long) KEYS_PER_SECOND * typists);
  }

  public static void main(String[] arguments) throws Refusal {
    int[] given = {4000, 5000, 300, 1200, 6};
    for (int i = 0; i < arguments.length; i++) {
      given[i] = Integer.parseInt(arguments[i]);
    }
    LedgerBenchmark benchmark = new LedgerBenchmark(given[0], given[1], given[2], given[3]);
    for (int i = 0; i < given[4]; i++) {
      benchmark.pass();
    }
  }

  private void pass() {
    Scheduler scheduler = new Scheduler(1);
    Ledger ledger = ledger(scheduler);
    Traffic.DOMAINS.forEach(domain -> ledger.signers().keep(trust.keyring(domain).own()));
    open.forEach(id -> ledger.cache().pin(ledger.conversation(id)));
    ledger.listen(new Reader(ledger));
    ledger.apply(1, log.get(0));
    ledger.apply(2, log.get(1));
    asideNanos = 0;
    long nanos = THREAD.getCurrentThreadCpuTime();
    long bytes = THREAD.getCurrentThreadAllocatedBytes();
    for (byte[] round : log.subList(2, log.size())) {
      // A copy, as if just read from a socket.
      ledger.apply(ledger.appliedIndex() + 1, round.clone());
      scheduler.runFor(gap);
    }
    nanos = THREAD.getCurrentThreadCpuTime() - nanos;
    bytes = THREAD.getCurrentThreadAllocatedBytes() - bytes;
    System.out.printf(
        "%.2f us (%.2f aside) and %d bytes an edit; %d entries, %d signature checks, %d bytes stored%n",
        nanos / 1e3 / edits,
        asideNanos / 1e3 / edits,
        bytes / edits,
        ledger.entries(),
        ledger.signers().verifier.signatureChecks(),
        blockBytes(ledger) / ledger.entries());
  }

  private static long blockBytes(Ledger ledger) {
    while (!ledger.cache().dirty().isEmpty()) {
      ledger.cache().flushOldest();
    }
    LongAdder bytes = new LongAdder();
    ledger
        .store()
        .scan(
            Keys.BLOCK.of(),
            Keys.end(Keys.BLOCK.of()),
            (_, block) -> {
              bytes.add(block.length);
              return true;
            });
    return bytes.sum();
  }

  private Ledger ledger(Scheduler scheduler) {
    String domain = Traffic.DOMAINS.getFirst();
    ScopedLoop loop = new ScopedLoop(scheduler.newProcess("node"));
    return new Ledger(
        Settings.of(domain, 0, List.of("ws://node0")),
        loop,
        (job, done, _) -> {
          asideNanos -= THREAD.getCurrentThreadCpuTime();
          job.run();
          asideNanos += THREAD.getCurrentThreadCpuTime();
          loop.execute(done);
        },
        MemoryStore.opened(),
        trust.keyring(domain),
        _ -> {});
  }

  /** Asks of the ledger what a view does. */
  private record Reader(Ledger ledger) implements Ledger.Listener {
    @Override
    public void appended(ConversationCopy copy, Segment segment) {
      if (copy.pinned()) {
        try {
          while (ledger.documents().advance(copy)) {
            // Checks all that has come.
          }
        } catch (Documents.FailedCheck e) {
          throw new IllegalStateException(e);
        }
        var _ = ledger.histories().hashAt(copy, segment.after());
        var _ = ledger.histories().after(copy, segment.after()).versions();
      }
    }
  }
}
