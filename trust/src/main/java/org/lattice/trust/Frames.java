package org.lattice.trust;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.lattice.trust.crypto.FrameCipher;

/**
 * The layout of frames between domains, big-endian.
 *
 * <pre>
 * hello:  type (1) | signer info
 * sealed: type (1) | sender's key (4) | receiver's key (4) | session (8) | start second (4)
 *         | sequence (6) | ciphertext | tag (16)
 * </pre>
 *
 * The type's high four bits are the format's version. Everything before the sequence is the
 * <i>prefix</i>: it salts the cipher's key. The sequence is the nonce. So a change to any byte
 * fails the tag.
 */
final class Frames {
  static final byte HELLO = 0x10;
  static final byte HELLO_WANTING_REPLY = 0x11;
  static final byte SEALED = 0x12;

  private static final int SENDER_KEY_AT = 1;
  private static final int RECEIVER_KEY_AT = 5;
  private static final int SESSION_AT = 9;
  private static final int PREFIX_BYTES = 21;
  private static final int SEQUENCE_BYTES = 6;

  static final int HEADER_BYTES = PREFIX_BYTES + SEQUENCE_BYTES;
  static final int OVERHEAD_BYTES = HEADER_BYTES + FrameCipher.TAG_BYTES;

  private Frames() {}

  static byte[] hello(Signer own, boolean wantsReply) {
    byte[] frame = new byte[1 + own.info().size()];
    frame[0] = wantsReply ? HELLO_WANTING_REPLY : HELLO;
    own.info().copyTo(frame, 1);
    return frame;
  }

  static ByteString signerInfo(byte[] hello) {
    return ByteString.copyFrom(hello, 1, hello.length - 1);
  }

  static byte[] prefix(Signer sender, Signer receiver, long session, int startSecond) {
    return ByteBuffer.allocate(PREFIX_BYTES)
        .put(SEALED)
        .putInt(keyHint(sender))
        .putInt(keyHint(receiver))
        .putLong(session)
        .putInt(startSecond)
        .array();
  }

  static byte[] prefixOf(byte[] frame) {
    return Arrays.copyOf(frame, PREFIX_BYTES);
  }

  static boolean hasPrefix(byte[] frame, byte[] prefix) {
    return Arrays.equals(frame, 0, PREFIX_BYTES, prefix, 0, PREFIX_BYTES);
  }

  /** A frame with its header filled in, and room for the sealed payload. */
  static byte[] start(byte[] prefix, long sequence, int payloadBytes) {
    byte[] frame = Arrays.copyOf(prefix, OVERHEAD_BYTES + payloadBytes);
    for (int i = 0; i < SEQUENCE_BYTES; i++) {
      frame[HEADER_BYTES - 1 - i] = (byte) (sequence >>> (i * Byte.SIZE));
    }
    return frame;
  }

  static long sequence(byte[] frame) {
    long sequence = 0;
    for (int i = PREFIX_BYTES; i < HEADER_BYTES; i++) {
      sequence = sequence << Byte.SIZE | (frame[i] & 0xff);
    }
    return sequence;
  }

  static long session(byte[] frame) {
    return ByteBuffer.wrap(frame).getLong(SESSION_AT);
  }

  static boolean isFrom(byte[] frame, Signer sender) {
    return ByteBuffer.wrap(frame).getInt(SENDER_KEY_AT) == keyHint(sender);
  }

  static boolean isFor(byte[] frame, Signer receiver) {
    return ByteBuffer.wrap(frame).getInt(RECEIVER_KEY_AT) == keyHint(receiver);
  }

  /** Tells one domain's few keys apart; the whole ids go into the cipher's key. */
  private static int keyHint(Signer signer) {
    return signer.id().asReadOnlyByteBuffer().getInt();
  }
}
