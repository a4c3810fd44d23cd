package org.lattice.domain.restore;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.FoundRows;
import org.lattice.domain.ledger.KeptRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.RecordsProto.HoldRow;
import org.lattice.domain.proto.WithdrawalsProto.KeptBefore;
import org.lattice.protocol.proto.ErasureProto.BlankingNotice;

/**
 * What a restore does with each table's rows in old data. {@code FatesTest} fails for a table that
 * is not here.
 */
final class Fates {
  enum Fate {
    /**
     * The backup's rows stand. docs/operations.md tells operators of those that they would miss.
     */
    LOST,
    /** They describe one store, log or restore, and mean nothing in another. */
    OWN,
    /** They follow from the histories, files and erasures, as those are logged again. */
    DERIVED,
    /** {@link SalvageSearch} takes them, with the conversation that needs them. */
    SALVAGED,
    /** {@link WithdrawalSearch} or {@link RecordSearch} reads them, to see what has ended. */
    JUDGED,
    /** Each is joined with the domain's, by a function to which their order does not matter. */
    MERGED
  }

  private static final Map<Keys, Fate> FATES = new EnumMap<>(Keys.class);
  private static final Map<Keys, BinaryOperator<ByteString>> MERGES = new EnumMap<>(Keys.class);

  static {
    declare(
        Fate.LOST,
        Keys.RESOURCE,
        Keys.RESOURCE_BY,
        Keys.RETENTION,
        Keys.PUSH_KEY,
        Keys.BACKED_UP,
        Keys.CORRECTIONS);
    declare(
        Fate.LOST,
        Keys.OUTBOX,
        Keys.HELD_AT,
        Keys.LINK,
        Keys.KEPT,
        Keys.REFUSAL,
        Keys.REFUSED_LINK,
        Keys.DENIAL,
        Keys.ERASURE_KEY);
    declare(Fate.LOST, Keys.READ, Keys.CHOICES, Keys.OPEN_JOINED, Keys.OPEN_JOINER, Keys.DOUBT);
    declare(
        Fate.LOST,
        Keys.FILE_BEGUN,
        Keys.FILE_UPLOADER,
        Keys.FILE_USE,
        Keys.FILE_CLAIM,
        Keys.PATCH,
        Keys.STOPPED);

    declare(
        Fate.OWN,
        Keys.SHARDS,
        Keys.ACCOUNT_CHANGE,
        Keys.ACCOUNTS_THROUGH,
        Keys.ROWS_THROUGH,
        Keys.MARKS,
        Keys.HOLDING);
    declare(
        Fate.OWN,
        Keys.MUSTERED,
        Keys.SHEDDING,
        Keys.BEGAN,
        Keys.SWEEP,
        Keys.SWEPT,
        Keys.REBUILT,
        Keys.EPOCH,
        Keys.CURSOR,
        Keys.LINEAGE);
    declare(
        Fate.OWN,
        Keys.FILE_STOCKTAKING,
        Keys.SCRUB,
        Keys.SCRUB_WANTED,
        Keys.HOLDS_PLACED,
        Keys.KEY_CLOCK,
        Keys.LAG);
    declare(
        Fate.OWN,
        Keys.HALLMARK,
        Keys.RENEWED_HEAD,
        Keys.RENEWED_FOR,
        Keys.RECENCY,
        Keys.RESTORED,
        Keys.LACKING,
        Keys.DIVERGED);
    declare(
        Fate.OWN,
        Keys.BORROWING,
        Keys.AUDIENCE,
        Keys.SEAM,
        Keys.HOLE,
        Keys.RECOVERY,
        Keys.WITHDRAWING,
        Keys.UNSURE,
        Keys.LEVEL);
    declare(Fate.OWN, Keys.LAST_ROLE, Keys.SETTLED_ROLE, Keys.PARKED, Keys.PARKED_COMMAND);

    declare(
        Fate.DERIVED,
        Keys.CONVERSATION,
        Keys.CHANGE,
        Keys.DOCUMENT,
        Keys.CHECKPOINT,
        Keys.TRIGRAMS,
        Keys.PEER,
        Keys.REPLY);
    declare(
        Fate.DERIVED,
        Keys.INBOX,
        Keys.DECLINED,
        Keys.ADDED_AGAIN,
        Keys.AWAITED,
        Keys.REVIEW,
        Keys.LATE_REVIEW,
        Keys.JOINED);
    declare(Fate.DERIVED, Keys.HISTORY_CHOICE, Keys.BANNED, Keys.AWAITS_LEVEL, Keys.OWN_RETENTION);
    declare(
        Fate.DERIVED,
        Keys.MENTION,
        Keys.PUSH_DUE,
        Keys.FILE_DUE,
        Keys.FILE_ENDED,
        Keys.FILE_NAMING);
    declare(Fate.DERIVED, Keys.ERASURE_DUE, Keys.BLANKING_JOB, Keys.UNHELD_ERASURES, Keys.VEIL);
    declare(Fate.DERIVED, Keys.OWED_JOB, Keys.OWN_SCRUB);
    declare(Fate.DERIVED, Keys.IDENTITY, Keys.EXPIRY, Keys.NAME_WORD, Keys.CREATED);

    declare(
        Fate.SALVAGED,
        Keys.BLOCK,
        Keys.FILE,
        Keys.FILE_CHUNK,
        Keys.SIGNER,
        Keys.VOUCHING,
        Keys.VOUCHED);
    declare(Fate.SALVAGED, Keys.WRONG_CLOCK);

    declare(Fate.JUDGED, Keys.ACCOUNT, Keys.TOKEN, Keys.ENDED_TOKEN, Keys.BLOCKED, Keys.COVERAGE);
    declare(
        Fate.JUDGED,
        Keys.GROUP,
        Keys.GROUP_MEMBER,
        Keys.SPARE,
        Keys.ERASURE,
        Keys.BLANKING,
        Keys.BLANKING_PLAN);

    declareMerged(Keys.LEGAL_HOLD, HoldRow.parser(), Fates::longer);
    declareMerged(Keys.KEPT_BEFORE, KeptBefore.parser(), KeptRows::union);
    declareMerged(Keys.BLANKING_FOUND, BlankingNotice.parser(), FoundRows::union);
    // Any row will do. The history decides whether a group is let in now.
    for (Keys table : List.of(Keys.ERASURE_FOUND, Keys.EVER_MEMBER, Keys.GROUP_INVITATION)) {
      declareMerged(table, (held, _) -> held);
    }
  }

