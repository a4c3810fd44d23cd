package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.ledger.Admissions;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Office;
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
  private Screening() {}

  /**
   * Returns the claims whose signers must be asked of the host before the segment can be judged.
   *
   * @param inStep whether this domain knew of nothing missing when the segment came
   */
  static List<Signatures.Claim> keys(Office office, Segment segment, boolean inStep)
      throws BadHistoryException {
    List<Signatures.Claim> unknown = new ArrayList<>(0);
    List<Signer> vouched = new ArrayList<>(0);
    Admissions admissions = office.admissions();
    Trust trust = admissions.trust();
    Book book = office.book(segment.conversation());
    // What a newcomer is sent is old, however promptly it comes.
    boolean continues = inStep && !book.locals().isEmpty() && book.stop() == null;
    for (Signatures.Claim claim : Signatures.claims(segment)) {
      ByteString id = claim.proof().getSigner();
      long at = judgedMillis(office, claim, continues);
      if (claim.head() || book.hosted() || trust.domains().contains(claim.domain())) {
        Signer signer = admissions.find(id);
        if (signer == null) {
          unknown.add(claim);
        } else {
          claim.checkKey(signer, trust, at);
        }
      } else {
        VouchedKey key = admissions.findVouched(book.host(), id);
        if (key == null || !key.holdsAt(trust, at - Signatures.GRACE_MILLIS)) {
          unknown.add(claim);
        } else {
          claim.checkKey(key, trust, at);
          vouched.add(key.signer());
        }
      }
    }
    if (unknown.isEmpty()) {
      vouched.forEach(signer -> admissions.rely(book.id(), signer));
    }
    return unknown;
  }

  /** An entry is live if it came to a copy that was complete, or is dated about now. */
  private static long judgedMillis(Office office, Signatures.Claim claim, boolean continues) {
    long now = office.loop().wallMillis();
    long steady = office.ledger().keyClock().steadyMillis();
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
