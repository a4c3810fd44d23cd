package org.lattice.trust;

import com.google.protobuf.ByteString;
import java.util.Set;

/** Whose signatures count, and when. It needs no private key, so an offline audit can use it. */
public interface Trust {
  /** The domains for which a root is trusted. No other can be heard or believed. */
  Set<String> domains();

  /**
   * Parses signer info that chains to a root trusted for its domain, whatever the time. Cheap when
   * repeated.
   */
  Signer admit(ByteString info) throws UntrustedException;

  /**
   * Whether the signer is trusted, and had neither expired nor been revoked at that time. A key may
   * vouch for a time before it was made: a host signs old history with its present key. Cheap.
   */
  boolean vouches(Signer signer, long atMillis);
}
