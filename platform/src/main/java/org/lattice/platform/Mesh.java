package org.lattice.platform;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * One part of a node's way to every other part of its domain. A part is a shard's copy, which has
 * the shard's number, or a gateway. Used on that part's loop.
 */
public interface Mesh {
  int MOST_NODES = 1 << 12;

  /** The part of a node's first gateway, which the others follow. Every shard's is lower. */
  int FIRST_GATEWAY = 90_000;

  /** Its peers are numbered by {@link #address}. Channels do not hear each other. */
  Siblings channel(int channel);

  /**
   * The same, for many small messages. They may share a connection with other parts' messages,
   * which costs them a little time and saves most of their writes.
   */
  default Siblings sharedChannel(int channel) {
    return channel(channel);
  }

  /** That of part 0 is the node's own number. */
  static int address(int node, int part) {
    checkArgument(node >= 0 && node < MOST_NODES, "there is no node %s", node);
    return part * MOST_NODES + node;
  }

  static int nodeOf(int address) {
    return address % MOST_NODES;
  }

  static int partOf(int address) {
    return address / MOST_NODES;
  }
}
