package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.lattice.document.Entry;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.platform.Loop;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.HostClock.Times;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.VouchedKey;
import org.lattice.protocol.proto.FederationProto.SignedHead;
import org.lattice.trust.Signer;
import org.lattice.trust.Trust;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * The checks that history passes before it is logged: those that depend on the clock and on whom
 * the operator trusts now. Signatures and rebases give the same answer at any time, so they can
 * wait until a node shows the history.
 */
public final class Screening {
  /** For how long a verdict on keys stands, whatever the operator does meanwhile. */
  private static final long VERDICT_MILLIS = 1000;

  private final Loop loop;
  private final Ledger ledger;
  private final SignerGate signerGate;

  Screening(Loop loop, Ledger ledger, SignerGate signerGate) {
    this.loop = loop;
    this.ledger = ledger;
    this.signerGate = signerGate;
  }

  /**
   * For any thread. Returns a time until which {@link #keys} would find nothing to ask, record or
   * turn down, or 0. That never judges a key at a later time than the present, and a key that
   * counts at one time counts at all earlier ones.
   */
  static long keysCountUntil(Segment segment, SignerGate signerGate, long wallMillis) {
    long until = wallMillis + VERDICT_MILLIS;
    try {
      for (Signatures.Claim claim : Signatures.claims(segment)) {
        Signer signer = signerGate.findLogged(claim.proof().getSigner());
        if (signer == null) {
          return 0;
        }
        claim.checkKey(signer, signerGate.trust(), Times.at(until));
      }
      return until;
    } catch (BadHistoryException _) {
      return 0;
    }
  }

  /**
   * Returns the claims whose signers must be asked of the host before the segment can be judged.
   *
   * @param inStep whether this domain knew of nothing missing when the segment came
   */
  List<Signatures.Claim> keys(ConversationCopy copy, ReceivedSegment received, boolean inStep)
      throws BadHistoryException {
    return keys(copy, received, inStep, false);
  }

  /** {@code covered} says that a later head, whose key counts, stands in for this one's key. */
  public List<Signatures.Claim> keys(
      ConversationCopy copy, ReceivedSegment received, boolean inStep, boolean covered)
      throws BadHistoryException {
    long now = loop.wallMillis();
    long steady = ledger.keyClock().steadyMillis();
    long until = received.keysCountUntilMillis();
    if (Math.max(now, steady) <= until && until - now <= VERDICT_MILLIS) {
      return List.of();
    }

    List<Signatures.Claim> unknown = new ArrayList<>(0);
    List<Signer> vouched = new ArrayList<>(0);

    Trust trust = signerGate.trust();
    // What a newcomer is sent is old, however promptly it comes.
    boolean continues = inStep && !copy.locals().isEmpty() && copy.stop() == null;
    for (Signatures.Claim claim : Signatures.claims(received.segment())) {
      ByteString id = claim.proof().getSigner();
      Times at = judged(copy, claim.version().entry(), continues, now, steady);
      if (claim.head() || copy.hosted() || trust.domains().contains(claim.domain())) {
        Signer signer = signerGate.find(id);
        if (signer == null) {
          unknown.add(claim);
        } else if (claim.head() || !copy.hosted()) {
          if (!(claim.head() && covered)) {
            claim.checkKey(signer, trust, at);
          }
        } else if (isImpostor(signer, trust)) {
          throw new BadHistoryException(
              ("version %d is signed under a root that is not known here."
                      + " If that is an earlier root of %s, add it with lattice trust add")
                  .formatted(claim.version().number(), signer.domain()));
        }
      } else {
        VouchedKey key = signerGate.findVouched(copy.host(), id);
        if (key == null || !key.holdsAt(trust, at.atMillis() - Signatures.GRACE_MILLIS)) {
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

  /** Whether the head's key is known to be the host's, and does not count for it. */
  public boolean hasEndedKey(ConversationCopy copy, Segment segment) throws BadHistoryException {
    Signatures.Claim head = Signatures.claims(segment).getFirst();
    Signer signer = signerGate.find(head.proof().getSigner());
    if (signer == null || !signer.domain().equals(copy.host())) {
      return false;
    }
    try {
      head.checkKey(signer, signerGate.trust(), judged(copy, head));
      return false;
    } catch (BadHistoryException _) {
      return true;
    }
  }

  /** The times at which a claim is judged, in history that does not come in step. */
  Times judged(ConversationCopy copy, Signatures.Claim claim) {
    long steady = ledger.keyClock().steadyMillis();
    return judged(copy, claim.version().entry(), false, loop.wallMillis(), steady);
  }

  /**
   * Our own head vouches for the entries that a recovery gets back, whatever has since become of
   * their authors' keys. A follower must only not swap a signature for one under a root of its own.
   */
  private static boolean isImpostor(Signer author, Trust trust) {
    try {
      var _ = trust.rootOf(author);
      return false;
    } catch (UntrustedException _) {
      return trust.domains().contains(author.domain())
          && !trust.roots().isOfRemoved(author.certificate());
    }
  }

  /** An entry is live if it came to a copy that was complete, or is dated about now. */
  private Times judged(
      ConversationCopy copy, Entry entry, boolean continues, long now, long steady) {
    // A restore may have lost the corrections of our own clock.
    Times made =
        copy.hosted()
            ? Times.at(entry.keyTimeMillis())
            : signerGate.clockOf(copy.host()).made(entry, signerGate.trust());
    long written = Math.min(made.atMillis(), Math.max(now, steady));
    boolean live = continues || Math.abs(now - entry.timeMillis()) <= Signatures.GRACE_MILLIS;
    return made.withAt(live ? Math.max(steady, written) : written);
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
