package org.lattice.replication;

import com.google.protobuf.ByteString;
import org.lattice.replication.log.NodeState;
import org.lattice.replication.raft.Beginning;

/**
 * The log that a domain's nodes share. An entry is applied only once a majority has it on disk.
 *
 * <p>The state machine keeps its state in the node's store, and may write it late: it reports
 * through {@link #settled} how far the store is complete. After a restart, or after the store was
 * replaced by a sibling's, entries are applied again from a settled index. The store may already
 * hold effects of later entries, so applying must be idempotent.
 */
public interface ReplicatedLog {
  int NO_LEADER = -1;

  /** The largest entry. */
  int MAX_ENTRY_BYTES = 8 << 20;

  void start(StateMachine machine);

  /**
   * Appends an entry. While one leadership lasts, accepted entries are applied in the order given,
   * none left out; when it ends, some suffix may be lost.
   *
   * @return false if this node does not lead, or too much is uncommitted
   */
  boolean propose(byte[] entry);

  /** How long this node's disk has lately taken for an entry. It takes one batch at a time. */
  default long writeNanos() {
    return 0;
  }

  /**
   * Runs a task once this node has applied everything that the domain committed before the call.
   * Waits through elections. Calls made close together share one round trip.
   */
  void barrier(Runnable task);

  /** Every effect of the entries up to {@code index} has been written to the store. */
  void settled(long index);

  /**
   * For the end of {@link StateMachine#apply}, once every effect so far is in the store. The state
   * machine is then closed, and opened again at this entry when the fork is done.
   */
  void fork(Fork fork);

  /**
   * For the end of {@link StateMachine#apply}, when its memory can no longer be trusted. The state
   * machine is closed, the store is made durable, and the entries after the settled one are applied
   * again. This node goes on voting meanwhile, and neither serves nor leads.
   *
   * @param appliedIndex the last entry that it applied in full
   */
  void reopen(long appliedIndex);

  /** A state machine before the present one may have applied the entries up to this. */
  long appliedBefore();

  /**
   * Freezes the store as it is now. No log goes with it, so the state machine must have written
   * everything.
   *
   * @throws IllegalStateException unless this node is serving
   */
  Backup backup();

  /**
   * Works towards having no entry up to an applied one in any of this node's files, and returns
   * whether that is so. Ask until it is. It takes a later entry that every sibling has.
   */
  boolean forgetThrough(long index);

  /** Passes leadership to a sibling, if this node leads. */
  void stepDown();

  Status status();

  /** As {@link Status#era}, but it also differs between two overrides that began one era. */
  default long eraId() {
    return status().era();
  }

  /**
   * A node's view of its domain.
   *
   * @param leading this node leads and has applied every entry of earlier terms
   * @param serving this node is proven, has caught up, and has recently heard from a leader with a
   *     majority; it stays true through an ordinary election
   * @param state a few words for operators, such as "rebuilding: 1.2 of 3.0 GB"
   */
  record Status(long term, int leader, boolean leading, boolean serving, String state) {
    /** The same, for a node that must neither lead nor serve. */
    public Status idle(String why) {
      return new Status(term, leader, false, false, why);
    }

    /** How many restores and overrides came before this term. Each may have lost entries. */
    public int era() {
      return NodeState.eraOf(Math.toIntExact(term));
    }
  }

  /** Called on the loop, never from inside a call to the log. */
  interface StateMachine {
    /** The store may be used, and is complete up to {@code index}. */
    void open(long index);

    /** False has the entry, and all after it, wait until {@code later} is run. The loop goes on. */
    default boolean isReadyFor(long index, ByteString entry, Runnable later) {
      return true;
    }

    /** Indexes increase, with gaps. */
    void apply(long index, byte[] entry);

    /** The term, leader, leading or serving changed. */
    void changed(Status status);

    /** An early warning, often repeated and sometimes false: neither sibling answers. */
    void seemsCutOff();

    /** Whether a successor would take longer to do this leader's work than a stall lasts. */
    default boolean isCostlyToReplace() {
      return false;
    }

    /**
     * A random number that the first leader of a new or restored domain has logged, or 0 until that
     * is applied. Nodes whose numbers differ hold different histories, whatever their terms say.
     * This is asked during a fork too.
     */
    default long historyId() {
      return 0;
    }

    default Beginning beginning() {
      return Beginning.AT_ONCE;
    }

    /** Whether the store is known to hold another outcome of the log than a leader's. */
    default boolean hasDiverged() {
      return false;
    }

    /**
     * The store is about to be replaced, forked or opened again. Forget everything; waiting
     * barriers are dropped.
     */
    void close();
  }
}
