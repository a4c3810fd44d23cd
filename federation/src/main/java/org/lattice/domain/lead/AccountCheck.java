package org.lattice.domain.lead;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.TokenUse;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.platform.LruMap;
import org.lattice.platform.Store;

/**
 * Judges by the accounts as they will be once this leader's rounds are applied. The node that a
 * command came through may be behind, and a sibling may apply a round before its leader does.
 */
final class AccountCheck {
  private static final int MOST_VERDICTS = 16_384;

  private final Store store;
  private final Rounds rounds;
  private final AccountRows accounts;
  private final Map<ByteString, Row> unapplied = new HashMap<>();
  private final Map<ByteString, Optional<TokenRow>> verdicts = new LruMap<>(MOST_VERDICTS);

  AccountCheck(Store store, Rounds rounds) {
    this.store = store;
    this.rounds = rounds;
    this.accounts = new AccountRows(store, this::latest);
  }

  /** Whether the token with this key is valid. */
  boolean admits(ByteString token) {
    return valid(token).isPresent();
  }

  /** Whether it also may write in the conversation. */
  boolean letsWrite(ByteString token, String conversation) {
    return valid(token)
        .filter(new TokenUse(TokenUse.Kind.WRITE, conversation)::isOpenTo)
        .isPresent();
  }

  private Optional<TokenRow> valid(ByteString token) {
    return verdicts.computeIfAbsent(token, _ -> Optional.ofNullable(accounts.validAt(token, 0)));
  }

  /** Logs a command's rows, or only its ticket if a row is no longer as its sender expects. */
  void write(Command command) {
    write(command, rounds::add);
  }

  /** {@code log} runs the task once the command is applied, or never will be. */
  void write(Command command, BiConsumer<Command, Runnable> log) {
    if (!command.getExpectedList().stream().allMatch(this::isAsExpected)) {
      rounds.add(
          Stored.write(List.of()).toBuilder()
              .setTicket(command.getTicket())
              .setOutdated(true)
              .build());
      return;
    }
    Set<ByteString> guarded = command.getExpectedList().stream().map(Row::getKey).collect(toSet());
    List<Row> rows =
        command.getRows().getRowsList().stream()
            .filter(row -> AccountRows.owns(row) || guarded.contains(row.getKey()))
            .toList();
    for (Row row : rows) {
      unapplied.put(row.getKey(), row);
      verdicts.remove(row.getKey());
    }
    if (!AccountRows.threatenedBy(command).isEmpty()) {
      verdicts.clear();
    }
    log.accept(command.toBuilder().clearExpected().build(), () -> rows.forEach(this::applied));
  }

  @SuppressWarnings("ReferenceEquality") // A later write may be equal to this one.
  private void applied(Row row) {
    if (unapplied.get(row.getKey()) == row) {
      unapplied.remove(row.getKey());
    }
  }

  private boolean isAsExpected(Row expected) {
    return Arrays.equals(latest(expected.getKey().toByteArray()), value(expected));
  }

  private byte @Nullable [] latest(byte[] key) {
    Row row = unapplied.get(Stored.wrap(key));
    return row == null ? store.get(key) : value(row);
  }

  private static byte @Nullable [] value(Row row) {
    return row.hasValue() ? row.getValue().toByteArray() : null;
  }
}
