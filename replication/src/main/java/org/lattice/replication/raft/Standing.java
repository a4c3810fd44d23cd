package org.lattice.replication.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Alarm;
import org.lattice.replication.log.EraNames;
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
 * <p>The first start of a forked log may be proven at once, as it has nothing to forget. So is a
 * life that is resumed, since its voucher shows that it has forgotten nothing. That one still asks
 * for a leader's last index, which is what it must apply before it serves.
 *
 * <p>An operator may excuse a node that is lost or rebuilding. Until the domain serves again, "both
 * peers" and "unanimous" then leave that node out. The command waits for the remaining sibling's
 * report, so that the new era is above both of theirs, and a node enters that era only with its
 * first leader.
 */
final class Standing {
  private static final Logger LOG = LoggerFactory.getLogger(Standing.class);
  private static final int NOBODY = -1;

  private final Parts parts;
  private final Supplier<Beginning> beginning;
  private final Scope scope;
  private final NodeState state;
  private final long nonce;
  private final Map<Integer, Report> reports = new TreeMap<>();
  private final Map<Integer, Integer> terms = new TreeMap<>();

  /** A node that has been answered may vote, so an override's era must be above its term too. */
  private int answeredTerm;

  private boolean silent;
  private boolean proven;
  private boolean hasProof;
  private boolean founding;

  /** The last index of the latest leader to report, in its term. */
  private Position proof = Position.START;

  private long leadersOrigin;
  private long historyId;
  private @Nullable Excuse excuse;

  /** The node that an operator has declared lost, until the remaining sibling has answered. */
  private int toExcuse = NOBODY;

  /** A leader whose log has shown that it is of another history. */
  private int rival = NOBODY;

  private final Alarm probing;

