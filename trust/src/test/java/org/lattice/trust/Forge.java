package org.lattice.trust;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.lattice.trust.crypto.Ed25519;
import org.lattice.trust.pki.Authority;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.pki.KeyPairs;
import org.lattice.trust.pki.Roots;
import org.lattice.trust.pki.Subject;
import org.lattice.trust.proto.TrustProto.SignerInfo;

/** A trusted domain that puts together its signer info by hand. Its key is revoked at time 5. */
final class Forge {
  private static final String DOMAIN = "a.example";
  private static final Instant END = Instant.parse("2999-01-01T00:00:00Z");

  private final KeyPair keys = KeyPairs.ed25519(new byte[32]);
  private final Authority authority =
      Authority.create(
          DOMAIN, KeyPairs.p256(), new Authority.Terms(BigInteger.ONE, Instant.EPOCH, END));
  final X509Certificate root = authority.root().certificate();
  final Trust trust =
      new RootTrust(
          new Roots(
              ImmutableSetMultimap.of(DOMAIN, root),
              Map.of(new Roots.Issued(root, BigInteger.TWO), 5L)));
  private final ByteString certificate = certificate(Subject.Role.SIGNER);

  ByteString certificate(Subject.Role role) {
    var holder = new Authority.Holder(new Subject(role, DOMAIN), "forged", List.of());
    var terms = new Authority.Terms(BigInteger.TWO, Instant.EPOCH, END);
    return ByteString.copyFrom(
        Certificates.der(authority.issue(holder, keys, terms).certificate()));
  }

  /** Its sealing key is zero, a point of small order. */
  SignerInfo.Builder info() {
    return SignerInfo.newBuilder()
        .setVersion(1)
        .addCertificates(certificate)
        .setSealingKey(ByteString.copyFrom(new byte[32]));
  }

  ByteString bind(SignerInfo info) throws GeneralSecurityException {
    byte[] binding = new Ed25519.Signing(keys.getPrivate()).sign(Signer.bindingMessage(info));
    return info.toBuilder().setBinding(ByteString.copyFrom(binding)).build().toByteString();
  }

  Signer admit(SignerInfo info) throws GeneralSecurityException, UntrustedException {
    return trust.admit(bind(info));
  }
}
