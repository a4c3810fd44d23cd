package org.lattice.node.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.Domain;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.service.Services;
import org.lattice.node.http.Response;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * What every read says about this server's copy of a conversation.
 *
 * @param target the version that the host is known to have, while the copy is behind
 */
record CopyStatus(
    String state, @Nullable String reason, @Nullable Long target, @Nullable List<Vouched> vouched) {
  /** Typing that goes on while an answer is made does not put it behind. */
  private static final int FEW_VERSIONS = 200;

  /** A domain for whose root this server takes a host's word. */
  record Vouched(String domain, String by) {}

  static CopyStatus of(Status status) {
    List<Vouched> vouched =
        status.getVouchedList().stream()
            .map(domain -> new Vouched(domain, Names.hostOf(status.getConversation())))
            .toList();
    return new CopyStatus(
        Bodies.name(status.getState()),
        status.getReason().isEmpty() ? null : status.getReason(),
        status.getTarget() == 0 ? null : status.getTarget(),
        vouched.isEmpty() ? null : vouched);
  }

  /** Call it on the loop, after a read that has checked the caller's access. */
  static CopyStatus of(Domain domain, String conversation) {
    return of(domain, conversation, Long.MAX_VALUE);
  }

  /**
   * As {@link #of(Domain, String)}, for an answer that was made some time ago, at the head then.
   */
  static CopyStatus of(Domain domain, String conversation, long shown) {
    Services services = domain.services();
    if (services == null) {
      throw new UnavailableException("the node is repairing itself");
    }
    ConversationCopy copy = services.ledger().conversation(conversation);
    boolean overtaken =
        copy.version() - shown >= FEW_VERSIONS || services.views().wasHeldBack(conversation, shown);
    return of(services.views().status(copy, overtaken ? shown : copy.version()));
  }

  /** For a reader of a transcript, if the copy is stopped or known to be behind. */
  @Nullable String warning() {
    if (reason != null) {
      return "This copy is stopped, and may lack later changes: " + reason + ".";
    }
    return target == null
        ? null
        : "This copy is behind, or may be. Its host has at least version " + target + ".";
  }

  /** Repeats the state in a header, for answers that are not JSON. */
  Response inHeader(Response response) {
    return response.header("Lattice-Status", state);
  }

  /** The handler, run once the state of its conversation is known. */
  static UserApi.Handler learnedFirst(UserApi.Handler read) {
    return call -> call.reads().prepare(call.conversation()).thenCompose(_ -> read.handle(call));
  }
}
