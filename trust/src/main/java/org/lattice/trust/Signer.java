package org.lattice.trust;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.crypto.Ed25519;
import org.lattice.trust.crypto.Hashes;
import org.lattice.trust.crypto.X25519;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.pki.Serials;
import org.lattice.trust.pki.Subject;
import org.lattice.trust.proto.TrustProto.SignerInfo;

/** Parsed signer info: a certified signing key and a sealing key. {@link Trust} judges it. */
public final class Signer {
  public static final int ID_BYTES = 16;
  public static final int MAX_INFO_BYTES = 8192;

  /** The order in which one root's keys replace each other. */
  public static final Comparator<Signer> OLDEST_FIRST =
      Comparator.comparingLong(Signer::notBeforeMillis)
          .thenComparing(signer -> signer.certificate().getSerialNumber());

  static final int VERSION = 1;
  private static final int MAX_CHAIN = 4;
  private static final byte[] BINDING_CONTEXT = "lattice signer info 1\0".getBytes(US_ASCII);

  private final ByteString info;
  private final ByteString id;
  private final String domain;
  private final List<X509Certificate> chain;
  private final long notBeforeMillis;
  private final ByteString sealingKey;
  private final Ed25519.Verifying signingKey;

  /**
   * Kept for {@link RootTrust}. Threads may race for it: each value is whole, and names its roots.
   */
  RootTrust.@Nullable Verdict lastVerdict;

  private Signer(ByteString info, SignerInfo fields)
      throws GeneralSecurityException, UntrustedException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (ByteString der : fields.getCertificatesList()) {
      certificates.add(Certificates.parse(der.toByteArray()));
    }
    Subject subject = Subject.of(certificates.getFirst());
    require(subject.role() == Subject.Role.SIGNER, "its certificate is not for signing");
    this.info = info;
    id = ByteString.copyFrom(Hashes.sha256().digest(info.toByteArray()), 0, ID_BYTES);
    domain = subject.domain();
    chain = List.copyOf(certificates);
    notBeforeMillis = chain.getFirst().getNotBefore().toInstant().toEpochMilli();
    sealingKey = fields.getSealingKey();
    signingKey = new Ed25519.Verifying(chain.getFirst().getPublicKey());
  }

  /** Checks the form, and that the signing key signed the rest. Says nothing of trust. */
  public static Signer parse(ByteString info) throws UntrustedException {
    require(info.size() <= MAX_INFO_BYTES, "it is too large");
    try {
      SignerInfo fields = SignerInfo.parseFrom(info);
      require(fields.getVersion() == VERSION, "its version is unknown");
      require(
          fields.getUnknownFields().isEmpty() && fields.toByteString().equals(info),
          "it is not canonical");
      int certificates = fields.getCertificatesCount();
      require(certificates >= 1 && certificates <= MAX_CHAIN, "its chain is empty or too long");
      require(fields.getSealingKey().size() == X25519.KEY_BYTES, "it has no sealing key");
      var signer = new Signer(info, fields);
      require(
          signer.signed(bindingMessage(fields), fields.getBinding()),
          "its certificate's key did not sign it");
      return signer;
    } catch (InvalidProtocolBufferException | GeneralSecurityException e) {
      throw new UntrustedException("bad signer info: it cannot be parsed");
    }
  }

  static byte[] bindingMessage(SignerInfo fields) {
    return Bytes.concat(BINDING_CONTEXT, fields.toBuilder().clearBinding().build().toByteArray());
  }

  private static void require(boolean condition, String fault) throws UntrustedException {
    if (!condition) {
      throw new UntrustedException("bad signer info: " + fault);
    }
  }

  /** The first 16 bytes of SHA-256 of {@link #info}. */
  public ByteString id() {
    return id;
  }

  public ByteString info() {
    return info;
  }

  public String domain() {
    return domain;
  }

  /** The signing key's certificate first; without the root. */
  public List<X509Certificate> chain() {
    return chain;
  }

  public X509Certificate certificate() {
    return chain.getFirst();
  }

  public long notBeforeMillis() {
    return notBeforeMillis;
  }

  /** When it was issued, by the clock of the machine that also dates its domain's revocations. */
  public long issuedMillis() {
    return Serials.issuedMillis(certificate().getSerialNumber());
  }

  public long notAfterMillis() {
    return certificate().getNotAfter().toInstant().toEpochMilli();
  }

  ByteString sealingKey() {
    return sealingKey;
  }

  boolean signed(byte[] message, ByteString signature) {
    return signingKey.verify(message, signature.toByteArray());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Signer signer && info.equals(signer.info);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }

  @Override
  public String toString() {
    return "key " + Certificates.serial(certificate()) + " of " + domain;
  }
}
