package org.lattice.node.api;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.service.Services;
import org.lattice.node.api.CallQueue.Cost;
import org.lattice.node.http.Request;

/** Estimates the memory that a call will take. */
final class Costs {
  private static final Cost NOTHING = new Cost(0, 0);
  private static final int WRITE_BYTES = 16 << 10;

  /** As parsed, as operations, as a delta and in a frame. */
  private static final int COPIES_OF_BODY = 6;

  /** A write with no longer a body takes about as much memory as its connection. */
  private static final int SHORT_BODY_BYTES = 8 << 10;

  /** So one account has no more than a quarter of the renderer's queue. */
  private static final int READ_BYTES = 2 << 20;

  /** So an account makes few tokens at once: of those that cross, all but one start again. */
  private static final int TOKEN_BYTES = 8 << 20;

  /** A page of held or refused text, as it is gathered and as text. */
  private static final int TEXTS_BYTES = 24 << 20;

  /** What each other shard's portion of a page of an inbox takes here. */
  private static final int PORTION_BYTES = 64 << 10;

  private Costs() {}

  /** What a call needs before it begins. A read of a conversation needs nothing yet. */
  static Supplier<Cost> toBegin(Call call, UserApi.Route route) {
    return route.path().startsWith(UserApi.CONVERSATION)
        ? () -> ofConversation(call, route)
        : Suppliers.memoize(() -> ofAccount(call, route)); // It may scan the store.
  }

  /** What a read of a conversation needs once its document is at hand. */
  static Cost ofAnswer(Call call, boolean copiesDocument) {
    Services services = call.domain().services();
    if (services == null) {
      return NOTHING;
    }
    ConversationCopy copy = services.ledger().conversation(call.conversation());
    long bytes = atLeast(READ_BYTES, copiesDocument ? copy.documentWeight() : 0);
    return new Cost(bytes, copy.unloadedWeight());
  }

  /** Whether a held write may keep its memory while it waits for the host. */
  static boolean mayWaitForHost(Call call) {
    return call.request().bodyBytes() <= SHORT_BODY_BYTES || !call.server().queue().isCrowded();
  }

  private static Cost ofAccount(Call call, UserApi.Route route) {
    Services services = call.domain().services();
    if (!route.reads()) {
      int least = route.path().equals("/v1/tokens") ? TOKEN_BYTES : 0;
      return new Cost(Math.max(least, writeBytes(call.request())), 0);
    }
    if (services == null) {
      return NOTHING;
    }
    return switch (route.path()) {
      case "/v1/conversations", "/v1/unread" ->
          new Cost(
              services.inboxes().listingBytes(call.address())
                  + PORTION_BYTES * (services.gathering().shards().size() - 1L),
              0,
              true);
      case "/v1/tokens" -> new Cost(READ_BYTES, 0);
      default -> NOTHING;
    };
  }

  /** What a page of held or refused text needs. */
  static Cost ofTexts(boolean little) {
    return little ? new Cost(READ_BYTES, 0) : new Cost(TEXTS_BYTES, 0, true);
  }

  private static Cost ofConversation(Call call, UserApi.Route route) {
    Request request = call.request();
    Services services = call.domain().services();
    String id = requireNonNull(call.errand().conversation());
    if (services == null || !Names.isConversation(id)) {
      return route.reads() ? NOTHING : new Cost(writeBytes(request), 0);
    }
    if (route.path().endsWith("/events") && services.views().refusal(call.address(), id) != null) {
      return NOTHING; // It will be refused before anything is loaded.
    }
    ConversationCopy copy = services.ledger().conversation(id);
    long load = copy.unloadedWeight();
    if (route.path().endsWith("/successor")) {
      return new Cost(writeBytes(request), load); // It takes the rest as a read does.
    }
    return route.reads() || route.uploads()
        ? new Cost(0, load)
        : new Cost(atLeast(writeBytes(request), load), load, !copy.hosted());
  }

  private static long writeBytes(Request request) {
    return WRITE_BYTES + (long) COPIES_OF_BODY * request.bodyBytes();
  }

  /** A weight can count the content twice, and so be more than a busy node ever has room for. */
  static long atLeast(long bytes, long weight) {
    return Math.max(bytes, Math.min(weight, Limits.CONVERSATION_BYTES));
  }
}
