package org.lattice.trust.pki;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;
import org.lattice.trust.crypto.Ed25519;

/** New keys. */
public final class KeyPairs {
  private KeyPairs() {}

  /** For roots and TLS: browsers do not accept Ed25519 certificates. */
  public static KeyPair p256() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public static KeyPair ed25519() {
    byte[] seed = new byte[Ed25519.SEED_BYTES];
    new SecureRandom().nextBytes(seed);
    return ed25519(seed);
  }

  public static KeyPair ed25519(byte[] seed) {
    try {
      var publicKey = new Ed25519PrivateKeyParameters(seed).generatePublicKey();
      byte[] der = SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(publicKey).getEncoded();
      return new KeyPair(
          KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(der)),
          Ed25519.privateKey(seed));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
