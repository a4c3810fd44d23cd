package org.lattice.trust;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSequence;
import org.lattice.trust.crypto.Ed25519;
import org.lattice.trust.pki.Authority;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.pki.KeyPairs;
import org.lattice.trust.pki.Roots;
import org.lattice.trust.pki.Subject;
import org.lattice.trust.proto.TrustProto.SignerInfo;

/**
 * A trusted domain that puts together its signer info by hand. Its key is revoked at time 5. Its
 * root is P-256, as real ones are, yet the same seed gives the same signer info.
 */
final class Forge {
  private static final String DOMAIN = "a.example";
  private static final Instant END = Instant.parse("2999-01-01T00:00:00Z");

  final X509Certificate root;
  final Trust trust;
  private final KeyPair keys = KeyPairs.ed25519(new byte[32]);
  private final SecureRandom random;
  private final Authority authority;
  private final ByteString certificate;

  Forge(int seed) {
    try {
      random = SecureRandom.getInstance("SHA1PRNG");
      random.setSeed(Ints.toByteArray(seed));
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), random);
      var terms = new Authority.Terms(BigInteger.ONE, Instant.EPOCH, END);
      authority = Authority.create(DOMAIN, generator.generateKeyPair(), terms);
      root = authority.root().certificate();
      var revoked = Map.of(new Roots.Issued(root, BigInteger.TWO), 5L);
      trust = new RootTrust(new Roots(ImmutableSetMultimap.of(DOMAIN, root), revoked));
      certificate = certificate(Subject.Role.SIGNER);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException(e);
    }
  }

  ByteString certificate(Subject.Role role) throws GeneralSecurityException, IOException {
    var holder = new Authority.Holder(new Subject(role, DOMAIN), "forged", List.of());
    var terms = new Authority.Terms(BigInteger.TWO, Instant.EPOCH, END);
    X509Certificate issued = authority.issue(holder, keys, terms).certificate();
    // The authority drew its ECDSA nonce from the system, so sign again.
    Signature seeded = Signature.getInstance(issued.getSigAlgName());
    seeded.initSign(authority.root().key(), random);
    seeded.update(issued.getTBSCertificate());
    return withSignature(issued, seeded.sign());
  }

  static ByteString withSignature(X509Certificate certificate, byte[] signature)
      throws IOException {
    ASN1Encodable[] parts = ASN1Sequence.getInstance(Certificates.der(certificate)).toArray();
    parts[2] = new DERBitString(signature);
    return ByteString.copyFrom(new DERSequence(parts).getEncoded());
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
