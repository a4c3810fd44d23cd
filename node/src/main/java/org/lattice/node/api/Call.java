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

/** A request, and the account whose token it bears. */
record Call(Server server, Request request, Accounts.Account account) {
  /** What every call may use. */
  record Server(
      Loop loop,
      Domain domain,
      SignIn signIn,
      Worker renderer,
      Worker streamRenderer,
      BackgroundWork streams,
      CallQueue queue) {}

  Domain domain() {
    return server.domain();
  }

  String address() {
    return account.name() + "@" + domain().settings().domain();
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

  /** Makes a response off the loop, from values that no longer change. */
  CompletableFuture<Response> render(Callable<Response> work) {
    return server.renderer().runFor(address(), work);
  }
}
