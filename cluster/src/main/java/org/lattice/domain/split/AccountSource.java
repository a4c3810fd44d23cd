package org.lattice.domain.split;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.AccountFeed;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.ShardProto.AccountChanges;
import org.lattice.domain.proto.ShardProto.AccountsAfter;
import org.lattice.domain.proto.ShardProto.AccountsThrough;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;

/** The root's side of the {@link AccountFeed}. What any of its copies has applied is committed. */
final class AccountSource implements SharedAccounts, Ledger.Listener {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int ROWS_PER_TRIM = 2048;
  private static final long TRIM_NANOS = 60 * SECOND;
  private static final long SPLIT_WAIT_NANOS = 100 * MILLI;

  private final ShardParts parts;
  private final Ledger ledger;
  private final MapLog maps;
  private final Alarm trimming;

  /** By shard, its latest question. */
  private final Map<Integer, Waiting> waiting = new LinkedHashMap<>();

  private record Waiting(long feed, long after, Consumer<AccountChanges> answers) {}

  AccountSource(ShardParts parts, MapLog maps) {
    this.parts = parts;
    this.ledger = parts.ledger();
    this.maps = maps;
    this.trimming = new Alarm(parts.loop(), this::trim);
    parts.shards().calls().serve(CHANGES, this::asked);
    parts
        .shards()
        .calls()
        .serve(
            CHANGED,
            (_, answers) -> {
              var _ = parts.calls().read(() -> through().build()).thenAccept(answers);
            });
    ledger.listen(this);
  }

  @Override
  public void setLeading(boolean leading) {
    if (leading && maps.map().shards().size() > 1) {
      trimming.within(TRIM_NANOS);
    } else {
      trimming.clear();
    }
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> reachEveryShard(boolean outlast) {
    AccountsThrough wanted = through().setOutlast(outlast).build();
    return wanted.getIndex() == 0
        ? completedFuture(null)
        : leastCopied(wanted, parts.loop().nanos() + PATIENCE_NANOS).thenAccept(_ -> {});
  }

  @Override
  public void applied(Command command) {
    if (AccountFeed.isChangedBy(command.getRows().getRowsList())) {
      waiting.values().removeIf(this::answer);
      setLeading(parts.leadership().leader() != null);
    }
  }

  private AccountsThrough.Builder through() {
    return AccountsThrough.newBuilder()
        .setIndex(AccountFeed.through(ledger.store()))
        .setFeed(AccountFeed.name(ledger.store()));
  }

  private void asked(AccountsAfter question, Consumer<AccountChanges> answers) {
    Waiting one = new Waiting(question.getFeed(), question.getIndex(), answers);
    if (!answer(one)) {
      waiting.put(question.getShard(), one);
    }
  }

  /** A page has whole log entries. Returns whether there was one. */
  private boolean answer(Waiting one) {
    if (one.feed() != AccountFeed.name(ledger.store())) {
      return false;
    }
    AccountChanges.Builder page = AccountChanges.newBuilder();
    long[] bytes = {0};
    ledger
        .store()
        .scan(
            Keys.ACCOUNT_CHANGE.of(one.after() + 1),
            Keys.end(Keys.ACCOUNT_CHANGE.of()),
            (key, rows) -> {
              long index = Keys.number(key, 1);
              boolean fits = bytes[0] < PAGE_BYTES || index == page.getThrough();
              if (fits && index <= ledger.appliedIndex()) {
                page.setThrough(index).addRows(Stored.wrap(rows));
                bytes[0] += rows.length;
              }
              return fits;
            });
    if (page.getRowsCount() > 0) {
      one.answers().accept(page.build());
    }
    return page.getRowsCount() > 0;
  }

  /**
   * A child may be behind the parent that it has just left. So the answers count only if no split
   * was under way when they had all come.
   */
  private CompletableFuture<Long> leastCopied(AccountsThrough wanted, long deadlineNanos) {
    ShardMap asked = maps.map();
    long patience = deadlineNanos - parts.loop().nanos();
    if (patience <= 0) {
      return CompletableFuture.failedFuture(new UnavailableException("a shard is splitting"));
    }
    CompletableFuture<Long> least = completedFuture(Long.MAX_VALUE);
    for (ShardMap.Shard shard : asked.shards()) {
      if (shard.number() != ShardMap.ROOT) {
        var copied =
            parts
                .shards()
                .calls()
                .call(parts.shards().anyCopyOf(shard.number()), COPIED, wanted, patience);
        least = least.thenCombine(copied, (index, its) -> Math.min(index, its.getIndex()));
      }
    }
    return parts
        .calls()
        .follow(least)
        .thenCompose(
            index ->
                parts
                    .calls()
                    .read(maps::map)
                    .thenCompose(
                        now ->
                            now.pending() == null && now.shards().equals(asked.shards())
                                ? completedFuture(index)
                                : pause().thenCompose(_ -> leastCopied(wanted, deadlineNanos))));
  }

  private CompletableFuture<Void> pause() {
    CompletableFuture<Void> over = parts.calls().start();
    parts.loop().schedule(SPLIT_WAIT_NANOS, () -> over.complete(null));
    return over;
  }

  private void trim() {
    trimming.after(TRIM_NANOS);
    var _ =
        leastCopied(through().clearIndex().build(), parts.loop().nanos() + PATIENCE_NANOS)
            .thenAccept(this::trim);
  }

  private void trim(long copiedByAll) {
    List<Row> done = new ArrayList<>();
    ledger
        .store()
        .scan(
            Keys.ACCOUNT_CHANGE.of(),
            Keys.end(Keys.ACCOUNT_CHANGE.of()),
            (key, _) ->
                Keys.number(key, 1) <= copiedByAll
                    && done.add(Stored.delete(key))
                    && done.size() < ROWS_PER_TRIM);
    if (!done.isEmpty()) {
      parts.leadership().send(Stored.write(done));
    }
    if (done.size() == ROWS_PER_TRIM) {
      trimming.after(SECOND);
    }
  }
}
