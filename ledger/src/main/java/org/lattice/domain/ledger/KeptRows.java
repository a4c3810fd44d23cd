package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.WithdrawalsProto.KeptBefore;
import org.lattice.platform.Store;

/**
 * What old data has shown a restore about erased conversations. What a hold kept there stays until
 * that hold ends, even if the restore has lost why it was covered. What had been dropped goes
 * again, whatever holds there are now.
 */
public final class KeptRows {
  private KeptRows() {}

  public static KeptBefore of(Store store, String conversation) {
    byte[] row = store.get(Keys.KEPT_BEFORE.of(conversation));
    return Stored.parse(KeptBefore.parser(), requireNonNullElse(row, Keys.NOTHING));
  }

  public static Row row(String conversation, KeptBefore kept) {
    return Stored.put(Keys.KEPT_BEFORE.of(conversation), kept.toByteString());
  }

  public static KeptBefore union(KeptBefore one, KeptBefore other) {
    return KeptBefore.newBuilder()
        .addAllSubjects(union(one.getSubjectsList(), other.getSubjectsList()))
        .addAllOwners(union(one.getOwnersList(), other.getOwnersList()))
        .addAllMembers(union(one.getMembersList(), other.getMembersList()))
        .setDroppedCreatedMs(Math.max(one.getDroppedCreatedMs(), other.getDroppedCreatedMs()))
        .setDroppedMark(Math.max(one.getDroppedMark(), other.getDroppedMark()))
        .build();
  }

  private static List<String> union(List<String> one, List<String> other) {
    return Stream.concat(one.stream(), other.stream()).distinct().sorted().toList();
  }

  /**
   * Whether the domain keeps an erased text.
   *
   * @param wasDropped tells from the row whether this very text had been dropped
   * @param covered by the present holds and participants
   */
  static boolean keep(
      Store store, String conversation, Predicate<KeptBefore> wasDropped, BooleanSupplier covered) {
    KeptBefore before = of(store, conversation);
    if (before.getSerializedSize() > 0
        && before.getSubjectsCount() == 0
        && wasDropped.test(before)) {
      return false;
    }
    // A hold on everything may be for some days only, which the second test knows.
    return before.getSubjectsList().stream()
            .filter(subject -> !subject.equals(LegalHolds.EVERYTHING))
            .anyMatch(subject -> store.get(Keys.LEGAL_HOLD.of(subject)) != null)
        || covered.getAsBoolean();
  }
}
