package org.lattice.domain.inbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Mentions;
import org.lattice.document.Restriction;
import org.lattice.document.Role;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.MentionRows;
import org.lattice.domain.proto.AttentionProto.MentionRow;

/**
 * A mention that an account has not read, and that is still in the text.
 *
 * @param by the author of the delta that made it
 * @param everyone whether it is of everyone, and not of the account by name
 */
public record Mention(
    String by, long message, long version, long timeMillis, boolean everyone, String snippet) {

  /** The last of {@code whom} after the read version, by someone other than the reader. */
  public static @Nullable Mention last(
      Ledger ledger, Conversation document, String whom, String reader, long readVersion) {
    List<MentionRow> rows = MentionRows.after(ledger.store(), whom, document.id(), readVersion);
    Mention found = firstPresent(ledger, document, reader, rows);
    return found != null || rows.size() < MentionRows.MOST_READ
        ? found
        : firstPresent(ledger, document, reader, rowsOfText(ledger, document, whom, readVersion));
  }

  /** The one of {@code whom} that a version made in a message, unless it has left the text. */
  public static @Nullable Mention at(
      Ledger ledger, Conversation document, String whom, long version, long message) {
    MentionRow row = MentionRows.at(ledger.store(), whom, document.id(), version, message);
    return row == null ? null : firstPresent(ledger, document, "", List.of(row));
  }

  /** Whether there was such a one, be it deleted since. */
  static boolean wasMade(
      Ledger ledger, Conversation document, String whom, String reader, long after) {
    return after < document.version()
        && MentionRows.after(ledger.store(), whom, document.id(), after).stream()
            .anyMatch(row -> counts(ledger, document, reader, row));
  }

  /** Newest first. No number of deleted mentions hides these. */
  private static List<MentionRow> rowsOfText(
      Ledger ledger, Conversation document, String whom, long after) {
    List<MentionRow> rows = new ArrayList<>();
    for (long message : Mentions.messagesAfter(document, after)) {
      for (long version : Mentions.find(document, message, whom, after).keySet()) {
        MentionRow row = MentionRows.at(ledger.store(), whom, document.id(), version, message);
        if (row != null) {
          rows.add(row);
        }
      }
    }
    rows.sort(Comparator.comparingLong(MentionRow::getVersion).reversed());
    return rows;
  }

  private static @Nullable Mention firstPresent(
      Ledger ledger, Conversation document, String reader, List<MentionRow> rows) {
    Map<Long, MentionsInText> texts = new HashMap<>();
    for (MentionRow row : rows) {
      if (!counts(ledger, document, reader, row)) {
        continue;
      }
      long message = row.getMessage();
      int at =
          texts
              .computeIfAbsent(
                  message, _ -> new MentionsInText(ledger, document, message, row.getWhom()))
              .position(row);
      if (at >= 0) {
        return new Mention(
            row.getAuthor(),
            message,
            row.getVersion(),
            row.getTimeMs(),
            row.getWhom().equals(Mentions.EVERYONE),
            snippet(document, message, at));
      }
    }
    return null;
  }

  private static boolean counts(
      Ledger ledger, Conversation document, String reader, MentionRow row) {
    return !row.getAuthor().equals(reader)
        && !(row.getWhom().equals(Mentions.EVERYONE)
            && (Controls.restricts(document, Restriction.EVERYONE) || document.hasGroups())
            && document.role(row.getAuthor()) != Role.OWNER)
        && ReadMarks.isOfHistory(ledger, document, row.getVersion(), row.getHash());
  }

  private static String snippet(Conversation document, long message, int position) {
    int from = Math.max(0, position - Snippets.LENGTH);
    String before = Snippets.text(document, message, from, position - from);
    String after = Snippets.text(document, message, position, 2 * Snippets.LENGTH);
    return Snippets.at(before + after, before.length());
  }
}
