package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Alarm;
import org.lattice.platform.Load;
import org.lattice.platform.Loop;
import org.lattice.platform.StorageException;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.Counter;

/**
 * Replaces stored blocks with packs, some minutes after they were written. Only the one write that
 * swaps them is done on the loop, so a crash finds either. See journal/packed-history.md.
 *
 * <p>It remembers which conversations have new blocks. A {@link PackSweep} finds those from before
 * a start, or from when there were too many to remember.
 */
final class Packer {
  private static final int FIRST_FORMAT = 4;

  // In units of the time that a change waits to be stored.
  private static final int SETTLING_FLUSHES = 30;
  private static final int STARTING_FLUSHES = 3;

  private static final int MOST_WAITING = 50_000;
  private static final int CONVERSATIONS_PER_JOB = 32;

  private final Loop loop;
  private final Worker aside;
  private final HeldRows store;
  private final Ledger ledger;
  private final long flushNanos;
  private final Alarm alarm;
  private final PackPace pace;
  private final Counter packed;

  /** When each is due, earliest first. */
  private final LinkedHashMap<String, Long> waiting = new LinkedHashMap<>();

  private boolean started;
  private boolean idle;
  private boolean mustSweep = true;
  private @Nullable PackSweep sweep;

  Packer(Settings settings, Loop loop, Worker aside, HeldRows store, Ledger ledger) {
    this.store = store;
    this.loop = loop;
    this.aside = aside;
    this.ledger = ledger;
    this.flushNanos = settings.flushNanos();
    this.alarm = new Alarm(loop, this::next);
    this.pace = new PackPace(loop, new Load(loop));
    this.packed = loop.meters().counter("packed_versions", "Edits whose history was packed.");
  }

  /** Earlier releases cannot read a pack, so nothing happens before their formats have ended. */
  void formatIs(int active) {
    if (active >= FIRST_FORMAT && !started) {
      started = true;
      alarm.after(STARTING_FLUSHES * flushNanos);
    }
  }

  void written(String conversation) {
    if (!started) {
      return;
    }
    if (waiting.size() < MOST_WAITING) {
      waiting.putIfAbsent(conversation, loop.nanos() + SETTLING_FLUSHES * flushNanos);
    } else {
      mustSweep |= !waiting.containsKey(conversation);
    }
    if (idle) {
      idle = false;
      alarm.after(SETTLING_FLUSHES * flushNanos);
    }
  }

  private void next() {
    if ((isDue() || sweep != null) && !pace.mayWork()) {
      alarm.after(flushNanos);
      return;
    }
    List<String> due = new ArrayList<>();
    while (due.size() < CONVERSATIONS_PER_JOB && isDue()) {
      due.add(waiting.pollFirstEntry().getKey());
    }
    if (!due.isEmpty()) {
      pack(due);
    } else if (sweep != null) {
      goOn(sweep);
    } else if (mustSweep) {
      mustSweep = false;
      sweep = new PackSweep();
      alarm.after(flushNanos);
    } else if (!waiting.isEmpty()) {
      pace.caughtUp();
      alarm.after(Math.max(flushNanos / 10, untilDue()));
    } else {
      pace.caughtUp();
      idle = true;
    }
  }

  private boolean isDue() {
    return !waiting.isEmpty() && untilDue() <= 0;
  }

  private long untilDue() {
    return waiting.firstEntry().getValue() - loop.nanos();
  }

  private void pack(List<String> conversations) {
    Packing packing = new Packing(store);
    long rewrites = ledger.histories().blocks.rewrites();
    run(
        () -> packing.run(conversations),
        () -> {
          if (ledger.histories().blocks.rewrites() != rewrites) {
            takeNext(conversations);
            return;
          }
          packing.reached.forEach((id, version) -> note(id, version, packing));
          store.write(packing.batch);
          packed.add(packing.versions);
          takeNext(packing.unfinished);
        });
  }

  /** The row keeps its log index, so that a later backup still leaves the conversation out. */
  private void note(String id, long packedVersion, Packing packing) {
    byte[] key = Keys.CONVERSATION.of(id);
    ConversationRow row = Stored.parse(ConversationRow.parser(), requireNonNull(store.get(key)));
    packing.batch.put(key, row.toBuilder().setPackedVersion(packedVersion).build().toByteArray());
    ConversationCopy copy = ledger.cache().cached(id);
    if (copy != null) {
      copy.packedVersion = packedVersion;
    }
  }

  private void goOn(PackSweep going) {
    if (going.isOver()) {
      sweep = null;
      if (going.foundMuch()) {
        store.shrink();
      }
      alarm.after(0);
    } else {
      List<String> found = new ArrayList<>();
      run(() -> found.addAll(going.findSome(store)), () -> takeNext(found));
    }
  }

  private void takeNext(List<String> conversations) {
    conversations.reversed().forEach(id -> waiting.putFirst(id, loop.nanos()));
  }

  private void run(Runnable job, Runnable then) {
    long startNanos = loop.nanos();
    aside.submit(
        job,
        () -> {
          then.run();
          alarm.after(Math.min(flushNanos, pace.restAfter(loop.nanos() - startNanos)));
        },
        failure -> {
          alarm.after(flushNanos);
          // The log hears of a failed store from the store itself, and opens it again.
          if (!(failure instanceof StorageException)) {
            loop.survive(failure);
          }
        });
  }
}
