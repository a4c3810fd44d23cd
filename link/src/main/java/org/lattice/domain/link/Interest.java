package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.SECOND;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Set;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * The conversations of one host that one follower watches. It is only a hint: it grants nothing,
 * and a wrong one costs time or traffic. So it holds hashes, is bounded, and forgets what is not
 * repeated, after one to two periods.
 */
public final class Interest {
  /** How often a node repeats what it has open. */
  public static final long REPEAT_NANOS = 10 * SECOND;

  private static final int MOST_HASHES = 65_536;

  private final long periodNanos;
  private final Alarm periodEnd;

  /** Each hash, and the period in which it was last repeated. */
  private final Int2IntOpenHashMap hashes = new Int2IntOpenHashMap(4);

  private int period;
  private long revision;

  private Interest(Loop loop, long periodNanos) {
    this.periodNanos = periodNanos;
    this.periodEnd = new Alarm(loop, this::endPeriod);
  }

  public static Interest atFollower(Loop loop) {
    return new Interest(loop, REPEAT_NANOS * 5 / 4);
  }

  /** It outlasts the follower's, which can therefore tell what the host knows. */
  public static Interest atHost(Loop loop) {
    return new Interest(loop, 3 * REPEAT_NANOS);
  }

  /** As docs/federation-protocol.md defines it. */
  public static int hash(String conversation) {
    return conversation.hashCode();
  }

  public void add(int hash) {
    if (hashes.isEmpty()) {
      periodEnd.roughlyWithin(periodNanos);
    }
    int before = hashes.size();
    if (before < MOST_HASHES || hashes.containsKey(hash)) {
      hashes.put(hash, period);
      revision += hashes.size() - before;
    }
  }

  public boolean contains(String conversation) {
    return hashes.containsKey(hash(conversation));
  }

  /** It rises whenever {@link #contains} may have changed. */
  public long revision() {
    return revision;
  }

  public Set<Integer> hashes() {
    return hashes.keySet();
  }

  private void endPeriod() {
    hashes.int2IntEntrySet().removeIf(entry -> entry.getIntValue() != period);
    period++;
    revision++;
    if (!hashes.isEmpty()) {
      periodEnd.roughlyWithin(periodNanos);
    }
  }
}
