package org.lattice.node.api;

import com.google.common.base.Joiner;
import com.google.common.base.Strings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.node.http.Response;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * What every read says about this server's copy of a conversation.
 *
 * @param target the version that the host is known to have, while the copy is behind
 * @param hostsWordThrough the last version that an erasure has left with no signature but the
 *     host's
 */
record CopyStatus(
    String state,
    @Nullable String reason,
    @Nullable Long target,
    @Nullable List<Vouched> vouched,
    @Nullable Long hostsWordThrough) {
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
        vouched.isEmpty() ? null : vouched,
        status.getHostsWordThrough() == 0 ? null : status.getHostsWordThrough());
  }

  /** For a reader of a transcript, if there is reason to doubt it. */
  @Nullable String warning() {
    String unsigned =
        hostsWordThrough == null
            ? null
            : "Only its host vouches for some of what was written up to version %d, and by whom."
                .formatted(hostsWordThrough);
    return Strings.emptyToNull(Joiner.on(' ').skipNulls().join(lateness(), unsigned));
  }

  private @Nullable String lateness() {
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

  /** A read's handler. It may ask for the status on the loop, once it has checked access. */
  interface Read {
    CompletableFuture<Response> handle(Call call, Supplier<CopyStatus> copy);
  }

  /** The handler, run once the state of its conversation is known. */
  static UserApi.Handler learnedFirst(Read read) {
    return call -> {
      String conversation = call.conversation();
      return call.reads()
          .confirm(conversation)
          .thenCompose(freshness -> read.handle(call, () -> of(freshness.status(conversation))));
    };
  }
}
