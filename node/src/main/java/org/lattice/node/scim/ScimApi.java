package org.lattice.node.scim;

import com.unboundid.scim2.common.exceptions.ScimException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.lattice.domain.Domain;
import org.lattice.domain.account.AccountConflictException;
import org.lattice.domain.admin.Groups;
import org.lattice.domain.admin.Provisioning;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.service.DomainAccess;
import org.lattice.node.NodeConfig;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.http.Worker;
import org.lattice.platform.Loop;
import tools.jackson.databind.node.ObjectNode;

/** Every route under {@code /scim/v2}. Unknown query parameters pass, since Entra ID adds flags. */
public final class ScimApi {
  private static final String ROOT = "/scim/v2";
  private static final int MOST_WAITING_JOBS = 1024;

  private final Router router;
  private final UnaryOperator<Router.Handler> guard;
  private final Worker worker;

  private ScimApi(Router router, UnaryOperator<Router.Handler> guard, Worker worker) {
    this.router = router;
    this.guard = guard;
    this.worker = worker;
  }

  public static void addTo(
      Router router,
      UnaryOperator<Router.Handler> guard,
      Loop loop,
      Domain domain,
      NodeConfig config) {
    Worker worker = new Worker(loop, "scim", MOST_WAITING_JOBS);
    ScimApi api = new ScimApi(router, guard, worker);

    String issuer = config.signOn() == null ? null : config.signOn().registration().issuer();
    var naming =
        new Provisioning.Naming(
            config.scim().adopts(),
            config.signOn() == null ? null : config.signOn().newcomers().domains());
    String base = config.self().url() + ROOT;
    for (Kind kind : Kind.values()) {
      Function<Request, ResourceReads> reads =
          request -> {
            DomainAccess access = domain.forCaller(request::requireAwaited);
            var provisioning =
                new Provisioning(access, naming, user -> ResourceWrites.identity(issuer, user));
            return new ResourceReads(kind, provisioning, new Groups(access), worker, base);
          };
      Function<Request, ResourceWrites> writes =
          reads.andThen(its -> new ResourceWrites(kind, its, loop, issuer));
      String one = kind.endpoint() + "/{id}";
      api.add("GET", kind.endpoint(), request -> reads.apply(request).list(request));
      api.add("POST", kind.endpoint(), request -> writes.apply(request).create(request));
      api.add("GET", one, request -> reads.apply(request).get(request));
      api.add("PUT", one, request -> writes.apply(request).change(request));
      api.add("PATCH", one, request -> writes.apply(request).change(request));
      api.add("DELETE", one, request -> writes.apply(request).delete(request));
    }
    api.add("GET", "/ServiceProviderConfig", _ -> worker.run(Discovery::features));
    api.addFixed("/ResourceTypes", Discovery::types);
    api.addFixed("/Schemas", Discovery::schemas);
  }

  private void addFixed(String path, Callable<List<ObjectNode>> source) {
    add("GET", path, _ -> worker.run(source).thenApply(all -> ScimJson.list(all, all.size(), 1)));
    add(
        "GET",
        path + "/{id}",
        request ->
            worker.run(
                () ->
                    source.call().stream()
                        .filter(one -> Edit.text(one, "id").equals(request.parameter("id")))
                        .findAny()
                        .map(one -> ScimJson.answer(200, one))
                        .orElseThrow(ScimApi::missing)));
  }

  private void add(String method, String path, Router.Handler handler) {
    Router.Handler guarded =
        guard.apply(
            request -> {
              // In a key of the store, that would end the id.
              if (request.path().contains("\0")) {
                throw missing();
              }
              return handler.handle(request);
            });
    router.add(
        method,
        ROOT + path,
        request ->
            guarded
                .handle(request)
                .exceptionallyCompose(failure -> worker.run(() -> explain(failure))));
  }

  private static HttpException missing() {
    return HttpException.notFound("There is nothing at this path.");
  }

  private static Response explain(Throwable failure) {
    return switch (failure instanceof CompletionException ? failure.getCause() : failure) {
      case ScimException e ->
          ScimJson.error(
              e.getScimError().getStatus(), e.getScimError().getScimType(), e.getMessage());
      case HttpException e -> ScimJson.error(e.status(), null, e.getMessage());
      case AccountConflictException e -> ScimJson.error(409, "uniqueness", e.getMessage());
      case IllegalArgumentException e -> ScimJson.error(400, "invalidValue", e.getMessage());
      case UnavailableException e -> ScimJson.error(503, null, e.getMessage());
      case null -> throw new CompletionException(failure);
      case Throwable other -> throw new CompletionException(other);
    };
  }
}
