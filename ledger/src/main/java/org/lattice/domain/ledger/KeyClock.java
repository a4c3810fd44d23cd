package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.nio.ByteBuffer;
import org.lattice.document.Limits;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;
import org.lattice.protocol.HostClock;
import org.lattice.trust.Keyring;

/**
 * The time at which a host has its entries' keys judged, for ever. It may not go back, so it must
 * never run ahead. It is the lesser of two times, neither of which follows a jump of the wall
 * clock. Time spent down counts as a jump.
 *
 * <p><i>Steady</i> time closes such a gap slowly, or at once if another domain's clock agrees with
 * ours. It serves for what is decided only for now. <i>Proven</i> time takes no clock's word, since
 * two may be wrong alike: it counts on from when a key was issued, and catches up with a sibling's
 * or a peer's proven time. It lags by any time for which all of them were down, until one has a new
 * key. Meanwhile entries say whether their shown time is {@linkplain HostClock believed}.
 */
public final class KeyClock {
  /** How far the wall clock may jump ahead and still be believed. */
  static final long SLACK_MILLIS = 60_000;

  /** A gap closes by one part in this many of the time that passes. */
  private static final int SLEW = 64;

  private static final long SAVE_NANOS = 30 * SECOND;

  private final Loop loop;
  private final Store store;
  private final Keyring keyring;
  private long steadyMillis;
  private long provenMillis;
  private long readNanos;

  KeyClock(Loop loop, Store store, Keyring keyring) {
    this.loop = loop;
    this.store = store;
    this.keyring = keyring;
    byte[] saved = store.get(Keys.KEY_CLOCK.of());
    if (saved == null) {
      // An empty disk may meet a wrong clock, so it starts from a time that has surely come.
      steadyMillis = Math.min(wallMillis(), keyring.own().notBeforeMillis());
    } else {
      // Earlier releases stored one time, which then stands for both.
      steadyMillis = ByteBuffer.wrap(saved).getLong();
      provenMillis = ByteBuffer.wrap(saved).getLong(saved.length - Long.BYTES);
    }
    readNanos = loop.nanos();
    prove(keyring.own().issuedMillis());
  }

  /** Stores the time, now and from now on, for this node's next start. */
  public void keepSaving() {
    prove(keyring.own().issuedMillis());
    ByteBuffer row =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(steadyMillis).putLong(provenMillis);
    store.write(new Store.Batch().put(Keys.KEY_CLOCK.of(), row.array()));
    loop.schedule(SAVE_NANOS, this::keepSaving);
  }

  /**
   * Gives a delta its two times.
   *
   * @param lastKeyMillis its conversation's key time. Imposed later, that would undo the mark.
   */
  Order.Builder stamp(Order.Builder order, long lastKeyMillis) {
    long wall = wallMillis();
    long least = lastKeyMillis <= wall ? lastKeyMillis : 0;
    // A restored host's count may be behind its own history.
    prove(least - SLACK_MILLIS - HostClock.KEY_STEP_MILLIS);
    boolean believed = wall <= steadyMillis() + SLACK_MILLIS;
    long come = believed ? provenMillis : Math.min(steadyMillis, provenMillis);
    long key = roundUp(Math.max(come + SLACK_MILLIS, least));
    long shown = HostClock.marked(wall, believed);
    return key < shown
        ? order.setTimeMs(shown).setKeyTimeMs(key)
        : order.setTimeMs(wall).setKeyTimeMs(Math.min(key, wall));
  }

  /** No key time that this node gives out now is more than a step later. */
  long latestKeyMillis() {
    return roundUp(provenMillis() + SLACK_MILLIS);
  }

  private static long roundUp(long millis) {
    return Math.ceilDiv(millis, HostClock.KEY_STEP_MILLIS) * HostClock.KEY_STEP_MILLIS;
  }

  /** Another domain's clock shows this. Returns whether ours agrees. */
  boolean witness(long theirMillis) {
    long wall = wallMillis();
    boolean agrees = Math.abs(theirMillis - wall) <= SLACK_MILLIS;
    if (agrees) {
      advance();
      steadyMillis = wall;
    }
    return agrees;
  }

  /** This time has surely come, if this node's own clock has reached it too. */
  public void prove(long millis) {
    advance();
    provenMillis = Math.max(provenMillis, Math.min(millis, wallMillis()));
  }

  /** What the time would be, had the wall clock not jumped. */
  public long steadyMillis() {
    advance();
    return steadyMillis;
  }

  /** A time that has surely come. */
  public long provenMillis() {
    advance();
    return provenMillis;
  }

  /** How far the wall clock is past the proven time. */
  long lagMillis() {
    return wallMillis() - provenMillis();
  }

  private void advance() {
    long steps = (loop.nanos() - readNanos) / (SLEW * MILLI);
    if (steps > 0) {
      readNanos += steps * SLEW * MILLI;
      steadyMillis += steps * SLEW;
      steadyMillis += Math.clamp(wallMillis() - steadyMillis, -steps, steps);
      provenMillis += steps * SLEW;
      provenMillis += Math.clamp(wallMillis() - provenMillis, -steps, 0);
    }
  }

  public long wallMillis() {
    return Math.clamp(loop.wallMillis(), 1, Limits.MAX_INTEGER);
  }
}
