package org.lattice.node.api;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.lattice.domain.Domain;
import org.lattice.domain.program.DeniedException;
import org.lattice.domain.schedule.BackgroundWork;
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

  static final String CONVERSATION = "/v1/conversations/{host}/{name}";
  private static final int MOST_WAITING_TO_RENDER = 64;

  private static final int MOST_STREAMS_WAITING = 64;

  /** Of the loop, for rendering large events. */
  private static final double STREAM_SHARE = 0.3;

  /** Runs once the token has been checked. */
  interface Handler {
    CompletableFuture<Response> handle(Call call);
  }

  record Route(String method, String path, Handler handler, List<String> query) {
    Route(String method, String path, Handler handler, String... query) {
      this(method, path, handler, List.of(query));
    }

    boolean reads() {
      return method.equals("GET");
    }
  }

  private UserApi() {}

  public static void addTo(Router router, Loop loop, Domain domain, SignIn signIn) {
    Call.Server server =
        new Call.Server(
            loop,
            domain,
            signIn,
            new Worker(loop, "render", MOST_WAITING_TO_RENDER),
            new Worker(loop, "events", MOST_STREAMS_WAITING),
            new BackgroundWork(loop, STREAM_SHARE),
            new CallQueue(loop, domain.settings().budget()));
    router.add("GET", "/v1/openapi.yaml", _ -> description().now());
    for (Route route : routes()) {
      router.add(route.method(), route.path(), request -> serve(server, route, request));
    }
  }

  static List<Route> routes() {
    return List.of(
        new Route(
            "GET",
            "/v1/conversations",
            InboxCalls::list,
            "q",
            "parent",
            "unread",
            "after",
            "limit"),
        new Route("POST", "/v1/conversations", WriteCalls::create, "wait"),
        new Route("GET", CONVERSATION, CopyStatus.learnedFirst(ReadCalls::conversation), "version"),
        new Route("PATCH", CONVERSATION, WriteCalls::setAttributes, "wait"),
        new Route("POST", CONVERSATION + "/messages", WriteCalls::post, "wait"),
        new Route(
            "GET",
            CONVERSATION + "/messages/{id}",
            CopyStatus.learnedFirst(ReadCalls::message),
            "version"),
        new Route("PATCH", CONVERSATION + "/messages/{id}", WriteCalls::edit, "wait"),
        new Route("DELETE", CONVERSATION + "/messages/{id}", WriteCalls::delete, "version", "wait"),
        new Route(
            "PUT", CONVERSATION + "/participants/{address}", WriteCalls::setParticipant, "wait"),
        new Route("DELETE", CONVERSATION + "/participants/{address}", WriteCalls::remove, "wait"),
        new Route(
            "GET",
            CONVERSATION + "/changes",
            CopyStatus.learnedFirst(ReadCalls::changes),
            "after",
            "limit"),
        new Route("GET", CONVERSATION + "/events", EventStream::ofConversation, "after"),
        new Route(
            "GET",
            CONVERSATION + "/export",
            CopyStatus.learnedFirst(ReadCalls::export),
            "format",
            "version"),
        new Route("PUT", CONVERSATION + "/read", InboxCalls::markRead),
        new Route(
            "GET",
            CONVERSATION + "/participants",
            CopyStatus.learnedFirst(PeopleCalls::participants)),
        new Route("GET", "/v1/addresses/{address}", PeopleCalls::lookUp),
        new Route("GET", "/v1/unread", InboxCalls::unread),
        new Route("GET", "/v1/events", EventStream::ofInbox),
        new Route("GET", "/v1/held", InboxCalls::held, "after"),
        new Route("GET", "/v1/refused", InboxCalls::refused),
        new Route("DELETE", "/v1/refused/{id}", InboxCalls::discard),
        new Route("GET", "/v1/tokens", TokenCalls::list),
        new Route("POST", "/v1/tokens", TokenCalls::issue),
        new Route("DELETE", "/v1/tokens/{id}", TokenCalls::revoke));
  }

  private static CompletableFuture<Response> serve(
      Call.Server server, Route route, Request request) {
    request.allowQuery(route.query());
    return server
        .signIn()
        .authenticate(request)
        .thenCompose(account -> inTurn(Call.of(server, request, account, route.reads()), route))
        .exceptionally(
            failure -> {
              Throwable cause = unwrap(failure);
              throw cause instanceof DeniedException denied
                  ? new HttpException(
                      Bodies.status(denied.code()), denied.code(), denied.getMessage())
                  : new CompletionException(cause);
            });
  }

  private static CompletableFuture<Response> inTurn(Call call, Route route) {
    return call.ticket()
        .run(
            call.request().bodyBytes(),
            Costs.toBegin(call, route),
            waited ->
                waited
                    ? call.server()
                        .signIn()
                        .authenticate(call.request())
                        .thenCompose(
                            now ->
                                act(
                                    new Call(call.server(), call.request(), now, call.ticket()),
                                    route))
                    : act(call, route))
        .thenApply(response -> response.forAccount(call.address()));
  }

  /**
   * A call may wait for a version, or take many steps. Whatever it has read by then is shown only
   * if the same store still has the token. A write that may have happened is never answered 401,
   * and a stream checks the token for itself.
   */
  private static CompletableFuture<Response> act(Call call, Route route) {
    return CompletableFuture.completedFuture(call)
        .thenCompose(route.handler()::handle)
        .handle(
            (response, failure) -> {
              Throwable cause = failure == null ? null : unwrap(failure);
              if (cause == null
                  ? route.reads() && !response.isStreamed()
                  : cause instanceof DeniedException || cause instanceof IllegalArgumentException) {
                call.server().signIn().requireStillValid(call.request());
              }
              if (cause != null) {
                throw new CompletionException(cause);
              }
              return response;
            });
  }

  private static Throwable unwrap(Throwable failure) {
    return failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
  }

  private static Response description() {
    try {
      return Response.bytes("application/yaml", Resources.toByteArray(DESCRIPTION));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
