package org.lattice.domain.admin;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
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
import org.lattice.domain.ledger.Keys;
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

/** Finds, in data that was set aside, the access that was taken away after a restored backup. */
public final class WithdrawalSearch {
  private final String domain;
  private final Store restored;
  private final Store later;

  /** The rows of accounts and tokens that only the log has. */
  private final Map<byte[], Row> logged = new TreeMap<>(Arrays::compareUnsigned);

  /** By hosted conversation, the changes of its participants by this domain's users, in order. */
  private final Map<String, List<Change>> changes = new LinkedHashMap<>();

  private final List<Withdrawal> found = new ArrayList<>();

  private record Change(long timeMillis, Delta delta) {}

  private WithdrawalSearch(String domain, Store restored, Store later) {
    this.domain = domain;
    this.restored = restored;
    this.later = later;
  }

  /** The leftovers are open, and reach beyond {@code backupIndex}. */
  public static List<Withdrawal> run(
      String domain, Store restored, long backupIndex, Leftovers leftovers) {
    WithdrawalSearch search = new WithdrawalSearch(domain, restored, leftovers.store());
    search.readHistories();
    leftovers.forEachEntry(backupIndex, search::readEntry);
    search.findAccounts();
    search.findTokens();
    search.changes.forEach(search::findParticipants);
    return search.found;
  }

  private void readHistories() {
    for (String id : Stored.names(later, Keys.CONVERSATION.of())) {
      if (Names.isHostedBy(id, domain)) {
        long after = restoredRow(id).getVersion();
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

  private void readEntry(ByteString entry) {
    Round round = Stored.parse(Round.parser(), entry.toByteArray());
    Stored.checkFormat(round.getFormat());
    for (Command command : round.getCommandsList()) {
      if (command.hasOrder()) {
        Delta delta = Stored.delta(command.getOrder().getDelta());
        note(command.getConversation(), command.getOrder().getTimeMs(), delta);
      }
      for (Row row : command.getRows().getRowsList()) {
        if (Tokens.dependOn(row)) {
          logged.put(row.getKey().toByteArray(), row);
        }
      }
    }
  }

  private void note(String conversation, long timeMillis, Delta delta) {
    if (Names.isAt(delta.writer().author(), domain)
        && delta.ops().stream().anyMatch(RepeatedChanges::isOfParticipants)) {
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
      if (after.getGeneration() >= before.getGeneration()
          && !after.toBuilder().setTokensMade(before.getTokensMade()).build().equals(before)) {
        Withdrawal.Account.Builder account =
            Withdrawal.Account.newBuilder().setName(name).setRestored(before).setLater(after);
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
        .filter(key -> key[0] != Keys.ACCOUNT.of()[0])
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
    ConversationRow row = restoredRow(conversation);
    if (list.stream()
        .flatMap(change -> change.delta().ops().stream())
        .anyMatch(op -> mayWithdraw(op, row))) {
      for (Change change : list) {
        add(RepeatedChanges.row(conversation, change.timeMillis(), change.delta()));
      }
    }
  }

  /** Another domain's participant may hold any role: only the document tells. */
  private boolean mayWithdraw(Op op, ConversationRow row) {
    return op instanceof Op.RemoveParticipant
        || (op instanceof Op.SetParticipant set
            && set.role() != Role.OWNER
            && (row.getLocalsList().contains(set.address())
                || (set.role() == Role.READER && !Names.isAt(set.address(), domain))));
  }

  private void add(Row row) {
    found.add(Withdrawal.newBuilder().setRow(row).build());
  }

  private ConversationRow restoredRow(String conversation) {
    byte[] row = restored.get(Keys.CONVERSATION.of(conversation));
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
