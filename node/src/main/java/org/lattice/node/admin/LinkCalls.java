package org.lattice.node.admin;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.Domain;
import org.lattice.domain.account.Links;
import org.lattice.domain.admin.SignOns;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Worker;
import org.lattice.node.signon.SignOnConfig;

/** The admin API's call that links accounts to the people whom the provider knows. */
record LinkCalls(Domain domain, @Nullable SignOnConfig config, Worker worker) {
  CompletableFuture<Response> put(Request request) {
    boolean removePasswords = request.number("remove_passwords", 0, 1, 0) == 1;
    return worker
        .run(() -> Batches.read(request, Admin.Link[].class))
        .thenCompose(
            given ->
                new SignOns(domain.forCaller(request::requireAwaited))
                    .link(given.stream().map(this::link).toList(), removePasswords)
                    .thenRun(() -> log(request, given)))
        .thenApply(_ -> Response.empty(204));
  }

  private SignOns.Link link(Admin.Link given) {
    if (given.subject() == null) {
      return new SignOns.Link(given.name(), null);
    }
    if (config == null) {
      throw HttpException.conflict("This node's configuration has no [sign_on].");
    }
    return new SignOns.Link(
        given.name(), Links.identity(config.registration().issuer(), given.subject()));
  }

  private static void log(Request request, List<Admin.Link> links) {
    for (List<Admin.Link> line : Lists.partition(links, Admin.ITEMS_A_LINE)) {
      request.audit(Event.ACCOUNTS_LINKED).with("links", line).write();
    }
  }
}
