package org.lattice.domain.admin;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.host.RepeatedChanges;
import org.lattice.domain.ledger.Invitations;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Members;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Tokens;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.proto.LedgerProto.Withdrawal;
import org.lattice.platform.Store;
import org.lattice.protocol.Version;
import org.lattice.replication.Leftovers;
import org.lattice.replication.log.Position;

/** Finds, in data that was set aside, the access that was taken away after a restored backup. */
public final class WithdrawalSearch {
  private final String domain;
  private final Store restored;
  private final Store later;

  /** The rows of accounts, tokens and the epoch that only the log has. */
  private final Map<byte[], Row> logged = new TreeMap<>(Arrays::compareUnsigned);

  /** By hosted conversation, the changes of its participants by this domain's users, in order. */
  private final Map<String, List<Change>> changes = new LinkedHashMap<>();

  /** The log may repeat what the store has. */
  private final Set<ByteString> noted = new HashSet<>();

  private final List<Withdrawal> found = new ArrayList<>();

  private record Change(long timeMillis, Delta delta) {}

  /**
   * When a backup was taken.
   *
   * @param epoch its row, which the restore has since deleted
   */
  public record Moment(ByteString epoch, long index) {}

  private WithdrawalSearch(String domain, Store restored, Store later) {
    this.domain = domain;
    this.restored = restored;
    this.later = later;
  }

  /** The leftovers are open. */
  public static List<Withdrawal> run(
      String domain, Store restored, Moment backup, Leftovers leftovers) {
    WithdrawalSearch search = new WithdrawalSearch(domain, restored, leftovers.store());
    leftovers.forEachEntry((entry, _) -> search.readRows(entry));
    byte[] epoch = search.laterRow(Keys.EPOCH.of());
    boolean sameEpoch = epoch != null && Stored.wrap(epoch).equals(backup.epoch());
    if (epoch == null
        || (sameEpoch
            ? leftovers.lastIndex() <= backup.index()
            : !search.beganLater(leftovers.lastIndex(), backup.index()))) {
      return List.of();
    }
    search.readHistories(sameEpoch);
    leftovers.forEachEntry(
        (entry, index) -> {
          if (!sameEpoch || index > backup.index()) {
            search.readOrders(entry);
          }
        });
    search.findAccounts();
    search.findTokens();
    search.changes.forEach(search::findParticipants);
    return search.found;
  }

  /**
   * Each restore begins an epoch and ends the one before, so all of a later one came after the
   * backup. Earlier releases kept no time, but each restore leaves a gap in the log's indexes.
   */
  private boolean beganLater(long lastIndex, long backupIndex) {
    long later = Invitations.beganMillis(this::laterRow);
    long backup = Invitations.beganMillis(restored::get);
    if (lastIndex < Position.RESTORE_GAP) {
      return false; // It began empty, and shares only names with the backup.
    }
    return later == backup
        ? lastIndex / Position.RESTORE_GAP > backupIndex / Position.RESTORE_GAP
        : later > backup;
  }

  private void readHistories(boolean sameEpoch) {
    for (String id : Stored.names(later, Keys.CONVERSATION.of())) {
      if (Names.isHostedBy(id, domain)) {
        long reordered = sameEpoch ? 0 : row(later, id).getReorderedFrom();
        long backedUp = row(restored, id).getVersion();
        long after = reordered == 0 ? backedUp : Math.min(backedUp, reordered - 1);
        later.scan(
            Keys.BLOCK.of(id, after + 1),
            Keys.end(Keys.BLOCK.of(id)),
            (_, block) -> {
              for (Version version : Stored.segment(Stored.wrap(block)).versions()) {
                if (version.number() > after) {
                  note(id, version.entry().timeMillis(), version.entry().delta());
                }
              }
              return true;
            });
      }
    }
  }

  private static List<Command> commands(ByteString entry) {
    Round round = Stored.parse(Round.parser(), entry.toByteArray());
    Stored.checkFormat(round.getFormat());
    return round.getCommandsList();
  }

  private void readOrders(ByteString entry) {
    for (Command command : commands(entry)) {
      if (command.hasOrder()) {
        Delta delta = Stored.delta(command.getOrder().getDelta());
        note(command.getConversation(), command.getOrder().getTimeMs(), delta);
      }
    }
  }

  private void readRows(ByteString entry) {
    for (Command command : commands(entry)) {
      for (Row row : command.getRows().getRowsList()) {
        byte table = row.getKey().byteAt(0);
        if (Tokens.dependOn(row) || table == Keys.EPOCH.of()[0] || table == Keys.BEGAN.of()[0]) {
          logged.put(row.getKey().toByteArray(), row);
        }
      }
    }
  }

