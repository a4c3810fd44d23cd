package org.lattice.node.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.Domain;
import org.lattice.domain.Live;
import org.lattice.domain.UnavailableException;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * What every read says about this server's copy of a conversation.
 *
 * @param target the version that the host is known to have, while the copy is behind
 */
record CopyStatus(
    String state, @Nullable String reason, @Nullable Long target, @Nullable List<Vouched> vouched) {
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
    Live live = domain.live();
    if (live == null) {
      throw new UnavailableException("the node is repairing itself");
    }
    return of(live.views().status(live.ledger().library().get(conversation)));
  }

  /** For a reader of a transcript, if the copy is stopped or known to be behind. */
  @Nullable String warning() {
    if (reason != null) {
      return "This copy is stopped, and may lack later changes: " + reason + ".";
    }
    return target == null ? null : "This copy is behind. Its host has version " + target + ".";
  }

  /** The handler, with the state in a header too, for answers that are not JSON. */
  static UserApi.Handler inHeader(UserApi.Handler read) {
    return call ->
        read.handle(call)
            .thenApply(
                response ->
                    response.header(
                        "Lattice-Status", of(call.domain(), call.conversation()).state()));
  }
}
