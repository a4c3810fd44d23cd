package org.lattice.document;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 without a provider look-up or a buffer for each hash. */
final class Sha256 {
  static final int BYTES = 32;

  private static final ThreadLocal<Sha256> OF_THREAD = ThreadLocal.withInitial(Sha256::new);

  private final MessageDigest digest;
  private final byte[] previousHash = new byte[BYTES];

  private Sha256() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java runtime has SHA-256", e);
    }
  }

  static ByteString of(ByteString bytes) {
    MessageDigest digest = OF_THREAD.get().digest;
    digest.update(bytes.asReadOnlyByteBuffer());
    return UnsafeByteOperations.unsafeWrap(digest.digest());
  }

  static byte[] of(byte[] bytes, int from, int to) {
    MessageDigest digest = OF_THREAD.get().digest;
    digest.update(bytes, from, to - from);
    return digest.digest();
  }

  /** Of a hash, followed by the bytes. */
  static ByteString chain(ByteString hash, byte[] bytes) {
    Sha256 own = OF_THREAD.get();
    hash.copyTo(own.previousHash, 0);
    own.digest.update(own.previousHash, 0, hash.size());
    return UnsafeByteOperations.unsafeWrap(own.digest.digest(bytes));
  }
}
