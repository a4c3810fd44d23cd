package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.lattice.document.Names;
import org.lattice.domain.schedule.Batcher;
import org.lattice.domain.schedule.Patience;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.platform.LruMap;
import org.lattice.platform.Store;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.Stage;

/**
 * Keeps the loop from waiting for the disk, once the store is larger than memory. Work that needs
 * cold rows is put off while other threads read them, and throw them away. The loop then reads for
 * itself, from the caches, so nothing here can make an answer wrong. See journal/reading-ahead.md.
 *
 * <p>Each question is answered true if the work can go on now. Otherwise its {@code later} is run
 * once it can.
 */
public final class ReadAhead {
  private static final long CACHED_NANOS = 10 * SECOND;
  private static final int MOST_REMEMBERED = 16_384;

  /** With more waiting than this, the loop reads for itself, which slows whoever asks. */
  private static final int MOST_WAITING = 16_384;

  /** Leaves threads for the reads that a keystroke waits for. */
  private static final int MOST_BULK_JOBS = 8;

  private final ScopedLoop loop;
  private final Store whole;
  private final Ledger ledger;
  private final Map<Read, List<Runnable>> reading = new HashMap<>();
  private final Map<Need, Long> readNanos = new LruMap<>(MOST_REMEMBERED);
  private final Queue<Runnable> bulk = new ArrayDeque<>();
  private final Set<String> announced = new LinkedHashSet<>();
  private final Batcher announcer;
  private final Patience patience;
  private Consumer<Set<String>> siblings = _ -> {};
  private int bulkJobs;
  private int waiting;

  /** Whether a keystroke or an open waits. */
  public enum Haste {
    LIVE,
    BULK
  }

  /** Live work joins no bulk read, which may have thousands before it. */
  private record Read(Need need, Haste haste) {}

  ReadAhead(ScopedLoop loop, Store whole, Ledger ledger) {
    this.loop = loop;
    this.whole = whole;
    this.ledger = ledger;
    this.announcer = new Batcher(loop, 0, this::announce);
    this.patience = new Patience(loop);
  }

  public boolean isOn() {
    return whole.readers() != null;
  }

  public boolean has(Need need, Haste haste, Runnable later) {
    if (!isOn() || waiting >= MOST_WAITING || !isCold(need)) {
      return true;
    }
    Read read = new Read(need, haste);
    List<Runnable> tasks = reading.computeIfAbsent(read, _ -> new ArrayList<>(1));
    tasks.add(later);
    waiting++;
    if (tasks.size() == 1) {
      read(store -> need.read(store, ledger.domain()), haste, () -> finish(read, tasks));
    }
    return false;
  }

  /** It may be false again afterwards, so {@code later} must not ask. */
  public boolean hasAll(Supplier<Stream<Need>> needs, Haste haste, Runnable later) {
    if (!isOn()) {
      return true;
    }
    int[] missing = {0};
    Runnable one =
        () -> {
          if (--missing[0] == 0) {
            later.run();
          }
        };
    needs.get().distinct().forEach(need -> missing[0] += has(need, haste, one) ? 0 : 1);
    return missing[0] == 0;
  }

  /** Runs the task now, or once it can. */
  public void with(Need need, Runnable task) {
    if (has(need, Haste.LIVE, task)) {
      task.run();
    }
  }

  /** For a leader's next edits. Its siblings read meanwhile, or their logs would wait for that. */
  public void withEverywhere(Supplier<Stream<Need>> needs, Runnable task) {
    if (isOn()) {
      needs.get().map(Need::conversation).filter(this::isAtRest).forEach(announced::add);
      if (!announced.isEmpty()) {
        announcer.request();
      }
    }
    if (hasAll(needs, Haste.LIVE, task)) {
      task.run();
    }
  }

  private boolean isAtRest(String id) {
    ConversationCopy copy = ledger.cache().cached(id);
    return copy == null ? isHeld(id) : loop.wallMillis() - copy.timeMillis > CACHED_NANOS / MILLI;
  }

  private boolean isHeld(String id) {
    return Names.isConversation(id) && ledger.holds(id);
  }

  public void tellSiblingsBy(Consumer<Set<String>> way) {
    siblings = way;
  }

  private void announce() {
    siblings.accept(announced);
    announced.clear();
  }

  /** For rows that are no one conversation's. If the reads fail, the loop's own will show why. */
  public void read(Consumer<Store> reads, Haste haste, Runnable later) {
    long askedNanos = loop.nanos();
    if (haste == Haste.LIVE) {
      Stage waits = loop.meters().stage("read_ahead");
      submit(reads, () -> waits.record(loop.nanos() - askedNanos), later);
    } else {
      bulk.add(() -> submit(reads, () -> bulkJobs--, later));
      startBulk();
    }
  }

  private void startBulk() {
    for (; bulkJobs < MOST_BULK_JOBS && !bulk.isEmpty(); bulkJobs++) {
      bulk.remove().run();
    }
  }

  private void submit(Consumer<Store> reads, Runnable counted, Runnable later) {
    Runnable rest =
        () -> {
          counted.run();
          startBulk();
          later.run();
        };
    Runnable done = patience.await(rest);
    Worker readers = whole.readers();
    if (readers == null) {
      loop.execute(done);
    } else {
      readers.submit(() -> reads.accept(ledger.store()), done, _ -> done.run());
    }
  }

  private boolean isCold(Need need) {
    String id = need.conversation();
    ConversationCopy copy = ledger.cache().cached(id);
    if (copy == null ? !isHeld(id) : need.isMetBy(copy)) {
      return false;
    }
    Long nanos = readNanos.get(need);
    return nanos == null || loop.nanos() - nanos > CACHED_NANOS;
  }

  private void finish(Read read, List<Runnable> tasks) {
    reading.remove(read);
    readNanos.put(read.need(), loop.nanos());
    waiting -= tasks.size();
    tasks.forEach(Runnable::run);
  }
}
