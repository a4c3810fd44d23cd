package org.lattice.replication;

import static com.google.common.base.Preconditions.checkArgument;

import org.lattice.replication.scope.LogMemory;

/**
 * A node's place in its domain, and how much log it keeps.
 *
 * @param node this node's number, from 0
 * @param nodeCount 1 or 3
 * @param segmentBytes the size of a log file
 * @param flushBytes how much log is settled between two flushes of the store, which bounds the
 *     replay after a crash
 * @param absenceBytes how much log is kept for a node that is away; past that it is rebuilt
 * @param sliceBytes how much of a store one message carries in a rebuild
 * @param quiet whether changes of leader go unlogged
 * @param memory which the node's logs share
 */
public record ReplicaSettings(
    int node,
    int nodeCount,
    int segmentBytes,
    long flushBytes,
    long absenceBytes,
    int sliceBytes,
    boolean quiet,
    LogMemory memory) {
  public ReplicaSettings {
    checkArgument(nodeCount == 1 || nodeCount == 3, "a domain has 1 or 3 nodes, not %s", nodeCount);
    checkArgument(node >= 0 && node < nodeCount, "there is no node %s of %s", node, nodeCount);
  }

  /** For a log that has a node to itself. */
  public ReplicaSettings(
      int node,
      int nodeCount,
      int segmentBytes,
      long flushBytes,
      long absenceBytes,
      int sliceBytes,
      boolean quiet) {
    LogMemory memory = new LogMemory(LogMemory.USUAL_BYTES);
    this(node, nodeCount, segmentBytes, flushBytes, absenceBytes, sliceBytes, quiet, memory);
  }

  public ReplicaSettings sharing(LogMemory shared) {
    return new ReplicaSettings(
        node, nodeCount, segmentBytes, flushBytes, absenceBytes, sliceBytes, quiet, shared);
  }

  public static ReplicaSettings of(int node, int nodeCount) {
    return new ReplicaSettings(node, nodeCount, 4 << 20, 16 << 20, 1L << 30, 512 << 10, false);
  }

  /** Sizes at which a short test sees compaction and rebuilds. */
  public static ReplicaSettings small(int node, int nodeCount) {
    return new ReplicaSettings(node, nodeCount, 8 << 10, 16 << 10, 96 << 10, 4 << 10, false);
  }

  /** For a node that exists only in memory, inside a real one. */
  public static ReplicaSettings rehearsed(int node, int nodeCount) {
    return new ReplicaSettings(node, nodeCount, 64 << 10, 64 << 10, 1L << 30, 64 << 10, true);
  }
}
