package org.lattice.node.admin;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.lattice.domain.Shards;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;

/** The calls with which a test splits a domain and places its leaders. Operators have none. */
final class SplitCalls {
  private final Machinery node;

  SplitCalls(Machinery node) {
    this.node = node;
  }

  CompletableFuture<Response> map() {
    ControlCalls.requireFaultInjection(node);
    return Response.json(ShardKeys.of(node.shards().map())).now();
  }

  CompletableFuture<Response> halve(Request request) {
    ControlCalls.requireFaultInjection(node);
    Shards.Copy copy = named(request);
    return node.domain()
        .operator()
        .halve(copy.shard())
        .handle(
            (begun, failure) -> {
              if (failure != null) {
                throw refusal(failure);
              }
              if (!begun) {
                throw HttpException.conflict("Another split began meanwhile.");
              }
              return ControlCalls.done("began to split shard " + copy.shard());
            });
  }

  CompletableFuture<Response> stepDown(Request request) {
    ControlCalls.requireFaultInjection(node);
    Shards.Copy copy = named(request);
    copy.loop().execute(copy.log()::stepDown);
    return ControlCalls.done("asked this node to step down in shard " + copy.shard()).now();
  }

  private Shards.Copy named(Request request) {
    Integer number = Ints.tryParse(request.parameter("shard"));
    Shards.Copy copy = number == null ? null : node.shards().copy(number);
    if (copy == null) {
      throw HttpException.notFound("This node has no such shard.");
    }
    return copy;
  }

  private static RuntimeException refusal(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return cause instanceof IllegalArgumentException || cause instanceof IllegalStateException
        ? HttpException.conflict("That shard cannot be split: " + cause.getMessage() + ".")
        : new CompletionException(cause);
  }
}
