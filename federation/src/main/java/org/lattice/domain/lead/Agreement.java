package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.HostedRows;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.LeadersHead;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.replication.ReplicatedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that a domain's nodes made the same history of their log. The leader, whose history other
 * domains get, logs the heads that have changed. A node that has another still votes and stores
 * entries, but neither serves nor leads, until an operator replaces it or the leader's is gone.
 */
public final class Agreement implements Feature, Ledger.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Agreement.class);

  private static final long COMPARE_NANOS = 3 * SECOND;
  private static final long REPORT_NANOS = SECOND;
  private static final long HEARD_NANOS = 3 * REPORT_NANOS;
  private static final int MOST_REPORTED = 100;

  /** Thousands in one round would hold up the keystrokes of several rounds. */
  private static final int HEADS_PER_STEP = 128;

  private static final long STEP_NANOS = 10 * MILLI;

  /** Releases before 0.3.0 could diverge only in conversations of this many versions. */
  private static final long LONG_VERSIONS = 1_000_000;

  private final int siblings;
  private final Loop loop;
  private final ReplicatedLog log;
  private final Ledger ledger;
  private final Leadership leadership;
  private final Runnable statusChanged;
  private final Alarm compare;
  private final Alarm report;

  /** Every node keeps these, so that a new leader goes on where the last one stopped. */
  private final Set<String> uncompared = new LinkedHashSet<>();

  /** What is left of the leader's present pass over those. */
  private final Queue<String> unlogged = new ArrayDeque<>();

  /** When each sibling last said that it has another history. */
  private final Map<Integer, Long> divergedNanos = new HashMap<>();

  private boolean hadDiverged;

  public Agreement(
      Settings settings,
      Loop loop,
      ReplicatedLog log,
      Ledger ledger,
      Leadership leadership,
      Runnable statusChanged) {
    this.siblings = settings.nodeUrls().size() - 1;
    this.loop = loop;
    this.log = log;
    this.ledger = ledger;
    this.leadership = leadership;
    this.statusChanged = statusChanged;
    this.compare = new Alarm(loop, this::logHeads);
    this.report = new Alarm(loop, this::report);
  }

  /** Once the ledger is open. */
  public void start(BackgroundWork background) {
    new HostedRows(ledger, LONG_VERSIONS).visitAll(background, this::compareSoon);
    report();
  }

  /** The log's status, less what this node may not do. */
  public ReplicatedLog.Status limit(ReplicatedLog.Status status) {
    return !hasDiverged()
        ? status
        : status.idle(
            "holds another history of "
                + ledger.divergences().conversations().getFirst()
                + " than the leader's");
  }

  @Override
  public void setLeading(boolean leading) {
    if (leading && !uncompared.isEmpty()) {
      compare.within(COMPARE_NANOS);
    }
  }

  /** A sibling has another history of these. It asks again, since this leader's may be its own. */
  public void heard(int sibling, List<String> conversations) {
    divergedNanos.put(sibling, loop.nanos());
    conversations.forEach(this::compareSoon);
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (copy.hosted()) {
      compareSoon(copy.id());
    }
  }

  @Override
  public void refused(ConversationCopy copy, Refusal refusal) {
    if (copy.hosted()) {
      compareSoon(copy.id());
    }
  }

  @Override
  public void compared(ConversationCopy copy, LeadersHead head) {
    if (copy.version() <= head.getVersion()) {
      uncompared.remove(copy.id());
    }
    if (hasDiverged() != hadDiverged) {
      report.after(0);
    }
  }

  /** For a conversation that this node has parked, and whose heads it does not compare. */
  void setDiverged(String conversation, boolean diverged) {
    ledger.divergences().set(conversation, diverged);
    if (hasDiverged() != hadDiverged) {
      report.after(0);
    }
  }

  private boolean hasDiverged() {
    return !ledger.divergences().conversations().isEmpty();
  }

  private void compareSoon(String conversation) {
    if (uncompared.add(conversation)) {
      compare.within(COMPARE_NANOS);
    }
  }

  private void logHeads() {
    if (leadership.leader() == null || hasDiverged() || uncompared.isEmpty()) {
      unlogged.clear();
      return;
    }
    if (unlogged.isEmpty()) {
      unlogged.addAll(uncompared);
    }
    for (int i = 0; i < HEADS_PER_STEP && !unlogged.isEmpty(); i++) {
      String id = unlogged.remove();
      if (ledger.parking().has(id)) {
        uncompared.remove(
            id); // A sibling that has more of it must not take this head for the truth.
        continue;
      }
      ConversationCopy copy = ledger.cache().glance(id);
      LeadersHead.Builder head =
          LeadersHead.newBuilder()
              .setVersion(copy.version())
              .setHash(copy.hash())
              .setAppliedIndex(ledger.appliedIndex());
      leadership.send(Command.newBuilder().setConversation(id).setLeadersHead(head).build());
    }
    compare.after(unlogged.isEmpty() ? COMPARE_NANOS : STEP_NANOS);
  }

  private void report() {
    if (hasDiverged() && log.status().leading()) {
      if (divergedSiblings() == siblings) {
        ledger.divergences().forget();
      } else {
        LOG.warn("Stepping down: this node's copy of a conversation differs from a sibling's");
        log.stepDown();
      }
    }
    if (hasDiverged()) {
      leadership.tellSiblings(
          Note.newBuilder()
              .addAllSplit(Iterables.limit(ledger.divergences().conversations(), MOST_REPORTED)));
      report.after(REPORT_NANOS);
    }
    if (hasDiverged() != hadDiverged) {
      hadDiverged = hasDiverged();
      statusChanged.run();
    }
  }

  private long divergedSiblings() {
    return divergedNanos.values().stream().filter(at -> loop.nanos() - at <= HEARD_NANOS).count();
  }
}
