package org.lattice.trust;

import com.google.protobuf.ByteString;
import java.security.cert.X509Certificate;
import java.util.Comparator;
import java.util.Set;
import org.lattice.trust.pki.Roots;

/** Whose signatures count, and when. It needs no private key, so an offline audit can use it. */
public interface Trust {
  /** The operator's word. It is the same instance until that changes. */
  Roots roots();

  /** The domains for which a root is trusted. No other can be heard. */
  default Set<String> domains() {
    return roots().byDomain().keySet();
  }

  /**
   * Parses signer info that chains to a root trusted for its domain, whatever the time. Cheap when
   * repeated.
   */
  Signer admit(ByteString info) throws UntrustedException;

  /** The trusted root that the signer leads to. Cheap when repeated. */
  X509Certificate rootOf(Signer signer) throws UntrustedException;

  /**
   * Whether the signer is trusted, and had neither expired nor been revoked at that time. A key may
   * vouch for a time before it was made: a host signs old history with its present key. Cheap.
   */
  boolean vouches(Signer signer, long atMillis);

  /** Whether the signer's root is trusted, and owns to this leaf whatever became of the key. */
  default boolean acknowledges(Signer signer, ByteString leaf) {
    try {
      return roots().acknowledges(rootOf(signer), leaf);
    } catch (UntrustedException _) {
      return false;
    }
  }

  /** Whether it is untrusted, or a revocation made after that time reaches back to it. */
  default boolean disowns(Signer signer, long atMillis) {
    try {
      return !vouches(signer, atMillis)
          && roots().disowns(rootOf(signer), signer.chain(), atMillis);
    } catch (UntrustedException _) {
      return true;
    }
  }

  /** Whether it is untrusted, or a list ends it early. No clock can be wrong about that. Cheap. */
  default boolean isRevoked(Signer signer) {
    return !vouches(signer, signer.notAfterMillis());
  }

  /**
   * The order in which a domain's keys replace each other. One that was set up again has left its
   * earlier root behind, whenever that root's keys began.
   */
  default Comparator<Signer> oldestFirst() {
    return Comparator.comparingLong(this::rootStartMillis).thenComparing(Signer.OLDEST_FIRST);
  }

  /** Whether a signature by the first of a domain's keys is worth more than one by the second. */
  default boolean replaces(Signer key, Signer other) {
    return !isRevoked(key) && (isRevoked(other) || oldestFirst().compare(other, key) < 0);
  }

  private long rootStartMillis(Signer signer) {
    try {
      return rootOf(signer).getNotBefore().toInstant().toEpochMilli();
    } catch (UntrustedException _) {
      return Long.MIN_VALUE;
    }
  }
}
