package org.lattice.domain.placing;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.Map;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.platform.Loop;

/**
 * Keeps a busy domain's interruptions apart. A split, a hand-over and the loss of a seat each make
 * thousands of users repeat themselves at once, and together their waits add up. See
 * journal/pauses-while-a-domain-changes.md.
 */
final class Respite {
  private static final long NANOS = 1500 * MILLI;

  /** So many resume at other copies without delaying anyone. */
  private static final int FEW_CLIENTS = 200;

  private static final long CLIENTS_NANOS = 30 * SECOND;

  private final Loop loop;

  /** By draining node, when its clients were first waited for. */
  private final Map<Integer, Long> awaitedNanos = new HashMap<>();

  private long endNanos;

  Respite(Loop loop) {
    this.loop = loop;
    this.endNanos = loop.nanos();
  }

  /** Some shard is being interrupted. */
  void begin(Nodes nodes) {
    if (nodes.areBusy()) {
      endNanos = loop.nanos() + NANOS;
    }
  }

  boolean isOver() {
    return loop.nanos() - endNanos >= 0;
  }

  /** Whether its copies should stay for its clients, which are leaving a few at a time anyway. */
  boolean awaitsClients(Nodes nodes, int node) {
    NodeReport report = nodes.roll().report(node);
    return report != null
        && nodes.isLeaving(node)
        && report.getClients() > FEW_CLIENTS
        && nodes.areBusy()
        && loop.nanos() - awaitedNanos.computeIfAbsent(node, _ -> loop.nanos()) < CLIENTS_NANOS;
  }
}
