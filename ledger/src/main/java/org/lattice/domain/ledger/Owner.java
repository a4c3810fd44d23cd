package org.lattice.domain.ledger;

import org.lattice.domain.shard.ShardKey;

/** Which shard a table's rows stay with, when one is split. */
enum Owner {
  /** That of the conversation with which the key begins. */
  CONVERSATION,
  /** The same, where an address or another conversation comes first. */
  CONVERSATION_AFTER_NAME,
  /** The same, where a log index comes first. */
  CONVERSATION_AFTER_INDEX,
  /** The home of the domain with which the key begins. */
  HOME,
  ROOT,
  /** Each side keeps them, and from then on writes its own. */
  EACH,
  /** Each side keeps them. Only the root decides changes, and the others copy those in order. */
  ACCOUNTS;

  static final long EVERY_SHARD = -1;

  /** The {@link ShardKey} of one of its rows, or {@link #EVERY_SHARD}. */
  long shardKey(byte[] row, String domain) {
    return switch (this) {
      case CONVERSATION -> ShardKey.of(Keys.name(row, 1), domain);
      case CONVERSATION_AFTER_NAME -> ShardKey.of(Keys.name(row, Keys.afterName(row, 1)), domain);
      case CONVERSATION_AFTER_INDEX -> ShardKey.of(Keys.name(row, 1 + Long.BYTES), domain);
      case HOME -> ShardKey.ofPeer(Keys.name(row, 1));
      case ROOT -> 0;
      case EACH, ACCOUNTS -> EVERY_SHARD;
    };
  }
}
