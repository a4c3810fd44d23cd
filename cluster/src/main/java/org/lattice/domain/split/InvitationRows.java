package org.lattice.domain.split;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.lattice.domain.budget.InvitationCounts;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.PeopleProto.Inviting;
import org.lattice.platform.Store;

/** The root's record of the day's invitations to strangers, among its rows that expire. */
final class InvitationRows {

  private static final String KIND = "i";
  private static final int KIND_OFFSET = 1 + Long.BYTES;
  private static final long DAY_MILLIS = InvitationCounts.PERIOD.toMillis();

  private InvitationRows() {}

  /** Other acquaintances may be very many, and are found again when they matter. */
  static Row of(Inviting wish, long nowMillis) {
    Set<String> guests = Set.copyOf(wish.getGuestsList());
    List<String> known = wish.getAcquaintancesList().stream().filter(guests::contains).toList();
    Inviting made = wish.toBuilder().clearAcquaintances().addAllAcquaintances(known).build();
    long id = Hashing.sha256().hashBytes(made.toByteArray()).asLong();
    return Stored.put(Keys.EXPIRY.of(nowMillis + DAY_MILLIS, KIND, id), made.toByteString());
  }

  /** Oldest first, each with its age in milliseconds. */
  static void forEach(Store store, long nowMillis, ObjLongConsumer<Inviting> visitor) {
    store.scan(
        Keys.EXPIRY.of(nowMillis),
        Keys.EXPIRY.of(nowMillis + 2 * DAY_MILLIS), // Its writer's clock may have been ahead.
        (key, value) -> {
          if (key[KIND_OFFSET] == KIND.charAt(0)) {
            long age = Math.max(0, nowMillis + DAY_MILLIS - Keys.number(key, 1));
            visitor.accept(Stored.parse(Inviting.parser(), value), age);
          }
          return true;
        });
  }
}
