package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.LiveWork;
import org.lattice.platform.Alarm;
import org.lattice.platform.FairQueue;
import org.lattice.platform.Loop;
import org.lattice.platform.Rank;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.QueueMeter;
import org.lattice.platform.meter.Stage;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * Packets that have arrived, until the loop and the log have room for them. Peers take turns, by
 * bytes. Live packets go first. Urgent ones, and then bulk ones, get what those leave, and a share
 * of the loop that those cannot take. Credit bounds the queue, so an honest peer's packets are
 * never dropped.
 */
public final class PacketQueue {
  private static final int PACKET_OVERHEAD_BYTES = 100;

  /** Well above what all grants can add up to. */
  private static final long MOST_BYTES = Windows.ALL_BYTES * 4 / 3;

  private static final long MOST_SENDER_BYTES = 8 * Windows.LARGEST_BYTES;
  private static final long ASSURED_BYTES = 256 << 10;

  /** A peer's turn grows by its usual size for each such wait of its oldest live packet. */
  private static final long AGEING_NANOS = 250 * MILLI;

  private static final int LONGEST_TURN = 16;

  private final Loop loop;
  private final BackgroundWork background;
  private final Log log;
  private final Preparation preparation;
  private final FairQueue<Waiting> live = new FairQueue<>(Preparation.TURN_BYTES, this::liveWeight);
  private final FairQueue<Waiting> urgent = Preparation.byBytes();
  private final FairQueue<Waiting> bulk = Preparation.byBytes();
  private final Alarm retry;
  private final LiveWork liveWork;
  private final LiveWork urgentWork;
  private final Stage liveWaits;
  private final Stage urgentWaits;
  private final QueueMeter meter;
  private long bytes;
  private boolean workAdded;

  /** Where handled packets end up. */
  public interface Log {
    boolean hasRoom(boolean bulk);

    /** Whether handling it needs no wait for the disk. If it does, {@code later} runs after. */
    default boolean isReadyFor(Packet packet, boolean bulk, Runnable later) {
      return true;
    }
  }

  /** One peer's packets. */
  static final class Sender {
    /** Given with its first packet, since half of the senders never have one. */
    int worker = -1;

    private long bytes;
  }

  /** A packet as it arrived. */
  interface Unread {
    /** Does what needs no state, on any thread. Returns the rest, for the loop. */
    Runnable read(boolean onSpareCore);
  }

  private final class Waiting implements Preparation.Job {
    final Sender sender;
    final FairQueue<Waiting> turns;
    final int bytes;
    final long sinceNanos = loop.nanos();
    final Unread packet;
    @Nullable Runnable rest;

    Waiting(Sender sender, FairQueue<Waiting> turns, int bytes, Unread packet) {
      this.sender = sender;
      this.turns = turns;
      this.bytes = bytes;
      this.packet = packet;
    }

    @Override
    public Sender sender() {
      return sender;
    }

    @Override
    public int bytes() {
      return bytes;
    }

    @Override
    public void prepare() {
      rest = packet.read(true);
    }

    @Override
    public void prepared() {
      turns.add(sender, this);
      schedule();
    }
  }

  PacketQueue(Loop loop, BackgroundWork background, List<Worker> spareCores, Log log) {
    this.preparation = new Preparation(loop, spareCores);
    this.loop = loop;
    this.background = background;
    this.log = log;
    this.liveWaits = loop.meters().stage("wait_in_packet_queue");
    this.urgentWaits = loop.meters().stage("wait_in_urgent_queue");
    this.meter = loop.meters().queue("packet_bytes");
    this.liveWork = new LiveWork(loop, () -> step(live));
    this.urgentWork = new LiveWork(loop, Rank.AWAITED, () -> step(urgent));
    this.retry = new Alarm(loop, this::schedule);
  }

  Sender newSender() {
    return new Sender();
  }

  /** How long the live packet whose turn is next has waited. */
  public long waitNanos() {
    return live.isEmpty() ? 0 : loop.nanos() - live.first().sinceNanos;
  }

  /** Returns false if the sender has far more waiting than it can have been granted. */
  boolean add(Sender sender, Traffic traffic, int packetBytes, Unread packet) {
    if (sender.bytes > (bytes > MOST_BYTES ? ASSURED_BYTES : MOST_SENDER_BYTES)) {
      meter.drop(packetBytes);
      return false;
    }
    int weight = packetBytes + PACKET_OVERHEAD_BYTES;
    FairQueue<Waiting> turns =
        traffic == Traffic.LIVE ? live : traffic == Traffic.BULK ? bulk : urgent;
    Waiting waiting = new Waiting(sender, turns, weight, packet);
    sender.bytes += weight;
    bytes += weight;
    if (preparation.hasWorkers()) {
      preparation.add(waiting, turns == live);
    } else {
      waiting.prepared();
    }
    return true;
  }

  /** With equal turns, a crowd's host would bear all of an overload, and the others none. */
  private int liveWeight(Waiting packet) {
    long turn = 1 + (loop.nanos() - packet.sinceNanos) / AGEING_NANOS;
    return (int) (packet.bytes / Math.min(turn, LONGEST_TURN));
  }

  private void schedule() {
    if (!live.isEmpty() && hasRoom(false)) {
      liveWork.request();
    }
    if (!urgent.isEmpty() && hasRoom(false)) {
      urgentWork.request();
    }
    if (!workAdded && !bulk.isEmpty() && hasRoom(true)) {
      workAdded = true;
      background.add(this::bulkStep);
    }
  }

  private boolean hasRoom(boolean forBulk) {
    boolean room = log.hasRoom(forBulk);
    if (!room) {
      retry.within(2 * MILLI);
    }
    return room;
  }

  private boolean step(FairQueue<Waiting> turns) {
    if (turns.isEmpty() || !hasRoom(false)) {
      return false;
    }
    take(turns);
    return true;
  }

  private boolean bulkStep() {
    if (hasRoom(true)) {
      take(bulk);
    }
    workAdded = !bulk.isEmpty() && hasRoom(true);
    return workAdded;
  }

  private void take(FairQueue<Waiting> turns) {
    Waiting next = turns.take();
    next.sender.bytes -= next.bytes;
    bytes -= next.bytes;
    if (turns != bulk) {
      (turns == live ? liveWaits : urgentWaits).record(loop.nanos() - next.sinceNanos);
    }
    meter.holds(bytes);
    (next.rest != null ? next.rest : next.packet.read(false)).run();
  }
}
