package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MICRO;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.LinkedHashSet;
import java.util.function.BooleanSupplier;
import org.lattice.platform.Alarm;
import org.lattice.platform.Load;
import org.lattice.platform.Loop;
import org.lattice.platform.meter.QueueMeter;
import org.lattice.platform.meter.Stage;

/**
 * Decides when clients' sockets are written. A write costs the same whatever it carries, so this is
 * the one queue in which waiting saves work. Connections therefore stand in line, and only a few
 * are written in each turn of the loop: on a full node the log keeps its pace, and the line grows.
 * A gateway with a thread of its own delays no log, so there a full loop is no reason to wait.
 *
 * <p>The viewers of a crowded conversation have a line of their own, so that they delay nobody
 * else.
 */
final class Outflow {
  /** A conversation with more viewers than this on one node has a crowd. */
  static final int CROWD = 128;

  private static final int WRITES_PER_TURN = 48;

  /** A line that has been served rests in proportion, so that the next writes carry more each. */
  private static final long REST_PER_WRITE_NANOS = 60 * MICRO;

  private static final long LONGEST_REST_NANOS = 25 * MILLI;

  /** Outside a crowd, the longer rest spares only a tenth of the writes. */
  private static final long LONGEST_REST_ON_OWN_THREAD_NANOS = 5 * MILLI;

  /** Past this share of the thread, writes slow down. The collector needs some of the core too. */
  private static final double FULL_SHARE = 0.7;

  /** The pace of a crowd, and the unit in which a full node slows down. About twice a write. */
  private static final long PACED_WRITE_NANOS = 25 * MICRO;

  /** Well above a write, or each turn's writes would earn the next turn as many. */
  private static final long CATCH_UP_WRITE_NANOS = 75 * MICRO;

  /** However full the node, a line moves up once in this time. */
  private static final long LONGEST_WAIT_NANOS = 200 * MILLI;

  private final Loop loop;
  private final Heartbeats heartbeats;
  private final Load load;
  private final boolean sharesLoop;
  private final Line ordinary;
  private final Line crowd;
  private final Lingering lingering;

  Outflow(Loop loop, Heartbeats heartbeats, boolean sharesLoop, BooleanSupplier usesTunnels) {
    this.sharesLoop = sharesLoop;
    this.loop = loop;
    this.heartbeats = heartbeats;
    this.load = new Load(loop);
    this.ordinary =
        new Line(
            "client_write", 0, sharesLoop ? LONGEST_REST_NANOS : LONGEST_REST_ON_OWN_THREAD_NANOS);
    this.crowd = new Line("crowd_write", PACED_WRITE_NANOS, LONGEST_REST_NANOS);
    this.lingering = new Lingering(loop, load, usesTunnels, this::writeSoon);
  }

  void writeSoon(Connection connection) {
    if (connection.line != ordinary) {
      ordinary.add(connection);
    }
  }

  void writeAtLeisure(Connection connection) {
    if (connection.line != ordinary) {
      lingering.add(connection);
    }
  }

  void writeWithCrowd(Connection connection) {
    if (connection.line == null) {
      crowd.add(connection);
    }
  }

  /** Connections with something to be written, in the order that they got it. */
  final class Line {
    private final long leastNanosPerWrite;
    private final long longestRestNanos;
    private final Stage waits;
    private final QueueMeter queue;
    private final LinkedHashSet<Connection> connections = new LinkedHashSet<>();
    private final Alarm turn = new Alarm(loop, this::write);

    /** How many are left of those that were waiting when this pass began. */
    private int leftInPass;

    private int passSize;
    private long restUntilNanos = loop.nanos();
    private boolean running;
    private long movedNanos;

    private Line(String name, long leastNanosPerWrite, long longestRestNanos) {
      this.longestRestNanos = longestRestNanos;
      waits = loop.meters().stage("wait_for_" + name);
      queue = loop.meters().queue(name + "s");
      this.leastNanosPerWrite = leastNanosPerWrite;
    }

    private void add(Connection connection) {
      if (connection.line != null) {
        connection.line.connections.remove(connection);
      }
      connection.line = this;
      connection.queuedNanos = loop.nanos();
      connections.add(connection);
      if (!running) {
        running = true;
        movedNanos = Math.max(loop.nanos(), restUntilNanos);
        long rest = restUntilNanos - loop.nanos();
        if (rest > MILLI / 2) {
          turn.after(rest);
        } else {
          loop.execute(this::write);
        }
      }
    }

    private void write() {
      long now = loop.nanos();
      // The other line may have taken some over.
      leftInPass = Math.min(leftInPass, connections.size());
      if (leftInPass == 0) {
        passSize = connections.size();
        leftInPass = passSize;
        restUntilNanos = now + Math.min(longestRestNanos, leftInPass * REST_PER_WRITE_NANOS);
      }
      long pace = nanosPerWrite();
      int writes = (int) Math.min(leftInPass, mostWrites(pace, now));
      long pause = Math.min(writes, WRITES_PER_TURN) * pace;
      movedNanos = now;
      leftInPass -= writes;
      for (int i = 0; i < writes && !connections.isEmpty(); i++) {
        Connection connection = connections.removeFirst();
        waits.record(now - connection.queuedNanos);
        connection.line = null;
        heartbeats.write(connection, now);
      }
      queue.holds(connections.size());
      running = !connections.isEmpty();
      if (leftInPass == 0) {
        pause = Math.max(pause, restUntilNanos - now);
        restUntilNanos = now + pause;
      }
      if (running) {
        turn.after(Math.max(MICRO, pause));
      }
    }

    /** The pace is kept by the clock, since a full loop's turns are long and few. */
    private long mostWrites(long pace, long now) {
      long each = sharesLoop ? Math.max(pace, CATCH_UP_WRITE_NANOS) : pace;
      return each == 0 ? Long.MAX_VALUE : Math.max(WRITES_PER_TURN, (now - movedNanos) / each);
    }

    private long nanosPerWrite() {
      double share = sharesLoop ? load.share() : 0;
      long slowed = (long) (PACED_WRITE_NANOS * Math.max(0, share - FULL_SHARE) / (1.01 - share));
      long slowest = LONGEST_WAIT_NANOS / Math.max(1, Math.max(passSize, connections.size()));
      return Math.max(leastNanosPerWrite, Math.min(slowed, slowest));
    }
  }
}
