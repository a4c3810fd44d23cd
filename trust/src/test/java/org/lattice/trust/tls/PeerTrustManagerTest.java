package org.lattice.trust.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.lattice.trust.pki.Certificates;

class PeerTrustManagerTest {
  private final List<Integer> judged = new ArrayList<>();
  private final PeerTrustManager manager = new PeerTrustManager(chain -> judged.add(chain.size()));

  @Test
  void anOutsizeChainIsRefusedBeforeItsNamesAreCompared() throws Exception {
    X509Certificate usual = issuedBy("root");
    X509Certificate odd = issuedBy("a" + "\u0301".repeat(22_000));
    for (var chain : List.of(List.of(odd), List.of(usual, odd), Collections.nCopies(5, usual))) {
      assertThatThrownBy(
              () -> manager.checkClientTrusted(chain.toArray(X509Certificate[]::new), ""))
          .isInstanceOf(CertificateException.class);
    }
    manager.checkServerTrusted(new X509Certificate[] {usual, usual}, "");
    assertThat(judged).containsExactly(2);
  }

  private static X509Certificate issuedBy(String name) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    Date time = Date.from(Instant.EPOCH);
    var issuer = new X500Name(new RDN[] {new RDN(BCStyle.O, new DERUTF8String(name))});
    return Certificates.parse(
        new JcaX509v3CertificateBuilder(
                issuer, BigInteger.ONE, time, time, new X500Name("CN=a"), keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
            .getEncoded());
  }
}
