package org.lattice.load.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.lattice.load.measure.ProcessTrace.Mark;
import org.lattice.load.measure.TracedDelta;
import org.lattice.load.plan.Naming;
import org.lattice.load.report.Footprints.Print;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Sampling;

/** Times are milliseconds, and the keystroke is scheduled at 0. Domain 0 is the host. */
final class FootprintsTest {
  private static final int VIEWER = 55;
  private static final Site WORKER = new Site("worker-0", "a", false);

  private final ListMultimap<Probe, Print> prints = ArrayListMultimap.create();

  @Test
  void followsAKeystrokeThroughTheHostsHomeToAThirdDomain() {
    mark(Probe.READ, 1, 0, 2);
    mark(Probe.PACKED, 1, 0, 3);
    mark(Probe.LEFT, 1, 0, peer(0), 9);
    mark(Probe.ARRIVED, 0, 0, peer(1), 49);
    mark(Probe.PROPOSED, 0, 1, 55);
    mark(Probe.APPLIED, 0, 2, 57);
    mark(Probe.APPLIED, 0, 1, 58);
    mark(Probe.SIGNED, 0, 1, 59);
    mark(Probe.HANDED_OVER, 0, 1, peer(2), 60);
    mark(Probe.AT_HOME, 0, 0, peer(2), 64);
    mark(Probe.LEFT, 0, 0, peer(2), 65);
    mark(Probe.LEFT, 0, 0, peer(1), 90);
    mark(Probe.ARRIVED, 2, 0, peer(0), 100);
    mark(Probe.SHOWN, 2, 1, 110);
    mark(Probe.SHOWN, 2, 0, 111);
    mark(Probe.AT_GATEWAY, 2, 2, 1, 112);
    mark(Probe.WRITTEN, 2, 2, VIEWER, 140);
    mark(Probe.WRITTEN, 2, 2, VIEWER + 1, 141);

    assertThat(walk(2, 142, 1))
        .containsExactly(
            "CLIENT 1 worker-0",
            "TO_GATEWAY 1 d1-node0",
            "OUTBOX 1 d1-node0",
            "SIGN_SUBMISSION 6 d1-node0",
            "RELAY_TO_HOST 40 the relay",
            "HOST_ROUND 6 d0-node1",
            "HOST_COMMIT 3 d0-node1",
            "SIGN_HEAD 1 d0-node1",
            "FEED 1 d0-node1",
            "INNER_LINK 4 d0-node0",
            "HOME 1 d0-node0",
            "RELAY_TO_FOLLOWER 35 the relay",
            "SHOW 10 d2-node1",
            "TO_VIEWERS_GATEWAY 2 d2-node2",
            "WRITE 28 d2-node2",
            "TO_CLIENT 2 worker-0");
  }

  @Test
  void blamesAFailedTryOnSendingAgainAndAMissedUpdateOnResuming() {
    mark(Probe.READ, 1, 0, 2);
    mark(Probe.READ, 1, 1, 902);
    mark(Probe.SHOWN, 1, 1, 990);
    mark(Probe.SHOWN, 1, 2, 2500);
    mark(Probe.READ, 1, 2, 2900);

    assertThat(walk(1, 3000, 1, 900, 2898))
        .containsExactly(
            "CLIENT 1 worker-0",
            "RESENT 899 domain 1",
            "TO_GATEWAY 2 d1-node1",
            "SHOW 88 d1-node1",
            "NOT_LIVE 2010 domain 1");
  }

  @Test
  void aClockThatIsAheadMakesNoPartNegative() {
    mark(Probe.READ, 1, 0, 4);
    mark(Probe.WRITTEN, 1, 0, VIEWER, 21);

    assertThat(walk(1, 20, 5))
        .containsExactly(
            "CLIENT 5 worker-0",
            "TO_GATEWAY 0 d1-node0",
            "WRITE 15 d1-node0",
            "TO_CLIENT 0 worker-0");
  }

  /** From a typist of domain 1. */
  private List<String> walk(int viewersDomain, long arrivedMs, long... sentMs) {
    List<Long> sent = LongStream.of(sentMs).mapToObj(ms -> 1000 * ms).toList();
    var delta = new TracedDelta(1, 0, 1, 0, 0, List.of(0L), sent, List.of(), List.of());
    var viewer = new Footprints.Viewer(viewersDomain, VIEWER, WORKER, 1000 * arrivedMs);
    return new Footprints(prints, delta, new Footprints.Run(1000, _ -> true), viewer)
        .legs(0, WORKER).stream()
            .map(leg -> leg.kind() + " " + leg.micros() / 1000 + " " + leg.site().process())
            .toList();
  }

  private void mark(Probe probe, int domain, int node, long ms) {
    mark(probe, domain, node, 0, ms);
  }

  private void mark(Probe probe, int domain, int node, int subject, long ms) {
    var site = new Site("d" + domain + "-node" + node, "a", true);
    prints.put(probe, new Print(new Mark(1, probe, subject, 0, peer(domain), 1000 * ms), site));
  }

  private static int peer(int domain) {
    return Sampling.subject(Naming.domain(domain));
  }
}
