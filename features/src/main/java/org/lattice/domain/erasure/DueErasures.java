package org.lattice.domain.erasure;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.ReadAhead;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Alarm;
import org.lattice.protocol.proto.ErasureProto.Erasure;

/**
 * Has the leader look at each unfinished erasure: soon after it changes, and again and again, since
 * words get lost, peers return and holds end. It goes slowly enough for any number.
 */
final class DueErasures implements Ledger.Listener {
  private static final int PER_TURN = 32;
  private static final long TURN_GAP_NANOS = 20 * MILLI;
  private static final long FIRST_GAP_NANOS = SECOND;
  private static final long LONGEST_GAP_NANOS = 60 * SECOND;

  /**
   * Members that never answer leave theirs due for good, so a long pass is followed by a longer
   * rest.
   */
  private static final int REST = 10;

  private static final int MOST_CHANGED = 65_536;

  private final ErasureTerm term;
  private final Ledger ledger;
  private final Consumer<String> look;
  private final BackgroundWork background;
  private final Alarm turn;
  private final Alarm pass;
  private final SequencedSet<String> changed = new LinkedHashSet<>();

  /** Where the pass through all of them has come to, while there is one. */
  private @Nullable String passed;

  private long passNanos;
  private int quietPasses;
  private boolean working;

  /** No hold has changed since this pass began. */
  private boolean current;

  DueErasures(ErasureTerm term, Consumer<String> look) {
    this.term = term;
    this.ledger = term.ledger();
    this.look = look;
    this.background = new BackgroundWork(term.loop());
    this.turn = new Alarm(term.loop(), this::takeTurn);
    this.pass = new Alarm(term.loop(), this::beginPass);
    beginPass();
  }

  @Override
  public void erased(ConversationCopy copy) {
    if (copy.isErased() || copy.erasureMark() != 0) {
      term.backlog().changed(copy.id());
    }
    if (changed.size() < MOST_CHANGED) {
      changed.add(copy.id());
    }
    quietPasses = 0;
    pass.within(FIRST_GAP_NANOS);
    wake(0);
  }

  /** A hold, a finished scrub or a restore's findings may concern any of them. */
  @Override
  public void applied(Command command) {
    if (ShardErasures.writes(command, Keys.LEGAL_HOLD)) {
      current = false;
      term.backlog().setComplete(false);
    }
    if (ShardErasures.writes(
        command,
        Keys.LEGAL_HOLD,
        Keys.SCRUB,
        Keys.ERASURE_FOUND,
        Keys.WITHDRAWING,
        Keys.RECOVERY,
        Keys.LEVEL)) {
      quietPasses = 0;
      pass.within(0);
    }
  }

  private void beginPass() {
    if (passed == null) {
      passed = "";
      current = true;
      passNanos = term.loop().nanos();
      wake(0);
    } else {
      pass.after(FIRST_GAP_NANOS);
    }
  }

  private void wake(long delayNanos) {
    if (!working) {
      working = true;
      turn.after(delayNanos);
    }
  }

  private void takeTurn() {
    if (!term.rounds().hasRoom(true)) {
      turn.after(FIRST_GAP_NANOS / 10);
      return;
    }
    if (repeatFound()) {
      return;
    }
    Queue<String> ids = new ArrayDeque<>();
    while (!changed.isEmpty() && ids.size() < PER_TURN) {
      ids.add(changed.removeFirst());
    }
    if (passed != null && ids.size() < PER_TURN) {
      goOn(passed, ids);
    }
    Runnable work = term.loop().guard(() -> background.add(() -> step(ids)));
    if (ledger.readAhead().hasAll(() -> ids.stream().map(Need::row), ReadAhead.Haste.BULK, work)) {
      work.run();
    }
  }

  private void goOn(String after, Queue<String> ids) {
    List<String> next = term.erasures().after(Keys.ERASURE_DUE, after, PER_TURN);
    ids.addAll(next);
    passed = next.size() < PER_TURN ? null : next.getLast();
    if (passed == null && !(after.isEmpty() && next.isEmpty())) {
      long rest = REST * (term.loop().nanos() - passNanos);
      pass.within(Math.max(rest, Nanos.backoff(FIRST_GAP_NANOS, quietPasses++, LONGEST_GAP_NANOS)));
    }
  }

  private boolean step(Queue<String> ids) {
    String id = ids.poll();
    if (id != null) {
      look.accept(id);
      term.backlog().note(id);
      return true;
    }
    if (passed == null && current) {
      term.backlog().setComplete(true);
    }
    working = false;
    if (passed != null || !changed.isEmpty()) {
      wake(TURN_GAP_NANOS);
    }
    return false;
  }

  /** Closes some of those that a restore found erased. Returns whether there were any. */
  private boolean repeatFound() {
    List<Row> done = new ArrayList<>();
    for (String id : term.erasures().after(Keys.ERASURE_FOUND, "", 8 * PER_TURN)) {
      byte[] key = Keys.ERASURE_FOUND.of(id);
      Erasure erasure = Stored.parse(Erasure.parser(), requireNonNull(ledger.store().get(key)));
      term.close(id, ErasureStep.Close.newBuilder().setErasure(erasure), null);
      done.add(Stored.delete(key));
    }
    if (!done.isEmpty()) {
      term.rounds().add(Stored.write(done), () -> turn.after(0));
    }
    return !done.isEmpty();
  }
}
