package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.platform.Loop;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.VouchedKey;
import org.lattice.protocol.proto.FederationProto.SignedHead;
import org.lattice.trust.Signer;
import org.lattice.trust.Trust;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * The checks that history passes before it is logged: those that depend on the clock and on whom
 * the operator trusts now. Signatures and rebases give the same answer at any time, so they can
 * wait until a node shows the history.
 */
final class Screening {
  private final Loop loop;
  private final Ledger ledger;
  private final SignerGate signerGate;

  Screening(Loop loop, Ledger ledger, SignerGate signerGate) {
    this.loop = loop;
    this.ledger = ledger;
    this.signerGate = signerGate;
  }

  /**
   * Returns the claims whose signers must be asked of the host before the segment can be judged.
   *
   * @param inStep whether this domain knew of nothing missing when the segment came
   */
  List<Signatures.Claim> keys(Segment segment, boolean inStep) throws BadHistoryException {
    List<Signatures.Claim> unknown = new ArrayList<>(0);
    List<Signer> vouched = new ArrayList<>(0);

    Trust trust = signerGate.trust();
    ConversationCopy copy = ledger.conversation(segment.conversation());
    // What a newcomer is sent is old, however promptly it comes.
    boolean continues = inStep && !copy.locals().isEmpty() && copy.stop() == null;
    for (Signatures.Claim claim : Signatures.claims(segment)) {
      ByteString id = claim.proof().getSigner();
      long at = judgedMillis(claim, continues);
      if (claim.head() || copy.hosted() || trust.domains().contains(claim.domain())) {
        Signer signer = signerGate.find(id);
        if (signer == null) {
          unknown.add(claim);
        } else {
          claim.checkKey(signer, trust, at);
        }
      } else {
        VouchedKey key = signerGate.findVouched(copy.host(), id);
        if (key == null || !key.holdsAt(trust, at - Signatures.GRACE_MILLIS)) {
          unknown.add(claim);
        } else {
          claim.checkKey(key, trust, at);
          vouched.add(key.signer());
        }
      }
    }
    if (unknown.isEmpty()) {
      vouched.forEach(signer -> signerGate.rely(copy.id(), signer));
    }
    return unknown;
  }

  /** An entry is live if it came to a copy that was complete, or is dated about now. */
  private long judgedMillis(Signatures.Claim claim, boolean continues) {
    long now = loop.wallMillis();
    long steady = ledger.keyClock().steadyMillis();
    long written = claim.writtenMillis(Math.max(now, steady));
    boolean live =
        continues
            || Math.abs(now - claim.version().entry().timeMillis()) <= Signatures.GRACE_MILLIS;
    return live ? Math.max(steady, written) : written;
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
