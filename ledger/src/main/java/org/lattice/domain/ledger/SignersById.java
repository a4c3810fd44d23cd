package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.Signer;

/**
 * A bounded cache that the loop fills and any thread reads. Every segment asks it, so a read
 * changes nothing: keeping an order of use would have the cores take its memory from each other.
 */
final class SignersById {
  private final Map<ByteString, Signer> signers = new ConcurrentHashMap<>();

  @Nullable Signer get(ByteString id) {
    return signers.get(id);
  }

  /** Returns whether it is new. When full, it forgets any other. */
  boolean add(Signer signer) {
    if (signers.containsKey(signer.id())) {
      return false;
    }
    if (signers.size() >= Signers.MOST_IN_MEMORY) {
      signers.remove(signers.keySet().iterator().next());
    }
    signers.put(signer.id(), signer);
    return true;
  }

  Collection<Signer> all() {
    return List.copyOf(signers.values());
  }
}
