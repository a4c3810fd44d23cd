package org.lattice.domain.budget;

import static java.util.Comparator.comparingLong;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The room that all of a node's shards have for large documents, as they are loaded and for as long
 * as no account is charged for them. A load that does not fit waits in line, and others are told to
 * leave: at once if they are idle, and otherwise when they have had their turn.
 *
 * <p>The largest counts as half of the room at most, so any one fits beside some smaller ones.
 */
public final class Residence {
  /** Longer than background work rests between two steps. */
  private static final long IDLE_NANOS = 300 * MILLI;

  /** A lighter document is idle sooner in proportion, since it is quicker to load again. */
  private static final long HEAVY_BYTES = 32 << 20;

  /** Many times what loading and storing take, so that work which takes turns gets done. */
  private static final long TURN_NANOS = 3 * SECOND;

  /** One that has not asked again for this long has left the line. */
  private static final long PATIENCE_NANOS = 600 * MILLI;

  private final long keptBytes;

  /** A little more, so that a light document need not wait for an idle one to leave. */
  private final long mostBytes;

  private final LinkedHashSet<Place> present = new LinkedHashSet<>();
  private final LinkedHashSet<Place> line = new LinkedHashSet<>();

  private volatile boolean overrun;

  Residence(long keptBytes) {
    this.keptBytes = keptBytes;
    this.mostBytes = keptBytes + keptBytes / 4;
  }

  /** {@code displaced} runs on any thread, and must not wait. */
  public Place place(Runnable displaced) {
    return new Place(displaced);
  }

  /**
   * Takes room for a load, or else keeps a place in line. An urgent one waits for nobody's turn.
   */
  public synchronized boolean tryEnter(Place place, long bytes, boolean urgent, long now) {
    line.removeIf(other -> now - other.usedNanos > PATIENCE_NANOS && !other.equals(place));
    place.bytes = bytes;
    place.usedNanos = now;
    place.urgent |= urgent;
    line.add(place);
    boolean mayGo = place.equals(next()) || bytes <= (mostBytes - keptBytes) / 2;
    if (mayGo && counted(present, bytes) <= mostBytes) {
      hold(place, bytes, now);
      return true;
    }
    makeRoom(now);
    return false;
  }

  /** Counts what is in memory already, whether or not it fits. */
  public synchronized void hold(Place place, long bytes, long now) {
    line.removeIf(other -> now - other.usedNanos > PATIENCE_NANOS || other.equals(place));
    place.bytes = bytes;
    place.usedNanos = now;
    if (present.add(place)) {
      place.entered = true;
      place.enteredNanos = now;
    }
    recount();
    makeRoom(now);
  }

  /** The place is not used again. */
  public synchronized void leave(Place place) {
    present.remove(place);
    line.remove(place);
    recount();
  }

  /** Whether documents have grown faster than others could leave, so that none should grow now. */
  public boolean isOverrun() {
    return overrun;
  }

  private void recount() {
    overrun = counted(present, 0) > mostBytes + mostBytes / 2;
  }

  private @Nullable Place next() {
    return line.isEmpty()
        ? null
        : line.stream().filter(place -> place.urgent).findFirst().orElse(line.getFirst());
  }

  private void makeRoom(long now) {
    Place next = next();
    long coming = next == null ? 0 : next.bytes;
    List<Place> staying = new ArrayList<>(present);
    staying.removeIf(Place::isDisplaced);
    staying.forEach(place -> place.idleNanos = place.idleNanos(now));
    staying.sort(comparingLong(place -> place.idleNanos));
    while (counted(staying, coming) > keptBytes && staying.getLast().idleNanos >= 0) {
      staying.removeLast().displace();
    }
    staying.sort(comparingLong(place -> place.bytes));
    while (counted(staying, coming) > mostBytes
        && (counted(staying, 0) > mostBytes
            || (next != null && next.urgent)
            || now - staying.getLast().enteredNanos >= TURN_NANOS)) {
      staying.removeLast().displace();
    }
  }

  private long counted(Collection<Place> places, long more) {
    long total = more;
    long largest = more;
    for (Place place : places) {
      total += place.bytes;
      largest = Math.max(largest, place.bytes);
    }
    return total - Math.max(0, largest - keptBytes / 2);
  }

  /** One document's stay, from when it first asks. Its methods are for its own shard's loop. */
  public static final class Place {
    private final Runnable tell;
    private long bytes;
    private long enteredNanos;
    private boolean entered;
    private boolean urgent;

    /** As it was when room was last made, since a sort needs values that stand still. */
    private long idleNanos;

    private volatile long usedNanos;
    private volatile boolean displaced;

    private Place(Runnable tell) {
      this.tell = tell;
    }

    /** 0 while it waits. */
    public long heldBytes() {
      return entered ? bytes : 0;
    }

    public void use(long now) {
      usedNanos = now;
    }

    public boolean isIdle(long now) {
      return idleNanos(now) >= 0;
    }

    private long idleNanos(long now) {
      return now - usedNanos - IDLE_NANOS * Math.min(bytes, HEAVY_BYTES) / HEAVY_BYTES;
    }

    /** It counts until it has left. */
    public boolean isDisplaced() {
      return displaced;
    }

    private void displace() {
      displaced = true;
      tell.run();
    }
  }
}
