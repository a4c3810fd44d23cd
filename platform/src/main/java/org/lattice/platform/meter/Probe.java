package org.lattice.platform.meter;

/**
 * The boundaries that a traced keystroke crosses, in order. docs/load-tool.md says what the report
 * makes of them. A path may leave any out: the wait then counts towards the next.
 */
public enum Probe {
  /** In the load tool: an action has entered its typist's document. */
  TYPED,
  /** A gateway has read the delta from its client, and sends it on. */
  READ,
  /** A copy of its shard has it. */
  AT_SHARD,
  /** That shard's leader has it. */
  AT_LEADER,
  /** It is in a submission for another host, which has yet to be signed. */
  PACKED,
  /** A packet with the delta or its entry has gone to the relay. The subject is the peer. */
  LEFT,
  /** That packet's frame has been opened. The subject is the peer. */
  ARRIVED,
  /** The loop has taken that packet up. The subject is the peer. */
  TAKEN,
  /** Its host's leader has authenticated it, and lined it up for the log. */
  LINED_UP,
  /** The round that holds the delta or its entry goes to the log. */
  PROPOSED,
  /** A node has applied that round. */
  APPLIED,
  /** The host has signed a head that covers it. */
  SIGNED,
  /** A hosted shard has given it to a peer's home. The subject is the peer. */
  HANDED_OVER,
  /** The home has it. The subject is the peer. */
  AT_HOME,
  /** A node has checked it, and sent the update to its gateways. */
  SHOWN,
  /** A gateway has the update. The subject is the number of the node that it came from. */
  AT_GATEWAY,
  /** A viewer's socket is written. The subject is the viewer's address. */
  WRITTEN,
  /** Of no keystroke: a timer of the loop has run. The subject is its lateness, in microseconds. */
  TIMER
}
