package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.primitives.Longs;
import org.lattice.document.Limits;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;
import org.lattice.trust.Keyring;

/**
 * The time at which a host has its entries' keys judged, for ever. It may not go back, so it must
 * never run ahead: it follows the wall clock, but not across a jump. It then closes the gap slowly,
 * or at once if another domain's clock agrees with ours. Time spent down counts as a jump.
 */
public final class KeyClock {
  /** How far the wall clock may jump ahead and still be believed. */
  private static final long SLACK_MILLIS = 60_000;

  /** A gap closes by one part in this many of the time that passes. */
  private static final int SLEW = 64;

  private static final long SAVE_NANOS = 30 * SECOND;

  private final Loop loop;
  private final Store store;
  private long steadyMillis;
  private long readNanos;

  KeyClock(Loop loop, Store store, Keyring keyring) {
    this.loop = loop;
    this.store = store;
    byte[] saved = store.get(Keys.KEY_CLOCK.of());
    // An empty disk may meet a wrong clock, so it starts from a time that has surely come.
    steadyMillis =
        saved != null
            ? Longs.fromByteArray(saved)
            : Math.min(wallMillis(), keyring.own().notBeforeMillis());
    readNanos = loop.nanos();
  }

  /** Stores the time, now and from now on, for this node's next start. */
  public void keepSaving() {
    store.write(new Store.Batch().put(Keys.KEY_CLOCK.of(), Longs.toByteArray(steadyMillis())));
    loop.schedule(SAVE_NANOS, this::keepSaving);
  }

  /** Gives a delta its two times. */
  Order.Builder stamp(Order.Builder order) {
    long wall = wallMillis();
    return order.setTimeMs(wall).setKeyTimeMs(Math.clamp(steadyMillis() + SLACK_MILLIS, 1, wall));
  }

  /** Another domain's clock shows this. Two wrong clocks hardly ever agree. */
  void witness(long theirMillis) {
    long wall = wallMillis();
    if (Math.abs(theirMillis - wall) <= SLACK_MILLIS) {
      steadyMillis = wall;
      readNanos = loop.nanos();
    }
  }

  /** What the time would be, had the wall clock not jumped. */
  public long steadyMillis() {
    long steps = (loop.nanos() - readNanos) / (SLEW * MILLI);
    if (steps > 0) {
      readNanos += steps * SLEW * MILLI;
      steadyMillis += steps * SLEW;
      steadyMillis += Math.clamp(wallMillis() - steadyMillis, -steps, steps);
    }
    return steadyMillis;
  }

  private long wallMillis() {
    return Math.clamp(loop.wallMillis(), 1, Limits.MAX_INTEGER);
  }
}
