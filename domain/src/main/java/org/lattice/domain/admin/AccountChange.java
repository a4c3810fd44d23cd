package org.lattice.domain.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Invitations;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Tokens;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.service.Services;
import org.lattice.domain.standing.Sweeps;

/**
 * Writes that take effect only if what was read for them is still so. Otherwise the later of two
 * changes to an account could undo the other, and bring back tokens that it ended.
 */
final class AccountChange {
  private final Command.Builder command = Stored.write(List.of()).toBuilder();
  private final Set<String> missing = new HashSet<>();
  private final Set<String> disabledOrEnabled = new LinkedHashSet<>();
  private boolean endsTokens;
  private long readMillis;

  byte @Nullable [] read(Services services, byte[] key) {
    byte[] value = services.ledger().store().get(key);
    command.addExpected(value == null ? Stored.delete(key) : Stored.put(key, Stored.wrap(value)));
    return value;
  }

  boolean hasEnded(Services services, String token) {
    return Tokens.hasEnded(key -> read(services, key), Tokens.key(token).toByteArray());
  }

  /** An account that does not exist has an empty row. */
  AccountRow readAccount(Services services, String name) {
    readMillis = services.loop().wallMillis();
    byte[] row = read(services, Keys.ACCOUNT.of(name));
    if (row == null) {
      missing.add(name);
      return AccountRow.getDefaultInstance();
    }
    return Stored.parse(AccountRow.parser(), row);
  }

  void write(String name, AccountRow old, AccountRow row) {
    boolean changed =
        row.getGeneration() != old.getGeneration()
            || row.getDisabled() != old.getDisabled()
            || !row.getPasswordHash().equals(old.getPasswordHash());
    long millis = changed ? Math.max(readMillis, old.getChangedMs() + 1) : old.getChangedMs();
    writeAsDated(name, old, row.toBuilder().setChangedMs(millis).build());
  }

  void writeAsDated(String name, AccountRow old, AccountRow row) {
    endsTokens |= row.getGeneration() != old.getGeneration();
    write(Stored.put(Keys.ACCOUNT.of(name), row.toByteString()));
    if (missing.contains(name)) {
      write(Invitations.created(name));
    } else if (row.getDisabled() != old.getDisabled()) {
      disabledOrEnabled.add(name);
    }
  }

  void write(Row row) {
    command.getRowsBuilder().addRows(row);
  }

  boolean isEmpty() {
    return command.getRows().getRowsCount() == 0;
  }

  void endsTokens() {
    endsTokens = true;
  }

  /** Says whether the writes took effect. By then no node takes a delta over an ended token. */
  CompletableFuture<Boolean> commit(Services services) {
    for (String name : disabledOrEnabled) {
      write(Sweeps.of(name + "@" + services.ledger().domain(), services.ledger().appliedIndex()));
    }
    return services
        .leadership()
        .attempt(command.build())
        .thenCompose(
            done ->
                done && endsTokens
                    ? services.outlastEarlierLeaders().thenApply(_ -> true)
                    : completedFuture(done));
  }
}
