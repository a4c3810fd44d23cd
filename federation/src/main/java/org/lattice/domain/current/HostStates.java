package org.lattice.domain.current;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.platform.Loop;

/**
 * What this node knows of each host, from one leader after another. A new leader knows nothing at
 * first, so what its predecessor said stands: bad news until the host answers, and good for a
 * while.
 */
final class HostStates {
  /** On a thin link nothing is heard for as long as one block of history takes to cross. */
  private static final long BLOCK_NANOS = 10 * SECOND;

  private final Loop loop;
  private final Ledger ledger;
  private final Leadership leadership;
  private final Set<String> unreachable = new HashSet<>();

  /** When each host that is no longer confirmed last was, with nothing lacking. */
  private final Map<String, Long> lapsedNanos = new HashMap<>();

  /** When each of the others last was. */
  private final Map<String, Long> stalledNanos = new HashMap<>();

  /**
   * When each host last became confirmed with nothing lacking, unless it has been unreachable or
   * unknown since.
   */
  private final Map<String, Long> steadyNanos = new HashMap<>();

  /** The log's era when each host last was. */
  private final Map<String, Integer> steadyEras = new HashMap<>();

  private Set<String> confirmed = Set.of();
  private Set<String> lacking = Set.of();

  HostStates(Loop loop, Ledger ledger, Leadership leadership) {
    this.loop = loop;
    this.ledger = ledger;
    this.leadership = leadership;
  }

  /** Returns the hosts of which that is news. */
  Set<String> take(Health health, int era) {
    Set<String> now = Set.copyOf(health.getConfirmedList());
    Set<String> lackingNow = Set.copyOf(health.getLackingList());
    Set<String> changed = new HashSet<>(Sets.symmetricDifference(confirmed, now));
    changed.addAll(Sets.symmetricDifference(lacking, lackingNow));
    changed.addAll(Sets.difference(Set.copyOf(health.getUnreachableList()), unreachable));
    steadyNanos.keySet().removeIf(this::isUnknown);
    for (String host : now) {
      if (!lackingNow.contains(host)
          && (lacking.contains(host) || !steadyNanos.containsKey(host))) {
        steadyNanos.put(host, loop.nanos());
      }
      if (!lackingNow.contains(host)) {
        steadyEras.put(host, era);
      }
    }
    for (String host : confirmed) {
      if (!now.contains(host) && !lacking.contains(host)) {
        lapsedNanos.put(host, leadership.earlierHealthEndNanos());
      } else if (!now.contains(host)) {
        stalledNanos.put(host, loop.nanos());
      }
    }
    confirmed = now;
    lacking = lackingNow;
    unreachable.removeAll(confirmed);
    stalledNanos.keySet().removeAll(confirmed);
    unreachable.addAll(health.getUnreachableList());
    lapsedNanos.keySet().removeIf(host -> confirmed.contains(host) || unreachable.contains(host));
    steadyNanos.keySet().removeAll(unreachable);
    return changed;
  }

  /** Whether nothing of the host's has been known or suspected to be missing since then. */
  boolean isSteadySince(String host, long nanos) {
    Long steady = steadyNanos.get(host);
    return steady != null && steady - nanos <= 0 && !isInDoubt(host);
  }

  /** Whether it was in this era. An override may lose what had arrived, while the node runs on. */
  boolean wasSteadyIn(String host, int era) {
    return Objects.equals(steadyEras.get(host), era);
  }

  boolean isUnreachable(String host) {
    return unreachable.contains(host) || !ledger.trusts(host);
  }

  /** Whether the host fell silent just now, while it was sending history that may still come. */
  boolean mayBeSending(String host) {
    Long stalled = stalledNanos.get(host);
    return stalled != null && loop.nanos() - stalled < BLOCK_NANOS && ledger.trusts(host);
  }

  /** Whether only the leader can tell how the copy of one of this host's conversations stands. */
  boolean isInDoubt(String host) {
    return lacking.contains(host) || isUnknown(host);
  }

  /** Whether each of the host's copies may lack anything, until the leader says otherwise. */
  boolean isUnproven(String host) {
    return isUnknown(host) || (lacking.contains(host) && !steadyNanos.containsKey(host));
  }

  /** Whether nothing has been heard lately, either way. */
  private boolean isUnknown(String host) {
    if (host.equals(ledger.domain()) || isUnreachable(host)) {
      return false;
    }
    Long lapsed = lapsedNanos.get(host);
    return leadership.isHealthStale()
        || !(confirmed.contains(host)
            || (lapsed != null && loop.nanos() - lapsed < Copies.GRACE_NANOS));
  }
}
