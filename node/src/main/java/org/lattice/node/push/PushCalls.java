package org.lattice.node.push;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.Domain;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.admin.AccountLog;
import org.lattice.domain.proto.AttentionProto.Subscription;
import org.lattice.domain.push.Subscriptions;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.session.Bearers;

/** A browser's subscription, which belongs to the token that makes the call. At the root. */
public record PushCalls(Domain domain, Bearers bearers, PushServices services) {
  private static final String PATH = "/v1/push";
  private static final BaseEncoding BASE64 = BaseEncoding.base64Url().omitPadding();
  private static final int MOST_ENDPOINT_LENGTH = 2048;
  private static final int PUBLIC_KEY_BYTES = 65;
  private static final int AUTH_BYTES = 16;

  private record Offer(@Nullable String key) {}

  private record Wanted(String endpoint, BrowserKeys keys) {}

  private record BrowserKeys(String p256dh, String auth) {}

  public void addTo(Router router) {
    add(router, "GET", _ -> offer());
    add(router, "PUT", request -> set(request, subscription(request.json(Wanted.class))));
    add(router, "DELETE", request -> set(request, null));
  }

  private void add(Router router, String method, Router.Handler handler) {
    router.add(
        method,
        PATH,
        request -> {
          request.allowQuery(List.of());
          return bearers.authenticate(request).thenCompose(_ -> handler.handle(request));
        });
  }

  private CompletableFuture<Response> offer() {
    if (services.origins().isEmpty()) {
      return Response.json(new Offer(null)).now();
    }
    return AccountLog.change(domain, change -> Subscriptions.key(change, PushRequests::newKey))
        .thenApply(key -> BASE64.encode(PushRequests.keys(key).getApplicationServerKey()))
        .thenApply(key -> Response.json(new Offer(key)));
  }

  private CompletableFuture<Response> set(Request request, @Nullable Subscription subscription) {
    return AccountLog.change(
        domain.forCaller(request::requireAwaited),
        change -> {
          Subscriptions.set(change, Tokens.key(request.bearer()), subscription);
          return Response.empty(204);
        });
  }

  private Subscription subscription(Wanted wanted) {
    if (!isAllowed(wanted.endpoint())) {
      throw HttpException.badRequest(
          "The endpoint is at no push service that this server's operator allows.");
    }
    return Subscription.newBuilder()
        .setEndpoint(wanted.endpoint())
        .setPublicKey(decode("p256dh", wanted.keys().p256dh(), PUBLIC_KEY_BYTES))
        .setAuth(decode("auth", wanted.keys().auth(), AUTH_BYTES))
        .build();
  }

  private boolean isAllowed(String endpoint) {
    try {
      return endpoint.length() <= MOST_ENDPOINT_LENGTH
          && services.allowing(new URI(endpoint)).isPresent();
    } catch (URISyntaxException e) {
      return false;
    }
  }

  private static ByteString decode(String name, String text, int bytes) {
    if (!BASE64.canDecode(text) || BASE64.decode(text).length != bytes) {
      throw HttpException.badRequest(name + " must be " + bytes + " bytes in base64url.");
    }
    return ByteString.copyFrom(BASE64.decode(text));
  }
}