  Standing(Parts parts, Supplier<Beginning> beginning) {
    this.beginning = beginning;
    this.parts = parts;
    scope = parts.scope();
    state = parts.state();
    nonce = scope.random().nextLong();
    probing = new Alarm(scope, this::keepProbing);
    hasProof = scope.isHeir();
    proven = hasProof || scope.isResumed();
    if (!scope.isResumed()) {
      parts.voucher().forgetForks();
    }
    vouchIfSettled();
    silent = !proven && !scope.peers().isEmpty();
    if (parts.log().last() == 0) {
      state.setEra(state.era(), Lineages.UNKNOWN);
    }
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

  /** Whether it is proven, and holds all that was committed when it started. */
  boolean hasProof() {
    return hasProof;
  }

  /** Silent, or resumed and still without its proof. */
  boolean isStarting() {
    return silent || (proven && !hasProof);
  }

  /** A resumed life would have forgotten an override, so none is resumed while one is under way. */
  private void vouchIfSettled() {
    if (proven && excuse == null) {
      parts.voucher().issue();
    } else {
      parts.voucher().withdraw();
    }
  }

  void setHistoryId(long historyId) {
    this.historyId = historyId;
  }

  boolean isExcused(int node) {
    return excuse != null && excuse.getNode() == node;
  }

  /** What a proven node must apply before it serves. */
  long proofIndex() {
    return proof.index();
  }

  void keepProbing() {
    if ((!hasProof || toExcuse != NOBODY) && !scope.peers().isEmpty()) {
      scope.peers().forEach(this::probe);
      probing.after(Timing.RETRY);
    }
  }

  void probe(int peer) {
    Probe.Builder probe = Probe.newBuilder().setNonce(nonce);
    if (excuse != null) {
      probe.setExcuse(excuse);
    }
    parts.send(peer, Envelope.newBuilder().setProbe(probe));
  }

  void onProbe(int peer, int term, Probe probe, boolean serving) {
    answeredTerm = Math.max(answeredTerm, term);
    if (probe.hasExcuse()) {
      learn(probe.getExcuse(), serving);
    }
    Report.Builder report = ownReport().setNonce(probe.getNonce());
    if (excuse != null) {
      report.setExcuse(excuse);
    }
    parts.send(peer, Envelope.newBuilder().setReport(report));
  }

  private Report.Builder ownReport() {
    long last = parts.log().last();
    int logEra = NodeState.eraOf(parts.log().position(last).term());
    // A node that was filled from a sibling is lacking, and knows its era.
    boolean copied = state.isLacking() && logEra <= state.era();
    return Report.newBuilder()
        .setLogEra(logEra)
        .setLeader(parts.core().isLeader())
        .setLastIndex(last)
        .setEra(state.era())
        .setOrigin(state.origin())
        .setHistory(historyId)
        .setFounding(founding && last == 0)
        .putAllEraNames(state.names().byEra())
        .setFresh(last > 0 && last % Position.RESTORE_GAP == 0 && !copied)
        .setUnnamed(last >= Position.RESTORE_GAP && historyId == 0 && !copied)
        .setCommitIndex(parts.core().commitIndex());
  }

  void onReport(int peer, int term, Report report) {
    if (report.getNonce() != nonce || (hasProof && toExcuse == NOBODY)) {
      return;
    }
    reports.put(peer, report);
    terms.put(peer, term);
    if (report.getLeader()) {
      aimAt(new Position(report.getLastIndex(), term), report.getOrigin());
    }
    if (report.hasExcuse()) {
      learn(report.getExcuse(), false);
    }
    if (peer == toExcuse) {
      // Unless it is rebuilding, it is not lost after all.
      toExcuse = report.getRebuilding() ? peer : NOBODY;
    } else if (toExcuse != NOBODY && conflict() == null) {
      accept(excuseWith(peer, report));
      probe(peer);
    }
    breakSilenceIfReady();
  }

  /** Both nodes may be commanded at once, so each would give the era the same name. */
  private Excuse excuseWith(int peer, Report report) {
    int fromEra = Math.max(state.era(), report.getEra());
    int era = 1 + Math.max(fromEra, NodeState.eraOf(Math.max(highestTerm(), answeredTerm)));
    EraNames its = Lineages.names(report);
    EraNames earlier = fromEra == state.era() ? state.names().or(its) : its.or(state.names());
    return Excuse.newBuilder()
        .setNode(toExcuse)
        .setEra(era)
        .setFromEra(fromEra)
        .putAllEraNames(EraNames.of(era, scope.sharedWith(peer)).or(earlier).byEra())
        .build();
  }

  /** A leader's last index, which may be this node's own. */
  void aimAt(Position last, long origin) {
    if (!hasProof && last.term() > proof.term()) {
      proof = last;
      leadersOrigin = origin;
    }
  }

  /**
   * A domain's first leader draws its origin. One whose state file has fallen back takes it from
   * its siblings.
   */
  void leadsIn(int era) {
    long last = parts.log().last();
    long origin = state.origin();
    if (last == 1) {
      origin = scope.random().nextLong();
    } else if (origin == Lineages.UNKNOWN || era > state.era()) {
      origin = Lineages.originBeside(last, reports.values()).orElse(origin);
    }
    state.setEra(era, origin);
  }

  /** Returns whether this node may follow a leader of that era without a rebuild. */
  boolean followsIn(int era) {
    if (excuse != null && excuse.getEra() == era && excuse.getFromEra() == state.era()) {
      state.setEra(era, state.origin());
      state.save();
    }
    return era <= state.era();
  }

  /** This node's disk matches the log of that term's leader up to the index. */
  void holds(int term, long index) {
    if (!hasProof && term == proof.term() && index >= proof.index()) {
      if (leadersOrigin != Lineages.UNKNOWN) {
        state.setEra(state.era(), leadersOrigin);
      }
      // Its state file may have been lost, or written by release 0.3.0.
      reports.values().stream()
          .filter(report -> report.getLeader() && report.getEra() == state.era())
          .forEach(leaders -> state.setNames(state.names().or(Lineages.names(leaders))));
      state.save();
      state.setLacking(false);
      if (!proven) {
        parts.voucher().noteForksThrough(proof.index());
      }
      proven = true;
      hasProof = true;
      vouchIfSettled();
      reports.clear();
    }
  }

  /** No operator has chosen between the two histories, so this life keeps its own, in silence. */
  void partFrom(int leader) {
    rival = leader;
    silent = true;
    LOG.error("Taking no part, because {}", conflict());
  }

  private void breakSilenceIfReady() {
    if (silent && unheardPeer() == NOBODY && conflict() == null && !isOverruled()) {
      silent = false;
      scope.join(Sets.filter(reports.keySet(), peer -> !isExcused(peer)));
      if (isNewDomain()) {
        state.setLacking(false);
      }
      raiseTerm(highestTerm());
    }
  }

  /** By the latest reports, since a restored sibling may have been emptied meanwhile. */
  private int highestTerm() {
    return terms.values().stream().reduce(state.term(), Math::max);
  }

  private int unheardPeer() {
    for (int peer : scope.peers()) {
      if (!reports.containsKey(peer) && !isExcused(peer)) {
        return peer;
      }
    }
    return NOBODY;
  }

  private boolean isNewDomain() {
    return parts.log().last() == 0
        && reports.values().stream().allMatch(report -> report.getLastIndex() == 0);
  }

  /** Among the nodes that have been heard. */
  private @Nullable String conflict() {
    if (rival != NOBODY) {
      return "node "
          + rival
          + " has led without entries that are committed here, so several disks were old or empty. Keep every data folder. Move aside those that are wrong, and restart all three";
    }
    if (unheardPeer() != NOBODY || !isNewDomain()) {
      return lineages().conflict();
    }
    return switch (beginning.get()) {
      case AT_ONCE -> null;
      case ON_COMMAND ->
          founding || reports.values().stream().anyMatch(Report::getFounding)
              ? null
              : "every log is empty. If the domain is new, run lattice found. Otherwise connect"
                  + " its added nodes, put the data back, or restore a backup";
      case NEVER ->
          "every log is empty, but the domain is not new; put the data back, or restore a backup";
    };
  }

  /** The operator's command. Returns false if there is or was a log already. */
  boolean found() {
    if (!isNewDomain() || beginning.get() == Beginning.NEVER) {
      return false;
    }
    checkState(unheardPeer() == NOBODY, "waiting to hear from node %s", unheardPeer());
    founding = true;
    breakSilenceIfReady();
    return true;
  }

  /** A silent node must not take one machine's word for another's. */
  void forget(int peer) {
    if (silent) {
      reports.remove(peer);
      terms.remove(peer);
    }
  }

  boolean isOverruled() {
    return silent && lineages().overrule(scope.node());
  }

  private Lineages lineages() {
    Map<Integer, Report> heard = new TreeMap<>(reports);
    heard.put(scope.node(), ownReport().build());
    heard.keySet().removeIf(node -> isExcused(node) || node == toExcuse);
    return new Lineages(heard);
  }

  /** Whether this node knows its store to be no lone restore, which must not spread to the peer. */
  boolean isUndisputedFor(int peer) {
    return !silent
        || ((reports.containsKey(scope.third(peer)) || sharesHistoryWith(peer))
            && conflict() == null);
  }

  /** That needs no word from the third node, which may be unable to report until this is done. */
  private boolean sharesHistoryWith(int peer) {
    Report its = reports.get(peer);
    return its != null
        && its.getOrigin() == state.origin()
        && !state.names().differsFrom(Lineages.names(its), Math.min(state.era(), its.getEra()))
        && state.origin() != Lineages.UNKNOWN
        && historyId != 0;
  }

  /** Why the node is silent or its override has not begun, if so. */
  @Nullable String describeWait() {
    String conflict = isStarting() || toExcuse != NOBODY ? conflict() : null;
    int unheard = toExcuse != NOBODY ? scope.third(toExcuse) : unheardPeer();
    if (conflict != null) {
      return unheard == NOBODY || reports.containsKey(unheard)
          ? "waiting: " + conflict
          : "waiting to hear from node " + unheard + "; so far, " + conflict;
    }
    return silent || toExcuse != NOBODY ? "waiting to hear from node " + unheard : null;
  }

  /** The operator's command. */
  void excuse(int lost) {
    if (excuse != null && isExcused(lost) && excuse.getEra() == NodeState.eraOf(state.term())) {
      return;
    }
    toExcuse = lost;
    String conflict = isStarting() ? conflict() : null;
    if (conflict != null) {
      toExcuse = NOBODY;
      throw new IllegalStateException(conflict);
    }
    keepProbing();
  }

  private void learn(Excuse heard, boolean serving) {
    boolean news =
        (heard.getEra() > state.era() || (heard.getEra() == state.era() && !serving))
            && heard.getEra() >= NodeState.eraOf(state.term())
            && (excuse == null || heard.getEra() > excuse.getEra());
    if (news && heard.getNode() != scope.node()) {
      accept(heard);
    }
  }

  private void accept(Excuse accepted) {
    LOG.warn("Proceeding without node {}, as an operator commanded", accepted.getNode());
    excuse = accepted;
    state.setNames(state.names().through(state.era()).or(new EraNames(accepted.getEraNamesMap())));
    vouchIfSettled();
    toExcuse = NOBODY;
    raiseTerm(NodeState.firstTermOf(accepted.getEra()));
    breakSilenceIfReady();
  }

  /** The domain works again in that era, so a later start needs both peers. */
  void servesIn(int era) {
    toExcuse = NOBODY;
    if (excuse != null && era >= excuse.getEra()) {
      excuse = null;
      vouchIfSettled();
      parts.voucher().renew();
    }
  }

  private void raiseTerm(int term) {
    if (term > state.term()) {
      parts.core().follow(term);
    }
  }
}
