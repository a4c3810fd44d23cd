package org.lattice.trust;

import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.trust.proto.TrustProto.Proof;

/** A domain's own keys and whom it trusts. Either may change between two calls. */
public interface Keyring extends Trust {
  /** The key in use. */
  OwnKey currentKey();

  /** Every key held, retired and waiting ones too: peers may seal to any of them. */
  List<OwnKey> keys();

  /**
   * Whether the operator refuses traffic with the domain, or a directory has retired it. What it
   * signed still verifies. When that changes, so does the instance of {@link #roots}.
   */
  boolean blocked(String domain);

  /**
   * Whether a directory has retired the signer's root, so that it counts only for history. Cheap.
   */
  default boolean isRetired(Signer signer) {
    return false;
  }

  /** Whether it is {@link #blocked} by the operator's own word, and not just retired. */
  default boolean blockedByOperator(String domain) {
    return blocked(domain);
  }

  /** A time by which the operator had blocked the domain, or the largest if there is no block. */
  default long blockedByMillis(String domain) {
    return Long.MAX_VALUE;
  }

  /**
   * False while a directory is followed that has not been read since the start. It may list more
   * than {@link #domains}, so ask this first.
   */
  default boolean isComplete() {
    return true;
  }

  /** Of what must be the same on every node, since any of them may come to lead. */
  String digest();

  /** Also covers which roots are replaced. Release 0.4.0 has nothing to compare it with. */
  default String fullDigest() {
    return digest();
  }

  default Signer own() {
    return currentKey().signer();
  }

  /** One signature, and a proof for each 32-byte leaf. */
  default List<Proof> sign(List<ByteString> leaves) {
    return currentKey().sign(leaves);
  }
}
