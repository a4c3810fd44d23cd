package org.lattice.node.admin;

import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.replication.Replica;

/**
 * One node's view of its domain. Only the leader knows the peers.
 *
 * @param leader -1 if the node knows of none
 * @param problems what an operator should look into
 * @param keysDigest of the signing keys and trust files, which should be the same on every node
 * @param unreported the peers that a recovery from backup still waits for
 * @param untrusted some of the domains that were invited, but have no trusted root
 */
public record NodeStatus(
    String domain,
    int node,
    long term,
    int leader,
    boolean leading,
    boolean serving,
    boolean relayConnected,
    String state,
    List<String> problems,
    String keysDigest,
    Inspector.Counters counters,
    Replica.Figures log,
    List<PeerStatus> peers,
    List<Inspector.Stopped> stopped,
    List<String> unreported,
    List<String> untrusted) {

  static NodeStatus of(Machinery node) {
    Inspector.Status status = node.domain().inspector().status();
    return new NodeStatus(
        node.config().domain(),
        node.config().index(),
        status.log().term(),
        status.log().leader(),
        status.log().leading(),
        status.log().serving(),
        node.relay().problem() == null,
        status.log().state(),
        problemsOf(node),
        node.keysDigest().get(),
        status.counters(),
        node.log().figures(),
        status.peers(),
        status.stopped(),
        status.unreported(),
        status.untrusted());
  }

  private static List<String> problemsOf(Machinery node) {
    List<String> problems = new ArrayList<>();
    for (int sibling = 0; sibling < node.config().nodes().size(); sibling++) {
      if (sibling != node.config().index() && !node.siblings().isConnected(sibling)) {
        problems.add("not connected to node " + sibling);
      }
    }
    String relay = node.relay().problem();
    if (relay != null) {
      problems.add("not connected to the relay: " + relay);
    }
    problems.addAll(node.keyProblems().get());
    return problems;
  }
}
