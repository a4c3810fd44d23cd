package org.lattice.node.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.admin.BlockList;
import org.lattice.node.http.Response;

/** The calls about whose invitations an account declines. */
final class BlockCalls {
  private record Blocked(List<String> blocked) {}

  private BlockCalls() {}

  static CompletableFuture<Response> list(Call call) {
    return of(call).targets().thenApply(targets -> Bodies.json(new Blocked(targets)));
  }

  static CompletableFuture<Response> add(Call call) {
    return of(call)
        .add(call.request().parameter("id"), call.server().loop().wallMillis())
        .thenApply(_ -> Response.empty(204));
  }

  static CompletableFuture<Response> remove(Call call) {
    return of(call).remove(call.request().parameter("id")).thenApply(_ -> Response.empty(204));
  }

  private static BlockList of(Call call) {
    return new BlockList(call.domain().forCaller(call.request()::requireAwaited), call.address());
  }
}
