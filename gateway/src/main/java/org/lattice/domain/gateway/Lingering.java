package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.lattice.platform.Alarm;
import org.lattice.platform.Load;
import org.lattice.platform.Loop;

/**
 * Connections that have only news with time to spare: it has crossed no relay. On a busy thread
 * they wait for more, or for something urgent, so that one write carries both. See
 * journal/spending-a-local-keystrokes-slack.md.
 */
final class Lingering {
  /** Less than two crossings of a relay, which a keystroke between two followers makes. */
  private static final long LONGEST_NANOS = 60 * MILLI;

  /** Where tunnels have gathered it already, on its way in and out. */
  private static final long LONGEST_BESIDE_TUNNELS_NANOS = 30 * MILLI;

  /** Between these shares of the thread, the wait grows from nothing to the longest. */
  private static final double EASY_SHARE = 0.2;

  private static final double BUSY_SHARE = 0.5;
  private static final long TICK_NANOS = 4 * MILLI;

  private final Loop loop;
  private final Load load;
  private final Consumer<Connection> write;
  private final BooleanSupplier usesTunnels;
  private final Alarm alarm;
  private final ArrayDeque<Stay> stays = new ArrayDeque<>();

  /** It lapses when its connection is written. */
  record Stay(Connection connection, long sinceNanos) {}

  Lingering(Loop loop, Load load, BooleanSupplier usesTunnels, Consumer<Connection> write) {
    this.usesTunnels = usesTunnels;
    this.loop = loop;
    this.load = load;
    this.write = write;
    this.alarm = new Alarm(loop, this::release);
  }

  void add(Connection connection) {
    if (connection.stay != null) {
      return;
    }
    if (waitNanos() < TICK_NANOS) {
      write.accept(connection);
      return;
    }
    if (stays.isEmpty()) {
      alarm.after(TICK_NANOS);
    }
    connection.stay = new Stay(connection, loop.nanos());
    stays.add(connection.stay);
  }

  private void release() {
    long dueSinceNanos = loop.nanos() + TICK_NANOS - waitNanos();
    while (!stays.isEmpty() && stays.getFirst().sinceNanos() - dueSinceNanos < 0) {
      Stay stay = stays.remove();
      if (stay.equals(stay.connection().stay)) {
        write.accept(stay.connection());
      }
    }
    if (!stays.isEmpty()) {
      alarm.after(TICK_NANOS);
    }
  }

  private long waitNanos() {
    double busy = (load.share() - EASY_SHARE) / (BUSY_SHARE - EASY_SHARE);
    long longest = usesTunnels.getAsBoolean() ? LONGEST_BESIDE_TUNNELS_NANOS : LONGEST_NANOS;
    return (long) (longest * Math.clamp(busy, 0, 1));
  }
}
