package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.domain.link.SentPackets.Sent;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.meter.Counter;
import org.lattice.protocol.proto.FederationProto.Header;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * Delivers packets between two leaders, each once and in any order, for as long as both keep it.
 * This is the only place where anything is sent again because the relay lost it.
 *
 * <p>A frame that only acknowledges costs both ends a wake-up, so acknowledgements wait for a frame
 * that goes anyway. They go at once if a packet is missing, credit runs low, or the sender asks.
 */
final class PeerConnection {
  private static final long PROMPT_ACK_NANOS = 10 * MILLI;
  private static final long LAZY_ACK_NANOS = 400 * MILLI;
  private static final long IDLE_PROBE_NANOS = 10 * SECOND;
  static final long ABSENT_AFTER_NANOS = 3 * SECOND;

  /** On a longer link a repair takes so long that a third, later copy is always worth its bytes. */
  private static final long SLOW_REPAIR_NANOS = 260 * MILLI;

  private static final int COPIED_BYTES = 32 << 10;
  private static final int SPREAD_PACED_BYTES = 2 << 10;
  private static final int RESENT_BYTES = 16 << 10;
  private static final int MOST_PRECAUTIONS = 16;
  private static final long LONGEST_RESEND_NANOS = 600 * MILLI;

  /** However slow the link was, it may be quick again, and only a frame can find that out. */
  private static final long LONGEST_QUIET_NANOS = 20 * SECOND;

  private final Loop loop;
  private final Owner owner;
  private final Counter resent;
  private final SentPackets sent = new SentPackets();
  private final ReceivedPackets received;
  private final Delays delays;
  private final Patience patience;
  private final Losses losses = new Losses();
  private final LiveWindow window;
  private final Routes routes;
  private final Alarm acknowledge;
  private final Alarm reportGap;
  private final Alarm overdue;
  private final Alarm mainOverdue;

  private int copies = 2;
  private long liveFrames;
  private int gapReports;
  private int resends;
  private long heardNanos;
  private long progressNanos;

  /** When the main relay last delivered a packet, or was given a probe. */
  private long mainCheckedNanos;

  private boolean mainProbed;
  private boolean closed;

  /** The link that the connection belongs to. */
  interface Owner {
    /** Completes the header, and sends the frame this often. {@link Routes} explains spreading. */
    void transmit(Header.Builder header, ByteString packet, int times, boolean spread);

    /** Sends whatever is waiting for a frame, or else a bare header. */
    void acknowledge();

    /** Whether this domain has changed its key since the connection began. */
    boolean hasNewKey();

    /** The peer has stopped answering. */
    void silent(long sinceNanos);
  }

  PeerConnection(
      Loop loop,
      Delays delays,
      Patience patience,
      Routes routes,
      Windows windows,
      Counter resent,
      Owner owner) {
    this.resent = resent;
    this.loop = loop;
    this.owner = owner;
    this.delays = delays;
    this.patience = patience;
    this.routes = routes;
    this.heardNanos = loop.nanos();
    this.window = new LiveWindow(delays, loop::atEndOfTurn, heardNanos);
    this.progressNanos = heardNanos;
    this.mainCheckedNanos = heardNanos;
    patience.connected(heardNanos);
    this.received = new ReceivedPackets(windows, heardNanos);
    this.acknowledge = new Alarm(loop, owner::acknowledge);
    this.reportGap = new Alarm(loop, this::reportGap);
    this.overdue = new Alarm(loop, this::checkOverdue);
    this.mainOverdue = new Alarm(loop, this::checkMain);
    overdue.roughlyWithin(IDLE_PROBE_NANOS);
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    received.close();
    acknowledge.clear();
    reportGap.clear();
    overdue.clear();
    mainOverdue.clear();
  }

  boolean hasRoom(Traffic traffic, int pendingBytes) {
    return sent.hasRoom(traffic, pendingBytes)
        && (traffic != Traffic.LIVE || window.admits(sent.liveBytes(), loop.nanos()));
  }

  long creditBytes(Traffic traffic) {
    return sent.creditBytes(traffic);
  }

  boolean isFull() {
    return window.isBounded(loop.nanos());
  }

  /** Whether the peer makes this end keep more than any honest one would. */
  boolean isOverfull() {
    return sent.isOverfull() || received.isOverfull();
  }

  double lossRate() {
    return losses.rate();
  }

  /** How many paced bytes the peer has acknowledged, with their copies. */
  long pacedArrived() {
    return sent.pacedArrived();
  }

  /** Whether the peer has acknowledged nothing for so long that users should be told. */
  boolean isStalled() {
    return resends > 1 && loop.nanos() - progressNanos >= patience.usualNanos();
  }

  long heardNanos() {
    return heardNanos;
  }

  /**
   * How often to send a packet that someone waits for. Larger ones are sent again quickly instead.
   */
  int copies(int bytes) {
    return bytes > COPIED_BYTES ? 0 : copies;
  }

