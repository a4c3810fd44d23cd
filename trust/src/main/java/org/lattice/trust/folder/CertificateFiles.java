package org.lattice.trust.folder;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.ASN1Primitive;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.lattice.trust.pki.Credential;

/**
 * A web server's certificate and key, in the PEM forms that OpenSSL writes. A file may hold other
 * blocks too, so one file can serve as both.
 */
public final class CertificateFiles {
  private static final Set<String> CERTIFICATES =
      Set.of("CERTIFICATE", "X509 CERTIFICATE", "TRUSTED CERTIFICATE");

  /** Those with which the TLS library can sign, and that browsers take. */
  private static final Set<String> KEY_KINDS = Set.of("RSA", "EC");

  private CertificateFiles() {}

  /** Checks that the key is the certificate's. TLS would find out only in each handshake. */
  public static Credential read(Path chainFile, Path keyFile) throws KeysException {
    List<X509Certificate> chain = certificates(chainFile);
    PublicKey named = chain.getFirst().getPublicKey();
    if (!KEY_KINDS.contains(named.getAlgorithm())) {
      throw new KeysException(chainFile + " must have an RSA or EC key, which browsers take");
    }
    Pem.Block block =
        Pem.read(keyFile).stream()
            .filter(each -> each.label().endsWith("PRIVATE KEY"))
            .findFirst()
            .orElseThrow(() -> new KeysException(keyFile + " holds no private key"));
    if (block.label().startsWith("ENCRYPTED") || block.base64().contains("4,ENCRYPTED")) {
      throw new KeysException(
          "%s: the key is encrypted. Decrypt it with: openssl pkey -in %s -out NEW_FILE"
              .formatted(block.place(), keyFile));
    }
    String mismatch = block.place() + " is not the key of the first certificate in " + chainFile;
    Credential credential;
    try {
      credential = new Credential(keyOf(block, named), chain);
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      throw new KeysException(mismatch + ", or it is damaged", e);
    }
    if (!credential.isPair()) {
      throw new KeysException(mismatch);
    }
    return credential;
  }

  /** At least one. */
  public static List<X509Certificate> certificates(Path file) throws KeysException {
    List<X509Certificate> all = new ArrayList<>();
    for (Pem.Block block : Pem.read(file)) {
      if (CERTIFICATES.contains(block.label())) {
        all.add(block.leadingCertificate());
      }
    }
    if (all.isEmpty()) {
      throw new KeysException(file + " holds no certificate in PEM form");
    }
    return all;
  }

  /** An RSA PRIVATE KEY or an EC PRIVATE KEY is what PKCS #8 wraps with the name of its kind. */
  private static PrivateKey keyOf(Pem.Block block, PublicKey named)
      throws GeneralSecurityException, IOException {
    byte[] der = block.der();
    if (!block.label().equals("PRIVATE KEY")) {
      var kind = SubjectPublicKeyInfo.getInstance(named.getEncoded()).getAlgorithm();
      der = new PrivateKeyInfo(kind, ASN1Primitive.fromByteArray(der)).getEncoded();
    }
    return KeyFactory.getInstance(named.getAlgorithm())
        .generatePrivate(new PKCS8EncodedKeySpec(der));
  }
}
