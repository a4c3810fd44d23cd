package org.lattice.node.api;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.Shards;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.program.DeniedException;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.session.Bearers;

/** The routes that take an account's token. */
public final class UserApi {
  static final URL DESCRIPTION = Resources.getResource(UserApi.class, "openapi.yaml");

  static final String CONVERSATION = "/v1/conversations/{host}/{name}";
  private static final String REFUSED_TEXT = "/v1/refused/{id}";

  /** Its token is in its path, and opens nothing else. */
  static final Route HOOK =
      new Route("POST", CONVERSATION + "/hooks/{token}", WriteCalls::hook, "wait");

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

    /** Uploads have a bound of their own, since they may be slow. */
    boolean uploads() {
      return path.equals(CONVERSATION + "/files");
    }

    boolean creates() {
      return method.equals("POST") && path.equals("/v1/conversations");
    }

    /** The conversation that the request's path names, which may be malformed. */
    @Nullable String subject(Request request) {
      if (path.startsWith(CONVERSATION)) {
        return Spellings.domain(request.parameter("host")) + "/" + request.parameter("name");
      }
      return path.equals(REFUSED_TEXT)
          ? RefusedTexts.conversationOf(request.parameter("id"))
          : null;
    }
  }

  private UserApi() {}

  public static void addTo(Router router, Shards shards, Bearers bearers) {
    Dispatch dispatch = new Dispatch(shards, bearers);
    router.addAnywhere("GET", "/v1/openapi.yaml", _ -> description().now());
    for (Route route : Iterables.concat(routes(), List.of(HOOK))) {
      router.addAnywhere(
          route.method(),
          route.path(),
          request -> {
            request.allowQuery(route.query());
            return dispatch.serve(Errand.of(route, request));
          });
      if (route.uploads()) {
        router.stream();
      }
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
            "mentioned",
            "archived",
            "open",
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
        new Route("POST", CONVERSATION + "/successor", WriteCalls::succeed, "wait"),
        new Route("POST", CONVERSATION + "/files", FileCalls::add, "name"),
        new Route("GET", CONVERSATION + "/files/{digest}", FileCalls::read, "wait"),
        new Route("GET", CONVERSATION + "/erasure", ErasureCalls::read),
        new Route("POST", CONVERSATION + "/erasure", ErasureCalls::erase),
        new Route(
            "GET",
            CONVERSATION + "/erasure/messages",
            ErasureCalls::readMessages,
            "messages",
            "author",
            "deleted",
            "version"),
        new Route("POST", CONVERSATION + "/erasure/messages", ErasureCalls::eraseMessages),
        new Route("GET", CONVERSATION + "/entry", InboxCalls::one),
        new Route("PUT", CONVERSATION + "/read", InboxCalls::markRead),
        new Route("GET", CONVERSATION + "/attention", AttentionCalls::read),
        new Route("PATCH", CONVERSATION + "/attention", AttentionCalls::choose),
        new Route("PUT", CONVERSATION + "/joined", call -> AttentionCalls.join(call, true)),
        new Route("DELETE", CONVERSATION + "/joined", call -> AttentionCalls.join(call, false)),
        new Route(
            "GET",
            CONVERSATION + "/participants",
            CopyStatus.learnedFirst(PeopleCalls::participants)),
        new Route("GET", "/v1/addresses/{address}", PeopleCalls::lookUp),
        new Route("GET", CONVERSATION + "/names", NameCalls::inConversation),
        new Route("GET", "/v1/people", NameCalls::complete, "q", "limit"),
        new Route("GET", "/v1/groups", PeopleCalls::groups),
        new Route("GET", "/v1/groups/{id}", NameCalls::group),
        new Route("GET", "/v1/profile", NameCalls::profile),
        new Route("PUT", "/v1/profile", NameCalls::rename),
        new Route("GET", "/v1/blocks", BlockCalls::list),
        new Route("PUT", "/v1/blocks/{id}", BlockCalls::add),
        new Route("DELETE", "/v1/blocks/{id}", BlockCalls::remove),
        new Route("GET", "/v1/unread", InboxCalls::unread),
        new Route("GET", "/v1/events", EventStream::ofInbox),
        new Route("GET", "/v1/held", InboxCalls::held, "after"),
        new Route("GET", "/v1/refused", InboxCalls::refused),
        new Route("DELETE", REFUSED_TEXT, InboxCalls::discard),
        new Route("GET", "/v1/tokens", TokenCalls::list),
        new Route("POST", "/v1/tokens", TokenCalls::issue),
        new Route("DELETE", "/v1/tokens/{id}", TokenCalls::revoke));
  }

  /** On the server's loop. */
  static CompletableFuture<Response> serve(Call.Server server, Errand errand) {
    return server
        .bearers()
        .authenticate(errand.request())
        .thenCompose(
            account -> {
              errand.request().requireRecent();
              Call call = Call.of(server, errand, account);
              errand.request().chargeBodyTo(call.address());
              return atHand(call);
            })
        .thenCompose(call -> inTurn(call, errand.route()))
        .exceptionally(
            failure -> {
              Throwable cause = unwrap(failure);
              throw cause instanceof DeniedException denied
                  ? new HttpException(
                      Bodies.status(denied.code()), denied.code(), denied.getMessage())
                  : new CompletionException(cause);
            });
  }

  private static CompletableFuture<Call> atHand(Call call) {
    String id = call.errand().conversation();
    return id == null
        ? CompletableFuture.completedFuture(call)
        : call.domain().readAhead(Need.documentFor(id, call.address())).thenApply(_ -> call);
  }

  private static CompletableFuture<Response> inTurn(Call call, Route route) {
    return call.ticket()
        .run(
            call.request().bodyBytes(),
            Costs.toBegin(call, route),
            waited ->
                waited
                    ? call.server()
                        .bearers()
                        .authenticate(call.request())
                        .thenCompose(
                            now -> {
                              call.request().requireRecent();
                              return act(call.checkedAgain(now), route);
                            })
                    : act(call, route))
        .thenApply(response -> response.forAccount(call.address()));
  }

  /**
   * A call may wait for a version, or take many steps. Whatever it has read by then is shown only
   * if the same store still has the token. Other shards' stores may be ahead of this one, so what
   * was gathered needs a new check. A write that may have happened is never answered 401, and a
   * stream goes on checking the token.
   */
  private static CompletableFuture<Response> act(Call call, Route route) {
    return CompletableFuture.completedFuture(call)
        .thenCompose(route.handler()::handle)
        .thenCompose(
            response ->
                route.reads() && call.gathers() && !response.isStreamed()
                    ? call.server().bearers().authenticate(call.request()).thenApply(_ -> response)
                    : response.now())
        .handle(
            (response, failure) -> {
              Throwable cause = failure == null ? null : unwrap(failure);
              if (cause == null
                  ? route.reads()
                  : cause instanceof DeniedException || cause instanceof IllegalArgumentException) {
                call.server().bearers().requireStillValid(call.request());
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
