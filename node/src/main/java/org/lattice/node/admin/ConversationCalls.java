package org.lattice.node.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lattice.document.Conversation;
import org.lattice.document.FrozenConversation;
import org.lattice.domain.admin.Inspector;
import org.lattice.node.admin.Admin.Checked;
import org.lattice.node.admin.Admin.History;
import org.lattice.node.admin.Admin.Range;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Worker;
import org.lattice.platform.Loop;

/** The admin API's calls that read conversations. */
final class ConversationCalls {
  private static final long ANSWER_NANOS = SECONDS.toNanos(10);
  private static final long ANSWER_BYTES = 2 << 20;

  private final Loop loop;
  private final Inspector inspector;
  private final Worker worker;

  ConversationCalls(Loop loop, Inspector inspector, Worker worker) {
    this.worker = worker;
    this.loop = loop;
    this.inspector = inspector;
  }

  CompletableFuture<Response> page(Request request) {
    int limit = (int) request.number("limit", 1, Admin.MAX_BATCH, Admin.MAX_BATCH);
    return inspector.heads(request.query("after", ""), limit).thenCompose(worker::json);
  }

  CompletableFuture<Response> heads(Request request) {
    return Batches.answer(Batches.read(request, String[].class), 128, inspector::head, _ -> false)
        .thenCompose(worker::json);
  }

  CompletableFuture<Response> inspect(Request request) {
    long start = loop.nanos();
    return Batches.answer(
            Batches.read(request, String[].class),
            32,
            id ->
                aside(
                    id,
                    at -> new Checked(id, at.version(), at.hash(), at.document().contentHash())),
            _ -> loop.nanos() - start > ANSWER_NANOS)
        .thenCompose(worker::json);
  }

  CompletableFuture<Response> history(Request request) {
    long start = loop.nanos();
    return Batches.answer(
            Batches.read(request, Range[].class),
            8,
            this::entries,
            answers -> loop.nanos() - start > ANSWER_NANOS || bytesOf(answers) > ANSWER_BYTES)
        .thenCompose(worker::json);
  }

  CompletableFuture<Response> content(Request request) {
    return aside(
        request.query("conversation"),
        at -> Response.bytes("application/x-protobuf", at.document().content().toByteArray()));
  }

  CompletableFuture<Response> export(Request request) {
    return HistoryExport.respond(inspector, request.query("conversation"));
  }

  private <T> CompletableFuture<T> aside(String id, Function<FrozenConversation, T> reader) {
    return inspector
        .read(id, Conversation::freeze)
        .thenCompose(at -> worker.run(() -> reader.apply(at)));
  }

  private CompletableFuture<History> entries(Range range) {
    if (range.limit() < 1) {
      throw HttpException.badRequest("A range's limit must be at least 1.");
    }
    return inspector
        .history(range.conversation(), range.afterVersion(), range.limit())
        .thenApply(
            versions ->
                new History(
                    range.conversation(),
                    range.afterVersion(),
                    versions.stream().map(version -> version.entry().bytes()).toList()));
  }

  private static long bytesOf(List<History> answers) {
    return answers.stream().flatMap(h -> h.entries().stream()).mapToLong(ByteString::size).sum();
  }
}