  /**
   * {@code times} is 0 for a packet that is not live. {@code wantsReply} has the peer acknowledge
   * it at once.
   */
  void send(ByteString packet, Traffic traffic, int times, boolean wantsReply) {
    if (sent.isEmpty()) {
      progressNanos = loop.nanos();
    }

    // Two copies are both lost too seldom to pay for noticing it sooner.
    boolean prompt = wantsReply || (traffic != Traffic.BULK && times != 2);
    transmit(sent.add(packet, traffic), times, prompt, isSpread(packet, traffic, times));
  }

  /** Sends once what is not worth sending again. */
  void sendUnnumbered(ByteString packet) {
    owner.transmit(header(0), packet, 1, isSpread(packet, Traffic.LIVE, 0));
  }

  /** Makes sure that a frame leaves within the time that an acknowledgement may wait. */
  void sendLazily() {
    acknowledge.roughlyWithin(LAZY_ACK_NANOS);
  }

  /** Frames have probably been lost. */
  void probe() {
    send(ByteString.EMPTY, Traffic.LIVE, copies, true);
  }

  /** Returns whether the frame's packet is new. */
  boolean receive(Header header, long sequence, ByteString packet, int relay) {
    long now = loop.nanos();
    heardNanos = now;
    boolean spread =
        !header.getWantsReport() && isSpread(packet, header.getTraffic(), header.getCopies());
    if (spread && routes.wasOutrun(relay, now)) {
      delays.forget(relay);
    }
    routes.received(relay, sequence, spread, delays.received(header, relay, now), now);
    if (header.getCopies() > 0) {
      losses.received(
          header.getLiveFrames(), sequence, header.getCopies(), delays.roundTripNanos() / 2, now);
    }
    copies = Math.clamp(header.getWantedCopies(), 1, Losses.MOST_COPIES);
    if (copies == 2 && delays.roundTripNanos() > SLOW_REPAIR_NANOS) {
      copies = 3;
    }
    long unspreadBefore = sent.unspreadArrived();
    long liveBefore = sent.liveBytes();
    if (sent.acknowledge(header)) {
      patience.answered(now - progressNanos, now);
      resends = 0;
      progressNanos = now;
    }
    window.heard(liveBefore - sent.liveBytes(), header.getFull(), now);
    if (sent.unspreadArrived() > unspreadBefore) {
      routes.arrived(now);
      mainProbed = false;
      mainCheckedNanos = now;
    }
    long lostBefore = now - delays.roundTripNanos() - delays.reorderNanos() / 2;
    repair(sent.overtaken(header, lostBefore), now);

    long number = header.getNumber();
    boolean fresh = number == 0 || received.add(number);
    if (header.getWantsReply() || !fresh) {
      acknowledge.within(PROMPT_ACK_NANOS);
    } else if (number != 0) {
      sendLazily();
    }
    if (received.hasGap()) {
      reportGap.within(delays.reorderNanos());
    } else {
      reportGap.clear();
      gapReports = 0;
    }
    return fresh;
  }

  void repeated(long sequence) {
    losses.repeated(sequence);
  }

  void queuedAsBulk(long number) {
    received.queuedAsBulk(number);
  }

  void whenHandled(long number, ReceivedPackets.Wait wait, Runnable task) {
    received.whenHandled(
        number,
        wait,
        () -> {
          if (!closed) {
            task.run();
          }
        });
  }

  /** The packet's credit can be granted again. */
  void handled(long number, int bytes, Traffic traffic) {
    if (received.handled(number, bytes, traffic, loop.nanos()) && !closed) {
      acknowledge.within(PROMPT_ACK_NANOS);
    }
  }

  /** Adds the acknowledgements, the grants and the wish for copies. */
  void stamp(Header.Builder header, boolean overloaded) {
    long now = loop.nanos();
    boolean congested = routes.isCongested(now);
    received.stamp(header, delays.roundTripNanos(), congested, now);
    // However clean the link, one copy would not survive the loss of its relay.
    int wanted = Math.max(losses.wantedCopies(), routes.areSeveral() ? 2 : 1);
    header.setWantedCopies(overloaded || congested ? 1 : wanted);
    header.setFull(routes.isFull(now) && delays.areTheLinks());
    acknowledge.clear();
  }

  /** Only what follows a packet through the same relay shows that it was lost. */
  private void repair(List<Sent> overtaken, long now) {
    boolean inDoubt = false;
    boolean relied = !overtaken.isEmpty() && routes.reliesOnBoth(now);
    // Repairs go first, but a full link would only drop more than its window of them.
    long room = window.bytes(now);
    room -= window.isBounded(now) && !overtaken.isEmpty() ? sent.liveBytesUnderWay() : 0;
    for (Sent packet : overtaken) {
      if (sent.mayBeQueueing(packet)) {
        inDoubt = true;
      } else if (packet.traffic != Traffic.LIVE) {
        sendAgain(packet);
      } else if (room > 0) {
        room -= packet.packet.size();
        sendAgain(packet);
      }
    }
    if (relied && !routes.reliesOnBoth(now)) {
      // Those that followed the lost one probably had a single copy too.
      sent.all().stream()
          .filter(packet -> packet.spread && packet.sentNanos - now < 0)
          .limit(MOST_PRECAUTIONS)
          .toList()
          .forEach(this::sendAgain);
    }
    if (inDoubt && now - mainCheckedNanos > timeoutNanos()) {
      probeMain(now);
    }
  }

