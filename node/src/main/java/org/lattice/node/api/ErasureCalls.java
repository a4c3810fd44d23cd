package org.lattice.node.api;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.program.OwnersErasure;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.AuditLog;
import org.lattice.node.http.ErasureBody;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;
import tools.jackson.databind.JsonNode;

/** The calls by which an owner erases a conversation, and sees which domains have done so. */
final class ErasureCalls {
  /** A script whose successor failed may send null for it, which must not erase everything. */
  private record Confirmation(@Nullable String confirm, @Nullable JsonNode successor) {}

  private ErasureCalls() {}

  static CompletableFuture<Response> read(Call call) {
    return of(call)
        .report()
        .thenApply(report -> Bodies.json(ErasureBody.of(call.conversation(), report)));
  }

  static CompletableFuture<Response> erase(Call call) {
    Confirmation body = call.request().json(Confirmation.class);
    String confirmed = body.confirm();
    if (body.successor() != null && !body.successor().isString()) {
      throw HttpException.badRequest("A successor is a conversation's id.");
    }
    String successor = body.successor() == null ? null : body.successor().asString();
    if (confirmed == null || !Spellings.conversation(confirmed).equals(call.conversation())) {
      throw HttpException.badRequest(
          "Erasing cannot be undone. Give the conversation's id as \"confirm\".");
    }
    call.audit(AuditLog.Event.ERASURE_ASKED).write();
    return (successor == null
            ? of(call).erase()
            : of(call).eraseFor(Spellings.conversation(successor)))
        .thenApply(report -> Bodies.json(ErasureBody.of(call.conversation(), report)));
  }

  private static OwnersErasure of(Call call) {
    return new OwnersErasure(call.whileAwaited(), call.address(), call.conversation());
  }
}
