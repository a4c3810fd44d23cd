package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.LiveWork;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.QueueMeter;
import org.lattice.platform.meter.Stage;

/**
 * Packets that have arrived, until the loop and the log have room for them. Peers take turns, by
 * bytes. Live packets get a few milliseconds at a time, so that the log keeps committing, and bulk
 * ones a share of the loop that live ones cannot take. Credit bounds the queue, so an honest peer's
 * packets are never dropped.
 */
public final class PacketQueue {
  private static final int TURN_BYTES = 4 << 10;
  private static final int PACKET_OVERHEAD_BYTES = 100;

  /** Well above what all grants can add up to. */
  private static final long MOST_BYTES = Windows.ALL_BYTES * 4 / 3;

  private static final long MOST_SENDER_BYTES = 8 * Windows.LARGEST_BYTES;
  private static final long ASSURED_BYTES = 256 << 10;

  private final Loop loop;
  private final BackgroundWork background;
  private final Log log;
  private final Preparation preparation;
  private int senders;
  private final ArrayDeque<Line> liveTurns = new ArrayDeque<>();
  private final ArrayDeque<Line> bulkTurns = new ArrayDeque<>();
  private final Alarm retry;
  private final LiveWork liveWork;
  private final Stage liveWaits;
  private final QueueMeter meter;
  private long bytes;
  private boolean workAdded;

  /** Where handled packets end up. */
  public interface Log {
    boolean hasRoom(boolean bulk);
  }

  /** One peer's packets. */
  static final class Sender {
    private final int number;
    private final Line live = new Line(this);
    private final Line bulk = new Line(this);
    private long bytes;

    private Sender(int number) {
      this.number = number;
    }
  }

  private static final class Line {
    final Sender sender;
    final ArrayDeque<Waiting> packets = new ArrayDeque<>(0);

    Line(Sender sender) {
      this.sender = sender;
    }
  }

  /** A packet as it arrived. */
  interface Unread {
    /** Does what needs no state, on any thread. Returns the rest, for the loop. */
    Runnable read(boolean onSpareCore);
  }

  private final class Waiting implements Preparation.Job {
    final Line line;
    final int bytes;
    final long sinceNanos = loop.nanos();
    final Unread packet;
    @Nullable Runnable rest;

    Waiting(Line line, int bytes, Unread packet) {
      this.line = line;
      this.bytes = bytes;
      this.packet = packet;
    }

    @Override
    public void prepare() {
      rest = packet.read(true);
    }

    @Override
    public void prepared() {
      if (line.packets.isEmpty()) {
        (line == line.sender.bulk ? bulkTurns : liveTurns).add(line);
      }
      line.packets.add(this);
      schedule();
    }
  }

  PacketQueue(Loop loop, BackgroundWork background, List<Worker> spareCores, Log log) {
    this.preparation = new Preparation(loop, spareCores);
    this.loop = loop;
    this.background = background;
    this.log = log;
    this.liveWaits = loop.meters().stage("wait_in_packet_queue");
    this.meter = loop.meters().queue("packet_bytes");
    this.liveWork = new LiveWork(loop, this::liveStep);
    this.retry = new Alarm(loop, this::schedule);
  }

  Sender newSender() {
    return new Sender(senders++);
  }

  /** How long the live packet whose turn is next has waited. */
  public long waitNanos() {
    return liveTurns.isEmpty()
        ? 0
        : loop.nanos() - liveTurns.getFirst().packets.getFirst().sinceNanos;
  }

  /** Returns false if the sender has far more waiting than it can have been granted. */
  boolean add(Sender sender, boolean bulk, int packetBytes, Unread packet) {
    if (sender.bytes > (bytes > MOST_BYTES ? ASSURED_BYTES : MOST_SENDER_BYTES)) {
      meter.drop(packetBytes);
      return false;
    }
    int weight = packetBytes + PACKET_OVERHEAD_BYTES;
    Waiting waiting = new Waiting(bulk ? sender.bulk : sender.live, weight, packet);
    sender.bytes += weight;
    bytes += weight;
    if (preparation.hasWorkers()) {
      preparation.add(sender.number, waiting);
    } else {
      waiting.prepared();
    }
    return true;
  }

  private void schedule() {
    if (!liveTurns.isEmpty() && hasRoom(false)) {
      liveWork.request();
    }
    if (!workAdded && !bulkTurns.isEmpty() && hasRoom(true)) {
      workAdded = true;
      background.add(this::bulkStep);
    }
  }

  private boolean hasRoom(boolean bulk) {
    boolean room = log.hasRoom(bulk);
    if (!room) {
      retry.within(2 * MILLI);
    }
    return room;
  }

  private boolean liveStep() {
    boolean takes = !liveTurns.isEmpty() && hasRoom(false);
    if (takes) {
      takeTurn(liveTurns);
    }
    return takes;
  }

  private boolean bulkStep() {
    if (hasRoom(true)) {
      takeTurn(bulkTurns);
    }
    workAdded = !bulkTurns.isEmpty() && hasRoom(true);
    return workAdded;
  }

  private void takeTurn(ArrayDeque<Line> turns) {
    Line line = turns.remove();
    for (int taken = 0; taken < TURN_BYTES && !line.packets.isEmpty(); ) {
      Waiting next = line.packets.remove();
      taken += next.bytes;
      line.sender.bytes -= next.bytes;
      bytes -= next.bytes;
      if (line == line.sender.live) {
        liveWaits.record(loop.nanos() - next.sinceNanos);
      }
      meter.holds(bytes);
      (next.rest != null ? next.rest : next.packet.read(false)).run();
    }
    if (!line.packets.isEmpty()) {
      turns.add(line);
    }
  }
}
