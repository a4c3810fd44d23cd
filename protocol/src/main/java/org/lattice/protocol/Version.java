package org.lattice.protocol;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Controls;
import org.lattice.document.Entry;
import org.lattice.document.Levels;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * One entry in its place in a history.
 *
 * @param hash the history hash after the entry
 * @param proof by the author's domain; through the writer's chain it covers earlier deltas too
 */
public record Version(long number, Entry entry, ByteString hash, @Nullable Proof proof) {
  /**
   * In place of an author's signature that stood on a later entry of its block, and went when that
   * was made {@linkplain Blanks blank}.
   */
  public static final Proof LOST_PROOF =
      Proof.newBuilder().setSigner(ByteString.copyFrom(new byte[1])).build();

  /** Whether nothing but the host's signature says that its author wrote it. */
  public boolean isOnHostsWord() {
    return entry.delta().isBlank() || hasLostProof();
  }

  boolean hasLostProof() {
    return proof != null && proof.getSigner().size() == 1 && proof.equals(LOST_PROOF);
  }

  public WriterId writer() {
    return entry.delta().writer();
  }

  /**
   * A domain may read only up to its removal, or to a raise that it cannot follow. So a segment
   * must end, and be signed, at each one. So that its person is sent nothing later, it ends at a
   * ban too.
   */
  public boolean endsSegment() {
    for (Op op : entry.ops()) {
      if (op instanceof Op.RemoveParticipant || Controls.bannedBy(op) != null) {
        return true;
      }
    }
    return Levels.isRaise(entry.delta());
  }
}
