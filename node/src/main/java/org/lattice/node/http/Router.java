package org.lattice.node.http;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import io.netty.handler.codec.http.HttpRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.shard.ShardMap;

/** Finds the handler of a request. The first route that matches wins. */
public final class Router {
  private final List<Route> routes = new ArrayList<>();
  private final List<Route> streamed = new ArrayList<>();
  private final Proxies proxies;
  private final AuditLog audit;
  private @Nullable Forwarding forwarding;

  public Router() {
    this(Proxies.LOOPBACK, new AuditLog("", 0, null));
  }

  public Router(Proxies proxies, AuditLog audit) {
    this.audit = audit;
    this.proxies = proxies;
  }

  /**
   * Runs on the loop, and its future completes there. It may throw, or fail with, an {@link
   * HttpException}, or an IllegalArgumentException (400), which the domain throws before it changes
   * anything. A call that fails as unavailable answers 503. Any other exception answers 500: the
   * replicated state changes only when the log is applied, which is never within a handler.
   */
  public interface Handler {
    CompletableFuture<Response> handle(Request request);
  }

  /**
   * A call that needs the root. In a pattern, {@code {name}} matches one segment and a final {@code
   * *} all the rest.
   */
  public Router add(String method, String pattern, Handler handler) {
    return addAnywhere(method, pattern, atRoot(handler));
  }

  /** A call that any node begins to handle. It may yet throw {@link NoCopyException}. */
  public Router addAnywhere(String method, String pattern, Handler handler) {
    routes.add(new Route(method, segments(pattern), handler));
    return this;
  }

  /** The route that was added last takes its body by {@link Request#pieces}, at any length. */
  public void stream() {
    streamed.add(routes.getLast());
  }

  /** For any thread, once the routes are all there. */
  boolean streams(HttpRequest head) {
    try {
      return streamed.stream()
          .anyMatch(
              route ->
                  route.method().equals(head.method().name())
                      && route.match(segments(Request.targetOf(head).path())) != null);
    } catch (IllegalArgumentException _) {
      return false; // Its answer says that the URL is malformed.
    }
  }

  /** Runs only at a node that has a copy of the root. */
  public Handler atRoot(Handler handler) {
    return request -> {
      if (forwarding != null && !forwarding.hasCopy(ShardMap.ROOT)) {
        throw new NoCopyException(ShardMap.ROOT);
      }
      return handler.handle(request);
    };
  }

  /**
   * Makes the same call at a shard's node with another body, for a handler that merges the answers.
   */
  public <T> CompletableFuture<T> fetch(Request request, int shard, Object body, Class<T> answer) {
    if (forwarding == null) {
      throw new NoCopyException(shard);
    }
    return forwarding.fetch(request, shard, body, answer);
  }

  void setForwarding(Forwarding other) {
    forwarding = other;
  }

  CompletableFuture<Response> answer(Request request) {
    return CompletableFuture.completedFuture(request)
        .thenCompose(this::route)
        .exceptionallyCompose(
            failure ->
                forwarding != null
                        && Throwables.getRootCause(failure) instanceof NoCopyException lack
                    ? forwarding.pass(request, lack)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Response> route(Request request) {
    request.requireRecent();
    request.lookThrough(proxies);
    String method = request.method().equals("HEAD") ? "GET" : request.method();
    List<String> path = segments(request.path());
    List<String> allowed = new ArrayList<>();
    for (Route route : routes) {
      Map<String, String> parameters = route.match(path);
      // A path that has only a health check is still the wildcard's for other methods.
      if (parameters == null || (route.isWildcard() && !List.of("OPTIONS").containsAll(allowed))) {
        continue;
      }
      if (route.method().equals(method)) {
        request.bind(parameters, audit);
        return route.handler().handle(request);
      }
      if (!route.isWildcard()) {
        allowed.add(route.method());
      }
    }
    boolean options = method.equals("OPTIONS");
    if (options && request.path().equals("*")) {
      return Response.empty(204).now();
    }
    if (allowed.isEmpty()) {
      throw HttpException.notFound("There is nothing at this path.");
    }
    String methods = String.join(", ", allowed).replace("GET", "GET, HEAD");
    Response response =
        options
            ? Response.empty(204)
            : new HttpException(405, "method_not_allowed", "This path takes " + methods + ".")
                .toResponse();
    return response.header("Allow", methods).now();
  }

  private static List<String> segments(String path) {
    return Splitter.on('/').splitToList(path);
  }

  private record Route(String method, List<String> pattern, Handler handler) {
    boolean isWildcard() {
      return pattern.getLast().equals("*");
    }

    @Nullable Map<String, String> match(List<String> path) {
      if (isWildcard() ? path.size() < pattern.size() : path.size() != pattern.size()) {
        return null;
      }
      Map<String, String> parameters = new HashMap<>();
      for (int i = 0; i < pattern.size(); i++) {
        String part = pattern.get(i);
        if (part.startsWith("{")) {
          parameters.put(part.substring(1, part.length() - 1), path.get(i));
        } else if (!part.equals("*") && !part.equals(path.get(i))) {
          return null;
        }
      }
      return parameters;
    }
  }
}
