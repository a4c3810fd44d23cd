package org.lattice.domain.restore;

import java.util.List;
import java.util.stream.Stream;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.GroupsProto.GroupRow;
import org.lattice.domain.proto.LedgerProto.Row;

/** What old data's word on one of this domain's groups does. See {@link Verdicts}. */
final class GroupVerdicts {
  private GroupVerdicts() {}

  /** One of the directory comes from another setup, and so admits nobody until it is published. */
  static void add(Row row, boolean proven, long place, AccountChange change) {
    byte[] key = row.getKey().toByteArray();
    String address = Keys.name(key, 1);
    GroupRow found = Stored.parse(GroupRow.parser(), row.getValue().toByteArray());
    byte[] held = change.read(key);
    GroupRow merged = found;
    if (!proven && (held != null || !Group.isNamed(address))) {
      GroupRow own = Stored.parse(GroupRow.parser(), held == null ? Keys.NOTHING : held);
      merged = narrower(Names.domainOf(address), own, found);
    }
    change.write(Stored.put(key, merged.toByteString()));
    change.write(AccountRows.sweep(address, place));
  }

  /** Only those whom both allow may add it. */
  private static GroupRow narrower(String domain, GroupRow held, GroupRow found) {
    List<String> one = inviters(domain, held);
    List<String> other = inviters(domain, found);
    List<String> both =
        Stream.concat(one.stream(), other.stream())
            .filter(inviter -> allows(one, inviter) && allows(other, inviter))
            .distinct()
            .toList();
    GroupRow.Builder row = held.toBuilder();
    if (!both.isEmpty()) {
      row.clearInviters().addAllInviters(both);
    }
    return row.setWithdrawn(held.getWithdrawn() || found.getWithdrawn() || both.isEmpty()).build();
  }

  private static List<String> inviters(String domain, GroupRow row) {
    return row.getInvitersCount() == 0 ? List.of(domain) : row.getInvitersList();
  }

  private static boolean allows(List<String> inviters, String inviter) {
    return inviters.contains(inviter)
        || (Names.isAddress(inviter) && inviters.contains(Names.domainOf(inviter)));
  }
}
