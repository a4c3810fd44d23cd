package org.lattice.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.lattice.document.Delta;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.trust.crypto.Hashes;
import org.lattice.trust.proto.TrustProto.ClockCorrection;

/** The statements that domains sign, each as a 32-byte leaf for a Merkle batch. */
public final class Leaves {
  private Leaves() {}

  /** The author's domain: our user wrote this delta for this conversation. */
  public static ByteString delta(String conversation, Delta delta) {
    return leaf("delta", conversation, delta.digest());
  }

  /** The host: this is the committed history at this version. */
  public static ByteString head(String conversation, long version, ByteString hash) {
    return leaf("head", conversation, version, hash);
  }

  /** The head that a segment ends in. */
  public static ByteString head(Segment segment) {
    return head(segment.conversation(), segment.end(), segment.endHash());
  }

  /** The host: we will never apply these deltas. */
  public static ByteString refusal(Refusal refusal) {
    return leaf(
        "refusal",
        refusal.getConversation(),
        refusal.getAuthor(),
        refusal.getWriter(),
        refusal.getNumber(),
        refusal.getCode(),
        refusal.getReason());
  }

  /** A host: in our conversations, this root speaks for this domain. */
  static ByteString root(String domain, ByteString der) {
    return leaf("root", domain, der);
  }

  /** A host: our clock was ahead at these times. */
  static ByteString corrections(List<ClockCorrection> corrections) {
    List<Object> fields = new ArrayList<>(List.of("clock"));
    for (ClockCorrection next : corrections) {
      fields.addAll(List.of(next.getFromKeyMs(), next.getToKeyMs(), next.getMostLagMs()));
    }
    return leaf(fields.toArray());
  }

  /** Fields are text, numbers and hashes. */
  private static ByteString leaf(Object... fields) {
    MessageDigest digest = Hashes.sha256();
    for (Object field : fields) {
      if (field instanceof ByteString hash) {
        digest.update(hash.toByteArray());
      } else if (field instanceof Long number) {
        digest.update(Longs.toByteArray(number));
      } else {
        digest.update(((String) field).getBytes(UTF_8));
        digest.update((byte) 0);
      }
    }
    return UnsafeByteOperations.unsafeWrap(digest.digest());
  }
}
