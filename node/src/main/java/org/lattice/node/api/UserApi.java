package org.lattice.node.api;

import com.google.common.collect.Sets;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.lattice.domain.Domain;
import org.lattice.domain.program.DeniedException;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.http.Worker;
import org.lattice.node.session.SignIn;
import org.lattice.platform.Loop;

/** The routes that take an account's token. */
public final class UserApi {
  static final URL DESCRIPTION = Resources.getResource(UserApi.class, "openapi.yaml");

  private static final String CONVERSATION = "/v1/conversations/{host}/{name}";
  private static final int MOST_WAITING_TO_RENDER = 64;

  private static final Set<String> QUERY_NAMES =
      Set.of("after", "format", "limit", "parent", "q", "version", "wait");

  /** Runs once the token has been checked. */
  interface Handler {
    CompletableFuture<Response> handle(Call call);
  }

  record Route(String method, String path, Handler handler) {}

  private UserApi() {}

  public static void addTo(Router router, Loop loop, Domain domain, SignIn signIn) {
    Call.Server server =
        new Call.Server(loop, domain, signIn, new Worker(loop, "render", MOST_WAITING_TO_RENDER));
    router.add("GET", "/v1/openapi.yaml", _ -> description().now());
    for (Route route : routes()) {
      router.add(route.method(), route.path(), request -> serve(server, route, request));
    }
  }

  static List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/conversations", InboxCalls::list),
        new Route("POST", "/v1/conversations", WriteCalls::create),
        new Route("GET", CONVERSATION, ReadCalls::conversation),
        new Route("PATCH", CONVERSATION, WriteCalls::setAttributes),
        new Route("POST", CONVERSATION + "/messages", WriteCalls::post),
        new Route("GET", CONVERSATION + "/messages/{id}", ReadCalls::message),
        new Route("PATCH", CONVERSATION + "/messages/{id}", WriteCalls::edit),
        new Route("DELETE", CONVERSATION + "/messages/{id}", WriteCalls::delete),
        new Route("PUT", CONVERSATION + "/participants/{address}", WriteCalls::setParticipant),
        new Route("DELETE", CONVERSATION + "/participants/{address}", WriteCalls::remove),
        new Route("GET", CONVERSATION + "/changes", ReadCalls::changes),
        new Route("GET", CONVERSATION + "/events", EventStream::ofConversation),
        new Route("GET", CONVERSATION + "/export", ReadCalls::export),
        new Route("PUT", CONVERSATION + "/read", InboxCalls::markRead),
        new Route("GET", "/v1/events", EventStream::ofInbox),
        new Route("GET", "/v1/refused", InboxCalls::refused),
        new Route("DELETE", "/v1/refused/{id}", InboxCalls::discard),
        new Route("GET", "/v1/tokens", TokenCalls::list),
        new Route("POST", "/v1/tokens", TokenCalls::issue),
        new Route("DELETE", "/v1/tokens/{id}", TokenCalls::revoke));
  }

  private static CompletableFuture<Response> serve(
      Call.Server server, Route route, Request request) {
    // A misspelt "version" would otherwise be answered with the newest one.
    Set<String> unknown = Sets.difference(request.queryNames(), QUERY_NAMES);
    if (!unknown.isEmpty()) {
      throw HttpException.badRequest(
          "There is no query parameter " + unknown.iterator().next() + ".");
    }
    return server
        .signIn()
        .authenticate(request)
        .thenCompose(account -> route.handler().handle(new Call(server, request, account)))
        .exceptionally(
            failure -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              throw cause instanceof DeniedException denied
                  ? new HttpException(
                      Bodies.status(denied.code()), denied.code(), denied.getMessage())
                  : new CompletionException(cause);
            });
  }

  private static Response description() {
    try {
      return Response.bytes("application/yaml", Resources.toByteArray(DESCRIPTION));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
