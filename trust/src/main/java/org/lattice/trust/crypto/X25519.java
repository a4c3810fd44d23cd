package org.lattice.trust.crypto;

import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.security.spec.XECPrivateKeySpec;
import java.util.HexFormat;
import javax.crypto.KeyAgreement;

/** An X25519 private key. Public keys are the 32 raw bytes of RFC 7748. */
public final class X25519 {
  public static final int KEY_BYTES = 32;

  /** What RFC 8410 puts before the raw bytes of a public key. */
  private static final byte[] PUBLIC_KEY_PREFIX =
      HexFormat.of().parseHex("302a300506032b656e032100");

  private final PrivateKey key;

  public X25519(byte[] scalar) throws GeneralSecurityException {
    key =
        KeyFactory.getInstance("X25519")
            .generatePrivate(new XECPrivateKeySpec(NamedParameterSpec.X25519, scalar));
  }

  public byte[] publicKey() throws GeneralSecurityException {
    byte[] basePoint = new byte[KEY_BYTES];
    basePoint[0] = 9;
    return agree(basePoint);
  }

  /** The shared secret. Throws for a point of small order, which would make it guessable. */
  public byte[] agree(byte[] publicKey) throws GeneralSecurityException {
    var encoded = new X509EncodedKeySpec(Bytes.concat(PUBLIC_KEY_PREFIX, publicKey));
    KeyAgreement agreement = KeyAgreement.getInstance("X25519");
    agreement.init(key);
    agreement.doPhase(KeyFactory.getInstance("X25519").generatePublic(encoded), true);
    return agreement.generateSecret();
  }
}
