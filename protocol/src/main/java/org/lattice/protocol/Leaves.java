package org.lattice.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.lattice.document.Delta;
import org.lattice.protocol.proto.FederationProto.Refusal;

/** The statements that domains sign, each as a 32-byte leaf for a Merkle batch. */
public final class Leaves {
  private Leaves() {}

  /** The author's domain: our user wrote this delta for this conversation. */
  public static ByteString delta(String conversation, Delta delta) {
    return leaf(text("delta"), text(conversation), delta.digest());
  }

  /** The host: this is the committed history at this version. */
  public static ByteString head(String conversation, long version, ByteString hash) {
    return leaf(text("head"), text(conversation), number(version), hash);
  }

  /** The host: we will never apply these deltas. */
  public static ByteString refusal(Refusal refusal) {
    return leaf(
        text("refusal"),
        text(refusal.getConversation()),
        text(refusal.getAuthor()),
        number(refusal.getWriter()),
        number(refusal.getNumber()),
        text(refusal.getCode()),
        text(refusal.getReason()));
  }

  private static ByteString leaf(ByteString... fields) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (ByteString field : fields) {
      hasher.putBytes(field.asReadOnlyByteBuffer());
    }
    return UnsafeByteOperations.unsafeWrap(hasher.hash().asBytes());
  }

  private static ByteString text(String value) {
    return ByteString.copyFrom(value + '\0', UTF_8);
  }

  private static ByteString number(long value) {
    return ByteString.copyFrom(Longs.toByteArray(value));
  }
}
