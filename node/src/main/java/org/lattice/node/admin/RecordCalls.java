package org.lattice.node.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.primitives.Booleans;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.lattice.document.Names;
import org.lattice.domain.account.AccountConflictException;
import org.lattice.domain.admin.Records;
import org.lattice.domain.program.OwnersErasure;
import org.lattice.domain.proto.RecordsProto.HoldRow;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.AuditLog;
import org.lattice.node.http.ErasureBody;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.MessageErasureBody;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.shards.ShardLoops;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** The admin API's calls about holds, retention, erasures and scrubs. */
final class RecordCalls {
  private final Machinery node;

  RecordCalls(Machinery node) {
    this.node = node;
  }

  CompletableFuture<Response> holds(Request request) {
    return records(request)
        .holds()
        .thenApply(
            holds ->
                Response.json(
                    holds.entrySet().stream()
                        .map(one -> hold(one.getKey(), one.getValue()))
                        .toList()));
  }

  CompletableFuture<Response> hold(Request request) {
    String note = requireNonNullElse(request.optional("note"), "");
    int days = (int) request.number("days", 1, Integer.MAX_VALUE, 0);
    return records(request)
        .hold(subject(request), note, days)
        .thenApply(_ -> changed(request, AuditLog.Event.HOLD_PLACED));
  }

  CompletableFuture<Response> release(Request request) {
    return records(request)
        .release(subject(request))
        .thenApply(
            was -> removed(was, "There is no such hold.", request, AuditLog.Event.HOLD_RELEASED));
  }

  CompletableFuture<Response> periods(Request request) {
    return records(request)
        .periods()
        .thenApply(
            periods ->
                Response.json(
                    periods.entrySet().stream()
                        .map(
                            one ->
                                new Admin.Retention(
                                    Strings.emptyToNull(one.getKey()), one.getValue()))
                        .toList()));
  }

  CompletableFuture<Response> setPeriod(Request request) {
    int days = (int) request.number("days", 1, Integer.MAX_VALUE, 0);
    return records(request)
        .setPeriod(subject(request), days)
        .thenApply(_ -> changed(request, AuditLog.Event.RETENTION_SET));
  }

  CompletableFuture<Response> removePeriod(Request request) {
    return records(request)
        .removePeriod(subject(request))
        .thenApply(
            was ->
                removed(
                    was, "There is no such period.", request, AuditLog.Event.RETENTION_REMOVED));
  }

  CompletableFuture<Response> erasures(Request request) {
    return erasures(request, false, ErasureBody::of);
  }

  CompletableFuture<Response> messageErasures(Request request) {
    return erasures(request, true, MessageErasureBody::of);
  }

  CompletableFuture<Response> eraseMessages(Request request) {
    String id = Spellings.conversation(request.query("conversation"));
    MessageChoice choice = MessageErasureBody.choiceIn(request);
    boolean erase = request.number("dry", 0, 1, 0) == 0;
    request.requireAwaited();
    return new ShardLoops(node.shards())
        .holding(id, copy -> new Records(copy.domain()).eraseMessages(id, choice, erase))
        .thenApply(
            report ->
                switch (report.getRefusal()) {
                  case NONE -> Response.json(MessageErasureBody.of(id, report));
                  case NO_MESSAGE -> throw HttpException.notFound(id + " has no such message.");
                  case OUTDATED, TOO_LARGE ->
                      throw new AccountConflictException(OwnersErasure.reasonOf(id, report));
                  // A host on 0.6.0 calls any other obstacle not found, but gives its reason.
                  default ->
                      throw report.getReason().isEmpty()
                          ? HttpException.notFound("This server does not hold " + id + ".")
                          : HttpException.conflict(report.getReason());
                });
  }

  private CompletableFuture<Response> erasures(
      Request request, boolean ofMessages, BiFunction<String, ErasureReport, ?> body) {
    int limit = (int) request.number("limit", 1, Admin.MAX_BATCH, Admin.MAX_BATCH / 4);
    return records(request)
        .erasures(request.query("after", ""), limit, ofMessages)
        .thenApply(
            items ->
                Response.json(
                    items.stream()
                        .map(one -> body.apply(one.getConversation(), one.getReport()))
                        .toList()));
  }

  CompletableFuture<Response> erase(Request request) {
    String id = Spellings.conversation(request.query("conversation"));
    request.requireAwaited();
    return new ShardLoops(node.shards())
        .holding(id, copy -> new Records(copy.domain()).erase(id))
        .thenApply(
            report -> {
              if (!report.hasErasure()) {
                throw HttpException.notFound("This server does not hold " + id + ".");
              }
              return Response.json(ErasureBody.of(id, report));
            });
  }

  CompletableFuture<Response> scrubs(Request request) {
    return records(request).scrubs().thenApply(Response::json);
  }

  CompletableFuture<Response> scrub(Request request) {
    return records(request).scrub().thenCompose(_ -> scrubs(request));
  }

  private Records records(Request request) {
    return new Records(node.domain().forCaller(request::requireAwaited));
  }

  /** Everything must be asked for in so many words, lest an empty variable in a script mean it. */
  private String subject(Request request) {
    String person = request.optional("person");
    String conversation = request.optional("conversation");
    boolean everything = request.number("everything", 0, 1, 0) == 1;
    if (Booleans.countTrue(person != null, conversation != null, everything) != 1) {
      throw HttpException.badRequest(
          "Say what this is for, with exactly one of its parameters for that.");
    }
    if (person != null) {
      String address =
          Spellings.address(person.contains("@") ? person : person + "@" + node.config().domain());
      checkArgument(Names.isAddress(address), "A person is an account's name or address.");
      return address;
    }
    String id = conversation == null ? "" : Spellings.conversation(conversation);
    checkArgument(
        everything || Names.isConversation(id), "A conversation's id is host-domain/name.");
    return id;
  }

  private static Admin.Hold hold(String subject, HoldRow row) {
    return new Admin.Hold(
        Names.isAddress(subject) ? subject : null,
        Names.isConversation(subject) ? subject : null,
        row.getDays() == 0 ? null : row.getDays(),
        row.getNote(),
        row.getTimeMs());
  }

  private Response removed(boolean was, String otherwise, Request request, AuditLog.Event event) {
    if (!was) {
      throw HttpException.notFound(otherwise);
    }
    return changed(request, event);
  }

  private Response changed(Request request, AuditLog.Event event) {
    String subject = subject(request);
    long days = request.number("days", 1, Integer.MAX_VALUE, 0);
    request
        .audit(event)
        .with("person", Names.isAddress(subject) ? subject : null)
        .with("conversation", Names.isConversation(subject) ? subject : null)
        .with("days", days == 0 ? null : days)
        .write();
    return Response.empty(204);
  }
}
