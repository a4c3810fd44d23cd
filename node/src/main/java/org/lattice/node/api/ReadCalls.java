package org.lattice.node.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.lattice.document.Attachment;
import org.lattice.document.Conversation;
import org.lattice.document.Document;
import org.lattice.document.FrozenConversation;
import org.lattice.document.MessageInfo;
import org.lattice.document.Refusal;
import org.lattice.document.Standing;
import org.lattice.domain.program.DeniedException;
import org.lattice.domain.program.People;
import org.lattice.domain.program.Reads;
import org.lattice.domain.rewind.Aside;
import org.lattice.domain.session.Messages;
import org.lattice.node.admin.HistoryExport;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;
import org.lattice.node.http.Worker;
import org.lattice.protocol.proto.ClientProto.Update;

/** The calls that read one conversation. */
final class ReadCalls {
  static final String PROTOBUF = "application/x-protobuf";
  private static final int USUAL_CHANGES = 1000;
  private static final int MOST_CHANGES = 10_000;

  /**
   * A message of no greater {@link Document#size}, and with no more editors, is rendered on the
   * loop, where it need not wait for exports.
   */
  private static final int SHORT_SIZE = 256 << 10;

  private static final int FEW_EDITORS = 1000;

  private record Whole(
      String id,
      long version,
      String hash,
      int level,
      Map<String, String> attributes,
      List<Bodies.Listed> participants,
      Stream<Bodies.Message> messages,
      CopyStatus copy) {}

  private record Single(long version, Bodies.Message message, CopyStatus copy) {}

  private record Changes(List<ChangeBody> changes, long version, boolean more, CopyStatus copy) {}

  private interface Renderer {
    Response render(FrozenConversation snapshot, Document document, CopyStatus status);
  }

  record OnRenderer(Worker renderer, String address) implements Aside {
    @Override
    public <T> CompletableFuture<T> run(Callable<T> work) {
      return renderer.runFor(address, work);
    }
  }

  private ReadCalls() {}

  static CompletableFuture<Response> conversation(Call call, Supplier<CopyStatus> copy) {
    if (wantsProtobuf(call)) {
      return snapshot(call)
          .thenCompose(
              snapshot ->
                  render(
                      call,
                      copy,
                      _ ->
                          Response.bytes(PROTOBUF, snapshot.document().content().toByteArray())
                              .header("Lattice-Version", Long.toString(snapshot.version()))));
    }
    return snapshot(call)
        .thenCompose(
            snapshot ->
                absent(call, snapshot)
                    .thenCompose(
                        absent -> render(call, copy, status -> whole(snapshot, absent, status))));
  }

  private static CompletableFuture<Map<String, Standing>> absent(
      Call call, FrozenConversation snapshot) {
    return call.version("version").isPresent()
        ? completedFuture(snapshot.absent())
        : call.domain()
            .call(
                services ->
                    completedFuture(
                        People.absent(
                            services.ledger(),
                            snapshot.id(),
                            snapshot.participants(),
                            snapshot.absent())));
  }

  private static Response whole(
      FrozenConversation snapshot, Map<String, Standing> absent, CopyStatus status) {
    Document document = renderable(snapshot);
    return Rendering.json(
        new Whole(
            snapshot.id(),
            snapshot.version(),
            Bodies.hex(snapshot.hash()),
            document.level(),
            document.attributes(),
            Bodies.listed(document.participants(), absent),
            document.messages().stream().map(info -> Bodies.message(document, info)),
            status));
  }

  static CompletableFuture<Response> message(Call call, Supplier<CopyStatus> copy) {
    long id = call.message();
    Function<FrozenConversation, CompletableFuture<Response>> aside =
        at ->
            render(
                call,
                copy,
                status -> Rendering.json(single(at.document(), at.version(), id, status)));
    if (call.version("version").isPresent()) {
      return snapshot(call).thenCompose(aside);
    }
    return call.reads()
        .start(
            call.conversation(),
            document ->
                document.message(id) != null && !isShort(document, id)
                    ? freeze(call, document, false).thenCompose(aside)
                    : shortMessage(document, id, copy.get()).now());
  }

  private static boolean isShort(Document document, long id) {
    return document.size(id) <= SHORT_SIZE
        && document.authorship(id).editors().size() <= FEW_EDITORS;
  }

  private static Response shortMessage(Conversation document, long id, CopyStatus status) {
    return status.inHeader(Bodies.json(single(document, document.version(), id, status)));
  }

  static CompletableFuture<Response> changes(Call call, Supplier<CopyStatus> copy) {
    OptionalLong after = call.version("after");
    return after.isPresent()
        ? changesAfter(call, copy, after.getAsLong())
        : call.reads()
            .history(call.conversation())
            .thenCompose(history -> changesAfter(call, copy, history.from()));
  }

  private static CompletableFuture<Response> changesAfter(
      Call call, Supplier<CopyStatus> copy, long after) {
    String conversation = call.conversation();
    int limit = (int) call.request().number("limit", 1, MOST_CHANGES, USUAL_CHANGES);
    boolean protobuf = wantsProtobuf(call);
    return call.takeMemoryFor(after, false)
        .thenCompose(_ -> call.reads().changes(conversation, after, limit))
        .thenCompose(
            page ->
                render(call, copy, status -> changes(conversation, after, page, protobuf, status)));
  }