  private void note(String conversation, long timeMillis, Delta delta) {
    if (Names.isAt(delta.writer().author(), domain)
        && delta.ops().stream().anyMatch(RepeatedChanges::isOfParticipants)
        && noted.add(delta.bytes())) {
      List<Change> list = changes.computeIfAbsent(conversation, _ -> new ArrayList<>());
      // Times order the changes, also among those that other nodes find.
      long least = list.isEmpty() ? 0 : list.getLast().timeMillis() + 1;
      list.add(new Change(Math.max(timeMillis, least), delta));
    }
  }

  private void findAccounts() {
    for (String name : Stored.names(restored, Keys.ACCOUNT.of())) {
      byte[] row = laterRow(Keys.ACCOUNT.of(name));
      byte[] created = later.get(Keys.CREATED.of(name));
      if (row == null
          || (created != null && !Arrays.equals(created, restored.get(Keys.CREATED.of(name))))) {
        continue; // Any account of that name there was made apart from this one.
      }
      AccountRow before = Tokens.account(restored, name);
      AccountRow after = Stored.parse(AccountRow.parser(), row);
      if (Withdrawals.isLater(after, before)) {
        Withdrawal.Account.Builder account =
            Withdrawal.Account.newBuilder().setName(name).setLater(after);
        found.add(Withdrawal.newBuilder().setAccount(account).build());
      }
    }
  }

  private void findTokens() {
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    for (Keys table : List.of(Keys.TOKEN, Keys.ENDED_TOKEN)) {
      later.scan(
          table.of(),
          Keys.end(table.of()),
          (key, _) -> {
            keys.add(Tokens.keyOfTrace(key));
            return true;
          });
    }
    logged.keySet().stream()
        .filter(key -> key[0] == Keys.TOKEN.of()[0] || key[0] == Keys.ENDED_TOKEN.of()[0])
        .forEach(key -> keys.add(Tokens.keyOfTrace(key)));
    for (byte[] key : keys) {
      if (Tokens.hasEnded(restored::get, key)) {
        continue;
      }
      byte[] valid = laterRow(key);
      if (Tokens.hasEnded(this::laterRow, key)) {
        add(Stored.delete(key));
        add(TokenRows.ended(key));
      } else if (valid != null) {
        keep(key, Stored.parse(TokenRow.parser(), valid));
      }
    }
  }

  /** A token may have outlasted a new password, whose generation would otherwise end it. */
  private void keep(byte[] key, TokenRow token) {
    boolean suspended = restored.get(key) == null;
    byte[] at = suspended ? Tokens.endedKey(key) : key;
    byte[] before = restored.get(at);
    byte[] after = suspended ? Tokens.suspended(token) : token.toByteArray();
    if (before != null && !Arrays.equals(before, after)) {
      Row row = Stored.put(at, Stored.wrap(after));
      found.add(Withdrawal.newBuilder().setRow(row).setOnlyIf(Stored.wrap(before)).build());
    }
  }

  /** A removal may depend on any change before it, such as the naming of another owner. */
  private void findParticipants(String conversation, List<Change> list) {
    if (mayWithdraw(row(restored, conversation), list)) {
      for (Change change : list) {
        add(RepeatedChanges.row(conversation, change.timeMillis(), change.delta()));
      }
    }
  }

  /**
   * Whether one removes someone, or gives less than an owner's role to one who may have had any.
   */
  private boolean mayWithdraw(ConversationRow row, List<Change> list) {
    Set<String> known = new HashSet<>(row.getLocalsList());
    Set<String> others = new HashSet<>(Members.parse(row.getMembers()).domains());
    others.remove(domain);
    for (Change change : list) {
      for (Op op : change.delta().ops()) {
        if (op instanceof Op.RemoveParticipant
            || (op instanceof Op.SetParticipant set
                && (!known.add(set.address()) || others.contains(Names.domainOf(set.address())))
                && set.role() != Role.OWNER)) {
          return true;
        }
      }
    }
    return false;
  }

  private void add(Row row) {
    found.add(Withdrawal.newBuilder().setRow(row).build());
  }

  private static ConversationRow row(Store store, String conversation) {
    byte[] row = store.get(Keys.CONVERSATION.of(conversation));
    return row == null
        ? ConversationRow.getDefaultInstance()
        : Stored.parse(ConversationRow.parser(), row);
  }

  private byte @Nullable [] laterRow(byte[] key) {
    Row row = logged.get(key);
    if (row == null) {
      return later.get(key);
    }
    return row.hasValue() ? row.getValue().toByteArray() : null;
  }
}
