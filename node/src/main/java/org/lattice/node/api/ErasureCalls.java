package org.lattice.node.api;

import com.google.common.base.Strings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Limits;
import org.lattice.domain.program.OwnersErasure;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.AuditLog;
import org.lattice.node.http.ErasureBody;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.MessageErasureBody;
import org.lattice.node.http.Response;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;
import tools.jackson.databind.JsonNode;

/**
 * The calls by which a user erases a conversation or messages, and sees which domains have done so.
 */
final class ErasureCalls {
  /** A script whose successor failed may send null for it, which must not erase everything. */
  private record Confirmation(@Nullable String confirm, @Nullable JsonNode successor) {}

  /** A null for the author must not come to mean everyone's either. */
  private record Choice(
      @Nullable String confirm,
      @Nullable List<Long> messages,
      @Nullable JsonNode author,
      @Nullable Boolean deleted,
      @Nullable JsonNode version) {}

  private ErasureCalls() {}

  static CompletableFuture<Response> read(Call call) {
    return of(call)
        .report()
        .thenApply(report -> Bodies.json(ErasureBody.of(call.conversation(), report)));
  }

  static CompletableFuture<Response> erase(Call call) {
    Confirmation body = call.request().json(Confirmation.class);

    if (body.successor() != null && !body.successor().isString()) {
      throw HttpException.badRequest("A successor is a conversation's id.");
    }
    String successor = body.successor() == null ? null : body.successor().asString();
    confirm(call, body.confirm());
    call.audit(AuditLog.Event.ERASURE_ASKED).write();
    return (successor == null
            ? of(call).erase()
            : of(call).eraseFor(Spellings.conversation(successor)))
        .thenApply(report -> Bodies.json(ErasureBody.of(call.conversation(), report)));
  }

  static CompletableFuture<Response> readMessages(Call call) {
    long version = call.request().number("version", 1, Limits.VERSIONS, 0);
    return messages(call, MessageErasureBody.choiceIn(call.request()), false, version);
  }

  static CompletableFuture<Response> eraseMessages(Call call) {
    Choice body = call.request().json(Choice.class);
    if (body.author() != null && !body.author().isString()) {
      throw HttpException.badRequest("An author is an address, such as name@domain.");
    }
    MessageChoice choice =
        MessageErasureBody.choice(
            body.messages(),
            body.author() == null ? null : body.author().asString(),
            Boolean.TRUE.equals(body.deleted()));
    long version = body.version() == null ? 0 : version(body.version());
    confirm(call, body.confirm());
    call.audit(AuditLog.Event.ERASURE_ASKED)
        .with("messages", body.messages())
        .with("author", Strings.emptyToNull(choice.getAuthor()))
        .with("deleted", body.deleted())
        .write();
    return messages(call, choice, true, version);
  }

  /** Nor may a null come to mean the present. */
  private static long version(JsonNode given) {
    if (!given.isInt() || given.asInt() < 1) {
      throw HttpException.badRequest("A version is a number from 1, such as an answer's asOf.");
    }
    return given.asInt();
  }

  private static CompletableFuture<Response> messages(
      Call call, MessageChoice choice, boolean erase, long version) {
    return of(call)
        .messages(choice, erase, version, erase ? WriteCalls.key(call) : "")
        .thenApply(report -> Bodies.json(MessageErasureBody.of(call.conversation(), report)));
  }

  private static void confirm(Call call, @Nullable String confirmed) {
    if (confirmed == null || !Spellings.conversation(confirmed).equals(call.conversation())) {
      throw HttpException.badRequest(
          "Erasing cannot be undone. Give the conversation's id as \"confirm\".");
    }
  }

  private static OwnersErasure of(Call call) {
    return new OwnersErasure(call.whileAwaited(), call.address(), call.conversation());
  }
}
