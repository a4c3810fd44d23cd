package org.lattice.domain.setup;

import java.util.List;
import org.lattice.domain.shard.Neighbours;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Loop;
import org.lattice.platform.RelayPort;
import org.lattice.platform.Siblings;
import org.lattice.platform.Worker;
import org.lattice.replication.ReplicatedLog;
import org.lattice.trust.Keyring;

/**
 * One shard's sockets, clocks, disks and threads, real or simulated.
 *
 * @param aside for computing that nobody waits for
 * @param siblings a channel apart from the log's
 * @param relays independent of each other
 * @param spareCores if there are any, they parse and check what peers send
 */
public record Environment(
    Loop loop,
    Worker aside,
    DurableStore store,
    ReplicatedLog log,
    Siblings siblings,
    Neighbours neighbours,
    List<RelayPort> relays,
    Keyring keyring,
    Pushes pushes,
    ErasureAudit erasureAudit,
    List<Worker> spareCores,
    IndexMeans index) {
  public Environment on(Loop other) {
    return new Environment(
        other,
        aside,
        store,
        log,
        siblings,
        neighbours,
        relays,
        keyring,
        pushes,
        erasureAudit,
        spareCores,
        index);
  }
}
