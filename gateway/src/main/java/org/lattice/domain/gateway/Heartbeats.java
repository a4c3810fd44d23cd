package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.lattice.platform.Alarm;
import org.lattice.platform.Chain;
import org.lattice.platform.Loop;
import org.lattice.platform.meter.Counter;
import org.lattice.protocol.proto.ClientProto.ServerFrame;

/**
 * Writes to quiet clients, so that they can tell when this node has failed. Each frame promises the
 * next. The promise is short while a client types or watches typing, and grows with each heartbeat,
 * so those who would notice a failure find it soon, and the idle stay cheap.
 */
final class Heartbeats {
  static final int SILENCE_MILLIS = 12_000;
  static final int ANSWER_MILLIS = 650;

  /** Up to 2,400 idle clients find a paused node within 3 s. More than that take longer. */
  private static final long IDLE_GAP_NANOS = 2400 * MILLI;

  private static final long GAP_PER_IDLE_CLIENT_NANOS = MILLI;
  private static final long LONGEST_GAP_NANOS = 10 * SECOND;
  private static final long LONGEST_PROMISE_NANOS = 30 * SECOND;

  /** Proxies close a socket that is silent for half a minute or more. */
  private static final long DOZING_GAP_NANOS = 25 * SECOND;

  private static final long BATCH_NANOS = 50 * MILLI;
  private static final int WRITES_PER_TURN = 64;

  /** A full loop has few turns, and a client that leaves costs far more than its heartbeat. */
  private static final int LATE_WRITES_PER_TURN = 512;

  private static final long LATENESS_MEMORY_NANOS = 5 * SECOND;
  private static final long WARNING_GAP_NANOS = 10 * SECOND;
  private static final long IDLE_WARNING_NANOS = 300 * MILLI;
  private static final long PERSISTENT_GAP_NANOS = 250 * MILLI;
  private static final ByteString OVERDUE =
      ServerFrame.newBuilder().setNextMs(1).build().toByteString();

  private static final ByteString STAY =
      ServerFrame.newBuilder().setNextMs(SILENCE_MILLIS).build().toByteString();

  private final Loop loop;
  private final BooleanSupplier stuck;
  private final Counter sent;
  private final Alarm alarm;
  private final Pulse idle = new Pulse(3, IDLE_GAP_NANOS, 600 * MILLI);
  private final Pulse dozing = new Pulse(4, DOZING_GAP_NANOS, SECOND);
  private final List<Pulse> pulses =
      List.of(
          new Pulse(0, 400 * MILLI, 250 * MILLI),
          new Pulse(1, 800 * MILLI, 300 * MILLI),
          new Pulse(2, 1600 * MILLI, 400 * MILLI),
          idle,
          dozing);

  /** How late heartbeats have lately been. A busy node promises less, and so keeps its clients. */
  private long latenessNanos;

  private long latenessSeenNanos;
  private long warnedNanos;
  private long alarmedNanos;
  private boolean idleUnwarned;
  private boolean siblingAway;

  /** The connections that have one gap between frames, longest without a frame first. */
  static final class Pulse {
    private final int rank;
    private final long slackNanos;
    private final Chain<Connection> connections = new Chain<>();
    private long gapNanos;
    private ByteString promise = ByteString.EMPTY;

    private Pulse(int rank, long gapNanos, long slackNanos) {
      this.rank = rank;
      this.gapNanos = gapNanos;
      this.slackNanos = slackNanos;
      allowFor(0);
    }

    private void allowFor(long latenessNanos) {
      long nanos = gapNanos + slackNanos + 3 * latenessNanos;
      int millis = (int) (Math.min(LONGEST_PROMISE_NANOS, nanos) / MILLI);
      promise = ServerFrame.newBuilder().setNextMs(millis).build().toByteString();
    }
  }

  /** While every shard is {@code stuck}, clients must find the node as silent as they are. */
  Heartbeats(Loop loop, BooleanSupplier stuck) {
    this.loop = loop;
    this.stuck = stuck;
    this.sent = loop.meters().counter("heartbeats_sent", "Frames sent to clients that were quiet.");
    this.alarm = new Alarm(loop, this::beat);
    this.latenessSeenNanos = loop.nanos();
    this.warnedNanos = loop.nanos() - WARNING_GAP_NANOS;
  }

  void add(Connection connection) {
    move(connection, idle, loop.nanos());
  }

  void remove(Connection connection) {
    if (connection.pulse != null) {
      connection.pulse.connections.remove(connection);
      connection.pulse = null;
    }
  }

