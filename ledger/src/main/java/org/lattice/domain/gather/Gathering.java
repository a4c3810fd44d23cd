package org.lattice.domain.gather;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.MessageLite;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.NodeCalls;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.GatherProto.Asked;
import org.lattice.domain.proto.GatherProto.Told;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardCalls;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * Asks other shards for their parts of an answer, which may take them seconds. A shard answers only
 * if it has exactly the keys that the asker's map gives it. So the parts of all the shards of one
 * map cover every conversation once, or the call fails. See journal/calls-across-shards.md.
 */
public final class Gathering {
  private static final long LONGEST_SILENCE_NANOS = 10 * SECOND;

  /** Well before the asker tries another copy. */
  private static final long ACKNOWLEDGE_NANOS = SECOND / 10;

  private final Loop loop;
  private final Ledger ledger;
  private final PendingCalls pending;
  private final ShardCalls shards;
  private final Neighbours neighbours;
  private final Set<Long> underWay = new HashSet<>();

  /** By question, how to say that this copy is at work. Most are answered before that is due. */
  private final Map<Long, Runnable> unacknowledged = new LinkedHashMap<>();

  private final Alarm acknowledge;

  public Gathering(
      Loop loop, Ledger ledger, PendingCalls pending, ShardCalls shards, Neighbours neighbours) {
    this.loop = loop;
    this.ledger = ledger;
    this.pending = pending;
    this.shards = shards;
    this.neighbours = neighbours;
    this.acknowledge = new Alarm(loop, this::acknowledge);
  }

  /** Whether this shard has every conversation, so that there is nobody to ask. */
  public boolean isAlone() {
    return ledger.keys().equals(KeyRange.ALL);
  }

  /** Take it once for all the questions of one answer. */
  public List<ShardMap.Shard> shards() {
    return neighbours.map().shards();
  }

  /** While it is not {@code able}, this copy says nothing, and another is asked. */
  public <Q extends MessageLite, A extends MessageLite> void serve(
      Method<Q, A> method, BooleanSupplier able, Function<Q, CompletableFuture<A>> server) {
    shards
        .calls()
        .serve(
            wrapped(method),
            (asked, answers) -> {
              if (able.getAsBoolean()) {
                Q question = Stored.parse(method.question(), asked.getQuestion().toByteArray());
                answer(asked, () -> server.apply(question), answers);
              }
            });
  }

  /** The answers are in the order of the shards. */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<List<A>> askEach(
      List<ShardMap.Shard> whom, Method<Q, A> method, Function<ShardMap.Shard, Q> question) {
    List<CompletableFuture<A>> parts =
        whom.stream().map(shard -> ask(shard, method, question.apply(shard))).toList();
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
  }

  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> ask(
      ShardMap.Shard shard, Method<Q, A> method, Q question) {
    Asked.Builder asked = Asked.newBuilder().setExpected(shard.keys().heldBy(shard.number()));
    return send(shard.number(), method, asked.setQuestion(question.toByteString()));
  }

  /** About one conversation. A shard that has given it away fails the call. */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> askHolder(
      String conversation, Method<Q, A> method, Q question) {
    int shard = neighbours.map().holding(ShardKey.of(conversation, ledger.domain())).number();
    return send(shard, method, Asked.newBuilder().setQuestion(question.toByteString()));
  }

  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> askRoot(
      Method<Q, A> method, Q question) {
    return send(ShardMap.ROOT, method, Asked.newBuilder().setQuestion(question.toByteString()));
  }

  private <A extends MessageLite> CompletableFuture<A> send(
      int shard, Method<?, A> method, Asked.Builder asked) {
    Question question = new Question(shard);
    shards
        .calls()
        .ask(
            question::whom,
            wrapped(method),
            asked.setId(loop.random().nextLong()).build(),
            () -> !question.result.isDone(),
            question::heard);
    return question.result.thenApply(
        told -> Stored.parse(method.answer(), told.getAnswer().toByteArray()));
  }

  private <A extends MessageLite> void answer(
      Asked asked, Supplier<CompletableFuture<A>> work, Consumer<Told> answers) {
    Told.Builder told = Told.newBuilder().setAddress(neighbours.address());
    if (!underWay.add(asked.getId())) {
      answers.accept(told.build());
      return;
    }
    unacknowledged.put(asked.getId(), () -> answers.accept(told.build()));
    acknowledge.within(ACKNOWLEDGE_NANOS);
    var _ =
        completedFuture(asked)
            .thenCompose(
                _ -> {
                  if (asked.hasExpected()
                      && !KeyRange.of(asked.getExpected()).equals(ledger.keys())) {
                    throw new UnavailableException("a shard is being split");
                  }
                  return work.get();
                })
            .whenComplete(
                (answer, failure) -> {
                  underWay.remove(asked.getId());
                  unacknowledged.remove(asked.getId());
                  answers.accept(
                      (failure == null
                              ? told.setAnswer(answer.toByteString())
                              : failed(told, failure))
                          .build());
                });
  }

  private void acknowledge() {
    List<Runnable> due = List.copyOf(unacknowledged.values());
    unacknowledged.clear();
    due.forEach(Runnable::run);
  }

  private static Told.Builder failed(Told.Builder told, Throwable failure) {
    return switch (failure instanceof CompletionException ? failure.getCause() : failure) {
      case UnavailableException e -> told.setUnavailable(String.valueOf(e.getMessage()));
      case IllegalArgumentException e -> told.setBadRequest(String.valueOf(e.getMessage()));
      case null, default -> told.setFault(failure.toString());
    };
  }

  private static Method<Asked, Told> wrapped(Method<?, ?> method) {
    return new Method<>(method.kind(), Asked.parser(), Told.parser());
  }

  /** It stays with a copy for as long as that says that it is at work. */
  private final class Question {
    private final CompletableFuture<Told> result = pending.start();
    private final int shard;
    private final IntSupplier nextCopy;
    private final Alarm silence;
    private int working = NodeCalls.NOBODY;
    private long heardNanos = loop.nanos();
    private boolean asked;

    Question(int shard) {
      this.shard = shard;
      this.nextCopy = shards.anyCopyOf(shard);
      this.silence = new Alarm(loop, () -> fail("shard " + shard + " does not answer"));
      var _ = result.whenComplete((_, _) -> silence.cancel());
    }

    /** Most questions are answered at the first try, and so need no alarm. */
    int whom() {
      if (asked) {
        silence.after(Math.max(0, heardNanos + LONGEST_SILENCE_NANOS - loop.nanos()));
      }
      asked = true;
      int copy = working == NodeCalls.NOBODY ? nextCopy.getAsInt() : working;
      working = NodeCalls.NOBODY;
      return copy;
    }

    void heard(Told told) {
      switch (told.getOutcomeCase()) {
        case OUTCOME_NOT_SET -> {
          working = told.getAddress();
          heardNanos = loop.nanos();
          silence.clear();
        }
        case ANSWER -> result.complete(told);
        case UNAVAILABLE -> fail(told.getUnavailable());
        case BAD_REQUEST ->
            result.completeExceptionally(new IllegalArgumentException(told.getBadRequest()));
        case FAULT ->
            result.completeExceptionally(
                new IllegalStateException("at shard " + shard + ": " + told.getFault()));
      }
    }

    private void fail(String reason) {
      result.completeExceptionally(new UnavailableException(reason));
    }
  }
}
