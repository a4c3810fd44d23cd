package org.lattice.trust.pki;

import java.io.ByteArrayInputStream;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import org.lattice.trust.crypto.Hashes;

/** Reading and describing certificates. */
public final class Certificates {
  private Certificates() {}

  /** Exactly one certificate in DER. */
  public static X509Certificate parse(byte[] der) throws CertificateException {
    X509Certificate certificate;
    try {
      certificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(der));
    } catch (RuntimeException e) {
      // The JDK's parser lets some escape, for instance on an Ed25519 key of no bytes.
      throw new CertificateException("malformed certificate", e);
    }
    if (!Arrays.equals(certificate.getEncoded(), der)) {
      throw new CertificateException("not exactly one DER certificate");
    }
    // The byte before the signature counts its unused bits. The issuer's signature does not cover
    // it, and the JDK clears that many bits and verifies the rest.
    if (der[der.length - certificate.getSignature().length - 1] != 0) {
      throw new CertificateException("the signature is not a whole number of bytes");
    }
    return certificate;
  }

  public static byte[] der(X509Certificate certificate) {
    try {
      return certificate.getEncoded();
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The serial number as commands and messages show it. */
  public static String serial(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  /** SHA-256 of the certificate, for two operators to compare. */
  public static String fingerprint(X509Certificate certificate) {
    return HexFormat.of().formatHex(Hashes.sha256().digest(der(certificate)));
  }

  /** Why a certificate of a trusted chain does not vouch at that time, for the operator. */
  public static String lapse(X509Certificate certificate, long atMillis) {
    Instant notAfter = certificate.getNotAfter().toInstant();
    return atMillis > notAfter.toEpochMilli() ? "expired at " + notAfter : "is revoked";
  }
}
