package org.lattice.domain.ledger;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Levels;
import org.lattice.document.Refusal;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.domain.proto.RecordsProto.BlankingStep;
import org.lattice.domain.proto.RecordsProto.ErasureRow;
import org.lattice.domain.proto.RecordsProto.ErasureStage;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.domain.proto.RecordsProto.ScrubRow;
import org.lattice.domain.setup.ErasureAudit;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.ErasureProto.Blanking;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.ErasureProto.MessageCounts;
import org.lattice.protocol.proto.FederationProto;

/**
 * Which of a shard's conversations are erased, and how far that has come. See journal/erasure.md.
 */
public final class Erasures {
  public static final int FIRST_FORMAT = 6;

  // Who else than an owner may have decided one.
  public static final String OPERATOR = "operator";
  public static final String RETENTION = "retention";

  private static final int MOST_UNHELD = 1000;
  private static final int MOST_NAMED = 1000;

  private final String domain;
  private final Store store;
  private final Hallmarks hallmarks;
  private ErasureAudit audit = ErasureAudit.NONE;
  private long begun;

  Erasures(String domain, Store store, Hallmarks hallmarks) {
    this.domain = domain;
    this.store = store;
    this.hallmarks = hallmarks;
  }

  public void auditBy(ErasureAudit listener) {
    audit = listener;
  }

  void audit(ConversationCopy copy, boolean dropped, long mark, String by) {
    begun += dropped ? 0 : 1;
    audit.record(new ErasureAudit.Step(copy.id(), dropped, mark, by));
  }

  /** How many this copy has applied since it opened. */
  long begun() {
    return begun;
  }

  public @Nullable ErasureRow of(String conversation) {
    byte[] row = store.get(Keys.ERASURE.of(conversation));
    return row == null ? null : Stored.parse(ErasureRow.parser(), row);
  }

  /** The next few conversations that have a row in one of the erasures' tables, in order. */
  public List<String> after(Keys table, String conversation, int most) {
    List<String> ids = new ArrayList<>();
    store.scanSizes(
        Keys.next(table.of(conversation)),
        Keys.end(table.of()),
        (key, _) -> ids.add(Keys.name(key, 1)) && ids.size() < most);
    return ids;
  }

  /** Whether a restore has found some that users could still read. */
  public boolean areBeingRepeated() {
    return !after(Keys.ERASURE_FOUND, "", 1).isEmpty();
  }

  /**
   * Whether a host's word on a mark replaces the copy's own. A domain that has left never gets its
   * marks, and a host that has been restored may repeat one at a lower version.
   */
  public static boolean isLaterMark(ConversationCopy copy, long mark, int format) {
    return mark > copy.erasureMark
        || (format >= Restores.WHOLE_FORMAT && mark > copy.version && mark < copy.erasureMark);
  }

  /** Whether the copy has text that is known to be erased, and so is shown to no user. */
  public static boolean isBack(Ledger ledger, String conversation) {
    return isRestored(ledger, conversation) || Veils.hides(ledger, conversation);
  }

  private static boolean isRestored(Ledger ledger, String conversation) {
    return ledger.cache().restores().any()
        && ledger.store().get(Keys.BLANKING_FOUND.of(conversation)) != null;
  }

  public static void checkNotBack(Ledger ledger, String conversation) {
    if (isRestored(ledger, conversation)) {
      throw new UnavailableException("it was restored, and waits for messages to be erased again");
    }
    if (Veils.hides(ledger, conversation)) {
      throw new UnavailableException(
          "its host has erased some or all of it, and this server's copy is stopped or behind");
    }
  }

  void noteRetention(ConversationCopy copy, int days) {
    if (copy.hosted()) {
      byte[] key = Keys.OWN_RETENTION.of(copy.id());
      Store.Batch row = new Store.Batch();
      store.write(days == 0 ? row.delete(key) : row.put(key, Ints.toByteArray(days)));
    }
  }

  /** How this domain stands. */
  public ErasureState state(String conversation, ErasureRow row, long provenMillis) {
    if (row.getStage() == ErasureStage.DROPPED) {
      return scrubs().getFinished() >= row.getScrub() ? ErasureState.ERASED : ErasureState.ERASING;
    }
    return KeptRows.keep(
            store,
            conversation,
            before -> before.getDroppedCreatedMs() == row.getErasure().getCreatedMs(),
            () -> LegalHolds.cover(store, conversation, row.getClosedMs(), provenMillis))
        ? ErasureState.KEPT
        : ErasureState.PENDING;
  }

  /** How it stands, and at a host how each member does. */
  public ErasureReport.Builder report(String conversation, ErasureRow row, long provenMillis) {
    return report(row.getHeardMap(), state(conversation, row, provenMillis))
        .setErasure(row.getErasure().toBuilder().clearSeal());
  }

  /** Null unless messages of it are erased, and it is not. */
  public @Nullable BlankingRow ofMessages(String conversation) {
    return ofMessages(store, conversation);
  }

