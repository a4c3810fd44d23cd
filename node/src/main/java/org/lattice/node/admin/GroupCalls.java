package org.lattice.node.admin;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.admin.PublishedGroups;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;

/** The admin API's calls about the groups that can take part in conversations. */
final class GroupCalls {
  private final Machinery node;

  GroupCalls(Machinery node) {
    this.node = node;
  }

  CompletableFuture<Response> list(Request request) {
    return groups(request)
        .all()
        .thenApply(all -> Response.json(all.stream().map(GroupCalls::body).toList()));
  }

  CompletableFuture<Response> publish(Request request) {
    String inviters = request.optional("inviters");
    return groups(request)
        .publish(
            request.parameter("name"),
            request.optional("directory_group"),
            inviters == null ? null : spelt(inviters))
        .thenApply(_ -> Response.empty(204));
  }

  CompletableFuture<Response> withdraw(Request request) {
    return groups(request)
        .withdraw(request.parameter("name"))
        .thenApply(
            was -> {
              if (!was) {
                throw HttpException.notFound("No such group is published.");
              }
              return Response.empty(204);
            });
  }

  private PublishedGroups groups(Request request) {
    return new PublishedGroups(node.domain().forCaller(request::requireAwaited));
  }

  private static List<String> spelt(String inviters) {
    return Splitter.on(',')
        .trimResults()
        .splitToStream(inviters)
        .map(one -> one.contains("@") ? Spellings.address(one) : Spellings.domain(one))
        .toList();
  }

  private static Admin.Group body(PublishedGroups.Published group) {
    return new Admin.Group(
        group.address(),
        Strings.emptyToNull(group.name()),
        group.inviters(),
        group.state().name().toLowerCase(Locale.ROOT));
  }
}
