package org.lattice.domain.link;

import org.lattice.platform.meter.Counter;
import org.lattice.platform.meter.Meters;
import org.lattice.platform.meter.Stage;

/** What all of a leader's links count. */
record LinkMeters(
    Counter connections,
    Counter liveFrames,
    Counter loneFrames,
    Counter otherFrames,
    Counter bareFrames,
    Counter copies,
    Counter resent,
    Counter creditWaits,
    Stage lateness) {

  static LinkMeters of(Meters meters) {
    return new LinkMeters(
        meters.counter("link_connections", "Connections begun with peers."),
        meters.counter(
            "link_live_frames", "Frames received that go in copies, copies not counted."),
        meters.counter("link_lone_frames", "Those of them that were sent in only one copy."),
        meters.counter("link_single_frames", "Frames received with a packet that is sent once."),
        meters.counter("link_bare_frames", "Frames received that only acknowledge."),
        meters.counter("link_copies", "Further copies of frames received."),
        meters.counter("link_packets_resent", "Packets sent again because they seemed lost."),
        meters.counter("link_credit_waits", "Times that a link had to wait for credit."),
        meters.stage("late_on_link"));
  }
}
