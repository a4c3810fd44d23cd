package org.lattice.node.admin;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.network.monitor.Problem;
import org.lattice.node.Release;
import org.lattice.relay.RelayClient;
import org.lattice.replication.Replica;

/**
 * One node's view of its domain. Only the leader knows the peers.
 *
 * @param release null from a node of 0.3.0 or before
 * @param upgrading whether the domain still writes an earlier release's formats
 * @param leader -1 if the node knows of none
 * @param relayConnected to any of its relays
 * @param problems what an operator should look into
 * @param saveWaitSeconds by host, the longest that an edit has waited in the last 15 to 30 seconds
 * @param keysDigest of the signing keys and trust files, which should be the same on every node
 * @param unreported the peers that a recovery from backup still waits for
 * @param untrusted some of the domains that were invited, but have no trusted root
 * @param split the conversations of which this node holds another history than the leader's
 */
public record NodeStatus(
    String domain,
    int node,
    @Nullable String release,
    boolean upgrading,
    long term,
    int leader,
    boolean leading,
    boolean serving,
    boolean relayConnected,
    List<Relay> relays,
    String state,
    List<String> problems,
    Map<String, Double> saveWaitSeconds,
    String keysDigest,
    Inspector.Counters counters,
    Replica.Figures log,
    List<PeerStatus> peers,
    List<Inspector.Stopped> stopped,
    List<String> unreported,
    List<String> untrusted,
    List<String> split) {

  /**
   * One of the node's relays.
   *
   * @param peers how many are heard through it; 0 unless the node leads
   */
  public record Relay(String address, boolean connected, long peers) {}

  /** Release 0.2.0 sends no {@code split}, and 0.3.0 no {@code relays}. */
  public NodeStatus {
    relays = requireNonNullElse(relays, List.of());
    split = requireNonNullElse(split, List.of());
  }

  static NodeStatus of(Machinery node, Problems problems) {
    Inspector.Status status = node.domain().inspector().status();
    return new NodeStatus(
        node.config().domain(),
        node.config().index(),
        Release.NUMBER,
        status.upgrading(),
        status.log().term(),
        status.log().leader(),
        status.log().leading(),
        status.log().serving(),
        node.relays().stream().anyMatch(RelayClient::isConnected),
        relays(node.relays(), status.peers()),
        status.log().state(),
        problems.in(status).stream().map(Problem::text).toList(),
        problems.saveWaitSeconds(),
        node.keys().sharedDigest(),
        status.counters(),
        node.log().figures(),
        status.peers(),
        status.stopped(),
        status.unreported(),
        status.untrusted(),
        node.domain().divergedConversations());
  }

  private static List<Relay> relays(List<RelayClient> clients, List<PeerStatus> peers) {
    return IntStream.range(0, clients.size())
        .mapToObj(
            i ->
                new Relay(
                    clients.get(i).address(),
                    clients.get(i).isConnected(),
                    peers.stream().filter(peer -> peer.relays().contains(i)).count()))
        .toList();
  }
}
