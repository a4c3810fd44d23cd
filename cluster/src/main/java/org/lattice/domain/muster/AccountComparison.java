package org.lattice.domain.muster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Resources;
import org.lattice.domain.account.Spares;
import org.lattice.domain.call.Method;
import org.lattice.domain.ledger.AccountFeed;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.MusterProto.AccountPage;
import org.lattice.domain.proto.MusterProto.AccountsFrom;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.split.ShardParts;
import org.lattice.platform.Store;

/**
 * Makes one shard's accounts those of another, page by page. Only differences are logged, so an
 * account that both have keeps its date here.
 */
final class AccountComparison {
  private static final Method<AccountsFrom, AccountPage> ROWS =
      new Method<>(Kind.ACCOUNT_ROWS, AccountsFrom.parser(), AccountPage.parser());
  private static final int PAGE_BYTES = 128 << 10;
  private static final byte CREATED = Keys.CREATED.of()[0];
  private static final byte ACCOUNT = Keys.ACCOUNT.of()[0];

  private final ShardParts parts;
  private final Ledger ledger;
  private final Repairs.Term term;
  private final List<Integer> source;
  private final AccountsFrom least;
  private final Iterator<Keys> tables = AccountFeed.tables().iterator();
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  /** {@code source} has the addresses of the other shard's copies. */
  AccountComparison(
      ShardParts parts, Repairs.Term term, List<Integer> source, long feed, long through) {
    this.parts = parts;
    this.ledger = parts.ledger();
    this.term = term;
    this.source = new ArrayList<>(source);
    this.least = AccountsFrom.newBuilder().setFeed(feed).setThrough(through).build();
  }

  static void serve(ShardParts parts) {
    Store store = parts.ledger().store();
    parts
        .shards()
        .calls()
        .serve(
            ROWS,
            (question, answers) -> {
              if (AccountFeed.name(store) == question.getFeed()
                  && AccountFeed.through(store) >= question.getThrough()) {
                byte[] from = question.getKey().toByteArray();
                answers.accept(page(store, from, Keys.end(new byte[] {from[0]})));
              }
            });
  }

  CompletableFuture<Void> run() {
    if (tables.hasNext()) {
      compareFrom(Stored.wrap(tables.next().of()));
    } else {
      done.complete(null);
    }
    return done;
  }

  private void compareFrom(ByteString from) {
    var _ =
        parts
            .shards()
            .calls()
            .call(inTurn(), ROWS, least.toBuilder().setKey(from).build(), Repairs.PATIENCE_NANOS)
            .thenCompose(theirs -> compare(from, theirs))
            .whenComplete(
                (end, failure) -> {
                  if (failure != null) {
                    done.completeExceptionally(failure);
                  } else if (end.byteAt(0) == from.byteAt(0)) {
                    compareFrom(end);
                  } else {
                    var _ = run();
                  }
                });
  }

  /** It begins with the copy that was asked last. */
  private IntSupplier inTurn() {
    Collections.rotate(source, -1);
    return () -> {
      Collections.rotate(source, 1);
      return source.getFirst();
    };
  }

  /** Completes with the key from which to go on. */
  private CompletableFuture<ByteString> compare(ByteString from, AccountPage theirs) {
    AccountPage ours = page(ledger.store(), from.toByteArray(), theirs.getEnd().toByteArray());
    Map<ByteString, Row> unmatched =
        new LinkedHashMap<>(Maps.uniqueIndex(ours.getRowsList(), Row::getKey));
    List<Row> changes = new ArrayList<>();
    AccountChange derived = new AccountChange(ledger.store(), 0);
    for (Row row : theirs.getRowsList()) {
      if (ByteString.unsignedLexicographicalComparator().compare(row.getKey(), ours.getEnd())
          >= 0) {
        break;
      }
      Row own = unmatched.remove(row.getKey());
      if (own == null || (!own.equals(row) && from.byteAt(0) != CREATED)) {
        changes.add(row);
        index(row.getKey(), own, row, derived);
      }
    }
    unmatched.forEach((key, own) -> index(key, own, null, derived));
    unmatched.keySet().forEach(key -> changes.add(Stored.delete(key.toByteArray())));
    if (from.byteAt(0) == ACCOUNT) {
      changes.addAll(changes.stream().map(this::sweep).toList());
    }
    changes.addAll(derived.command().getRows().getRowsList());
    return changes.isEmpty()
        ? completedFuture(ours.getEnd())
        : term.write(changes).thenApply(_ -> ours.getEnd());
  }

  /**
   * No other shard has the rows by which the root finds links, names and locks. Spares come before
   * accounts, so a user gets a bare record only if they have none.
   */
  private void index(ByteString key, @Nullable Row old, @Nullable Row now, AccountChange change) {
    if (ledger.shard() != ShardMap.ROOT) {
      return;
    }
    if (now != null && Spares.is(now)) {
      change.write(Spares.writeOf(now));
    } else if (key.byteAt(0) == ACCOUNT) {
      String name = Keys.name(key.toByteArray(), 1);
      AccountRow account = account(now);
      change.index(name, account(old), account);
      if (account != null) {
        Resources.keepUser(change, name, account);
      }
    }
  }

  private static @Nullable AccountRow account(@Nullable Row row) {
    return row == null ? null : Stored.parse(AccountRow.parser(), row.getValue().toByteArray());
  }

  private Row sweep(Row account) {
    String name = Keys.name(account.getKey().toByteArray(), 1);
    return AccountRows.sweep(name + "@" + ledger.domain(), ledger.appliedIndex());
  }

  private static AccountPage page(Store store, byte[] from, byte[] to) {
    AccountPage.Builder page = AccountPage.newBuilder().setEnd(Stored.wrap(to));
    long[] bytes = {0};
    store.scan(
        from,
        to,
        (key, value) -> {
          if (bytes[0] >= PAGE_BYTES) {
            page.setEnd(Stored.wrap(key));
            return false;
          }
          page.addRows(Stored.put(key, Stored.wrap(value)));
          bytes[0] += (long) key.length + value.length;
          return true;
        });
    return page.build();
  }
}