  /** The same, in a store that no ledger has open. */
  public static @Nullable BlankingRow ofMessages(Store store, String conversation) {
    byte[] row = store.get(Keys.BLANKING.of(conversation));
    return row == null ? null : Stored.parse(BlankingRow.parser(), row);
  }

  /** Of a hosted conversation whose row says that it is planned. */
  public Blanking plan(String conversation) {
    return Stored.parse(
        Blanking.parser(), requireNonNull(store.get(Keys.BLANKING_PLAN.of(conversation))));
  }

  /** A hosted conversation's last mark, if it follows that version and erases some up to it. */
  public long markAfter(ConversationCopy copy, long version) {
    BlankingRow row = copy.hosted() && version < copy.erasureMark ? ofMessages(copy.id()) : null;
    return row != null && row.getPlanned() && BlankingPass.erasedBy(plan(copy.id())).reach(version)
        ? row.getMark()
        : 0;
  }

  public ErasureState state(String conversation, BlankingRow row, long provenMillis) {
    long markedMillis = row.getMarkedMs() == 0 ? provenMillis : row.getMarkedMs();
    return switch (row.getStage()) {
      case SCRUBBED -> ErasureState.ERASED;
      case DROPPED -> ErasureState.ERASING;
      case HIDDEN, UNRECOGNIZED ->
          KeptRows.keep(
                  store,
                  conversation,
                  before -> before.getDroppedMark() == row.getMark(),
                  () -> LegalHolds.cover(store, conversation, markedMillis, provenMillis))
              ? ErasureState.KEPT
              : ErasureState.PENDING;
    };
  }

  public ErasureReport.Builder report(String conversation, BlankingRow row, long provenMillis) {
    return report(row.getHeardMap(), state(conversation, row, provenMillis))
        .setMessages(MessageCounts.newBuilder().setMark(row.getMark()));
  }

  private ErasureReport.Builder report(Map<String, ErasureState> heard, ErasureState own) {
    Map<String, ErasureState> states = new LinkedHashMap<>();
    heard.forEach(
        (member, state) ->
            states.put(member, isOutdated(member) ? ErasureState.UNSUPPORTED : state));
    states.put(domain, own);
    return naming(states);
  }

  /**
   * A report of as many as fit one: this domain, then those that it has heard from, then others.
   */
  public ErasureReport.Builder naming(Map<String, ErasureState> states) {
    ErasureReport.Builder report = ErasureReport.newBuilder();
    if (states.size() <= MOST_NAMED) {
      return report.putAllDomains(states);
    }
    Stream<String> heard =
        states.keySet().stream()
            .filter(member -> DomainLevels.of(store, member) != DomainLevels.UNHEARD)
            .sorted(comparing(member -> states.get(member) == ErasureState.ERASED));
    Streams.concat(Stream.of(domain).filter(states::containsKey), heard, states.keySet().stream())
        .distinct()
        .limit(MOST_NAMED)
        .forEach(member -> report.putDomains(member, requireNonNull(states.get(member))));
    return report.setMoreDomains(states.size() - MOST_NAMED);
  }

  /** Whether one more erasure of a conversation that it never had may cost this domain a row. */
  public boolean hasRoomForUnheld(String host) {
    return unheld(host) < MOST_UNHELD;
  }

  long unheld(String host) {
    byte[] row = store.get(Keys.UNHELD_ERASURES.of(host));
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  /** Whether a peer is known to run a release that cannot erase. */
  public boolean isOutdated(String peer) {
    return DomainLevels.of(store, peer) == Levels.FIRST;
  }

  public ScrubRow scrubs() {
    return Stored.parse(
        ScrubRow.parser(), requireNonNullElse(store.get(Keys.SCRUB.of()), Keys.NOTHING));
  }

  /** The number of the scrub that this shard's last drop needs, or 0. */
  public long wantedScrub() {
    byte[] row = store.get(Keys.SCRUB_WANTED.of());
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  /** What shows this domain, after any restore, that it has erased a conversation of its own. */
  public ByteString seal(String conversation, long createdMillis) {
    return requireNonNullElse(
        hallmarks.seal("erasure " + conversation + " " + createdMillis), ByteString.EMPTY);
  }

  /** Of a copy that has some history. */
  public static long createdMillis(Ledger ledger, ConversationCopy copy) {
    return ledger.histories().after(copy, 0).entries().getFirst().timeMillis();
  }

  /** The answer to any delta for an erased conversation. It is the one that a stranger gets. */
  public static FederationProto.Refusal refusal(ConversationCopy copy, Delta delta) {
    Refusal cause = Refusal.notParticipant();
    return copy.hosted() && delta.creates() && copy.isLocal(delta.writer().author())
        ? Refusals.refusal(copy, delta, Refusal.EXISTS, copy.id() + " exists already.")
        : Refusals.refusal(copy, delta, cause.code(), cause.getMessage());
  }

  public static Command command(String conversation, BlankingStep.Builder step) {
    return Command.newBuilder().setConversation(conversation).setBlanking(step).build();
  }

  public static Command command(String conversation, ErasureStep.Builder step) {
    return Command.newBuilder().setConversation(conversation).setErasure(step).build();
  }
}
