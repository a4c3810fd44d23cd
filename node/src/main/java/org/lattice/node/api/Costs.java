package org.lattice.node.api;

import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.domain.service.Services;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.Request;

/** Estimates the memory that a call will take, before it begins. */
final class Costs {
  private static final int WRITE_BYTES = 16 << 10;

  /** As parsed, as operations, as a delta and in a frame. */
  private static final int COPIES_OF_BODY = 6;

  /** So one account has no more than a quarter of the renderer's queue. */
  private static final int READ_BYTES = 2 << 20;

  /** A page of an inbox may go through any number of documents. */
  private static final int LISTING_BYTES = 8 << 20;

  /** So an account makes few tokens at once: of those that cross, all but one start again. */
  private static final int TOKEN_BYTES = 8 << 20;

  /** A page of refused text, as it is gathered and as text. */
  private static final int REFUSED_BYTES = 24 << 20;

  private Costs() {}

  static CallQueue.Cost of(Call call, UserApi.Route route) {
    Request request = call.request();
    boolean reads = route.method().equals("GET");
    long bytes = reads ? READ_BYTES : WRITE_BYTES + (long) COPIES_OF_BODY * request.bodyBytes();
    if (route.path().equals("/v1/tokens") && !reads) {
      return new CallQueue.Cost(Math.max(bytes, TOKEN_BYTES), 0);
    }
    Services services = call.domain().services();
    if (services != null && route.path().equals("/v1/refused")) {
      boolean little = RefusedTexts.isLittle(services.ledger().store(), call.address());
      return new CallQueue.Cost(little ? bytes : REFUSED_BYTES, 0);
    }
    if (services == null || !route.path().startsWith(UserApi.CONVERSATION)) {
      return new CallQueue.Cost(reads && route.query().contains("q") ? LISTING_BYTES : bytes, 0);
    }
    String id = Spellings.domain(request.parameter("host")) + "/" + request.parameter("name");
    if (!Names.isConversation(id)) {
      return new CallQueue.Cost(bytes, 0);
    }
    ConversationCopy copy = services.ledger().conversation(id);
    if (route.path().endsWith("/events") && services.views().refusal(call.address(), id) != null) {
      return new CallQueue.Cost(WRITE_BYTES, 0); // It will be refused before anything is loaded.
    }
    long load = copy.unloadedWeight();
    // These copy or rebuild the whole document. The others only need it in memory.
    boolean whole =
        reads
            && route.query().contains("version")
            && (!route.path().endsWith("{id}") || !request.query("version", "").isEmpty());
    // A weight can count the content twice, and so be more than a busy node ever has room for.
    long held = Math.min(whole ? copy.documentWeight() : load, Limits.CONVERSATION_BYTES);
    return new CallQueue.Cost(Math.max(bytes, held), load, reads && !copy.hosted() ? bytes : 0);
  }
}
