package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Leaves;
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

  /** Returns the signers that must be fetched before the segment can be judged. */
  static List<ByteString> keys(Office office, Segment segment, boolean live)
      throws BadHistoryException {
    List<ByteString> unknown = new ArrayList<>(0);
    long now = office.loop().wallMillis();
    for (Signatures.Claim claim : Signatures.claims(segment)) {
      Signer signer = office.admissions().find(claim.proof().getSigner());
      if (signer == null) {
        unknown.add(claim.proof().getSigner());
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

  /**
   * Stops a conversation for a head that conflicts with our history, if the host really signed it.
   * Returns whether it did.
   */
  static boolean reportFork(Office office, Book book, SignedHead head) {
    Signer signer = office.admissions().find(head.getProof().getSigner());
    ByteString leaf = Leaves.head(book.id(), head.getVersion(), head.getHash());
    if (signer == null
        || !office
            .admissions()
            .vouches(signer, office.loop().wallMillis() - Signatures.GRACE_MILLIS)
        || !office.ledger().signers().signatures().signed(book.host(), leaf, head.getProof())) {
      return false;
    }
    String reason =
        book.host() + " signed two different histories, up to version " + head.getVersion();
    office
        .rounds()
        .add(
            Command.newBuilder()
                .setConversation(book.id())
                .setStop(Stop.newBuilder().setReason(reason).setFork(head))
                .build());
    return true;
  }
}
