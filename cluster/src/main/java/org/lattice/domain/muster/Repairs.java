package org.lattice.domain.muster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.MusterProto.Mustered;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.split.ShardParts;
import org.lattice.platform.Loop;
import org.lattice.replication.ReplicatedLog;

/**
 * Logs for a shard that is out of service. It has no {@code Leader} then, so nothing else is
 * logged, signed or sent. One entry is under way at a time, so none is when a leader begins.
 */
final class Repairs implements Ledger.Listener {
  static final long PATIENCE_NANOS = 5 * SECOND;
  private static final Method<Nothing, Nothing> HAS_DATA =
      new Method<>(Kind.HAS_DATA, Nothing.parser(), Nothing.parser());

  private final ShardParts parts;
  private final Ledger ledger;
  private final ReplicatedLog log;

  private long drainedTerm = -1;
  private long ticket;
  private CompletableFuture<Void> applied = completedFuture(null);

  Repairs(ShardParts parts, ReplicatedLog log) {
    this.parts = parts;
    this.ledger = parts.ledger();
    this.log = log;

    parts
        .shards()
        .calls()
        .serve(
            HAS_DATA,
            (nothing, answers) -> {
              if (!ledger.keys().isEmpty()) {
                answers.accept(nothing);
              }
            });
  }

  /** Completes once all that a leader of this term had proposed is applied. */
  CompletableFuture<Term> begin(ReplicatedLog.Status status) {
    Term term = new Term(status);
    return drainedTerm == status.term()
        ? completedFuture(term)
        : term.write(List.of())
            .thenApply(
                _ -> {
                  drainedTerm = status.term();
                  return term;
                });
  }

  @Override
  public void applied(Command command) {
    if (!applied.isDone() && command.getTicket() == ticket) {
      CompletableFuture<Void> done = applied;
      parts.loop().execute(() -> done.complete(null));
    }
  }

  /** It logs nothing in any other term. */
  final class Term {
    private final ReplicatedLog.Status status;

    private Term(ReplicatedLog.Status status) {
      this.status = status;
    }

    CompletableFuture<Void> write(List<Row> rows) {
      return propose(Stored.write(rows).toBuilder());
    }

    CompletableFuture<Void> write(Mustered.Builder row) {
      return write(List.of(Epochs.row(row)));
    }

    CompletableFuture<Void> name(long setup) {
      return write(Epochs.naming(setup, parts.loop(), ledger));
    }

    /** Puts the shard back into service. */
    CompletableFuture<Void> finish(long feed, Row... more) {
      drainedTerm = -1;
      return write(
          Lists.asList(Epochs.row(Mustered.newBuilder().setEpoch(epoch()).setFeed(feed)), more));
    }

    long epoch() {
      return Epochs.setup(ledger.store()) + status.era();
    }

    /**
     * Gives up the highest keys that the map gives to another shard. If that one is lost too, it is
     * split off again, but only onto its own seats, so that there cannot be two of it.
     */
    CompletableFuture<Void> cede(ShardMap map) {
      ShardMap.Shard child = map.holding(ledger.keys().to() - 1);
      boolean sameSeats = child.nodes().equals(map.holding(ledger.keys().from()).nodes());
      Split.Builder split =
          Split.newBuilder()
              .setParent(ledger.shard())
              .setChild(child.number())
              .setKey(child.keys().from())
              .setOrigin(parts.loop().random().nextLong() | 1)
              .setEpoch(epoch())
              .setAgain(true);
      Iterator<Integer> copies = Iterators.cycle(child.addresses());
      return parts
          .shards()
          .calls()
          .call(copies::next, HAS_DATA, Nothing.getDefaultInstance(), PATIENCE_NANOS)
          .handle((_, silence) -> split.setChildless(silence == null || !sameSeats))
          .thenCompose(_ -> propose(Command.newBuilder().setSplit(split)));
    }

    private CompletableFuture<Void> propose(Command.Builder command) {
      Loop loop = parts.loop();
      command.setTicket(loop.random().nextLong() | 1);
      Round round =
          Round.newBuilder()
              .setFormat(Math.max(ledger.format(), Muster.FIRST_FORMAT))
              .addCommands(command)
              .setTimeMs(loop.wallMillis())
              .build();
      if (log.status().term() != status.term() || !log.propose(round.toByteArray())) {
        return failedFuture(new UnavailableException("this node no longer leads"));
      }
      ticket = command.getTicket();
      applied = new CompletableFuture<>();
      return applied;
    }
  }
}
