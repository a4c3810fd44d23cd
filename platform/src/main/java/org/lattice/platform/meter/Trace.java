package org.lattice.platform.meter;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Notes when a sample of deltas passes one loop's {@linkplain Probe probes}. The load tool joins
 * the marks of all processes into each keystroke's path.
 *
 * <p>It is off unless the load tool started the process, since only that reads the marks. See
 * journal/following-keystrokes.md.
 */
public final class Trace {
  private static final AtomicInteger LOOPS = new AtomicInteger();

  private final Sampling sampling;
  private final LongSupplier clock;
  private final Consumer<Mark> marks;
  private final int loop = LOOPS.getAndIncrement();
  private volatile int domain;

  /**
   * One delta at one probe.
   *
   * @param loop tells a process's loops apart
   * @param domain that of the loop, as a {@linkplain Sampling#subject subject}
   */
  public record Mark(Probe probe, int key, int subject, int loop, int domain, long nanos) {}

  /** Deltas that will pass a probe together. */
  public final class Group {
    private final List<Long> ids = new ArrayList<>(0);

    private Group() {}

    public void add(long id) {
      if (follows(id)) {
        ids.add(id);
      }
    }

    /** Marks them all, and forgets them. */
    public void pass(Probe probe, int subject) {
      if (!ids.isEmpty()) {
        ids.forEach(id -> mark(probe, id, subject));
        ids.clear();
      }
    }
  }

  public Trace(Sampling sampling, LongSupplier clock, Consumer<Mark> marks) {
    this.sampling = sampling;
    this.clock = clock;
    this.marks = marks;
  }

  public static Trace off() {
    return new Trace(Sampling.NONE, () -> 0, _ -> {});
  }

  /** A process may run several domains. */
  public void belongsTo(String name) {
    domain = Sampling.subject(name);
  }

  /** Ask before any work that only a mark needs. */
  public boolean isOn() {
    return sampling.oneIn() > 0;
  }

  public boolean follows(long id) {
    return sampling.follows(id);
  }

  public Group group() {
    return new Group();
  }

  /** Does nothing unless that {@linkplain Sampling#id delta} is followed. */
  public void mark(Probe probe, long id, int subject) {
    if (follows(id)) {
      markAt(probe, id, subject, clock.getAsLong());
    }
  }

  /** For a probe that it passed before anyone knew which delta it was. */
  public void markAt(Probe probe, long id, int subject, long nanos) {
    if (follows(id)) {
      marks.accept(new Mark(probe, Sampling.key(id), subject, loop, domain, nanos));
    }
  }

  public void timerRan(long dueNanos) {
    int lateMicros = Math.clamp((clock.getAsLong() - dueNanos) / 1000, 0, Integer.MAX_VALUE);
    marks.accept(new Mark(Probe.TIMER, 0, lateMicros, loop, domain, dueNanos));
  }
}
