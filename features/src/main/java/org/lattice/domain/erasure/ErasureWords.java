package org.lattice.domain.erasure;

import org.lattice.document.ErasedMessages;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.domain.ledger.BlankingPass;
import org.lattice.domain.ledger.Erasures;
import org.lattice.protocol.proto.ErasureProto.Blanking;
import org.lattice.protocol.proto.ErasureProto.BlankingNotice;
import org.lattice.protocol.proto.ErasureProto.Erasure;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.trust.crypto.Hashes;

/** Checks what another domain says about an erasure, before it is stored or shown. */
final class ErasureWords {
  private static final int MOST_SEAL_BYTES = 64;
  private static final int MOST_BYTES = 512;
  private static final int MOST_STEM_BYTES = 128;

  private ErasureWords() {}

  static boolean isSound(Erasure erasure) {
    String by = erasure.getBy();
    return erasure.getSerializedSize() <= MOST_BYTES
        && erasure.getSeal().size() <= MOST_SEAL_BYTES
        && Long.compareUnsigned(erasure.getTimeMs(), Limits.MAX_INTEGER) <= 0
        && (by.isEmpty()
            || by.equals(Erasures.OPERATOR)
            || by.equals(Erasures.RETENTION)
            || Names.isAddress(by));
  }

  static boolean isSound(ErasureReport report) {
    return isSound(report.getErasure())
        && report.getRefusal() != ErasureReport.Refusal.UNRECOGNIZED
        && report.getReason().length() <= MOST_BYTES * 4
        && report.getDomainsMap().keySet().stream().allMatch(Names::isDomain)
        && !report.getDomainsMap().containsValue(ErasureState.UNRECOGNIZED);
  }

  static boolean isSound(BlankingNotice notice) {
    Blanking blanking = notice.getBlanking();
    ErasedMessages erased = BlankingPass.erasedBy(blanking);
    return isReceipt(notice.getHeard())
        && notice.getMark() > 0
        && notice.getMark() <= Limits.VERSIONS
        && (!notice.hasBlanking()
            || (erased.isSound()
                && erased.mark() == notice.getMark()
                && blanking.getUnknownFields().isEmpty()
                && notice.getStem().getSerializedSize() <= MOST_STEM_BYTES
                && notice.getStem().getSiblings().isEmpty()
                && blanking.getRoot().size() == (blanking.getLeavesCount() > 0 ? 0 : Hashes.BYTES)
                && blanking.getLeavesList().stream()
                    .allMatch(leaf -> leaf.size() == Hashes.BYTES)));
  }

  /** Whether a member can say this of an erasure. */
  static boolean isReceipt(ErasureState state) {
    return switch (state) {
      case PENDING, KEPT, ERASING, ERASED -> true;
      case UNSUPPORTED, READY, MAY_KEEP, UNRECOGNIZED -> false;
    };
  }
}
