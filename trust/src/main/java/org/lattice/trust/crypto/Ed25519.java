package org.lattice.trust.crypto;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;

/**
 * Ed25519 signatures. Each key keeps its own initialised {@link Signature}, so that the provider
 * converts the key once.
 */
public final class Ed25519 {
  public static final int SIGNATURE_BYTES = 64;
  public static final int SEED_BYTES = 32;

  private Ed25519() {}

  public static PrivateKey privateKey(byte[] seed) {
    try {
      return KeyFactory.getInstance("Ed25519")
          .generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("not an Ed25519 seed", e);
    }
  }

  /** For libraries that sign by themselves. */
  public static Provider provider() {
    return Providers.ED25519;
  }

  private static Signature newSignature() {
    try {
      return Signature.getInstance("Ed25519", Providers.ED25519);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A private key, ready to sign. Thread-safe. */
  public static final class Signing {
    private final Signature signature = newSignature();

    public Signing(PrivateKey key) throws InvalidKeyException {
      signature.initSign(key);
    }

    public synchronized byte[] sign(byte[] message) {
      try {
        signature.update(message);
        return signature.sign();
      } catch (SignatureException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** A public key, ready to verify. Thread-safe. */
  public static final class Verifying {
    private final Signature signature = newSignature();

    public Verifying(PublicKey key) throws InvalidKeyException {
      try {
        signature.initVerify(key);
      } catch (IllegalArgumentException e) {
        throw new InvalidKeyException("not a point of the curve", e); // BouncyCastle's way.
      }
    }

    public synchronized boolean verify(byte[] message, byte[] claimed) {
      if (claimed.length != SIGNATURE_BYTES) {
        return false;
      }
      try {
        signature.update(message);
        return signature.verify(claimed);
      } catch (SignatureException e) {
        return false;
      }
    }
  }
}
