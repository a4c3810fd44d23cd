package org.lattice.trust.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** AES-256-GCM under one key, with a counter as the nonce. For one thread. */
public final class FrameCipher {
  public static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;

  private final SecretKey key;
  private final Cipher cipher;
  private final ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES);

  public FrameCipher(byte[] key) {
    this.key = new SecretKeySpec(key, "AES");
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding", Providers.AES_GCM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Writes the ciphertext and its tag at the offset. The caller never repeats a counter. */
  public void encrypt(long counter, byte[] plain, byte[] frame, int offset) {
    try {
      start(Cipher.ENCRYPT_MODE, counter);
      cipher.doFinal(plain, 0, plain.length, frame, offset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Decrypts the frame from the offset on; null if it is not authentic. */
  public byte @Nullable [] decrypt(long counter, byte[] frame, int offset) {
    try {
      start(Cipher.DECRYPT_MODE, counter);
      return cipher.doFinal(frame, offset, frame.length - offset);
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private void start(int mode, long counter) throws GeneralSecurityException {
    nonce.putLong(NONCE_BYTES - Long.BYTES, counter);
    cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce.array()));
  }
}
