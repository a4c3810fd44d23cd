package org.lattice.domain.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;

/** The access that a restore has left for the operator to look into. */
public final class Doubts {
  private static final String IN = " in ";

  private Doubts() {}

  /**
   * One case.
   *
   * @param subject a locked account's name, or {@code PART in CONVERSATION}
   */
  public record Doubt(String subject, String reason) {}

  /** {@code part} is an address, or what else of the conversation may not be as it was. */
  public static Row ofPart(String part, String conversation, String reason) {
    return row(part + IN + conversation, reason);
  }

  /** Those after a subject, in order. */
  public static List<Doubt> list(Store store, String after, int limit) {
    List<Doubt> page = new ArrayList<>();
    store.scan(
        Keys.next(Keys.DOUBT.of(after)),
        Keys.end(Keys.DOUBT.of()),
        (key, reason) ->
            page.add(new Doubt(Keys.name(key, 1), new String(reason, UTF_8)))
                && page.size() < limit);
    return page;
  }

  /** The rows of some roles in these conversations. */
  public static List<Row> ofRoles(Store store, Predicate<String> conversations, int limit) {
    return list(store, "", Integer.MAX_VALUE).stream()
        .filter(doubt -> doubt.subject().contains(IN))
        .filter(
            doubt ->
                conversations.test(
                    doubt.subject().substring(doubt.subject().indexOf(IN) + IN.length())))
        .limit(limit)
        .map(doubt -> row(doubt.subject(), doubt.reason()))
        .toList();
  }

  /** Rows that take some of the roles off the list. An account leaves it with its lock. */
  public static List<Row> dismissals(Store store, int limit) {
    return Stored.names(store, Keys.DOUBT.of()).stream()
        .filter(subject -> subject.contains(IN))
        .limit(limit)
        .map(Doubts::settled)
        .toList();
  }

  static Row row(String subject, String reason) {
    return Stored.put(Keys.DOUBT.of(subject), ByteString.copyFromUtf8(reason));
  }

  static Row settled(String subject) {
    return Stored.delete(Keys.DOUBT.of(subject));
  }
}
