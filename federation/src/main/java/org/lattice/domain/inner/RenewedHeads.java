package org.lattice.domain.inner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.lattice.protocol.proto.FederationProto.SignedHead;

/** One request to sign heads again. Each shard signs its own, and the peer needs one answer. */
final class RenewedHeads {
  final long packetNumber;
  private final List<SignedHead> heads;
  private int shardsLeft;

  RenewedHeads(long packetNumber, int asked, int shards) {
    this.packetNumber = packetNumber;
    this.heads = new ArrayList<>(Collections.nCopies(asked, SignedHead.getDefaultInstance()));
    this.shardsLeft = shards;
  }

  boolean isOpen() {
    return shardsLeft > 0;
  }

  /** Returns the whole answer if this was the last part, and otherwise nothing. */
  List<SignedHead> add(List<SignedHead> part) {
    for (int i = 0; i < part.size(); i++) {
      if (part.get(i).hasProof()) {
        heads.set(i, part.get(i));
      }
    }
    return --shardsLeft == 0 ? heads : List.of();
  }
}
