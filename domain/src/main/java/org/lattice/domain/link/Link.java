package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MICRO;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import org.jspecify.annotations.Nullable;
import org.lattice.domain.schedule.Alarm;
import org.lattice.domain.schedule.Allowance;
import org.lattice.platform.Loop;
import org.lattice.protocol.Protocols;
import org.lattice.protocol.proto.FederationProto.Measures;
import org.lattice.protocol.proto.FederationProto.Packet;

/**
 * The way to one peer. It retries nothing itself; its users do, by the timeouts that it measures.
 *
 * <p>A link starts <i>absent</i>, and is <i>reachable</i> from the moment that it hears the peer.
 * It is absent again when an expected reply stays away. An absent link only probes, at a fraction
 * of the time that the peer has been silent, so a short outage ends promptly and a long one is
 * quiet.
 */
public final class Link {

  private static final long ASK_AFTER_NANOS = 1500 * MILLI;
  private static final long ABSENT_AFTER_NANOS = 3 * SECOND;
  private static final int ASK_EVERY_BYTES = 12 << 10;
  private static final int DOUBTFUL_BYTES = 64 << 10;
  private static final int ABSENT_AFTER_BYTES = 128 << 10;
  private static final long LONGEST_PROBE_GAP_NANOS = 30 * SECOND;
  private static final long SHORTEST_PROBE_GAP_NANOS = 100 * MILLI;
  private static final long REPORT_NANOS = 10 * MILLI;
  private static final int FAVOURS_PER_SECOND = 200;
  private static final int FAVOURS_AT_ONCE = 512;

  private final String peer;
  private final Links links;
  private final Loop loop;
  private final Delays delays = new Delays();
  private final Losses losses = new Losses();
  private final Congestion congestion;
  private final Pacer pacer;
  private final Throughput answered;
  private final Bulk.Queue urgentJobs;
  private final Bulk.Queue ordinaryJobs;
  private final Alarm silence;
  private final Alarm report;
  private final Allowance favours;

  private Packet.@Nullable Builder next;
  private int copies = 2;
  private long session;
  private boolean reachable;
  private boolean reportOwed;
  private boolean expecting = true;
  private long silentSinceNanos;
  private long unansweredBytes;
  private long askedAtBytes;
  private long askedNanos;
  private long lastProbeNanos;
  private long lastWantedNanos;
  private long lastBackNanos;
  private long heardNanos;
  private String lastError = "";

  Link(String peer, Links links, Loop loop) {
    this.peer = peer;
    this.links = links;
    this.loop = loop;
    long now = loop.nanos();
    this.congestion = new Congestion(now);
    this.pacer = new Pacer(1 << 20, 0.5, now);
    this.answered = new Throughput(SECOND, now);
    this.urgentJobs = new Bulk.Queue(pacer, true);
    this.ordinaryJobs = new Bulk.Queue(pacer, false);
    this.silence = new Alarm(loop, this::stillSilent);
    this.report = new Alarm(loop, this::report);
    this.favours = new Allowance(FAVOURS_PER_SECOND, FAVOURS_AT_ONCE, now);
    this.silentSinceNanos = now;
    this.heardNanos = now;
    this.lastProbeNanos = now;
    this.lastWantedNanos = now;
    this.lastBackNanos = now - 60 * SECOND;
    silence.after(0);
  }

  public String peer() {
    return peer;
  }

  public boolean reachable() {
    return reachable;
  }

  /** Absent for long enough to tell users, unlike a link that has only just been opened. */
  public boolean lost() {
    return !reachable && loop.nanos() - silentSinceNanos >= ABSENT_AFTER_NANOS;
  }

  /**
   * So much has gone unanswered that more should not be sent unasked. A busy link gets more rope:
   * it would use up a fixed amount within any hiccup, and what is held back must then be pulled.
   */
  public boolean doubtful() {
    if (unansweredBytes < DOUBTFUL_BYTES) {
      return false;
    }
    long now = loop.nanos();
    long patience = timeoutNanos() + now - links.readUpToNanos();
    return unansweredBytes >= DOUBTFUL_BYTES + 2 * answered.bytesPerSecond(now) * patience / SECOND;
  }

