package org.lattice.node.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.node.NodeConfig;
import org.lattice.node.http.AuditLog;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.NoCopyException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.http.Worker;
import org.lattice.platform.Loop;

/** Lets only the bearers of certain secrets reach a handler. */
final class Guard {
  private static final int MOST_WAITING = 4096;
  private static final int MOST_LOGGED_PARAMETERS = 16;

  private final Keyholders keyholders;
  private final Worker reader;

  /** Reads files, so it is called off the loop. One that cannot be used names nobody. */
  interface Keyholders {
    @Nullable String nameOf(String secret);

    /** The admin secret may be left out once operators have names. */
    static Keyholders ofAdminApi(NodeConfig.Paths paths) throws IOException {
      Operators named = new Operators(paths.operators());
      SecretFile shared = new SecretFile(paths.adminSecret());
      if (needsAdminSecret(paths)) {
        shared.read();
      }
      return secret -> shared.matches(secret) ? "admin" : named.nameOf(secret);
    }

    /** A long download breaks off once its secret is withdrawn. */
    default OutputStream whileValid(String secret, OutputStream body) {
      return new FilterOutputStream(body) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          if (nameOf(secret) == null) {
            throw new IOException("the admin secret has been replaced");
          }
          out.write(bytes, offset, length);
        }
      };
    }

    /** Throws if that file cannot be used now. */
    default Keyholders and(String name, @Nullable Path file) throws IOException {
      if (file == null) {
        return this;
      }
      SecretFile other = new SecretFile(file);
      other.read();
      return secret -> other.matches(secret) ? name : nameOf(secret);
    }
  }

  Guard(Loop loop, Keyholders keyholders) {
    this.keyholders = keyholders;
    this.reader = new Worker(loop, "secrets", MOST_WAITING);
  }

  static boolean needsAdminSecret(NodeConfig.Paths paths) throws IOException {
    return Files.exists(paths.adminSecret()) || new Operators(paths.operators()).read().isEmpty();
  }

  /** Logs only the calls that it refuses. */
  Router.Handler protect(Router.Handler handler) {
    return request ->
        request.isOperatorsFromSibling()
            ? handler.handle(request)
            : completedFuture(request)
                .thenApply(Request::bearer)
                .thenCompose(given -> reader.run(() -> check(given)))
                .whenComplete(
                    (_, refusal) -> {
                      if (refusal != null) {
                        line(request, Event.SECRET_REFUSED).write();
                      }
                    })
                .thenAccept(request::markAsOperators)
                .thenCompose(_ -> handler.handle(request));
  }

  /** Logs every call. */
  Router.Handler protectAndLog(Router.Handler handler) {
    return protect(request -> logged(request, handler));
  }

  private String check(String given) {
    String name = keyholders.nameOf(given);
    if (name == null) {
      throw HttpException.unauthorized("That is not this node's secret.");
    }
    return name;
  }

  /** The line comes first, so that a call that takes effect has one even if the node then dies. */
  private static CompletableFuture<Response> logged(Request request, Router.Handler handler) {
    Map<String, String> query = new TreeMap<>();
    request.queryNames().stream()
        .limit(MOST_LOGGED_PARAMETERS)
        .forEach(name -> query.put(AuditLog.cut(name), AuditLog.cut(request.query(name))));
    line(request, Event.ADMIN_CALL)
        .with("query", query.isEmpty() ? null : query)
        .with("passed_on", request.isOperatorsFromSibling() ? true : null)
        .write();
    return completedFuture(request)
        .thenCompose(handler::handle)
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && !(Throwables.getRootCause(failure) instanceof NoCopyException)) {
                // Not the message, which may quote the request's body.
                line(request, Event.ADMIN_ERROR).write();
              }
            });
  }

  private static AuditLog.Line line(Request request, Event event) {
    return request.audit(event).with("method", request.method()).with("path", request.path());
  }
}
