package org.lattice.protocol;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.WriterId;
import org.lattice.protocol.HostClock.Times;
import org.lattice.trust.Signer;
import org.lattice.trust.Trust;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.Verifier;
import org.lattice.trust.pki.Roots;
import org.lattice.trust.pki.Validity;
import org.lattice.trust.proto.TrustProto.Proof;

/** Which signatures a segment needs, and whether it has them. */
public final class Signatures {
  /** How long a key outlasts its end: clocks differ, and a delta may be on its way. */
  public static final long GRACE_MILLIS = 5 * 60_000;

  private final Function<ByteString, @Nullable Signer> signers;
  private final Verifier verifier;

  /**
   * One signature that a segment needs.
   *
   * @param version the last entry that it covers, whose time its key must not predate
   * @param head whether it is the host's signature of the history, or an author's of a delta
   */
  public record Claim(
      String conversation, String domain, Proof proof, Version version, boolean head) {
    /** What was signed. */
    ByteString leaf() {
      return head
          ? Leaves.head(conversation, version.number(), version.hash())
          : Leaves.delta(conversation, version.entry().delta());
    }

    /**
     * Checks that the key is the right domain's, and had not ended by those times, unless its root
     * acknowledges the signature.
     */
    public void checkKey(Signer signer, Trust trust, Times times) throws BadHistoryException {
      long doubted = times.doubtedMillis();
      boolean valid =
          trust.vouches(signer, times.atMillis() - GRACE_MILLIS)
              && (doubted == 0 || !trust.disowns(signer, doubted - GRACE_MILLIS));
      check(signer, valid || trust.acknowledges(signer, leaf()));
    }

    /** The same for an author's key, under the root that the conversation's host vouches for. */
    public void checkKey(VouchedKey key, Trust trust, Times times) throws BadHistoryException {
      String subject =
          "version " + version.number() + " is signed with a key that is not trusted: ";
      if (head || !key.holdsAt(trust, times.atMillis() - GRACE_MILLIS)) {
        throw new BadHistoryException(subject + "no valid key of the host vouches for " + domain);
      }
      try {
        Validity validity = key.validity(trust);
        Roots roots = trust.roots();
        long doubted = times.doubtedMillis();
        boolean valid =
            validity.lastsUntil(times.atMillis() - GRACE_MILLIS)
                && (doubted == 0
                    || !roots.disowns(
                        validity.root(), key.signer().chain(), doubted - GRACE_MILLIS));
        check(key.signer(), valid || roots.acknowledges(validity.root(), leaf()));
      } catch (UntrustedException e) {
        throw new BadHistoryException(subject + e.getMessage());
      }
    }

    private void check(Signer signer, boolean valid) throws BadHistoryException {
      if (!signer.domain().equals(domain)) {
        throw new BadHistoryException(
            "version " + version.number() + " is signed by " + signer.domain() + ", not " + domain);
      }
      if (!valid) {
        throw new BadHistoryException(
            "version " + version.number() + " is signed with an expired or revoked " + signer);
      }
    }
  }

  /** The function finds signer info by its id. */
  public Signatures(Function<ByteString, @Nullable Signer> signers) {
    this(signers, new Verifier());
  }

  public Signatures(Function<ByteString, @Nullable Signer> signers, Verifier verifier) {
    this.signers = signers;
    this.verifier = verifier;
  }

  /** The signatures that together cover every entry. No cryptography runs but hashing. */
  public static List<Claim> claims(Segment segment) throws BadHistoryException {
    if (segment.claims == null) {
      segment.claims = findClaims(segment);
    }
    return segment.claims;
  }

  private static List<Claim> findClaims(Segment segment) throws BadHistoryException {
    String host = Names.hostOf(segment.conversation());
    List<Version> versions = segment.versions();
    Proof head = segment.head();
    if (head == null) {
      throw new BadHistoryException("version " + segment.end() + " lacks the host's signature");
    }
    List<Claim> claims = new ArrayList<>(2);
    claims.add(new Claim(segment.conversation(), host, head, versions.getLast(), true));
    boolean blank = segment.isBlank();
    if (!blank && Blanks.isStandIn(segment.outline().afterHash())) {
      throw new BadHistoryException("version " + segment.end() + " is chained to a stand-in");
    }
    Map<WriterId, Delta> successors = new HashMap<>();
    for (Version version : versions.reversed()) {
      if (version.number() != segment.end() && version.endsSegment()) {
        throw new BadHistoryException("a segment runs past the removal at " + version.number());
      }
      Delta delta = version.entry().delta();
      if (delta.isBlank() != blank) {
        throw new BadHistoryException("a segment has both blank entries and others");
      }
      if (blank) {
        continue;
      }
      Delta successor = successors.put(delta.writer(), delta);
      if (successor != null) {
        if (!successor.previous().equals(delta.link())) {
          throw new BadHistoryException(
              "version " + version.number() + " breaks its writer's chain");
        }
        continue;
      }
      String domain = Names.domainOf(delta.writer().author());
      if (!domain.equals(host) && !version.hasLostProof()) {
        Proof proof = version.proof();
        if (proof == null) {
          throw new BadHistoryException(
              "version " + version.number() + " lacks a signature of " + domain);
        }
        claims.add(new Claim(segment.conversation(), domain, proof, version, false));
      }
    }
    return claims;
  }

  /** Checks each signature, and that it is the right domain's. Key lifetimes are the caller's. */
  public void verify(Segment segment) throws BadHistoryException {
    verify(segment, _ -> true);
  }

  /** As {@link #verify(Segment)}, for some of them. */
  public void verify(Segment segment, Predicate<Claim> due) throws BadHistoryException {
    for (Claim claim : claims(segment)) {
      Version version = claim.version();
      if (due.test(claim) && !holds(claim)) {
        String subject = claim.head() ? "the history up to version " : "version ";
        throw new BadHistoryException(
            subject + version.number() + " was not signed by " + claim.domain());
      }
    }
  }

  public boolean holds(Claim claim) {
    return signed(claim.domain(), claim.leaf(), claim.proof());
  }

  /** Whether a known key of the domain signed the leaf. */
  public boolean signed(String domain, ByteString leaf, Proof proof) {
    Signer signer = signers.apply(proof.getSigner());
    return signer != null && signer.domain().equals(domain) && verifier.verify(signer, leaf, proof);
  }
}
