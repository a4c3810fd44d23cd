package org.lattice.node.api;

import com.google.common.primitives.Longs;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.domain.Domain;
import org.lattice.domain.admin.Accounts;
import org.lattice.domain.program.Reads;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Worker;
import org.lattice.node.session.SignIn;
import org.lattice.platform.Loop;

/** A request, the account whose token it bears, and its place in the queue. */
record Call(Server server, Request request, Accounts.Account account, CallQueue.Ticket ticket) {
  /** What every call may use. */
  record Server(
      Loop loop,
      Domain domain,
      SignIn signIn,
      Worker renderer,
      Worker streamRenderer,
      BackgroundWork streams,
      CallQueue queue) {}

  static Call of(Server server, Request request, Accounts.Account account, boolean reads) {
    return new Call(
        server, request, account, server.queue().new Ticket(address(server, account), reads));
  }

  Domain domain() {
    return server.domain();
  }

  String address() {
    return address(server, account);
  }

  private static String address(Server server, Accounts.Account account) {
    return account.name() + "@" + server.domain().settings().domain();
  }

  Reads reads() {
    return new Reads(domain(), address());
  }

  /** The one in the path. */
  String conversation() {
    String id = Spellings.domain(request.parameter("host")) + "/" + request.parameter("name");
    if (!Names.isConversation(id)) {
      throw HttpException.badRequest("A conversation's id is host-domain/name.");
    }
    return id;
  }

  /** The one in the path. */
  long message() {
    Long id = Longs.tryParse(request.parameter("id"));
    if (id == null || id < 1 || id > Limits.MAX_INTEGER) {
      throw HttpException.badRequest("A message's id is a number from 1 to 2^53 - 1.");
    }
    return id;
  }

  /** A version in the query. */
  OptionalLong version(String name) {
    long version = request.number(name, 0, Limits.VERSIONS, -1);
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

  /** Makes a response off the loop, from values that no longer change. */
  CompletableFuture<Response> render(Callable<Response> work) {
    return server.renderer().runFor(address(), work);
  }
}
