package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Mentions;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.domain.proto.AttentionProto.MentionRow;
import org.lattice.domain.proto.AttentionProto.PushDue;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * Where histories mention this domain's participants. A mention of everyone is one row. Followed
 * history is noted before it is checked, and may be cut, so a row is only a hint.
 */
public final class MentionRows {
  /** So a flood of mentions that were deleted again costs an inbox little. */
  public static final int MOST_READ = 64;

  private MentionRows() {}

  /** Format 4 goes by who takes part at the segment's end, and later ones by each version. */
  static void note(Effects effects, Segment segment, Set<String> localsBefore) {
    ConversationCopy copy = effects.copy;
    Map<String, Boolean> listed = new HashMap<>();
    Predicate<String> takesPart =
        effects.format < 5
            ? copy.locals::contains
            : whom -> listed.getOrDefault(whom, localsBefore.contains(whom));
    Store.Batch rows = new Store.Batch();
    for (Version version : segment.versions()) {
      List<Op> ops = version.entry().delta().ops();
      for (Op op : ops) {
        if (op instanceof Op.SetParticipant set) {
          listed.put(set.address(), copy.isLocal(set.address()));
        } else if (op instanceof Op.RemoveParticipant removal) {
          listed.put(removal.address(), false);
        }
      }
      if (ops.stream().noneMatch(Mentions::mayMake)) {
        continue;
      }
      String author = version.writer().author();
      for (Mentions.Made made : Mentions.madeBy(ops)) {
        String whom = made.whom();
        if (whom.equals(Mentions.EVERYONE)
            || ((takesPart.test(whom) || mayBeMember(copy, whom)) && !whom.equals(author))) {
          MentionRow row =
              MentionRow.newBuilder()
                  .setWhom(whom)
                  .setVersion(version.number())
                  .setHash(version.hash())
                  .setMessage(made.message())
                  .setAuthor(author)
                  .setTimeMs(version.entry().timeMillis())
                  .setInserted(made.inserted())
                  .build();
          rows.put(
              Keys.MENTION.of(whom, copy.id(), countedDown(version.number()), made.message()),
              row.toByteArray());
          PushDue due =
              PushDue.newBuilder()
                  .setConversation(copy.id())
                  .setWhom(whom)
                  .setVersion(row.getVersion())
                  .setTimeMs(row.getTimeMs())
                  .build();
          rows.put(
              Keys.PUSH_DUE.of(effects.index, copy.id(), whom, version.number()),
              due.toByteArray());
          if (mayBeMember(copy, whom)) {
            OpenMentions.note(effects, whom, author);
          }
        }
      }
    }
    effects.ledger.store().write(rows);
  }

  private static boolean mayBeMember(ConversationCopy copy, String whom) {
    return copy.hasGroups() && Names.isAddress(whom) && copy.isLocal(whom);
  }

  /** The last ones after a version, newest first. {@code whom} may be {@link Mentions#EVERYONE}. */
  public static List<MentionRow> after(
      Store store, String whom, String conversation, long version) {
    List<MentionRow> rows = new ArrayList<>();
    store.scan(
        Keys.MENTION.of(whom, conversation),
        Keys.MENTION.of(whom, conversation, countedDown(version)),
        (_, row) -> rows.add(Stored.parse(MentionRow.parser(), row)) && rows.size() < MOST_READ);
    return rows;
  }

  public static @Nullable MentionRow at(
      Store store, String whom, String conversation, long version, long message) {
    byte[] row = store.get(Keys.MENTION.of(whom, conversation, countedDown(version), message));
    return row == null ? null : Stored.parse(MentionRow.parser(), row);
  }

  /** The version that last brought back someone who had left or been removed, or 0. */
  public static long addedAgain(Store store, String address, String conversation) {
    byte[] row = store.get(Keys.ADDED_AGAIN.of(address, conversation));
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  private static long countedDown(long version) {
    return Long.MAX_VALUE - version;
  }
}
