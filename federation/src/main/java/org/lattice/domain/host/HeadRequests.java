package org.lattice.domain.host;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.link.PeerChannel;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.SignedHead;
import org.lattice.trust.proto.TrustProto.Proof;

/** Signs again, with the key in use, the heads that a follower holds under an earlier one. */
final class HeadRequests {
  private HeadRequests() {}

  static void answer(Ledger ledger, PeerChannel link, List<Head> asked) {
    if (asked.size() > SignerGate.MOST_PER_PACKET || !link.grants(asked.size())) {
      return;
    }
    List<Head> held = asked.stream().filter(head -> mayHave(ledger, link.peer(), head)).toList();
    Iterator<Proof> proofs =
        (held.isEmpty()
                ? List.<Proof>of()
                : ledger.histories().signHeads(Lists.transform(held, HeadRequests::leaf)))
            .iterator();
    link.flush();
    for (Head head : asked) {
      SignedHead.Builder answer = link.out().addRenewedHeadsBuilder();
      if (held.contains(head)) {
        answer
            .setConversation(head.getConversation())
            .setVersion(head.getVersion())
            .setHash(head.getHash())
            .setProof(proofs.next());
      }
    }
  }

  private static ByteString leaf(Head head) {
    return Leaves.head(head.getConversation(), head.getVersion(), head.getHash());
  }

  private static boolean mayHave(Ledger ledger, String peer, Head head) {
    String id = head.getConversation();
    if (!Names.isConversation(id) || !Names.isHostedBy(id, ledger.domain()) || !ledger.holds(id)) {
      return false;
    }
    ConversationCopy copy = ledger.cache().glance(id);
    return head.getVersion() > 0
        && head.getVersion() <= copy.members().readable(peer, copy.version())
        && head.getHash().equals(ledger.histories().hashAt(copy, head.getVersion()));
  }
}
