package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * What one call says of the copies that it reads. An answer is live only if its copy was seen to be
 * live after the call began, the answer shows at least the version that it had then, and nothing
 * speaks against the copy now.
 */
public final class Freshness {
  private final DomainAccess domain;
  private final Services services;
  private final String address;
  private final long startNanos;

  /** The version of each copy when it was first seen to be live. */
  private final Map<String, Long> liveAt = new HashMap<>();

  Freshness(DomainAccess domain, Services services, String address) {
    this.domain = domain;
    this.services = services;
    this.address = address;
    this.startNanos = services.loop().nanos();
  }

  /** Notes a copy that is about to be read, if it is live without anyone being asked. */
  void notice(String conversation) {
    if (services.copies().isKeptCurrent(copy(conversation), startNanos) && isLive(conversation)) {
      note(conversation);
    }
  }

  /** Asks about the copies, and notes those that are live after a short wait. */
  CompletableFuture<Void> confirm(List<String> conversations) {
    if (conversations.isEmpty()) {
      return completedFuture(null);
    }
    return services
        .copies()
        .confirm(conversations, address)
        .thenCompose(
            _ -> {
              List<String> live =
                  conversations.stream()
                      .filter(id -> !liveAt.containsKey(id) && isLive(id))
                      .toList();
              // That is the leader's word, and this node may not have applied all that it has.
              return live.isEmpty()
                  ? completedFuture(null)
                  : services.calls().read(() -> live).thenAccept(ids -> ids.forEach(this::note));
            });
  }

  /** Whether an answer that shows this version would be live if it were made again. */
  boolean isOvertaken(String conversation, long shown) {
    return liveAt.getOrDefault(conversation, shown) > shown;
  }

  /** For an answer that was read after the copy was confirmed. Call it on the loop. */
  public Status status(String conversation) {
    return status(conversation, Long.MAX_VALUE);
  }

  Status status(String conversation, long shown) {
    if (!services.equals(domain.services())) {
      throw new UnavailableException("the server was interrupted; try again");
    }
    ConversationCopy copy = copy(conversation);
    Status now = services.copies().status(copy);
    Long live = liveAt.get(conversation);
    return now.getState() != Status.State.LIVE || (live != null && live <= shown)
        ? now
        : now.toBuilder().setState(Status.State.CATCHING_UP).setTarget(copy.version()).build();
  }

  private void note(String conversation) {
    liveAt.putIfAbsent(conversation, copy(conversation).version());
  }

  private boolean isLive(String conversation) {
    return services.copies().status(copy(conversation)).getState() == Status.State.LIVE;
  }

  private ConversationCopy copy(String conversation) {
    return services.ledger().conversation(conversation);
  }
}
