package org.lattice.domain.follow;

import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.ledger.Office;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.proto.FederationProto.SignedHead;
import org.lattice.trust.Signer;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * The checks that history passes before it is logged: those that depend on the clock and on whom
 * the operator trusts now. Signatures and rebases give the same answer at any time, so they can
 * wait until a node shows the history.
 */
final class Screening {
  private Screening() {}

  /** Returns the claims whose signers must be fetched before the segment can be judged. */
  static List<Signatures.Claim> keys(Office office, Segment segment, boolean live)
      throws BadHistoryException {
    List<Signatures.Claim> unknown = new ArrayList<>(0);
    long now = office.loop().wallMillis();
    for (Signatures.Claim claim : Signatures.claims(segment)) {
      Signer signer = office.admissions().find(claim.proof().getSigner());
      if (signer == null) {
        unknown.add(claim);
      } else {
        claim.checkKey(signer, office.admissions().trust(), live ? now : claim.writtenMillis(now));
      }
    }
    return unknown;
  }

  /** The head that a segment ends in, as its host signed it. */
  static SignedHead head(Segment segment) {
    SignedHead.Builder head =
        SignedHead.newBuilder()
            .setConversation(segment.conversation())
            .setVersion(segment.end())
            .setHash(segment.endHash());
    Proof proof = segment.head();
    return (proof == null ? head : head.setProof(proof)).build();
  }
}
