package org.lattice.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Json;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.http.Worker;
import org.lattice.node.session.PasswordHasher;

/** Every route of the admin API, and the secret that guards it. */
public final class AdminApi {
  private static final int LEAST_SECRET_LENGTH = 20;
  private static final int MOST_WAITING_JOBS = 4096;

  private final Router router;
  private final List<String> secrets;

  private AdminApi(Router router, List<String> secrets) {
    this.router = router;
    this.secrets = secrets;
  }

  public static void addTo(Router router, Machinery node, PasswordHasher passwords)
      throws IOException {
    Worker worker = new Worker(node.loop(), "admin", MOST_WAITING_JOBS);
    var accounts = new AccountCalls(node.domain().accounts(), passwords, worker);
    var conversations = new ConversationCalls(node.loop(), node.domain().inspector(), worker);
    var control = new ControlCalls(node);
    List<String> secrets = List.of(readSecret(node.config().paths().adminSecret()));
    new AdminApi(router, secrets)
        .add("GET", "/admin/status", _ -> Response.json(NodeStatus.of(node)).now())
        .add("GET", "/admin/accounts", accounts::list, "after", "limit")
        .add("POST", "/admin/accounts", accounts::put, "keep_tokens")
        .add("GET", "/admin/accounts/{name}", accounts::get)
        .add("POST", "/admin/accounts/{name}/disable", accounts::disable)
        .add("POST", "/admin/accounts/{name}/enable", accounts::enable)
        .add("DELETE", "/admin/accounts/{name}/password", accounts::removePassword)
        .add("GET", "/admin/accounts/{name}/tokens", accounts::tokens)
        .add("POST", "/admin/accounts/{name}/tokens", accounts::issueToken, "label")
        .add("DELETE", "/admin/accounts/{name}/tokens/{id}", accounts::revokeToken)
        .add("GET", "/admin/heads", conversations::page, "after", "limit")
        .add("POST", "/admin/heads", conversations::heads)
        .add("POST", "/admin/inspect", conversations::inspect)
        .add("POST", "/admin/history", conversations::history)
        .add("GET", "/admin/content", conversations::content, "conversation")
        .add("GET", "/admin/export", conversations::export, "conversation")
        .add("GET", "/admin/backup", new BackupCall(node))
        .add("POST", "/admin/step-down", _ -> control.stepDown())
        .add("POST", "/admin/proceed-without", control::proceedWithout, "node")
        .add("POST", "/admin/end-recovery", _ -> control.endRecovery())
        .add("POST", "/admin/resume", control::resume, "conversation")
        .add("POST", "/admin/cut", _ -> control.setCut(true))
        .add("POST", "/admin/heal", _ -> control.setCut(false));

    List<String> readers = new ArrayList<>(secrets);
    Path metricsSecret = node.config().paths().metricsSecret();
    if (metricsSecret != null) {
      readers.add(readSecret(metricsSecret));
    }
    new AdminApi(router, readers).add("GET", "/metrics", new Metrics(node));
    Json.prepare(NodeStatus.class, Admin.NewAccount[].class, HttpException.Problem.class);
  }

  static String readSecret(Path file) throws IOException {
    String secret = Files.exists(file) ? Files.readString(file, UTF_8).strip() : "";
    if (secret.length() < LEAST_SECRET_LENGTH || !secret.matches("[!-~]+")) {
      throw new IOException(
          "%s must hold one word of at least %d random characters. Make one with: (umask 077; head -c 30 /dev/urandom | base64 > %s)"
              .formatted(file, LEAST_SECRET_LENGTH, file));
    }
    return secret;
  }

  private AdminApi add(String method, String path, Router.Handler handler, String... query) {
    router.add(
        method,
        path,
        request -> {
          byte[] given = request.bearer().getBytes(UTF_8);
          if (secrets.stream().noneMatch(s -> MessageDigest.isEqual(given, s.getBytes(UTF_8)))) {
            throw HttpException.unauthorized("That is not this node's secret.");
          }
          request.allowQuery(List.of(query));
          return handler.handle(request);
        });
    return this;
  }
}