  /** Whether the peer has been away, or has had a new leader, since that time. */
  public boolean cameBackAfter(long nanos) {
    return lastBackNanos - nanos > 0;
  }

  /** While the peer's return is being handled: when it was last heard before. */
  public long heardBeforeReturnNanos() {
    return heardNanos;
  }

  public long roundTripNanos() {
    return delays.roundTripNanos();
  }

  /**
   * When to give up on an answer that takes the peer a log round or two. It also has to wait behind
   * the frames that this node has yet to read.
   */
  public long timeoutNanos() {
    long unread = Math.max(0, loop.nanos() - links.readUpToNanos());
    return delays.roundTripNanos() + 4 * delays.variationNanos() + 50 * MILLI + unread;
  }

  /** How long a frame may trail one that was sent after it. */
  public long reorderNanos() {
    return Math.max(delays.roundTripNanos() / 4, 4 * delays.variationNanos()) + 5 * MILLI;
  }

  /** Whether the peer reports bursts of loss, which a second copy does not survive. */
  public boolean losesCopiesTogether() {
    return copies > 2;
  }

  public double lossRate() {
    return losses.rate();
  }

  public String lastError() {
    return lastError;
  }

  /** Tells the operator what the peer did wrong. */
  public void blame(String error) {
    if (!error.equals(lastError)) {
      links.log(peer, error);
    }
    lastError = error;
  }

  /**
   * Whether to do something for the peer that is costly, and rare between honest domains. Each
   * favour stands for about a millisecond. What is turned down is as good as lost on the way.
   */
  public boolean grants(int count) {
    return favours.take(count, loop.nanos());
  }

  /** The live packet that leaves at the end of this turn. */
  public Packet.Builder out() {
    if (next == null) {
      next = Packet.newBuilder();
      links.flushSoon(this);
    }
    return next;
  }

  /** Sends the live packet now. */
  public void flush() {
    Packet.Builder packet = next;
    next = null;
    if (packet != null) {
      watchUnanswered(packet);
      int bytes = transmit(packet, copies);
      unansweredBytes += bytes;
      earn(bytes);
    }
  }

  /** Lets this much bulk go on top of the pace, for traffic that was or would have been live. */
  public void earn(int bytes) {
    pacer.sentLive(bytes, loop.nanos());
    links.bulk().shared().sentLive(bytes, loop.nanos());
  }

  /** Queues paced work. */
  public void addBulk(Bulk.Job job, boolean urgent) {
    links.bulk().add(urgent ? urgentJobs : ordinaryJobs, job);
  }

  public int bulkJobs() {
    return urgentJobs.jobs.size() + ordinaryJobs.jobs.size();
  }

  /** For a bulk job's step. */
  public void sendBulk(Packet.Builder packet) {
    int bytes = transmit(packet, 0);
    reportOwed = true;
    pacer.sent(bytes, loop.nanos());
    links.bulk().shared().sent(bytes, loop.nanos());
  }

  /** Something was sent that the peer answers, or is waiting to be sent. */
  public void expectReply() {
    long now = loop.nanos();
    if (!reachable) {
      // The first thing to send after a lull is worth a probe at once. A stream of them is not.
      boolean lull = now - lastWantedNanos > LONGEST_PROBE_GAP_NANOS;
      lastWantedNanos = now;
      silence.within(lull ? 0 : lastProbeNanos + probeGap(512) - now);
    } else if (!expecting) {
      expecting = true;
      silentSinceNanos = now;
      silence.after(ASK_AFTER_NANOS);
    }
  }

  void received(long fromSession, long sequence, Packet packet) {
    long now = loop.nanos();
    if (fromSession != session) {
      session = fromSession;
      delays.newSession();
      losses.newSession();
      congestion.newSession();
    }
    Measures measures = packet.getMeasures();
    // Time spent waiting for this node says nothing about the link.
    long arrived = links.readUpToNanos();
    congestion.received(delays.received(measures, now) - (now - arrived), arrived);
    losses.received(sequence, measures.getCopies(), roundTripNanos() / 2, arrived);
    copies = Math.clamp(measures.getWantedCopies(), 1, Losses.MOST_COPIES);
    if (measures.hasQueueUs()) {
      long queue = Integer.toUnsignedLong(measures.getQueueUs()) * MICRO;
      pacer.reported(queue, roundTripNanos(), now);
      // Otherwise one peer's stream of false reports could slow the bulk of all the others.
      if (reportOwed) {
        reportOwed = false;
        links.bulk().shared().reported(queue, roundTripNanos(), now);
      }
    }
    if (delays.hasReport()) {
      report.within(REPORT_NANOS);
    }
    if (packet.getWantsReply()) {
      var _ = out();
    }
    heard(false);
  }

