package org.lattice.trust.pki;

import java.io.IOException;
import java.math.BigInteger;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.jspecify.annotations.Nullable;

/**
 * When each backdated revocation was made. Its root disowns all that is dated between the two
 * times, which it knows to have come. The time is in milliseconds, in an extension of the list's
 * entry. Earlier releases pass over it.
 */
public final class Backdatings {
  private static final String OID = "2.25.96407125830416278351904672215830947161";

  private Backdatings() {}

  /** By serial number. */
  public static Map<BigInteger, Instant> in(X509CRL list) {
    Map<BigInteger, Instant> all = new TreeMap<>();
    Set<? extends X509CRLEntry> entries = list.getRevokedCertificates();
    if (entries != null) {
      for (X509CRLEntry entry : entries) {
        Instant made = made(entry);
        if (made != null) {
          all.put(entry.getSerialNumber(), made);
        }
      }
    }
    return all;
  }

  static boolean spans(X509CRL list, BigInteger serial, Instant time) {
    X509CRLEntry entry = list.getRevokedCertificate(serial);
    if (entry == null || time.isBefore(entry.getRevocationDate().toInstant())) {
      return false;
    }
    Instant made = made(entry);
    return made != null && !time.isAfter(made);
  }

  static Extension extension(Instant made) throws IOException {
    byte[] value = new ASN1Integer(made.toEpochMilli()).getEncoded();
    return new Extension(new ASN1ObjectIdentifier(OID), false, value);
  }

  private static @Nullable Instant made(X509CRLEntry entry) {
    byte[] value = entry.getExtensionValue(OID);
    try {
      return value != null
              && JcaX509ExtensionUtils.parseExtensionValue(value) instanceof ASN1Integer millis
          ? Instant.ofEpochMilli(millis.getValue().longValue())
          : null;
    } catch (IOException _) {
      return null; // Another domain's root may have signed anything.
    }
  }
}
