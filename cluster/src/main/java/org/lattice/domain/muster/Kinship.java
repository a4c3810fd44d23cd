package org.lattice.domain.muster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lattice.domain.proto.MusterProto.Claim;

/**
 * Whose the shards' folders are, for a root whose upgrade is unfinished. Either it has gone back
 * past that, and they have its epoch, or a restore by release 0.3.0 has left them behind. It may
 * log nothing of this, so each copy finds it out for itself at each start.
 */
final class Kinship {
  private final Map<Integer, Long> setups = new HashMap<>();

  /** Returns whether that is news. */
  boolean hear(Claim claim) {
    int shard = claim.getHolding().getShard();
    Long before = setups.get(shard);
    boolean news = before == null || (claim.getSetup() != 0 && claim.getSetup() != before);
    if (news) {
      setups.put(shard, claim.getSetup());
    }
    return news;
  }

  boolean includes(long setup) {
    return setup != 0 && setups.containsValue(setup);
  }

  List<Integer> unheard(Set<Integer> folders) {
    return folders.stream().filter(shard -> !setups.containsKey(shard)).sorted().toList();
  }
}
