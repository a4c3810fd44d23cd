package org.lattice.document;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 without a provider look-up for each hash. */
final class Sha256 {
  static final int BYTES = 32;

  private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Sha256::create);

  private Sha256() {}

  static ByteString of(ByteString bytes) {
    return of(ByteString.EMPTY, bytes);
  }

  static ByteString of(ByteString first, ByteString second) {
    MessageDigest digest = DIGEST.get();
    digest.update(first.asReadOnlyByteBuffer());
    digest.update(second.asReadOnlyByteBuffer());
    return UnsafeByteOperations.unsafeWrap(digest.digest());
  }

  private static MessageDigest create() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java runtime has SHA-256", e);
    }
  }
}
