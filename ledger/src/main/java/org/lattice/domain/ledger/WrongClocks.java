package org.lattice.domain.ledger;

import static org.lattice.domain.ledger.KeyClock.SLACK_MILLIS;
import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.common.primitives.Longs;
import java.util.concurrent.TimeUnit;
import org.lattice.document.Limits;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;

/**
 * When something truly happened that a leader dated by a doubtful clock, for the periods of
 * retention and of holds. Those end by {@linkplain KeyClock proven time}, so they must not begin
 * too early, nor years too late. Each {@link Keys#WRONG_CLOCK} row covers an hour of shown times.
 */
public final class WrongClocks {
  private static final int FIRST_FORMAT = 7;
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** A row is written this far ahead, so that it lasts that long. */
  private static final long STEP_MILLIS = TimeUnit.MINUTES.toMillis(5);

  /** Until the clock is right again. */
  private static final long UNKNOWN = Limits.MAX_INTEGER;

  private final Loop loop;
  private final Ledger ledger;
  private final KeyClock clock;
  private final Rounds rounds;

  /** What to add to the loop's time for the wall clock, had that not jumped during this term. */
  private final long offsetMillis;

  private long notedHour = -1;
  private long notedMillis;

  WrongClocks(Loop loop, Ledger ledger, Rounds rounds) {
    this.loop = loop;
    this.ledger = ledger;
    this.clock = ledger.keyClock();
    this.rounds = rounds;
    this.offsetMillis = clock.wallMillis() - loop.nanos() / MILLI;
  }

  /** The latest that it can have been when this shard's leader gave out that time. Any thread. */
  public static long latestAt(Store store, long shownMillis, long provenMillis) {
    byte[] row = store.get(Keys.WRONG_CLOCK.of(shownMillis / HOUR_MILLIS));
    long noted = row == null ? shownMillis : Longs.fromByteArray(row);
    return shownMillis > provenMillis + SLACK_MILLIS ? noted : Math.max(shownMillis, noted);
  }

  /** The present, as the beginning of a period. */
  public long date() {
    long millis = Math.max(clock.wallMillis(), clock.provenMillis());
    note(millis);
    return millis;
  }

  /** Once the clock agrees with proven time, nothing can have happened later than now. */
  public void settle() {
    long now = clock.wallMillis();
    if (Math.abs(clock.lagMillis()) <= SLACK_MILLIS) {
      byte[] table = Keys.WRONG_CLOCK.of();
      ledger
          .store()
          .scan(
              table,
              Keys.end(table),
              (key, row) -> {
                if (Longs.fromByteArray(row) > now + STEP_MILLIS) {
                  write(Keys.number(key, 1), now);
                }
                return true;
              });
    }
  }

  /** Comes before whatever shows this time is logged. */
  void note(long shownMillis) {
    long lag = clock.lagMillis();
    if (Math.abs(lag) <= SLACK_MILLIS || ledger.format() < FIRST_FORMAT) {
      return;
    }
    long hour = shownMillis / HOUR_MILLIS;
    long latest =
        lag < 0 ? UNKNOWN : Math.max(clock.provenMillis(), offsetMillis + loop.nanos() / MILLI);
    if (hour != notedHour || latest > notedMillis) {
      byte[] row = ledger.store().get(Keys.WRONG_CLOCK.of(hour));
      write(hour, Math.max(latest + STEP_MILLIS, row == null ? 0 : Longs.fromByteArray(row)));
    }
  }

  private void write(long hour, long millis) {
    notedHour = hour;
    notedMillis = millis;
    byte[] key = Keys.WRONG_CLOCK.of(hour);
    rounds.addUnhurried(
        Stored.write(Stored.put(key, Stored.wrap(Longs.toByteArray(millis)))), null);
  }
}