  private void probeMain(long now) {
    mainCheckedNanos = now;
    if (mainProbed) {
      routes.lost(now, now);
    }
    mainProbed = true;
    transmit(sent.add(ByteString.EMPTY, Traffic.LIVE), 0, true, false);
    mainOverdue.after(timeoutNanos());
  }

  /** The peer's reports of the gap come ever more seldom, so the next probe waits for none. */
  private void checkMain() {
    if (mainProbed && heardNanos - mainCheckedNanos > -timeoutNanos()) {
      probeMain(loop.nanos());
    }
  }

  private void sendAgain(Sent packet) {
    resent.add(1);
    if (packet.spread) {
      routes.lostSpread(loop.nanos());
    } else {
      routes.lost(packet.sentNanos, loop.nanos());
    }
    packet.ambiguous = routes.hasChoice();
    boolean small =
        packet.packet.size() <= (packet.traffic == Traffic.LIVE ? RESENT_BYTES : RESENT_BYTES / 4);
    int times = isFull() ? 1 : Math.max(2, copies);
    transmit(packet, small ? times : 0, true, small);
  }

  /**
   * Besides live copies, acknowledgements and probes are, since no repair works without them. So
   * are the keystrokes of a conversation that is busy enough to be paced.
   */
  static boolean isSpread(ByteString packet, Traffic traffic, int times) {
    return traffic == Traffic.LIVE
        ? times > 1 || packet.isEmpty()
        : times > 1 && packet.size() <= SPREAD_PACED_BYTES;
  }

  private void transmit(Sent packet, int times, boolean wantsReply, boolean spread) {
    long wait = timeoutNanos() + (wantsReply ? 0 : LAZY_ACK_NANOS + Alarm.ROUGH_NANOS);
    packet.sentNanos = loop.nanos();
    packet.copies = Math.max(1, times);
    packet.spread = spread && routes.wouldSpread(packet.sentNanos);
    packet.dueNanos = packet.sentNanos + wait;
    if (wantsReply) {
      overdue.within(wait);
    } else {
      overdue.roughlyWithin(wait);
    }
    Header.Builder header =
        header(times).setNumber(packet.number).setTraffic(packet.traffic).setWantsReply(wantsReply);
    owner.transmit(header, packet.packet, Math.max(1, times), spread);
  }

  private Header.Builder header(int times) {
    Header.Builder header = Header.newBuilder();
    return times == 0 ? header : header.setCopies(times).setLiveFrames(++liveFrames);
  }

  private void reportGap() {
    owner.acknowledge();
    reportGap.after(Nanos.backoff(delays.reorderNanos(), gapReports++ / 2, SECOND));
  }

  private void checkOverdue() {
    long now = loop.nanos();
    if (sent.isEmpty()) {
      // A grant that was lost is made up for by the reply.
      boolean room =
          hasRoom(Traffic.LIVE, 0) && hasRoom(Traffic.URGENT, 0) && hasRoom(Traffic.BULK, 0);
      long left = heardNanos + Math.max(room ? IDLE_PROBE_NANOS : 0, timeoutNanos()) - now;
      if (left > 0) {
        overdue.roughlyWithin(left);
      } else {
        probe();
      }
      return;
    }
    long timeout = timeoutNanos();
    long left = Long.MAX_VALUE;
    for (Sent packet : sent.all()) {
      left = Math.min(left, packet.dueNanos - now);
    }
    left = Math.max(left, progressNanos + timeout - now);
    long silentSince = heardNanos - progressNanos > 0 ? heardNanos : progressNanos;
    if (left > 0) {
      overdue.roughlyWithin(left);
    } else if (resends > 1 && now - silentSince >= patience.nanos()) {
      patience.ranOut();
      owner.silent(silentSince);
    } else if (isStalled() && owner.hasNewKey()) {
      // The key that signed what waits here may be revoked by the time that it arrives.
      owner.silent(silentSince);
    } else {
      long gap = Nanos.backoff(timeout, resends++ / 2, LONGEST_RESEND_NANOS);
      resendOldest(Math.clamp((now - progressNanos) / 16, gap, LONGEST_QUIET_NANOS));
    }
  }

  private long timeoutNanos() {
    return Math.min(delays.timeoutNanos(), LONGEST_QUIET_NANOS);
  }

  /** The rest may only be queueing. If a later packet arrives, its acknowledgement tells. */
  private void resendOldest(long nextNanos) {
    routes.tryAll(loop.nanos());
    // A peer that keeps not answering is sent ever less.
    int left = RESENT_BYTES >> (isFull() ? 3 : Math.min(resends / 2, 2));
    for (Sent packet : List.copyOf(sent.all())) {
      left -= Math.max(packet.packet.size(), RESENT_BYTES / 16);
      if (left >= 0) {
        sendAgain(packet);
      }
    }
    if (left < 0) {
      probe();
    }
    long due = loop.nanos() + nextNanos;
    sent.all().forEach(packet -> packet.dueNanos = due);
    overdue.after(nextNanos);
  }
}