  /** All connections, from the most active to the idle or the other way round. */
  Stream<Connection> byActivity(boolean activeFirst) {
    return (activeFirst ? pulses : pulses.reversed())
        .stream()
            .flatMap(
                pulse ->
                    Stream.iterate(pulse.connections.first(), Objects::nonNull, Connection::next));
  }

  /** The client has typed, or is about to be shown typing. */
  void quicken(Connection connection) {
    if (connection.pulse != null && connection.pulse != pulses.getFirst()) {
      move(connection, pulses.getFirst(), loop.nanos());
    }
  }

  /**
   * One that wakes is written to at once, which shows it whether this node has failed meanwhile.
   */
  void setDozing(Connection connection, boolean dozes) {
    connection.dozes = dozes;
    if (!dozes && dozing.equals(connection.pulse)) {
      move(connection, idle, loop.nanos());
      connection.send(ByteString.EMPTY);
    }
  }

  /**
   * With one node away, the other is as busy as this one, and cannot serve without it. So clients
   * are given no reason to doubt this one, however late it is.
   */
  void setSiblingAway(boolean away) {
    siblingAway = away;
  }

  /** Writes what the connection has gathered. */
  void write(Connection connection, long now) {
    if (connection.pulse != null) {
      write(connection, connection.pulse, now);
    }
  }

  /**
   * Makes clients' next frame overdue at once, so they leave if another node answers first. The
   * idle are many, and are told only if the calls keep coming.
   */
  void warn() {
    long now = loop.nanos();
    boolean persists = now - alarmedNanos < PERSISTENT_GAP_NANOS;
    alarmedNanos = now;
    if (now - warnedNanos >= WARNING_GAP_NANOS) {
      warnedNanos = now;
      idleUnwarned = true;
      pulses.subList(0, idle.rank).forEach(Heartbeats::warn);
    } else if (!persists) {
      idleUnwarned = false;
    } else if (idleUnwarned && now - warnedNanos >= IDLE_WARNING_NANOS) {
      idleUnwarned = false;
      warn(idle);
    }
  }

  private static void warn(Pulse pulse) {
    for (Connection one = pulse.connections.first(); one != null; one = one.next()) {
      one.flush(OVERDUE);
    }
  }

  private void write(Connection connection, Pulse pulse, long now) {
    move(connection, pulse, now);
    connection.flush(siblingAway && pulse != dozing ? STAY : pulse.promise);
  }

  private void move(Connection connection, Pulse pulse, long now) {
    if (connection.pulse != pulse) {
      remove(connection);
      connection.pulse = pulse;
      alarm.within(pulse.gapNanos);
    }
    pulse.connections.moveToEnd(connection);
    connection.beatDueNanos = now + pulse.gapNanos;
  }

  private void beat() {
    if (stuck.getAsBoolean()) {
      alarm.within(BATCH_NANOS);
      return;
    }
    long now = loop.nanos();
    budgetTheIdle();
    int writes = 0;
    for (Pulse pulse : pulses) {
      for (Connection connection; (connection = pulse.connections.first()) != null; ) {
        long left = connection.beatDueNanos - now;
        if (left > 0
            || writes++ >= (-left > 2 * BATCH_NANOS ? LATE_WRITES_PER_TURN : WRITES_PER_TURN)) {
          alarm.within(left > 0 ? Math.max(left, BATCH_NANOS) : MILLI);
          break;
        }
        noteLateness(Math.max(0, -left - BATCH_NANOS), now);
        sent.add(1);
        write(connection, slower(pulse, connection), now);
      }
    }
  }

  private Pulse slower(Pulse pulse, Connection connection) {
    return pulses.get(Math.min(pulse.rank + 1, connection.dozes ? dozing.rank : idle.rank));
  }

  private void budgetTheIdle() {
    long wanted = idle.connections.size() * GAP_PER_IDLE_CLIENT_NANOS;
    // It shrinks slowly, so that nobody falls due much before those ahead in the line.
    long least = Math.max(IDLE_GAP_NANOS, idle.gapNanos - BATCH_NANOS / 4);
    idle.gapNanos = Math.clamp(wanted, least, LONGEST_GAP_NANOS);
    idle.allowFor(latenessNanos);
  }

  private void noteLateness(long nanos, long now) {
    if (nanos > latenessNanos || now - latenessSeenNanos > LATENESS_MEMORY_NANOS) {
      latenessNanos = nanos;
      latenessSeenNanos = now;
      pulses.forEach(pulse -> pulse.allowFor(nanos));
    }
  }
}
