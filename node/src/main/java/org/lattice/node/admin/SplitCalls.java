package org.lattice.node.admin;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.placing.Obstacles;
import org.lattice.domain.placing.ShardAdvice;
import org.lattice.domain.shard.ShardMap;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;

/** The calls that list and split shards. */
final class SplitCalls {

  private final Machinery node;

  SplitCalls(Machinery node) {
    this.node = node;
  }

  CompletableFuture<Response> map() {
    return Response.json(ShardKeys.of(node.shards().map())).now();
  }

  CompletableFuture<Response> halve(Request request) {
    Integer shard = Ints.tryParse(request.parameter("shard"));
    if (shard == null || node.shards().map().shard(shard) == null) {
      throw HttpException.notFound("There is no such shard.");
    }
    int parts = (int) request.number("parts", 2, ShardAdvice.MOST_SHARDS, 2);
    long expected = request.number("shards", 1, ShardAdvice.MOST_SHARDS, 0);
    long safe = expected > 0 ? expected : node.shards().map().shards().size();
    return node.domain()
        .operator()
        .splitOff(
            shard,
            parts,
            () -> {
              ShardMap map = node.shards().map();
              checkState(
                  expected == 0 || expected == map.shards().size(), "the shards have changed");
              // Tests split beside dead nodes.
              if (expected > 0 || !node.config().faultInjection()) {
                Obstacles.checkSplit(map, node.shards().roll(), requireNonNull(map.shard(shard)));
              }
            })
        .exceptionally(
            failure -> {
              throw Throwables.getRootCause(failure) instanceof UnavailableException
                  ? HttpException.unavailable(
                      "The split may still begin. Repeat this with ?shards="
                          + safe
                          + ", or it may happen twice.")
                  : new CompletionException(Throwables.getRootCause(failure));
            })
        .exceptionally(refusing("That shard cannot be split"))
        .thenApply(
            begun -> {
              if (!begun) {
                throw HttpException.conflict("The shards changed meanwhile.");
              }
              return ControlCalls.done("began to split shard " + shard);
            });
  }

  /** Answers 409 if the map cannot be changed so. */
  static <T> Function<Throwable, T> refusing(String what) {
    return failure -> {
      Throwable cause = Throwables.getRootCause(failure);
      throw cause instanceof IllegalArgumentException || cause instanceof IllegalStateException
          ? HttpException.conflict(what + ": " + cause.getMessage() + ".")
          : new CompletionException(cause);
    };
  }
}
