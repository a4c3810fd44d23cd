package org.lattice.trust.pki;

import com.google.common.collect.Lists;
import com.google.common.collect.RangeSet;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLNumber;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.lattice.trust.crypto.Ed25519;
import org.lattice.trust.crypto.Hashes;
import org.lattice.trust.pki.Subject.Role;

/** A root with its private key, which issues certificates and revocation lists. */
public record Authority(Credential root) {

  /** A certificate's serial number and dates. X.509 keeps whole seconds. */
  public record Terms(BigInteger serial, Instant notBefore, Instant notAfter) {}

  /**
   * Whom a certificate is for.
   *
   * @param name a label for people
   * @param hosts the DNS names and IP addresses at which clients reach the holder
   */
  public record Holder(Subject subject, String name, List<String> hosts) {}

  /** TLS clients will trust it only for the domain, these further hosts, and names below them. */
  public static Authority create(String domain, KeyPair keys, Terms terms, String... hosts) {
    // Lists and chains find their root by name, so no two roots should share one.
    byte[] keyHash = Hashes.sha256().digest(keys.getPublic().getEncoded());
    String name = "Lattice root " + HexFormat.of().formatHex(keyHash, 0, 8);
    var holder = new Holder(new Subject(Role.ROOT, domain), name, List.of());
    var limits = NameLimits.of(Lists.asList(domain, hosts));
    try {
      X509v3CertificateBuilder builder =
          start(distinguishedName(holder), holder, keys.getPublic(), terms)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.nameConstraints, true, limits)
              .addExtension(Extension.extendedKeyUsage, false, tlsOnly())
              .addExtension(
                  Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
      return new Authority(
          new Credential(keys.getPrivate(), List.of(finish(builder, keys.getPrivate()))));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot build a root for " + domain, e);
    }
  }

  /** Whether {@link #create} could have made it. It then shares its name with no other domain's. */
  public static boolean isRootOf(String domain, X509Certificate root) {
    try {
      return root.getBasicConstraints() >= 0
          && Subject.of(root).equals(new Subject(Role.ROOT, domain))
          && isOf(domain, root.getSubjectX500Principal());
    } catch (CertificateException _) {
      return false;
    }
  }

  /** Whether it is the name of one of the domain's certificates. */
  public static boolean isOf(String domain, X500Principal name) {
    RDN[] owners = X500Name.getInstance(name.getEncoded()).getRDNs(BCStyle.O);
    return owners.length == 1 && owners[0].getFirst().getValue().toString().equals(domain);
  }

  /** The {@link Holder}'s name in a certificate that was issued here. */
  public static String nameOf(X509Certificate certificate) {
    RDN[] names =
        X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded())
            .getRDNs(BCStyle.CN);
    return names.length == 0 ? "" : names[0].getFirst().getValue().toString();
  }

  public Credential issue(Holder holder, KeyPair keys, Terms terms) {
    X500Name issuer =
        X500Name.getInstance(root.certificate().getSubjectX500Principal().getEncoded());
    try {
      X509v3CertificateBuilder builder =
          start(issuer, holder, keys.getPublic(), terms)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(root.certificate().getPublicKey()));
      if (holder.subject().role() != Role.SIGNER) {
        builder.addExtension(Extension.extendedKeyUsage, false, tlsOnly());
      }
      return new Credential(keys.getPrivate(), List.of(finish(builder, root.key())));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot issue a certificate to " + holder.name(), e);
    }
  }

  /**
   * A complete list: each revoked serial number, and from when it vouches for nothing, but for the
   * {@link Acknowledgements}.
   *
   * @param backdated the {@link Backdatings} among them
   */
  public X509CRL revocationList(
      Map<BigInteger, Instant> revoked,
      Map<BigInteger, RangeSet<Instant>> backdated,
      Set<ByteString> acknowledged,
      Instant now) {
    try {
      var builder = new JcaX509v2CRLBuilder(root.certificate(), Date.from(now));
      // Lists are carried by hand, so they last as long as the root.
      builder.setNextUpdate(root.certificate().getNotAfter());
      builder.addExtension(
          Extension.cRLNumber, false, new CRLNumber(BigInteger.valueOf(now.toEpochMilli())));
      if (!acknowledged.isEmpty()) {
        builder.addExtension(Acknowledgements.extension(acknowledged));
      }
      for (var entry : revoked.entrySet()) {
        RangeSet<Instant> spans = backdated.get(entry.getKey());
        builder.addCRLEntry(
            entry.getKey(),
            Date.from(entry.getValue()),
            spans == null ? null : new Extensions(Backdatings.extension(spans)));
      }
      byte[] der = builder.build(signer(root.key())).getEncoded();
      return (X509CRL)
          CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(der));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot build a revocation list", e);
    }
  }

  private static X509v3CertificateBuilder start(
      X500Name issuer, Holder holder, PublicKey key, Terms terms)
      throws GeneralSecurityException, IOException {
    List<GeneralName> names = new ArrayList<>();
    names.add(
        new GeneralName(GeneralName.uniformResourceIdentifier, holder.subject().role().uri()));
    names.add(new GeneralName(GeneralName.dNSName, holder.subject().domain()));
    for (String host : holder.hosts()) {
      int kind = InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName;
      names.add(new GeneralName(kind, host));
    }
    return new JcaX509v3CertificateBuilder(
            issuer,
            terms.serial(),
            Date.from(terms.notBefore()),
            Date.from(terms.notAfter()),
            distinguishedName(holder),
            key)
        .addExtension(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(names.toArray(GeneralName[]::new)))
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static ExtendedKeyUsage tlsOnly() {
    return new ExtendedKeyUsage(
        new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth});
  }

  private static X500Name distinguishedName(Holder holder) {
    return new X500NameBuilder()
        .addRDN(BCStyle.O, holder.subject().domain())
        .addRDN(BCStyle.CN, holder.name())
        .build();
  }

  private static X509Certificate finish(X509v3CertificateBuilder builder, PrivateKey issuerKey)
      throws GeneralSecurityException, IOException {
    return Certificates.parse(builder.build(signer(issuerKey)).getEncoded());
  }

  private static ContentSigner signer(PrivateKey key) throws GeneralSecurityException {
    try {
      var builder = new JcaContentSignerBuilder(Credential.signatureAlgorithm(key));
      return (key instanceof EdECKey ? builder.setProvider(Ed25519.provider()) : builder)
          .build(key);
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
