package org.lattice.node.api;

import com.google.common.base.Suppliers;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.node.http.Request;

/**
 * All that a shard needs to answer a request, from checking its token on.
 *
 * @param conversation the one that it is about, if that is known
 * @param drawnKey stands in for an Idempotency-Key, and so may name a new conversation
 */
record Errand(
    UserApi.Route route,
    Request request,
    @Nullable String conversation,
    Supplier<String> drawnKey) {
  Errand(UserApi.Route route, Request request) {
    this(
        route,
        request,
        route.subject(request),
        Suppliers.memoize(() -> UUID.randomUUID().toString()));
  }

  Errand about(String id) {
    return new Errand(route, request, id, drawnKey);
  }
}
