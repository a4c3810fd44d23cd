package org.lattice.node.scim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.scim2.common.exceptions.ScimException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.Links;
import org.lattice.domain.account.Resources.Term;
import org.lattice.domain.admin.Provisioning;
import org.lattice.domain.admin.Provisioning.Resource;
import org.lattice.domain.proto.LedgerProto.Identity;
import org.lattice.domain.proto.PeopleProto.ResourceRow;
import org.lattice.node.Secrets;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.platform.Loop;
import tools.jackson.databind.node.ObjectNode;

/** Creates, changes and deletes users, or groups. Without an {@code issuer} it links nobody. */
record ResourceWrites(Kind kind, ResourceReads reads, Loop loop, @Nullable String issuer) {
  private static final int RANDOM_ID_LENGTH = 20;

  CompletableFuture<Response> create(Request request) {
    // Ids rise with time, so a new resource moves none to another page of a listing.
    long now = loop.wallMillis();
    String id = "%012x%s".formatted(now, Secrets.generate(RANDOM_ID_LENGTH));
    return write(request, null, ResourceRow.newBuilder().setId(id).setCreatedMs(now).setJson("{}"))
        .thenCompose(made -> reads.answer(201, made.orElseThrow(), request));
  }

  /** By PUT or PATCH. */
  CompletableFuture<Response> change(Request request) {
    return reads
        .existing(request)
        .thenCompose(old -> write(request, old.row(), old.row().toBuilder()))
        .thenCompose(
            made -> {
              if (made.isEmpty()) {
                return change(request);
              }
              return kind == Kind.GROUP && request.method().equals("PATCH")
                  ? Response.empty(204).now()
                  : reads.answer(200, made.get(), request);
            });
  }

  CompletableFuture<Response> delete(Request request) {
    String id = request.parameter("id");
    return (kind == Kind.USER ? reads.provisioning().removeUser(id) : reads.groups().remove(id))
        .thenApply(
            found -> {
              if (!found) {
                throw reads.missing();
              }
              request.audit(Event.DEPROVISIONED).with("kind", kind.title).with("id", id).write();
              return Response.empty(204);
            });
  }

  /** Whom a stored user stands for. */
  static Optional<Identity> identity(@Nullable String issuer, ResourceRow user) {
    return Optional.of(lastExternalId(user))
        .filter(Links::isSubject)
        .map(id -> issuer == null ? Links.withoutIssuer(id) : Links.identity(issuer, id));
  }

  private static String lastExternalId(ResourceRow user) {
    try {
      String id = Edit.text(ScimJson.parse(user.getJson()), "externalId");
      return id.isEmpty() ? user.getLastExternalId() : id;
    } catch (ScimException e) {
      throw new IllegalStateException("a stored user is not JSON", e);
    }
  }

  /** {@code user} is null for a group. */
  private record Plan(
      Provisioning.Draft draft, Provisioning.@Nullable User user, MemberChanges members) {}

  /** Empty if another call has changed the resource meanwhile. */
  private CompletableFuture<Optional<Resource>> write(
      Request request, @Nullable ResourceRow old, ResourceRow.Builder next) {
    next.setModifiedMs(loop.wallMillis());
    return reads
        .worker()
        .run(() -> plan(request, old, next))
        .thenCompose(
            plan ->
                plan.user() == null
                    ? putGroup(plan.draft(), plan.members())
                    : reads.provisioning().putUser(plan.draft(), plan.user()))
        .thenApply(
            made -> {
              made.ifPresent(resource -> log(request, resource));
              return made;
            });
  }

  private Plan plan(Request request, @Nullable ResourceRow old, ResourceRow.Builder next)
      throws ScimException {
    ObjectNode stored = ScimJson.parse(next.getJson());
    String earlierId = lastExternalId(next.build());
    boolean wasNamed = kind == Kind.USER && !Edit.displayName(stored).isEmpty();
    ObjectNode body = ScimJson.parse(request.text());
    Edit edit =
        request.method().equals("PATCH")
            ? Edit.patched(kind, stored, body)
            : Edit.whole(kind, body);
    next.setLastExternalId(kind == Kind.USER && edit.externalId().isEmpty() ? earlierId : "");
    var draft =
        new Provisioning.Draft(
            old,
            next.setJson(edit.json().toString()).build(),
            new Term(kind.unique, Edit.text(edit.json(), kind.unique)),
            edit.terms());
    return new Plan(
        draft, kind == Kind.USER ? user(edit, earlierId, wasNamed) : null, edit.members());
  }

  /** An externalId that comes again must not bring back a link that the operator has ended. */
  private Provisioning.User user(Edit edit, String earlierId, boolean wasNamed) {
    String name = Edit.displayName(edit.json());
    String id = edit.externalId();
    return new Provisioning.User(
        name.isEmpty() && !wasNamed ? null : name,
        issuer == null || id.isEmpty() || id.equals(earlierId) ? null : Links.identity(issuer, id),
        edit.active());
  }

  private CompletableFuture<Optional<Resource>> putGroup(
      Provisioning.Draft draft, MemberChanges members) {
    return reads
        .groups()
        .accountsOf(members.added)
        .thenCompose(
            added ->
                reads
                    .provisioning()
                    .putGroup(draft)
                    .thenCompose(
                        made ->
                            made.isEmpty()
                                ? completedFuture(made)
                                : putMembers(made.get().row(), added, members)
                                    .thenApply(_ -> made)));
  }

  private CompletableFuture<Void> putMembers(
      ResourceRow group, Map<String, String> added, MemberChanges members) {
    return members.replaces
        ? reads.groups().replace(group, added)
        : reads.groups().change(group, added, members.removed);
  }

  private void log(Request request, Resource resource) {
    ResourceRow row = resource.row();
    request
        .audit(Event.PROVISIONED)
        .with("kind", kind.title)
        .with("id", row.getId())
        .with("name", row.getName())
        .with("active", resource.active())
        .write();
  }
}
