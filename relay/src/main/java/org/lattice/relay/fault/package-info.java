/**
 * The path of a frame through the relay, and the faults injected on it: {@link
 * org.lattice.relay.fault.Uplink} on the sender's shard, then {@link
 * org.lattice.relay.fault.Downlink} on the receiver's. There is no I/O here, so a simulation can
 * join the two directly.
 *
 * <p>Each copy of a frame takes these steps, the last two on the receiver's shard. A drop is
 * counted under the name in brackets.
 *
 * <ol>
 *   <li>It counts as accepted. All shards' {@code accepted_bytes} are a report's {@code
 *       relay_bytes}.
 *   <li>If the sender's link is down, it is dropped or held ({@code link_down}). Healing repeats
 *       this step.
 *   <li>It waits its turn at the sending limit, and then takes its own length divided by {@code
 *       mbit_s}. It is dropped if it would wait too long ({@code send_limit}).
 *   <li>It is lost by chance, or because it left in a lost slot of that direction ({@code loss}).
 *   <li>It is doubled by chance. Each result is delayed by the link's delay, its own jitter and its
 *       own {@code reorder} draw.
 *   <li>If either end's link is down, it is dropped or held ({@code link_down}). Healing repeats
 *       this step.
 *   <li>It passes the receiving limit, as in step 3 ({@code receive_limit}), and step 6 again.
 * </ol>
 *
 * <p>No frame is delivered early. A controller must give every shard the same faults.
 */
package org.lattice.relay.fault;
