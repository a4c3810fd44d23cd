package org.lattice.domain.presence;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lattice.protocol.proto.ClientProto.Cursors;

/**
 * In which conversations the leader keeps each peer's word. It bounds the memory that they take.
 */
final class PeersLists {
  /** In cursors, of about 250 bytes each. A list counts for four. */
  private static final int MOST = 1 << 18;

  private static final int MOST_FOR_ONE = MOST / 2;
  private static final int LIST_WEIGHT = 4;

  private final Map<String, Share> shares = new LinkedHashMap<>();
  private int total;

  private static final class Share {
    final Map<String, Integer> weights = new LinkedHashMap<>();
    int total;
  }

  /** Returns false if there is no room for it. */
  boolean admit(String peer, Cursors list) {
    Share share = shares.computeIfAbsent(peer, _ -> new Share());
    int before = share.weights.getOrDefault(list.getConversation(), 0);
    int weight = LIST_WEIGHT + list.getCursorsCount();
    int growth = (list.getWhole() ? weight : Math.max(weight, before)) - before;
    if (growth > 0 && (total + growth > MOST || share.total + growth > MOST_FOR_ONE)) {
      return false;
    }
    share.weights.put(list.getConversation(), before + growth);
    share.total += growth;
    total += growth;
    return true;
  }

  boolean has(String peer, String conversation) {
    Share share = shares.get(peer);
    return share != null && share.weights.containsKey(conversation);
  }

  boolean isEmpty() {
    return shares.isEmpty();
  }

  List<String> peers() {
    return List.copyOf(shares.keySet());
  }

  void forget(String peer, String conversation) {
    Share share = shares.get(peer);
    Integer weight = share == null ? null : share.weights.remove(conversation);
    if (share != null && weight != null) {
      share.total -= weight;
      total -= weight;
      if (share.weights.isEmpty()) {
        shares.remove(peer);
      }
    }
  }

  /** Returns the conversations. */
  Set<String> forget(String peer) {
    Share share = shares.remove(peer);
    total -= share == null ? 0 : share.total;
    return share == null ? Set.of() : share.weights.keySet();
  }
}
