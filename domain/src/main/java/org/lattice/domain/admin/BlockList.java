package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Blocks;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.text.Spellings;

/** The addresses and domains whose invitations one account declines. */
public record BlockList(DomainAccess domain, String address) {
  private static final int MOST = 1000;

  public CompletableFuture<List<String>> targets() {
    return domain.read(
        services -> Stored.names(services.ledger().store(), Keys.BLOCKED.of(address)));
  }

  public CompletableFuture<Boolean> add(String typed, long nowMillis) {
    String target = target(typed);
    checkArgument(!target.equals(address), "You cannot block yourself.");
    return targets()
        .thenCompose(
            all -> {
              checkArgument(
                  all.size() < MOST || all.contains(target),
                  "You can block at most %s. Try a whole domain.",
                  MOST);
              return write(dated(Blocks.row(address, target, nowMillis), nowMillis));
            });
  }

  public CompletableFuture<Boolean> remove(String typed) {
    return write(Stored.delete(Keys.BLOCKED.of(address, target(typed))));
  }

  /** One that is newer than a restore has stood since it was made, whatever clock dated that. */
  private Row dated(Row row, long nowMillis) {
    long index = ledger().appliedIndex();
    return Restores.lieBetween(0, index)
        ? Stored.put(
            row.getKey().toByteArray(),
            Stored.wrap(Blocks.withStoodSince(row.getValue().toByteArray(), nowMillis, index)))
        : row;
  }

  /** A restore may have left it lifted, unknown, or dated by a clock that was fast. */
  private boolean saysMore(Row row, byte[] old) {
    long index = ledger().appliedIndex();
    return Blocks.stoodSince(row.getValue().toByteArray(), index).orElse(Long.MAX_VALUE)
        < Blocks.stoodSince(old, index).orElse(Long.MAX_VALUE);
  }

  private Ledger ledger() {
    return requireNonNull(domain.services()).ledger();
  }

  /** Completes once every shard has it. */
  private CompletableFuture<Boolean> write(Row row) {
    return AccountLog.change(
        domain,
        change -> {
          byte[] old = change.read(row.getKey().toByteArray());
          if (old == null ? row.hasValue() : !row.hasValue() || saysMore(row, old)) {
            change.write(row);
          }
          change.awaitEarlierLeaders();
          return true;
        });
  }

  private static String target(String typed) {
    String text = typed.strip().replaceFirst("^@", "");
    String target = text.contains("@") ? Spellings.address(text) : Spellings.domain(text);
    checkArgument(
        Names.isAddress(target) || Names.isDomain(target),
        "Give an address or a domain, such as name@example.org or example.org.");
    return target;
  }
}