  private Fates() {}

  static @Nullable Fate of(Keys table) {
    return FATES.get(table);
  }

  static List<Keys> merged() {
    return List.copyOf(MERGES.keySet());
  }

  /** Joins two values of one row of a merged table. */
  static ByteString merge(ByteString key, ByteString held, ByteString found) {
    return requireNonNull(MERGES.get(Keys.tableOf(key.toByteArray()))).apply(held, found);
  }

  /** One that was shortened or lifted since the backup stays, which loses nothing. */
  private static HoldRow longer(HoldRow held, HoldRow found) {
    boolean outlasts =
        held.getDays() != 0 && (found.getDays() == 0 || found.getDays() > held.getDays());
    return outlasts ? found : held;
  }

  private static void declare(Fate fate, Keys... tables) {
    for (Keys table : tables) {
      if (FATES.put(table, fate) != null) {
        throw new IllegalStateException(table + " has two fates");
      }
    }
  }

  private static <T extends MessageLite> void declareMerged(
      Keys table, Parser<T> parser, BinaryOperator<T> merge) {
    declareMerged(
        table,
        (held, found) ->
            merge
                .apply(
                    Stored.parse(parser, held.toByteArray()),
                    Stored.parse(parser, found.toByteArray()))
                .toByteString());
  }

  private static void declareMerged(Keys table, BinaryOperator<ByteString> merge) {
    declare(Fate.MERGED, table);
    MERGES.put(table, merge);
  }
}
