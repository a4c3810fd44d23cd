package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.Segment;

/**
 * The history hashes of recent blocks, without their entries. A host that has fallen behind is sent
 * deltas with bases all over its recent history, and must not decode a block for each.
 */
final class RecentHashes {
  private static final int MOST_BLOCKS = 512;

  /** Smaller blocks are cheap to decode again, and would crowd out those that are not. */
  private static final int LEAST_ENTRIES = 64;

  private static final int HASH_BYTES = 32;

  private final ArrayDeque<Block> blocks = new ArrayDeque<>();

  private record Block(String conversation, long after, long end, ByteString hashes) {}

  void add(Segment segment) {
    if (segment.size() < LEAST_ENTRIES || find(segment.conversation(), segment.after()) != null) {
      return;
    }
    byte[] hashes = new byte[segment.size() * HASH_BYTES];
    for (int i = 0; i < segment.size(); i++) {
      segment.hashAt(segment.after() + i).copyTo(hashes, i * HASH_BYTES);
    }
    blocks.addFirst(
        new Block(segment.conversation(), segment.after(), segment.end(), Stored.wrap(hashes)));
    if (blocks.size() > MOST_BLOCKS) {
      blocks.removeLast();
    }
  }

  @Nullable ByteString find(String conversation, long version) {
    for (Block block : blocks) {
      if (block.after() <= version
          && version < block.end()
          && block.conversation().equals(conversation)) {
        int offset = (int) (version - block.after()) * HASH_BYTES;
        return block.hashes().substring(offset, offset + HASH_BYTES);
      }
    }
    return null;
  }

  void clear() {
    blocks.clear();
  }
}
