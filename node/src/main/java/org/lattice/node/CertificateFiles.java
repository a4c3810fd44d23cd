package org.lattice.node;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import org.lattice.trust.pki.Credential;

/** Reads the certificate for users. It extends Netty's class only to reach its reader of keys. */
abstract class CertificateFiles extends SslContext {
  /** Checks that the key is the certificate's. Netty would find out only in each handshake. */
  static Credential read(NodeConfig.Certificate files)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> chain = ClientTls.read(files.chain());
    checkArgument(!chain.isEmpty(), "there is no certificate");
    // The JDK does not sign with BouncyCastle's kind of key, which Netty may return.
    var encoded = new PKCS8EncodedKeySpec(toPrivateKey(files.key().toFile(), null).getEncoded());
    PrivateKey key =
        KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm())
            .generatePrivate(encoded);
    Credential credential = new Credential(key, chain);
    checkArgument(credential.isPair(), "they do not match");
    return credential;
  }
}
