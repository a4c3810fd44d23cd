package org.lattice.trust;

import com.google.protobuf.ByteString;
import java.security.cert.X509Certificate;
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
}
