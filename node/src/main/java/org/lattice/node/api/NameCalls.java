package org.lattice.node.api;

import com.google.common.base.Strings;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.Resources;
import org.lattice.domain.admin.Accounts;
import org.lattice.domain.admin.Groups;
import org.lattice.domain.admin.Provisioning;
import org.lattice.domain.people.ShownNames;
import org.lattice.domain.program.Completion;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;
import org.lattice.node.session.SignIn;

/** The calls about what people are called, and those that find them by it. */
final class NameCalls {
  /** More are too many to look over before they are invited. */
  private static final int MOST_MEMBERS = 1000;

  private record Profile(
      String address, @Nullable String name, boolean managed, boolean hasPassword) {}

  private record NewName(String name) {}

  private record Group(String id, String name, List<Completion.Person> members, boolean more) {}

  private NameCalls() {}

  static CompletableFuture<Response> complete(Call call) {
    int limit = (int) call.request().number("limit", 1, 50, 10);
    return Completion.find(call.domain(), call.address(), call.request().query("q", ""), limit)
        .thenApply(Bodies::json);
  }

  static CompletableFuture<Response> profile(Call call) {
    String name = Strings.emptyToNull(call.account().profile().displayName());
    return Bodies.json(
            new Profile(
                call.address(), name, isManaged(call), call.account().passwordHash() != null))
        .now();
  }

  static CompletableFuture<Response> rename(Call call) {
    String name = SignIn.smallJson(call.request(), NewName.class).name();
    if (isManaged(call)) {
      throw new HttpException(403, "forbidden", "Your name comes from your organisation.");
    }
    return call.domain()
        .accounts()
        .bearing(call.request().bearer())
        .forCaller(call.request()::requireAwaited)
        .rename(Map.of(call.account().name(), name))
        .thenApply(_ -> Response.empty(204));
  }

  static CompletableFuture<Response> group(Call call) {
    String id = call.request().parameter("id");
    return new Provisioning(
            call.domain(), new Provisioning.Naming(false, null), _ -> Optional.empty())
        .find(Resources.GROUPS, id)
        .thenApply(
            found -> found.orElseThrow(() -> HttpException.notFound("There is no such group.")))
        .thenCompose(
            group ->
                new Groups(call.domain())
                    .members(id, member -> !member.disabled(), MOST_MEMBERS + 1)
                    .thenApply(members -> describe(call, id, group.row().getName(), members)))
        .thenCompose(group -> call.render(() -> Bodies.json(group)));
  }

  /** The first read keeps a stranger from having other domains asked. */
  static CompletableFuture<Response> inConversation(Call call) {
    String id = call.conversation();
    String domain = call.domain().settings().domain();
    ShownNames.Again again = reader -> call.reads().document(id, reader);
    return call.domain()
        .call(
            services ->
                call.reads()
                    .start(id, first -> ShownNames.find(services.names(), domain, first, again)))
        .thenApply(Bodies::json);
  }

  private static Group describe(Call call, String id, String name, List<Groups.Member> members) {
    String suffix = "@" + call.domain().settings().domain();
    return new Group(
        id,
        name,
        members.stream()
            .limit(MOST_MEMBERS)
            .sorted(Comparator.comparing(Groups.Member::name))
            .map(
                one ->
                    new Completion.Person(
                        one.name() + suffix, Strings.emptyToNull(one.displayName())))
            .toList(),
        members.size() > MOST_MEMBERS);
  }

  private static boolean isManaged(Call call) {
    Accounts.Profile profile = call.account().profile();
    return profile.provisioned() || !profile.subject().isEmpty();
  }
}
