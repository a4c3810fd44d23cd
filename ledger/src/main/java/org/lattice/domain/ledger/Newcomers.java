package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.HistoryChoice;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.platform.Store;
import org.lattice.protocol.Version;

/**
 * When this domain's people joined each conversation, and whether its past is hidden from them.
 * Readers ask {@link Access}. See journal/newcomers.md.
 */
final class Newcomers {
  static final int FIRST_FORMAT = 6;

  /** A longer past is hidden without a look at whether it lost anything. */
  private static final int MOST_VERSIONS_READ = 256;

  private static final int MOST_BYTES_READ = 1 << 20;
  private static final byte[] SINCE = Keys.BEGAN.of("newcomers");
  private static final byte[] SHARED = {1};

  private final Store store;
  private final Histories histories;

  Newcomers(Store store, Histories histories) {
    this.store = store;
    this.histories = histories;
  }

  /** The first entry of a format has this time. Conversations from then on are new. */
  void formatRaised(int format, long timeMillis) {
    if (format >= FIRST_FORMAT && store.get(SINCE) == null) {
      store.write(new Store.Batch().put(SINCE, Longs.toByteArray(timeMillis)));
    }
  }

  /** {@code orderedNow} is false for history that came from another domain. */
  void noteChoice(String conversation, Version version, boolean orderedNow) {
    HistoryChoice choice = choiceIn(version);
    if (choice == null && version.number() == 1 && (orderedNow || isRecent(version))) {
      choice = HistoryChoice.HIDDEN;
    }
    if (choice != null) {
      byte[] row = choice == HistoryChoice.SHARED ? SHARED : Keys.NOTHING;
      store.write(new Store.Batch().put(Keys.HISTORY_CHOICE.of(conversation), row));
    }
  }

  private boolean isRecent(Version version) {
    return version.entry().timeMillis() >= number(store.get(SINCE));
  }

  /** They may see the change that added them, unless it did more than that. */
  static void noteJoining(Store.Batch rows, String conversation, String address, Version version) {
    if (version.number() > 1) {
      boolean alone = version.entry().ops().stream().noneMatch(op -> loses(op, address, _ -> true));
      long from = version.number() - (alone ? 1 : 0);
      rows.put(Keys.JOINED.of(conversation, address), Longs.toByteArray(from));
    }
  }

  /** Nobody's start may lie past the end of a history that has been cut. */
  void cut(ConversationCopy copy) {
    byte[] prefix = Keys.JOINED.of(copy.id());
    Store.Batch rows = new Store.Batch();
    store.scan(
        prefix,
        Keys.end(prefix),
        (key, row) -> {
          if (number(row) > copy.version) {
            rows.put(key, Longs.toByteArray(copy.version));
          }
          return true;
        });
    store.write(rows);
  }

  /** 0 for someone who came with the first version, or before the rows were kept. */
  long joinedAt(ConversationCopy copy, String address) {
    return number(store.get(Keys.JOINED.of(copy.id(), address)));
  }

  boolean isShared(ConversationCopy copy) {
    byte[] row = store.get(Keys.HISTORY_CHOICE.of(copy.id()));
    if (row != null) {
      return row.length > 0;
    }
    // It may have been created elsewhere, while this domain ran an earlier release.
    return copy.version > 0
        && choiceIn(histories.after(copy, 0).versions().getFirst()) != HistoryChoice.HIDDEN;
  }

  /** Whether the document at a version surely has all that the history could tell the reader. */
  boolean isIntact(ConversationCopy copy, String reader, long through) {
    if (through > Math.min(MOST_VERSIONS_READ, copy.version)) {
      return false;
    }
    Set<String> keys = new HashSet<>();
    long bytes = 0;
    for (long at = 0; at < through; ) {
      for (Version version : histories.after(copy, at).versionsAfter(at)) {
        if (++at > through) {
          break;
        }
        bytes += version.entry().bytes().size();
        if (bytes > MOST_BYTES_READ || losesAny(version, reader, keys)) {
          return false;
        }
      }
    }
    return true;
  }

  /** {@code keys} has the attributes that were set before, and gains this version's. */
  private static boolean losesAny(Version version, String reader, Set<String> keys) {
    for (Op op : version.entry().ops()) {
      if (loses(op, reader, keys::contains)) {
        return true;
      }
      if (op instanceof Op.SetAttribute set && !set.value().isEmpty()) {
        keys.add(set.key());
      }
    }
    return false;
  }

  /** A format can replace a link, or the name of a file. */
  private static boolean loses(Op op, String reader, Predicate<String> mayBeSet) {
    return switch (op) {
      case Op.Edit edit -> !edit.steps().stream().allMatch(Step.Insert.class::isInstance);
      case Op.SetAttribute set -> mayBeSet.test(set.key());
      case Op.RemoveParticipant remove -> !remove.address().equals(reader);
      default -> false;
    };
  }

  private static @Nullable HistoryChoice choiceIn(Version version) {
    return HistoryChoice.in(version.entry().ops(), version.writer().author());
  }

  private static long number(byte @Nullable [] row) {
    return row == null ? 0 : Longs.fromByteArray(row);
  }
}
