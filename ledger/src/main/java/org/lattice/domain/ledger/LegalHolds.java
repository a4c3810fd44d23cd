package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.RecordsProto.HoldRow;
import org.lattice.platform.Store;

/** What an operator has this domain keep, whoever erases it. Every shard has all of them. */
public final class LegalHolds {
  /** In place of an address or a conversation. */
  public static final String EVERYTHING = "";

  private LegalHolds() {}

  public static boolean any(Store store) {
    boolean[] found = {false};
    store.scanSizes(
        Keys.LEGAL_HOLD.of(),
        Keys.end(Keys.LEGAL_HOLD.of()),
        (_, _) -> {
          found[0] = true;
          return false;
        });
    return found[0];
  }

  /** By subject, in order. */
  public static Map<String, HoldRow> all(Store store) {
    Map<String, HoldRow> holds = new LinkedHashMap<>();
    store.scan(
        Keys.LEGAL_HOLD.of(),
        Keys.end(Keys.LEGAL_HOLD.of()),
        (key, row) -> {
          holds.put(Keys.name(key, 1), Stored.parse(HoldRow.parser(), row));
          return true;
        });
    return holds;
  }

  /** To be logged with each hold, so that no drop which was judged without it takes effect. */
  public static Row placing(long random) {
    return Stored.put(Keys.HOLDS_PLACED.of(), Stored.wrap(Longs.toByteArray(random)));
  }

  public static long placed(Store store) {
    byte[] row = store.get(Keys.HOLDS_PLACED.of());
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  /**
   * A hold on a person covers each conversation to which they were ever added, also in a group.
   * That takes a read for each such hold, so it is judged in the background, and not as the log is
   * applied.
   */
  static boolean cover(Store store, String conversation, long erasedMillis, long provenMillis) {
    byte[] everything = store.get(Keys.LEGAL_HOLD.of(EVERYTHING));
    long days = everything == null ? -1 : Stored.parse(HoldRow.parser(), everything).getDays();
    return days == 0
        || (days > 0
            && provenMillis
                < WrongClocks.latestAt(store, erasedMillis, provenMillis)
                    + TimeUnit.DAYS.toMillis(days))
        || Stored.names(store, Keys.LEGAL_HOLD.of()).stream()
            .anyMatch(subject -> names(store, subject, conversation));
  }

  /** The subjects of those that cover it, or that would for some days. */
  public static List<String> covering(Store store, String conversation) {
    return Stored.names(store, Keys.LEGAL_HOLD.of()).stream()
        .filter(subject -> subject.equals(EVERYTHING) || names(store, subject, conversation))
        .toList();
  }

  private static boolean names(Store store, String subject, String conversation) {
    return subject.equals(conversation)
        || (subject.contains("@") && tookPart(store, conversation, subject));
  }

  private static boolean tookPart(Store store, String conversation, String address) {
    if (store.get(Keys.INBOX.of(address, conversation)) != null) {
      return true;
    }
    Set<String> groups = GroupRows.invitations(store, conversation).keySet();
    return !groups.isEmpty() && groups.stream().anyMatch(PastMembers.wasIn(store, address));
  }
}
