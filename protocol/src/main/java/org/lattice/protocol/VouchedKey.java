package org.lattice.protocol;

import com.google.protobuf.ByteString;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.OwnKey;
import org.lattice.trust.Signer;
import org.lattice.trust.Trust;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.Verifier;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.pki.Roots;
import org.lattice.trust.pki.Validity;
import org.lattice.trust.proto.TrustProto.Vouching;

/**
 * A key of one domain, with a host's signed word for the root above it. Whoever lacks a root for
 * that domain may believe it, in that host's conversations only. For one thread.
 */
public final class VouchedKey {
  private final Vouching vouching;
  private final Signer signer;
  private final Signer hostKey;
  private final X509Certificate root;

  // The last verdict, since checking a chain takes milliseconds.
  private @Nullable Roots judgedBy;
  private @Nullable Validity validity;

  private VouchedKey(Vouching vouching) throws UntrustedException, CertificateException {
    this.vouching = vouching;
    this.signer = Signer.parse(vouching.getSignerInfo());
    this.hostKey = Signer.parse(vouching.getHostInfo());
    this.root = Certificates.parse(vouching.getRoot().toByteArray());
  }

  /** As a host: vouches for the root that the operator trusts for this key. */
  public static Vouching vouch(Trust trust, OwnKey key, Signer signer) throws UntrustedException {
    X509Certificate root = trust.rootOf(signer);
    ByteString der = ByteString.copyFrom(Certificates.der(root));
    return Vouching.newBuilder()
        .setSignerInfo(signer.info())
        .setRoot(der)
        .setHostInfo(key.signer().info())
        .setProof(key.sign(List.of(Leaves.root(signer.domain(), der))).getFirst())
        .build();
  }

  /** Checks the form, and that a key which claims to be the host's signed it. */
  public static VouchedKey parse(Vouching vouching, String host, Verifier verifier)
      throws UntrustedException {
    if (vouching.getSerializedSize() > 4 * Signer.MAX_INFO_BYTES) {
      throw new UntrustedException("a vouching is too large");
    }
    VouchedKey key;
    try {
      key = new VouchedKey(vouching);
    } catch (CertificateException e) {
      throw new UntrustedException("a vouching's root cannot be read");
    }
    ByteString leaf = Leaves.root(key.signer.domain(), vouching.getRoot());
    if (!key.hostKey.domain().equals(host)
        || !verifier.verify(key.hostKey, leaf, vouching.getProof())) {
      throw new UntrustedException(
          "the vouching for " + key.signer.domain() + " was not signed by " + host);
    }
    return key;
  }

  public Vouching vouching() {
    return vouching;
  }

  public Signer signer() {
    return signer;
  }

  /** The host's key that vouched. */
  public Signer hostKey() {
    return hostKey;
  }

  public String rootFingerprint() {
    return Certificates.fingerprint(root);
  }

  /** Whether the host's own key counts at that time. If not, the host must vouch again. */
  public boolean holdsAt(Trust trust, long atMillis) {
    return trust.vouches(hostKey, atMillis);
  }

  /**
   * How long the key counts under the vouched root, unless the operator's word stands against it.
   */
  public Validity validity(Trust trust) throws UntrustedException {
    Roots roots = trust.roots();
    if (validity == null || !roots.isSame(judgedBy)) {
      try {
        validity = roots.checkVouched(root, signer.domain(), signer.chain());
      } catch (CertificateException e) {
        throw new UntrustedException(String.valueOf(e.getMessage()));
      }
      judgedBy = roots;
    }
    return validity;
  }
}
