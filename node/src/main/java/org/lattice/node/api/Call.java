package org.lattice.node.api;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.lattice.document.FrozenConversation;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.domain.Domain;
import org.lattice.domain.Shards;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.admin.Accounts;
import org.lattice.domain.program.Reads;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.node.http.AuditLog;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Worker;
import org.lattice.node.session.Bearers;
import org.lattice.platform.Loop;

/**
 * A request, the account whose token it bears, and its place in the queue.
 *
 * @param caughtUp the shard, which the check of the token has brought up to date
 */
record Call(
    Server server,
    Errand errand,
    Accounts.Account account,
    CallQueue.Ticket ticket,
    DomainAccess caughtUp) {
  /** What every call at one shard may use, on its loop. */
  record Server(
      Loop loop,
      Domain domain,
      Bearers bearers,
      Worker renderer,
      Worker parser,
      EventStream.Desk streams,
      EventStream.Inboxes inboxes,
      CallQueue queue) {
    private static final int MOST_WAITING_TO_RENDER = 64;

    static Server of(Shards.Copy copy, Bearers bearers, EventStream.Inboxes inboxes) {
      Loop loop = copy.loop();
      return new Server(
          loop,
          copy.domain(),
          bearers,
          new Worker(loop, "render", MOST_WAITING_TO_RENDER),
          new Worker(loop, "parse", MOST_WAITING_TO_RENDER),
          EventStream.Desk.on(loop),
          inboxes,
          new CallQueue(
              loop, copy.domain().settings().budget(), copy.domain().settings().commons()));
    }
  }

  static Call of(Server server, Errand errand, Accounts.Account account) {
    return new Call(
        server,
        errand,
        account,
        server.queue().new Ticket(address(server, account), errand.route().reads()),
        server.domain().caughtUp());
  }

  /** Its token has just been checked again. */
  Call checkedAgain(Accounts.Account now) {
    return new Call(server, errand, now, ticket, server.domain().caughtUp());
  }

  Request request() {
    return errand.request();
  }

  Domain domain() {
    return server.domain();
  }

  /** For a write that could undo a later one. It may wait, and its caller must outlast that. */
  DomainAccess whileAwaited() {
    return domain()
        .forCaller(
            () -> {
              request().requireAwaited();
              server.bearers().requireStillValid(request());
            });
  }

  String address() {
    return address(server, account);
  }

  private static String address(Server server, Accounts.Account account) {
    return account.name() + "@" + server.domain().settings().domain();
  }

  /** Whether it is about the account, in a domain of several shards. */
  boolean gathers() {
    Services services = domain().services();
    return errand.conversation() == null && services != null && !services.gathering().isAlone();
  }

  /** Begins a line of the audit log, with the account and the token that called. */
  AuditLog.Line audit(AuditLog.Event event) {
    return request()
        .audit(event)
        .with("account", account.name())
        .with("by_token", AccountTokens.idOf(request().bearer()))
        .with("conversation", errand.conversation());
  }

  Reads reads() {
    return new Reads(errand.route().reads() ? caughtUp : domain(), address());
  }

  /** The one in the path. */
  String conversation() {
    String id = requireNonNull(errand.conversation());
    if (!Names.isConversation(id)) {
      throw HttpException.badRequest("A conversation's id is host-domain/name.");
    }
    return id;
  }

  /** The one in the path. */
  long message() {
    Long id = Longs.tryParse(request().parameter("id"));
    if (id == null || id < 1 || id > Limits.MAX_INTEGER) {
      throw HttpException.badRequest("A message's id is a number from 1 to 2^53 - 1.");
    }
    return id;
  }

  /** A version in the query. */
  OptionalLong version(String name) {
    long version = request().number(name, 0, Limits.VERSIONS, -1);
    return version < 0 ? OptionalLong.empty() : OptionalLong.of(version);
  }

  /** Completes once the call has the memory for an answer about its conversation. */
  CompletableFuture<Void> takeMemory(boolean copiesDocument) {
    return ticket.take(() -> Costs.ofAnswer(this, copiesDocument));
  }

  /** First waits, without the memory, until the account may read the version. */
  CompletableFuture<Void> takeMemoryFor(long version, boolean copiesDocument) {
    return reads()
        .document(conversation(), document -> version <= document.version())
        .thenCompose(
            here ->
                here
                    ? takeMemory(copiesDocument)
                    : reads()
                        .changes(conversation(), version, 0)
                        .thenCompose(_ -> takeMemory(copiesDocument)));
  }

  /** It is in memory already, so it cannot wait, and may be heavier than the present one. */
  FrozenConversation takeMemoryForEarlier(FrozenConversation earlier) {
    ticket.raiseTo(Costs.atLeast(0, earlier.weight()));
    return earlier;
  }

  /** Makes a response off the loop, from values that no longer change. */
  CompletableFuture<Response> render(Callable<Response> work) {
    return server.renderer().runFor(address(), work);
  }
}
