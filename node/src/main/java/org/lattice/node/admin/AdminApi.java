package org.lattice.node.admin;

import java.io.IOException;
import java.util.List;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Json;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.http.Worker;
import org.lattice.node.scim.ScimApi;
import org.lattice.node.session.PasswordHasher;

/** Every route of the admin API, and the secret that guards it. */
public final class AdminApi {
  private static final int MOST_WAITING_JOBS = 4096;

  private final Router router;
  private final Guard guard;

  private AdminApi(Router router, Guard guard) {
    this.router = router;
    this.guard = guard;
  }

  public static void addTo(Router router, Machinery node, PasswordHasher passwords)
      throws IOException {
    Worker worker = new Worker(node.loop(), "admin", MOST_WAITING_JOBS);
    var accounts = new AccountCalls(node.domain().accounts(), passwords, worker);
    var conversations = new ConversationCalls(node.shards(), router, worker);
    var links = new LinkCalls(node.domain(), node.config().signOn(), worker);
    var control = new ControlCalls(node);
    var splits = new SplitCalls(node);
    var members = new MemberCalls(node);
    var operators = Guard.Keyholders.ofAdminApi(node.config().paths());
    var backup = new BackupCall(node, operators);
    var discovery = new DiscoveryCalls(node, operators);
    var records = new RecordCalls(node);
    var groups = new GroupCalls(node);
    var problems = new Problems(node);
    node.loop().execute(problems::watch);
    new AdminApi(router, new Guard(node.loop(), operators))
        .addAnywhere("GET", "/admin/status", _ -> problems.status().thenApply(Response::json))
        .add("GET", "/admin/accounts", accounts::list, "after", "limit")
        .add("POST", "/admin/accounts", accounts::put, "keep_tokens", "new_tokens", "exempt")
        .add("POST", "/admin/ended-tokens", accounts::endInvalidTokens)
        .add("GET", "/admin/accounts/{name}", accounts::get)
        .add("POST", "/admin/accounts/{name}/disable", accounts::disable)
        .add("POST", "/admin/accounts/{name}/enable", accounts::enable)
        .add("DELETE", "/admin/accounts/{name}/password", accounts::removePassword)
        .add("GET", "/admin/accounts/{name}/tokens", accounts::tokens)
        .add(
            "POST",
            "/admin/accounts/{name}/tokens",
            accounts::issueToken,
            "label",
            "access",
            "conversation",
            "expires_millis")
        .add("DELETE", "/admin/accounts/{name}/tokens/{id}", accounts::revokeToken)
        .add("POST", "/admin/names", accounts::rename)
        .add("POST", "/admin/links", links::put, "remove_passwords")
        .add("GET", "/admin/groups", groups::list)
        .add("PUT", "/admin/groups/{name}", groups::publish, "directory_group", "inviters")
        .add("DELETE", "/admin/groups/{name}", groups::withdraw)
        .add("GET", "/admin/doubts", accounts::doubts, "after")
        .add("POST", "/admin/dismiss-doubts", accounts::dismissDoubts)
        .add("GET", "/admin/heads", conversations::page, "after", "limit", "person")
        .addAnywhere("POST", "/admin/heads", conversations::heads)
        .addAnywhere("POST", "/admin/inspect", conversations::inspect)
        .addAnywhere("POST", "/admin/history", conversations::history)
        .addAnywhere("GET", "/admin/content", conversations::content, "conversation")
        .addAnywhere("GET", "/admin/export", conversations::export, "conversation")
        .addAnywhere(
            "GET", "/admin/record", discovery::record, "conversation", "person", "from", "to")
        .addAnywhere("GET", "/admin/file", discovery::file, "conversation", "digest")
        .add("GET", "/admin/holds", records::holds)
        .add(
            "PUT",
            "/admin/holds",
            records::hold,
            "person",
            "conversation",
            "everything",
            "days",
            "note")
        .add("DELETE", "/admin/holds", records::release, "person", "conversation", "everything")
        .add("GET", "/admin/retention", records::periods)
        .add("PUT", "/admin/retention", records::setPeriod, "conversation", "everything", "days")
        .add("DELETE", "/admin/retention", records::removePeriod, "conversation", "everything")
        .add("GET", "/admin/erasures", records::erasures, "after", "limit")
        .add("GET", "/admin/erasures/messages", records::messageErasures, "after", "limit")
        .addAnywhere(
            "POST",
            "/admin/erasures/messages",
            records::eraseMessages,
            "conversation",
            "messages",
            "author",
            "deleted",
            "dry")
        .addAnywhere("POST", "/admin/erasures", records::erase, "conversation")
        .add("GET", "/admin/scrub", records::scrubs)
        .add("POST", "/admin/scrub", records::scrub)
        .add("GET", "/admin/backup", backup, "since")
        .add("POST", "/admin/backup", backup)
        .addAnywhere("POST", "/admin/found", _ -> control.found())
        .addAnywhere("POST", "/admin/step-down", _ -> control.stepDown())
        .addAnywhere("POST", "/admin/proceed-without", control::proceedWithout, "node")
        .add("POST", "/admin/end-recovery", _ -> control.endRecovery())
        .addAnywhere("POST", "/admin/finish-upgrade", control.finishUpgrade(router))
        .addAnywhere("POST", "/admin/resume", control::resume, "conversation")
        .addAnywhere("GET", "/admin/shards", _ -> splits.map())
        .add("POST", "/admin/shards/{shard}/halve", splits::halve, "parts", "shards")
        .addAnywhere("GET", "/admin/nodes", _ -> members.list())
        .add("POST", "/admin/nodes", members::add)
        .add("POST", "/admin/nodes/{node}/drain", request -> members.setDraining(request, true))
        .add("DELETE", "/admin/nodes/{node}/drain", request -> members.setDraining(request, false))
        .addAnywhere("POST", "/admin/cut", _ -> control.setCut(true))
        .addAnywhere("POST", "/admin/heal", _ -> control.setCut(false));

    Guard metrics =
        new Guard(node.loop(), operators.and("metrics", node.config().paths().metricsSecret()));
    router.addAnywhere("GET", "/metrics", metrics.protect(new Metrics(node, problems)));
    Guard scim = new Guard(node.loop(), operators.and("scim", node.config().scim().secret()));
    ScimApi.addTo(router, scim::protect, node.loop(), node.domain(), node.config());
    Json.prepare(NodeStatus.class, Admin.NewAccount[].class, HttpException.Problem.class);
  }

  /** A call that needs the root. The secret is that of the node which it came to. */
  private AdminApi add(String method, String path, Router.Handler handler, String... query) {
    return addAnywhere(method, path, router.atRoot(handler), query);
  }

  private AdminApi addAnywhere(
      String method, String path, Router.Handler handler, String... query) {
    router.addAnywhere(
        method,
        path,
        guard.protectAndLog(
            request -> {
              request.allowQuery(List.of(query));
              return handler.handle(request);
            }));
    return this;
  }
}
