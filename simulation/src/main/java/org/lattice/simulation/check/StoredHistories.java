package org.lattice.simulation.check;

import static org.lattice.simulation.check.BrokenPromise.require;

import java.util.List;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.StoredBlocks;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.service.Services;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;

/** Every store has each history from its start, though a saved document would hide a gap. */
public final class StoredHistories {
  private StoredHistories() {}

  /** Converge first. Returns how many versions were packed, on all nodes. */
  public static long check(Federation federation, Checker checker) {
    long packed = 0;
    for (SimulatedDomain domain : federation.domains()) {
      for (SimulatedNode node : domain.nodes()) {
        for (History history : checker.histories()) {
          packed += check(node, history);
        }
      }
    }
    return packed;
  }

  private static long check(SimulatedNode node, History history) {
    Services services = node.servesEveryShard() ? node.domainOf(history.id()).services() : null;
    try {
      return services != null && services.ledger().holds(history.id())
          ? check(node, services.ledger().store(), history)
          : 0;
    } catch (StorageException _) {
      return 0; // The node repairs damage once a read has uncovered it.
    }
  }

  private static long check(SimulatedNode node, Store store, History history) {
    byte[] stored = store.get(Keys.CONVERSATION.of(history.id()));
    ConversationRow row =
        Stored.parse(ConversationRow.parser(), stored == null ? Keys.NOTHING : stored);
    for (long at = 0; at < row.getVersion(); ) {
      List<StoredBlocks.Block> blocks = StoredBlocks.read(store, history.id(), at);
      require(!blocks.isEmpty(), "%s: %s has stored only %s versions", history.id(), node, at);
      for (StoredBlocks.Block block : blocks) {
        Segment segment = block.decode();
        require(
            segment.after() <= at && history.isHashAt(block.end(), segment.endHash()),
            "%s: %s has stored something else after version %s",
            history.id(),
            node,
            at);
        at = block.end();
      }
    }
    return row.getPackedVersion();
  }
}
