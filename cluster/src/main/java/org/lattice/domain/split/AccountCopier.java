package org.lattice.domain.split;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.AccountFeed;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.ShardProto.AccountChanges;
import org.lattice.domain.proto.ShardProto.AccountsAfter;
import org.lattice.domain.proto.ShardProto.AccountsThrough;
import org.lattice.domain.shard.ShardMap;

/**
 * Another shard's side of the {@link AccountFeed}. Its leader logs each change once: a creation
 * that was copied twice would date the account anew, and bar it from all of its conversations here.
 */
final class AccountCopier implements SharedAccounts, Ledger.Listener {
  private final ShardParts parts;
  private final Ledger ledger;
  private final List<Waiting> waiting = new ArrayList<>();
  private boolean leading;

  /** The question that is open. */
  private @Nullable AccountsAfter asked;

  private record Waiting(long index, CompletableFuture<Void> reached) {}

  AccountCopier(ShardParts parts) {
    this.parts = parts;
    this.ledger = parts.ledger();
    parts.shards().calls().serve(COPIED, this::report);
    ledger.listen(this);
  }

  @Override
  public void setLeading(boolean now) {
    leading = now;
    follow();
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    var root = parts.shards().anyCopyOf(ShardMap.ROOT);
    return parts
        .calls()
        .follow(
            parts
                .shards()
                .calls()
                .call(root, CHANGED, Nothing.getDefaultInstance(), PATIENCE_NANOS))
        .thenCompose(
            latest ->
                isInOwnFeed(latest)
                    ? reach(latest.getIndex())
                    : CompletableFuture.failedFuture(
                        new UnavailableException("the root has gone back")));
  }

  @Override
  public CompletableFuture<Void> reachEveryShard(boolean outlast) {
    throw new IllegalStateException("only the root changes accounts");
  }

  @Override
  public void applied(Command command) {
    if (AccountFeed.isChangedBy(command.getRows().getRowsList())) {
      // Later, so that the sessions of ended tokens have gone by then.
      parts.loop().execute(this::advanced);
    }
  }

  private void advanced() {
    long through = through();
    List<Waiting> due = waiting.stream().filter(one -> one.index() <= through).toList();
    due.forEach(one -> one.reached().complete(null));
    follow();
  }

  @SuppressWarnings("ReferenceEquality") // A later question may be equal to this one.
  private void follow() {
    if (!leading) {
      asked = null;
    } else if (asked == null || asked.getIndex() != through()) {
      var question = AccountFeed.question(ledger);
      asked = question;
      parts
          .shards()
          .calls()
          .ask(
              parts.shards().anyCopyOf(ShardMap.ROOT),
              CHANGES,
              question,
              () -> asked == question,
              changes -> log(question.getIndex(), changes));
    }
  }

  /** The question stays open until this is applied, so a lost command is made again. */
  private void log(long after, AccountChanges changes) {
    List<Row> rows = AccountFeed.rows(changes);
    parts
        .leadership()
        .send(Stored.write(rows).toBuilder().addExpected(AccountFeed.throughRow(after)).build());
  }

  private void report(AccountsThrough wanted, Consumer<AccountsThrough> answers) {
    // An empty store has no accounts, and says nothing of what the shard has.
    if (!ledger.keys().isEmpty() && isInOwnFeed(wanted)) {
      var _ =
          reach(wanted.getIndex())
              .thenCompose(
                  _ ->
                      wanted.getOutlast()
                          ? parts.outlastEarlierLeaders().get()
                          : CompletableFuture.completedFuture(null))
              .thenRun(
                  () -> answers.accept(AccountsThrough.newBuilder().setIndex(through()).build()));
    }
  }

  private boolean isInOwnFeed(AccountsThrough index) {
    return index.getFeed() == AccountFeed.name(ledger.store());
  }

  private CompletableFuture<Void> reach(long index) {
    if (through() >= index) {
      return CompletableFuture.completedFuture(null);
    }
    Waiting one = new Waiting(index, parts.calls().start());
    waiting.add(one);
    var timeout = parts.calls().failWithoutLeader(one.reached());
    return one.reached()
        .whenComplete(
            (_, _) -> {
              timeout.cancel();
              waiting.remove(one);
            });
  }

  private long through() {
    return AccountFeed.through(ledger.store());
  }
}
