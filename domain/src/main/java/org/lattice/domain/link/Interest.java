package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Set;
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

  private final Loop loop;
  private final long periodNanos;
  private Set<Integer> newer = new HashSet<>();
  private Set<Integer> older = Set.of();
  private long periodStartNanos;

  private Interest(Loop loop, long periodNanos) {
    this.loop = loop;
    this.periodNanos = periodNanos;
    this.periodStartNanos = loop.nanos();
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
    age();
    if (newer.size() < MOST_HASHES) {
      newer.add(hash);
    }
  }

  public boolean contains(String conversation) {
    age();
    Integer hash = hash(conversation);
    return newer.contains(hash) || older.contains(hash);
  }

  public Set<Integer> hashes() {
    age();
    return Sets.union(newer, older);
  }

  private void age() {
    long periods = (loop.nanos() - periodStartNanos) / periodNanos;
    if (periods > 0) {
      older = periods == 1 ? newer : Set.of();
      newer = new HashSet<>();
      periodStartNanos += periods * periodNanos;
    }
  }
}
