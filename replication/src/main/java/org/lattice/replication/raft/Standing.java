package org.lattice.replication.raft;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.replication.log.NodeState;
import org.lattice.replication.log.Position;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Excuse;
import org.lattice.replication.proto.ReplicationProto.Probe;
import org.lattice.replication.proto.ReplicationProto.Report;
import org.lattice.replication.scope.Scope;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a node's disk may be trusted. A node cannot tell whether its disk is old, so every start
 * goes through three stages.
 *
 * <ol>
 *   <li><b>Silent.</b> It only probes, with a nonce, until both peers have reported their terms,
 *       and adopts the highest. So it campaigns only above them, and acknowledges only a leader
 *       that neither had outvoted.
 *   <li><b>Unproven.</b> It follows, but its vote counts only in a unanimous election.
 *   <li><b>Proven.</b> It has on disk a leader's last index, asked for with the nonce. That covers
 *       anything it acknowledged before it started.
 * </ol>
 *
 * <p>An operator may excuse a lost node. Until the domain serves again, "both peers" and
 * "unanimous" then leave that node out.
 */
final class Standing {
  private static final Logger LOG = LoggerFactory.getLogger(Standing.class);

  private final Parts parts;
  private final Scope scope;
  private final NodeState state;
  private final long nonce;
  private final Map<Integer, Report> reports = new TreeMap<>();
  private int highestTerm;
  private boolean silent;
  private boolean proven;

  /** The last index of the latest leader to report, in its term. */
  private Position proof = Position.START;

  private @Nullable Excuse excuse;

  Standing(Parts parts) {
    this.parts = parts;
    scope = parts.scope();
    state = parts.state();
    nonce = scope.random().nextLong();
    silent = !scope.peers().isEmpty();
  }

  long nonce() {
    return nonce;
  }

  boolean isSilent() {
    return silent;
  }

  boolean isProven() {
    return proven;
  }

  boolean isExcused(int node) {
    return excuse != null && excuse.getNode() == node;
  }

  /** What a proven node must apply before it serves. */
  long proofIndex() {
    return proof.index();
  }

  void keepProbing() {
    if (!proven && !scope.peers().isEmpty()) {
      scope.peers().forEach(this::probe);
      scope.schedule(Timing.RETRY, this::keepProbing);
    }
  }

  void probe(int peer) {
    Probe.Builder probe = Probe.newBuilder().setNonce(nonce);
    if (excuse != null) {
      probe.setExcuse(excuse);
    }
    parts.send(peer, Envelope.newBuilder().setProbe(probe));
  }

  void onProbe(int peer, Probe probe, boolean serving) {
    if (probe.hasExcuse()) {
      learn(probe.getExcuse(), serving);
    }
    Report.Builder report =
        Report.newBuilder()
            .setNonce(probe.getNonce())
            .setLeader(parts.core().isLeader())
            .setLastIndex(parts.log().last())
            .setEra(state.era())
            .setOrigin(state.origin());
    if (excuse != null) {
      report.setExcuse(excuse);
    }
    parts.send(peer, Envelope.newBuilder().setReport(report));
  }

  void onReport(int peer, int term, Report report) {
    if (report.getNonce() != nonce || proven) {
      return;
    }
    reports.put(peer, report);
    highestTerm = Math.max(highestTerm, term);
    if (report.getLeader()) {
      aimAt(new Position(report.getLastIndex(), term));
    }
    if (report.hasExcuse()) {
      learn(report.getExcuse(), false);
    }
    breakSilenceIfReady();
  }

  /** A leader's last index, which may be this node's own. */
  void aimAt(Position last) {
    if (!proven && last.term() > proof.term()) {
      proof = last;
    }
  }

  /** A leader whose state file had fallen back an era takes that era's origin from its siblings. */
  void leadsIn(int era) {
    long origin =
        reports.values().stream()
            .filter(report -> era > state.era() && report.getEra() == era)
            .mapToLong(Report::getOrigin)
            .findFirst()
            .orElse(state.origin());
    state.setEra(era, origin);
  }

  /** This node's disk matches the log of that term's leader up to the index. */
  void holds(int term, long index) {
    proven |= term == proof.term() && index >= proof.index();
  }

  private void breakSilenceIfReady() {
    if (silent && unheardPeer() < 0 && conflict() == null) {
      silent = false;
      raiseTerm(highestTerm);
    }
  }

  private int unheardPeer() {
    for (int peer : scope.peers()) {
      if (!reports.containsKey(peer) && !isExcused(peer)) {
        return peer;
      }
    }
    return -1;
  }

  /** One restored node must not overrule two that hold data, nor different restores be mixed. */
  private @Nullable String conflict() {
    Map<Integer, Report> holders = new TreeMap<>(reports);
    holders.put(
        scope.node(),
        Report.newBuilder()
            .setLastIndex(parts.log().last())
            .setEra(state.era())
            .setOrigin(state.origin())
            .build());
    holders.entrySet().removeIf(holder -> isExcused(holder.getKey()));
    holders.values().removeIf(report -> report.getLastIndex() == 0);
    int newest = holders.values().stream().mapToInt(Report::getEra).max().orElse(0);
    Map<Integer, Report> latest = new TreeMap<>(holders);
    latest.values().removeIf(report -> report.getEra() < newest);
    if (latest.values().stream().map(Report::getOrigin).distinct().count() > 1) {
      return "nodes " + latest.keySet() + " hold different restores; empty those that are wrong";
    }
    if (latest.size() == 1 && holders.size() > 1 && excuse == null) {
      return "only node " + latest.keySet() + " was restored; empty either it or the others";
    }
    return null;
  }

  /** Why the node is silent. */
  String describeSilence() {
    int unheard = unheardPeer();
    return unheard >= 0 ? "waiting to hear from node " + unheard : "waiting: " + conflict();
  }

  /** The operator's command. */
  void excuse(int lost) {
    int partner = scope.third(lost);
    Report report = proven ? null : reports.get(partner);
    if (report != null && report.getEra() > state.era()) {
      throw new IllegalStateException("node " + partner + " is more recent: give it the command");
    }
    accept(Excuse.newBuilder().setNode(lost).setEra(state.era() + 1).build());
    probe(partner);
  }

  private void learn(Excuse heard, boolean serving) {
    boolean news = heard.getEra() > state.era() || (heard.getEra() == state.era() && !serving);
    if (news && heard.getNode() != scope.node() && !heard.equals(excuse)) {
      accept(heard);
    }
  }

  private void accept(Excuse accepted) {
    LOG.warn("Proceeding without node {}, as an operator commanded", accepted.getNode());
    excuse = accepted;
    // A node that missed a whole era stays in its own, and so is rebuilt.
    if (accepted.getEra() == state.era() + 1) {
      state.setEra(accepted.getEra(), state.origin());
    }
    raiseTerm(NodeState.firstTermOf(accepted.getEra()));
    breakSilenceIfReady();
  }

  /** The domain works again, so a later start needs both peers. */
  void endExcuse() {
    excuse = null;
  }

  private void raiseTerm(int term) {
    if (term > state.term()) {
      parts.core().follow(term);
    }
  }
}
