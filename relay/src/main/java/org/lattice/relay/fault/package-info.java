/**
 * The path of a frame through the relay, and the faults injected on it: {@link
 * org.lattice.relay.fault.Uplink} on the sender's shard, then {@link
 * org.lattice.relay.fault.Downlink} on the receiver's. There is no I/O here, so a simulation can
 * join the two directly.
 */
package org.lattice.relay.fault;
