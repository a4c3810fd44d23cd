package org.lattice.domain.schedule;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.lattice.platform.Alarm;

/**
 * Gives up reads on other threads, if one stays the oldest for long. The loop then reads for
 * itself, and if that hangs, siblings take over. Reads begin in order, so the time behind those
 * that end does not count.
 */
public final class Patience {
  private static final long NANOS = 10 * SECOND;

  private final ScopedLoop loop;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private final Alarm overdue;

  public Patience(ScopedLoop loop) {
    this.loop = loop;
    this.overdue = new Alarm(loop, () -> List.copyOf(waiting).forEach(this::end));
  }

  /**
   * Returns what to run when the read has ended.
   *
   * @param rest this read's own. It runs once: then, or when the read is given up
   */
  public Runnable await(Runnable rest) {
    waiting.add(rest);
    overdue.within(NANOS);
    return loop.guard(() -> end(rest));
  }

  private void end(Runnable rest) {
    boolean oldest = !waiting.isEmpty() && waiting.getFirst().equals(rest);
    if (waiting.remove(rest)) {
      if (waiting.isEmpty()) {
        overdue.clear();
      } else if (oldest) {
        overdue.after(NANOS);
      }
      rest.run();
    }
  }
}
