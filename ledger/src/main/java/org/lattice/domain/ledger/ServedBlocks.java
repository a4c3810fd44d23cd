package org.lattice.domain.ledger;

import java.util.LinkedHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.ledger.Histories.Block;
import org.lattice.platform.Loop;
import org.lattice.trust.Signer;

/**
 * Stored blocks that were lately sent. Members that return together ask for the same ones in about
 * the same order, and a seek in the store costs several times as much as sending a small block.
 */
final class ServedBlocks {
  private static final int MOST_BYTES = 32 << 20;
  private static final int ENTRY_WEIGHT = 200;
  private static final int LEAST_MEMBERS = 3;

  private record Place(String conversation, long after) {}

  private final LinkedHashMap<Place, Block> blocks = new LinkedHashMap<>();
  private final Commons.Stake stake;
  private long bytes;
  private @Nullable Signer signer;

  ServedBlocks(Loop loop, Commons commons) {
    stake = commons.join("served blocks", MOST_BYTES, loop);
  }

  Block after(ConversationCopy copy, long version, Supplier<Block> stored) {
    if (copy.members().domains().size() < LEAST_MEMBERS) {
      return stored.get();
    }
    Place place = new Place(copy.id(), version);
    Block block = blocks.get(place);
    if (block == null) {
      block = stored.get();
      blocks.put(place, block);
      bytes += weight(block);
      while (bytes > stake.evenPart(MOST_BYTES)) {
        bytes -= weight(blocks.pollFirstEntry().getValue());
      }
    }
    return block;
  }

  /** Forgets the blocks once the domain has another key, which must sign them. */
  void signedBy(Signer own) {
    if (!own.equals(signer)) {
      signer = own;
      clear();
    }
  }

  void clear() {
    blocks.clear();
    bytes = 0;
  }

  private static int weight(Block block) {
    return ENTRY_WEIGHT + block.bytes().size();
  }
}
