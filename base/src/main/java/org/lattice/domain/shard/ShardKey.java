package org.lattice.domain.shard;

import org.lattice.document.Names;
import org.lattice.platform.Senders;

/**
 * A conversation's place in the space that shards divide. It depends on the id alone, so every node
 * finds the same shard, also for a conversation that does not exist. Stored data is divided by
 * these numbers, so they can never change.
 *
 * <p>The lower half has the followed conversations, by host, so that all which one peer hosts lie
 * together. The upper half has the hosted ones, by the hash with which peers say what they watch.
 */
public final class ShardKey {
  public static final long FIRST_HOSTED = Senders.ALL.to();
  public static final long END = 2 * FIRST_HOSTED;

  private ShardKey() {}

  /** The id must be well formed. */
  public static long of(String conversation, String ownDomain) {
    return Names.isHostedBy(conversation, ownDomain)
        ? ofHosted(conversation.hashCode())
        : ofPeer(Names.hostOf(conversation));
  }

  public static long ofHosted(int watchHash) {
    return FIRST_HOSTED + Senders.spread(watchHash);
  }

  /** The shard that holds this key is the peer's <i>home</i>. */
  public static long ofPeer(String domain) {
    return Senders.keyOf(domain);
  }
}