  void repeated(long fromSession, long sequence) {
    if (fromSession == session) {
      losses.repeated(sequence);
    }
  }

  /** A greeting also means that the peer has a new leader, who knows nothing of what we sent. */
  void heard(boolean greeting) {
    expecting = false;
    long now = loop.nanos();
    answered.add(unansweredBytes, now);
    unansweredBytes = 0;
    askedAtBytes = 0;
    silence.clear();
    if (!reachable
        || (greeting && links.readUpToNanos() - lastBackNanos > SHORTEST_PROBE_GAP_NANOS)) {
      reachable = true;
      lastBackNanos = loop.nanos();
      links.back(this);
    }
    heardNanos = now;
  }

  /** Asks for a sign of life at once. */
  void probe() {
    lastProbeNanos = loop.nanos();
    if (reachable) {
      out().setWantsReply(true);
    } else {
      links.greet(peer);
    }
  }

  void close() {
    silence.clear();
    report.clear();
  }

  /**
   * Much traffic into an outage would crowd out other peers' long before the usual silence ends.
   */
  private void watchUnanswered(Packet.Builder packet) {
    if (!reachable || unansweredBytes - askedAtBytes < ASK_EVERY_BYTES) {
      return;
    }
    if (askedAtBytes == 0) {
      askedNanos = loop.nanos();
      expectReply();
    }
    askedAtBytes = unansweredBytes;
    packet.setWantsReply(true);
    // The answer may be among the frames that this node has yet to read.
    long waited = links.readUpToNanos() - askedNanos;
    if (unansweredBytes >= ABSENT_AFTER_BYTES && waited > 4 * timeoutNanos()) {
      reachable = false;
      silence.after(0);
    }
  }

  private void stillSilent() {
    long silent = links.readUpToNanos() - silentSinceNanos;
    if (reachable && silent >= Math.max(ABSENT_AFTER_NANOS, 6 * timeoutNanos())) {
      reachable = false;
    }
    probe();
    silence.after(reachable ? timeoutNanos() : Math.max(2 * timeoutNanos(), probeGap(16)));
  }

  private long probeGap(int fractionOfSilence) {
    long silent = loop.nanos() - silentSinceNanos;
    return Math.clamp(
        silent / fractionOfSilence, SHORTEST_PROBE_GAP_NANOS, LONGEST_PROBE_GAP_NANOS);
  }

  private void report() {
    if (delays.hasReport()) {
      var _ = out();
    }
  }

  private int transmit(Packet.Builder packet, int times) {
    int wanted = congestion.isCongested(loop.nanos()) ? 1 : losses.wantedCopies();
    Measures.Builder measures = Measures.newBuilder().setCopies(times).setWantedCopies(wanted);
    delays.stamp(measures, loop.nanos());
    if (times > 0 && links.bulk().isWatching()) {
      measures.setWantsReport(true);
      reportOwed = true;
    }
    packet.setClockMs(loop.wallMillis());
    byte[] frame =
        links.seal(peer, packet.setProtocol(Protocols.FEDERATION).setMeasures(measures).build());
    if (frame == null) {
      return 0;
    }
    links.send(peer, frame);
    if (times >= 2) {
      links.send(peer, frame);
    }
    // Both still arrive before a repair would, which begins only when the burst is over.
    if (times >= 3) {
      loop.schedule(roundTripNanos() / 2, () -> links.send(peer, frame));
    }
    if (times >= 4) {
      loop.schedule(roundTripNanos() * 5 / 4, () -> links.send(peer, frame));
    }
    return frame.length;
  }
}
