package org.lattice.trust.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;

/** SHA-256 and key derivation. */
public final class Hashes {
  public static final int BYTES = 32;

  private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Hashes::create);

  private Hashes() {}

  /** This thread's own, so each hash must be finished before another is begun. */
  public static MessageDigest sha256() {
    return SHA_256.get();
  }

  private static MessageDigest create() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** 32 bytes from HKDF-SHA-256. */
  public static byte[] derive(byte[] secret, byte[] salt, String purpose) {
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveData(
              HKDFParameterSpec.ofExtract()
                  .addIKM(secret)
                  .addSalt(salt)
                  .thenExpand(purpose.getBytes(UTF_8), BYTES));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
