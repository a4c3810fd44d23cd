package org.lattice.replication.raft;

import org.lattice.replication.log.DiskLog;
import org.lattice.replication.log.NodeState;
import org.lattice.replication.log.Voucher;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.scope.Scope;

/** What every piece of a member works with. */
record Parts(Scope scope, NodeState state, DiskLog log, RaftCore core, Voucher voucher) {
  /** Sends a message, once the term and vote that it reveals are on disk and vouched for. */
  void send(int node, Envelope.Builder message) {
    state.save();
    voucher.renew();
    scope.send(node, message.setTerm(state.term()));
  }

  /** It has long been writing what the other two have committed, so this never befalls two. */
  boolean diskHangs() {
    return core.commitIndex() > log.durable() && log.writingNanos() >= Timing.LAG;
  }

  void broadcast(Envelope.Builder message) {
    for (int peer : scope.peers()) {
      send(peer, message);
    }
  }
}
