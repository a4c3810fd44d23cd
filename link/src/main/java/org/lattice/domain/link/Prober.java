package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * Calls an absent peer, at a fraction of the time that it has been silent. So a short outage ends
 * promptly and a long one is quiet.
 */
final class Prober {
  static final long LONGEST_GAP_NANOS = 30 * SECOND;
  private static final long SHORTEST_GAP_NANOS = 100 * MILLI;
  private static final int PROBES_PER_HELLO = 4;

  /** Links that only compare heads are many, and would all return at once after an outage. */
  private static final int BYSTANDER_GAPS = 40;

  private final Loop loop;
  private final Link link;
  private final Links links;
  private final Alarm alarm;
  private int probes;
  private long lastProbeNanos;
  private long lastWantedNanos;

  Prober(Loop loop, Link link, Links links) {
    this.loop = loop;
    this.link = link;
    this.links = links;
    this.alarm = new Alarm(loop, this::probe);
    this.lastProbeNanos = loop.nanos();
    this.lastWantedNanos = lastProbeNanos;
  }

  void start() {
    probes = 0;
    alarm.after(0);
  }

  void stop() {
    alarm.clear();
  }

  /** The first thing to send after a lull is worth a probe at once. A stream of them is not. */
  void hurry() {
    long now = loop.nanos();
    boolean lull = now - lastWantedNanos > LONGEST_GAP_NANOS;
    lastWantedNanos = now;
    alarm.within(lull ? 0 : lastProbeNanos + gap(512) - now);
  }

  /** So is someone who has just begun to wait, however many others do. */
  void hurryForPerson() {
    alarm.within(lastProbeNanos + gap(Integer.MAX_VALUE) - loop.nanos());
  }

  private void probe() {
    lastProbeNanos = loop.nanos();
    // A peer that cannot open the offer asks for our hello. But it may have a key that we lack.
    // A new leader calls all its peers at once, so those whose key it has are spared the first.
    if (probes++ % PROBES_PER_HELLO == (link.peerKey() == null ? 0 : 1)) {
      links.greet(link.peer());
    }
    link.check();
    long gap = Math.max(2 * link.timeoutNanos(), gap(16));
    if (link.isLost() && !links.handler().exchangesEdits(link)) {
      gap = Math.max(gap, BYSTANDER_GAPS * links.probeGapNanos());
    }
    alarm.after(Math.min(gap, LONGEST_GAP_NANOS));
  }

  private long gap(int fractionOfSilence) {
    long least = link.isLost() ? links.probeGapNanos() : 0;
    long gap = Math.max(link.silentNanos() / fractionOfSilence, least);
    return Math.clamp(gap, SHORTEST_GAP_NANOS, LONGEST_GAP_NANOS);
  }
}
