package org.lattice.trust.pki;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.cert.X509CRL;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.ASN1Primitive;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.Extension;
import org.lattice.trust.crypto.Hashes;

/**
 * The signed statements that a root owns to, though the key that signed them had ended. A thief of
 * that key cannot say so. They are the leaves, end to end, in an extension of the root's revocation
 * list, so they reach whoever knows of the revocation. Earlier releases pass over it.
 */
public final class Acknowledgements {
  /** A keys folder's files must stay small enough to be read, with other domains' lists too. */
  public static final int MOST = 200_000;

  private static final String OID = "2.25.211493850273641906745520391864107762353";

  private Acknowledgements() {}

  public static Set<ByteString> in(X509CRL list) {
    byte[] leaves = leaves(list);
    Set<ByteString> all = new LinkedHashSet<>();
    for (int at = 0; at + Hashes.BYTES <= leaves.length; at += Hashes.BYTES) {
      all.add(ByteString.copyFrom(leaves, at, Hashes.BYTES));
    }
    return all;
  }

  /** Cheaper than {@link #in}. */
  static boolean has(X509CRL list, ByteString leaf) {
    byte[] leaves = leaves(list);
    byte[] wanted = leaf.toByteArray();
    for (int at = 0; at + Hashes.BYTES <= leaves.length; at += Hashes.BYTES) {
      if (Arrays.equals(leaves, at, at + Hashes.BYTES, wanted, 0, wanted.length)) {
        return true;
      }
    }
    return false;
  }

  static Extension extension(Set<ByteString> leaves) throws IOException {
    byte[] value = new DEROctetString(ByteString.copyFrom(leaves).toByteArray()).getEncoded();
    return new Extension(new ASN1ObjectIdentifier(OID), false, value);
  }

  private static byte[] leaves(X509CRL list) {
    byte[] value = list.getExtensionValue(OID);
    try {
      return value == null ? new byte[0] : octets(octets(value));
    } catch (IOException _) {
      return new byte[0]; // Another domain's root may have signed anything.
    }
  }

  private static byte[] octets(byte[] der) throws IOException {
    return ASN1Primitive.fromByteArray(der) instanceof ASN1OctetString string
        ? string.getOctets()
        : new byte[0];
  }
}
