package org.lattice.domain.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.ErasureMark;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.domain.account.Spares;
import org.lattice.domain.ledger.BlankingPass;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.FoundRows;
import org.lattice.domain.ledger.GroupRows;
import org.lattice.domain.ledger.KeptRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.ledger.PastMembers;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.GroupsProto.GroupRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.domain.proto.RecordsProto.ErasureRow;
import org.lattice.domain.proto.RecordsProto.ErasureStage;
import org.lattice.domain.proto.WithdrawalsProto.Findings;
import org.lattice.domain.proto.WithdrawalsProto.KeptBefore;
import org.lattice.platform.Store;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ErasureProto.Blanking;
import org.lattice.protocol.proto.ErasureProto.BlankingNotice;

/** Finds the holds, erasures and groups in which old data differs from one shard of a backup. */
final class RecordSearch {
  private final String domain;
  private final Store restored;
  private final Store old;

  /** Each key once, since a change does not read its own writes. */
  private final Map<ByteString, ByteString> rows = new LinkedHashMap<>();

  RecordSearch(String domain, Store restored, Store old) {
    this.domain = domain;
    this.restored = restored;
    this.old = old;
  }

  /** Those that the root decides for every shard. */
  void findShared(Findings.Builder found) {
    Fates.merged().stream()
        .filter(table -> !table.isByConversation())
        .forEach(table -> addAll(table, _ -> true));
    addAll(Keys.GROUP, _ -> true);
    Set<String> changed = new HashSet<>();
    forEach(
        GroupRows.spareKey(Keys.GROUP_MEMBER.of()),
        (key, spare) -> {
          Row write = Spares.writeOf(Stored.put(key, Stored.wrap(spare)));
          byte[] member = write.getKey().toByteArray();
          if (!Arrays.equals(spare, restored.get(key))) {
            changed.add(Keys.name(member, 1));
          }
          if (!write.hasValue() && restored.get(member) != null) {
            found.addWithdrawalsBuilder().setLeaver(write.getKey());
          }
        });
    addPastMembers(
        Maps.filterValues(GroupRows.all(old), row -> changed.contains(row.getDirectoryId())));
    give(found);
  }

  /** Before format 7, only the directory's rows said who had joined. */
  private void addPastMembers(Map<String, GroupRow> groups) {
    if (!groups.isEmpty()) {
      Stored.names(old, Keys.ACCOUNT.of()).stream()
          .flatMap(name -> PastMembers.joinings(old, groups, name))
          .filter(row -> restored.get(row.getKey().toByteArray()) == null)
          .forEach(this::add);
    }
  }

  /** The holds come too, since a late node may reach this shard before the root. */
  void findKept(Predicate<String> conversations, Findings.Builder found) {
    addAll(Keys.LEGAL_HOLD, _ -> true);
    addAll(Keys.KEPT_BEFORE, conversations);
    forEachErasure(
        conversations,
        (id, row) -> {
          if (row.getStage() != ErasureStage.DROPPED) {
            addKept(id);
          }
        });
    for (String id : Stored.names(old, Keys.BLANKING.of())) {
      if (conversations.test(id) && !isDropped(Erasures.ofMessages(old, id))) {
        addKept(id);
      }
    }
    give(found);
  }

  void findErased(Predicate<String> conversations, Findings.Builder found) {
    forEachErasure(conversations, this::addErasure);
    Stored.names(old, Keys.BLANKING.of()).stream()
        .filter(conversations)
        .forEach(this::addErasedMessages);
    Fates.merged().stream()
        .filter(Keys::isByConversation)
        .forEach(table -> addAll(table, conversations));
    give(found);
  }

  private void forEachErasure(Predicate<String> which, BiConsumer<String, ErasureRow> visitor) {
    forEach(
        Keys.ERASURE.of(),
        (key, row) -> {
          if (which.test(Keys.name(key, 1))) {
            visitor.accept(Keys.name(key, 1), Stored.parse(ErasureRow.parser(), row));
          }
        });
  }

  private void addErasure(String id, ErasureRow row) {
    byte[] backedUp = restored.get(Keys.ERASURE.of(id));
    if (backedUp != null
        && Stored.parse(ErasureRow.parser(), backedUp).getStage() == row.getStage()) {
      return;
    }
    KeptBefore.Builder before = KeptBefore.newBuilder();
    if (row.getStage() == ErasureStage.DROPPED) {
      before.setDroppedCreatedMs(row.getErasure().getCreatedMs());
    }
    if (Names.isHostedBy(id, domain)) {
      before.addAllMembers(row.getHeardMap().keySet()).addAllOwners(row.getOwnersList());
    }
    add(KeptRows.row(id, before.build()));
    if (backedUp == null) {
      add(Stored.put(Keys.ERASURE_FOUND.of(id), row.getErasure().toByteString()));
    }
  }

  private static boolean isDropped(@Nullable BlankingRow row) {
    return row != null && row.getStage() != BlankingRow.Stage.HIDDEN;
  }

  private void addErasedMessages(String id) {
    BlankingRow row = requireNonNull(Erasures.ofMessages(old, id));
    BlankingRow backedUp = Erasures.ofMessages(restored, id);
    if (backedUp == null
        || backedUp.getMark() != row.getMark()
        || (isDropped(row) && !isDropped(backedUp))) {
      BlankingNotice.Builder notice =
          BlankingNotice.newBuilder().setMark(row.getMark()).setDropped(isDropped(row));
      if (Names.isHostedBy(id, domain)) {
        notice.setBlanking(erasedMessages(id));
      }
      add(FoundRows.row(id, notice.build()));
    }
  }

  /** The plan follows a mark only after a while. */
  private Blanking.Builder erasedMessages(String id) {
    byte[] row = requireNonNullElse(old.get(Keys.BLANKING_PLAN.of(id)), Keys.NOTHING);
    Blanking plan = Stored.parse(Blanking.parser(), row);
    Blanking.Builder erased = Blanking.newBuilder().putAllMessages(plan.getMessagesMap());
    Predicate<Version> isMark = version -> ErasureMark.is(version.entry().delta());
    for (Version mark : OldVersions.find(old, id, BlankingPass.erasedBy(plan).mark(), isMark)) {
      for (Op op : mark.entry().ops()) {
        if (op instanceof Op.DeleteMessage(long message)) {
          erased.putMessages(message, mark.number() - 1);
        }
      }
    }
    return erased;
  }

  private void addKept(String id) {
    KeptBefore kept = KeptBefore.newBuilder().addAllSubjects(LegalHolds.covering(old, id)).build();
    if (kept.getSubjectsCount() > 0) {
      add(KeptRows.row(id, kept));
    }
  }

  private void addAll(Keys table, Predicate<String> names) {
    forEach(
        table.of(),
        (key, value) -> {
          if (names.test(Keys.name(key, 1)) && !Arrays.equals(value, restored.get(key))) {
            add(Stored.put(key, Stored.wrap(value)));
          }
        });
  }

  private void add(Row row) {
    rows.merge(row.getKey(), row.getValue(), (one, other) -> Fates.merge(row.getKey(), one, other));
  }

  private void give(Findings.Builder found) {
    rows.forEach(
        (key, value) ->
            found.addWithdrawalsBuilder().setRecord(Stored.put(key.toByteArray(), value)));
    rows.clear();
  }

  private void forEach(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
    old.scan(
        prefix,
        Keys.end(prefix),
        (key, value) -> {
          visitor.accept(key, value);
          return true;
        });
  }
}
