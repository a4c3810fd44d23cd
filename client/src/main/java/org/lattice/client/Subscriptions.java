package org.lattice.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Open;

/**
 * Matches what a socket brings to the Open that it is for. Answers do not name their Open, and one
 * that is replaced may get none. So each Close is followed by a <i>fence</i>: an Open that the
 * server turns down at once. Until that comes back, all that is said of the conversation is for an
 * earlier Open.
 */
final class Subscriptions {
  /** Makes a name that is no conversation's. */
  private static final String FENCE = "~";

  private final Client client;
  private final Set<String> current = new HashSet<>(2);

  /** How many fences each conversation has on their way. */
  private final Map<String, Integer> fences = new HashMap<>(0);

  Subscriptions(Client client) {
    this.client = client;
  }

  static boolean isFence(String name) {
    return name.startsWith(FENCE);
  }

  /** A new socket starts with none. */
  void reset() {
    current.clear();
    fences.clear();
  }

  void open(Open.Builder open) {
    close(open.getConversation());
    current.add(open.getConversation());
    client.send(ClientMessage.newBuilder().setOpen(open));
  }

  void close(String id) {
    if (current.remove(id)) {
      fences.merge(id, 1, Integer::sum);
      client.send(ClientMessage.newBuilder().setClose(id));
      client.send(
          ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(FENCE + id)));
    }
  }

  /** Whether what now comes about the conversation is for its latest Open. */
  boolean isCurrent(String id) {
    return !fences.containsKey(id);
  }

  /** Takes note of a Closed, and returns whether it ends the latest Open of a conversation. */
  boolean closed(String name) {
    if (isFence(name)) {
      fences.computeIfPresent(name.substring(FENCE.length()), (_, n) -> n > 1 ? n - 1 : null);
      return false;
    }
    return isCurrent(name) && current.remove(name);
  }
}