  static CompletableFuture<Response> export(Call call, Supplier<CopyStatus> copy) {
    String format = call.request().query("format", "markdown");
    return export(call, copy, format)
        .thenApply(
            response -> {
              call.audit(Event.EXPORT).with("format", format).write();
              return response;
            });
  }

  private static CompletableFuture<Response> export(
      Call call, Supplier<CopyStatus> copy, String format) {
    String conversation = call.conversation();
    return switch (format) {
      case "markdown" ->
          render(
              call,
              copy,
              (_, document, status) ->
                  file(
                      call,
                      "text/markdown",
                      "md",
                      new Transcript(conversation, document, status.warning())::markdown));
      case "html" ->
          render(
              call,
              copy,
              (_, document, status) ->
                  file(
                      call,
                      "text/html",
                      "html",
                      new Transcript(conversation, document, status.warning())::html));
      case "zip" ->
          render(
              call,
              copy,
              (_, document, status) -> {
                Transcript page = new Transcript(conversation, document, status.warning());
                Collection<Attachment> files = page.linkFiles();
                return attach(
                    call, "zip", Archive.respond(call, Rendering.utf8(page::html), files));
              });
      case "history" -> history(call, copy, conversation);
      default -> throw HttpException.badRequest("format must be markdown, html, zip or history.");
    };
  }

  private static CompletableFuture<Response> history(
      Call call, Supplier<CopyStatus> copy, String conversation) {
    if (call.version("version").isPresent()) {
      throw HttpException.badRequest("A history is exported whole, so it takes no version.");
    }
    // A slow reader could otherwise follow the conversation for long after its token has ended.
    HistoryExport.Pages pages =
        after ->
            call.server()
                .bearers()
                .authenticate(call.request())
                .thenCompose(_ -> call.reads().export(conversation, after));
    return call.takeMemoryFor(0, false)
        .thenCompose(_ -> HistoryExport.respond(conversation, call.server().loop(), pages))
        .thenApply(response -> copy.get().inHeader(attach(call, "lattice", response)));
  }

  private static Response changes(
      String conversation, long after, Reads.Changes page, boolean protobuf, CopyStatus status) {
    Update update =
        page.versions().isEmpty()
            ? Update.newBuilder().setConversation(conversation).setVersion(after).build()
            : Messages.update(conversation, page.versions());
    boolean more = update.getVersion() < page.head();
    return protobuf
        ? Response.bytes(PROTOBUF, update.toByteArray())
            .header("Lattice-More", Boolean.toString(more))
        : Bodies.json(new Changes(ChangeBody.all(update), update.getVersion(), more, status));
  }

  private static Single single(Document document, long version, long id, CopyStatus status) {
    MessageInfo info = document.message(id);
    if (info == null) {
      throw new DeniedException(Refusal.NO_MESSAGE, "There is no message " + id + ".");
    }
    Rendering.checkContent(document, List.of(info));
    return new Single(version, Bodies.message(document, info), status);
  }

  private static CompletableFuture<FrozenConversation> snapshot(Call call) {
    OptionalLong version = call.version("version");
    if (version.isEmpty()) {
      return call.reads().start(call.conversation(), document -> freeze(call, document, true));
    }
    Aside aside = new OnRenderer(call.server().renderer(), call.address());
    return call.takeMemoryFor(version.getAsLong(), true)
        .thenCompose(_ -> call.reads().at(call.conversation(), version.getAsLong(), aside))
        .thenApply(call::takeMemoryForEarlier);
  }

  /** If the memory must be waited for, the document is read again. */
  private static CompletableFuture<FrozenConversation> freeze(
      Call call, Conversation document, boolean whole) {
    CompletableFuture<Void> memory = call.takeMemory(whole);
    return memory.isDone()
        ? memory.thenApply(_ -> document.freeze())
        : memory.thenCompose(_ -> call.reads().document(call.conversation(), Conversation::freeze));
  }

  /** Renders a copy of the document off the loop, so that typing does not wait for it. */
  private static CompletableFuture<Response> render(
      Call call, Supplier<CopyStatus> copy, Renderer renderer) {
    return snapshot(call)
        .thenCompose(
            snapshot ->
                render(
                    call, copy, status -> renderer.render(snapshot, renderable(snapshot), status)));
  }

  private static CompletableFuture<Response> render(
      Call call, Supplier<CopyStatus> copy, Function<CopyStatus, Response> work) {
    CopyStatus status = copy.get();
    return call.render(() -> status.inHeader(work.apply(status)));
  }

  private static Document renderable(FrozenConversation snapshot) {
    Document document = snapshot.document();
    Rendering.checkContent(document, document.messages());
    return document;
  }

  private static Response file(Call call, String type, String extension, Rendering.Text text) {
    return attach(call, extension, Response.bytes(type + "; charset=utf-8", Rendering.utf8(text)));
  }

  private static Response attach(Call call, String extension, Response response) {
    String name = call.request().parameter("name") + "." + extension;
    return response.header("Content-Disposition", "attachment; filename=\"" + name + "\"");
  }

  private static boolean wantsProtobuf(Call call) {
    String accept = call.request().header("Accept");
    return accept != null && accept.contains(PROTOBUF);
  }
}
