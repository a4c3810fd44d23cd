package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attributes;
import org.lattice.document.HistoryChoice;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Retention;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.document.VisibleEdit;
import org.lattice.domain.account.TokenUse;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Successor;
import org.lattice.domain.program.Write;
import org.lattice.domain.service.DomainAccess;
import org.lattice.node.api.Readings.Read;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;
import org.lattice.node.http.Worker;

/** The calls that change a conversation. Each is one delta, so it applies wholly or not at all. */
final class WriteCalls {
  private static final String KEY_HEADER = "Idempotency-Key";
  private static final int MOST_KEY_LENGTH = 255;
  private static final int USUAL_WAIT_SECONDS = 5;
  private static final int MOST_WAIT_SECONDS = 60;
  private static final int SHORT_MARKUP_BYTES = 16 << 10;

  /** A message's text, in one of three forms. */
  private interface Content {
    @Nullable String text();

    @Nullable List<Bodies.Text> spans();

    @Nullable String markdown();

    default long forms() {
      return Stream.of(text(), spans(), markdown()).filter(Objects::nonNull).count();
    }
  }

  private record Creation(
      @Nullable String name,
      @Nullable String title,
      @Nullable Map<String, String> attributes,
      @Nullable List<Bodies.Participant> participants,
      @JsonProperty("shareHistory") @Nullable Boolean shareHistory,
      @Nullable String text,
      @Nullable List<Bodies.Text> spans,
      @Nullable String markdown)
      implements Content {}

  private record Continuation(
      @Nullable String name,
      @Nullable String title,
      @Nullable List<Bodies.Participant> participants,
      @Nullable List<String> inherited,
      @Nullable List<String> without) {}

  private record Settings(
      @Nullable String title,
      @Nullable Map<String, String> attributes,
      @JsonProperty("shareHistory") @Nullable Boolean shareHistory) {}

  private record Post(
      @Nullable Long parent,
      @Nullable String text,
      @Nullable List<Bodies.Text> spans,
      @Nullable String markdown)
      implements Content {}

  private record Revision(
      Long version,
      @Nullable List<Edit> edits,
      @Nullable String text,
      @Nullable List<Bodies.Text> spans,
      @Nullable String markdown)
      implements Content {}

  private record Edit(
      Integer position,
      @Nullable Integer delete,
      @Nullable String insert,
      @Nullable Integer format,
      @Nullable Map<String, String> attributes) {}

  private record Rank(String role) {}

  private record Accepted(
      String state,
      String conversation,
      @Nullable Long message,
      @Nullable Long version,
      @Nullable String hash) {}

  private record Refused(String state, String error, String message) {}

  private WriteCalls() {}

  static CompletableFuture<Response> create(Call call) {
    Creation body = call.request().json(Creation.class);
    Write write = write(call);
    String conversation = created(call, body, write);
    checkName(conversation);
    List<Op> ops = new ArrayList<>(attributeOps(body.title(), body.attributes()));
    if (Boolean.TRUE.equals(body.shareHistory())) {
      ops.addFirst(HistoryChoice.SHARED.mark());
    }
    if (body.participants() != null) {
      body.participants()
          .forEach(
              one ->
                  ops.add(
                      new Op.SetParticipant(
                          PeopleCalls.participant(one.address()), Bodies.role(one.role()))));
    }
    return ops.stream().anyMatch(Retention::isSetBy)
        ? authenticateFor(call, TokenUse.CREDENTIALS)
            .thenCompose(_ -> create(call, body, write, conversation, ops))
        : create(call, body, write, conversation, ops);
  }

  private static CompletableFuture<Response> create(
      Call call, Creation body, Write write, String conversation, List<Op> ops) {
    if (body.forms() == 0) {
      return write
          .create(conversation, ops)
          .thenApply(outcome -> answer(201, conversation, null, outcome));
    }
    return writeText(
            call,
            conversation,
            spans(call, body),
            spans -> {
              List<Op> all = new ArrayList<>(ops);
              all.addAll(Change.post(write.messageId(), 0, spans));
              return write.create(conversation, all);
            })
        .thenApply(outcome -> answer(201, conversation, write.messageId(), outcome));
  }

  static CompletableFuture<Response> succeed(Call call) {
    Continuation body =
        call.request().bodyBytes() == 0
            ? new Continuation(null, null, null, null, null)
            : call.request().json(Continuation.class);
    Map<String, Role> people =
        body.participants() == null
            ? null
            : body.participants().stream()
                .collect(
                    toMap(
                        one -> PeopleCalls.participant(one.address()),
                        one -> Bodies.role(one.role()),
                        (_, last) -> last));
    Set<String> inherited = addresses(requireNonNullElse(body.inherited(), List.of()));
    Set<String> without = body.without() == null ? null : addresses(body.without());
    Successor successor =
        new Successor(
            call.domain(),
            call.server().loop(),
            caller(call),
            new Successor.Wish(
                call.conversation(), body.name(), body.title(), people, inherited, without),
            new ReadCalls.OnRenderer(call.server().renderer(), call.address()));
    checkName(successor.id());
    return successor
        .confirmOrigin(call.reads())
        .thenCompose(_ -> call.takeMemory(true))
        .thenCompose(_ -> successor.run())
        .thenApply(outcome -> answer(201, successor.id(), null, outcome));
  }

  private static Set<String> addresses(List<String> given) {
    return Set.copyOf(given.stream().map(PeopleCalls::address).toList());
  }

  private static void checkName(String conversation) {
    if (!Names.isConversation(conversation)) {
      throw HttpException.badRequest(
          "A name is 1 to 128 of A-Z a-z 0-9 . _ - and does not start with a dot.");
    }
  }

  /** The id that a creation asks for, which may be malformed. */
  static String created(Call call) {
    return created(call, call.request().json(Creation.class), write(call));
  }

  private static String created(Call call, Creation body, Write write) {
    return call.domain().settings().domain()
        + "/"
        + requireNonNullElse(body.name(), write.conversationName());
  }

  static CompletableFuture<Response> setAttributes(Call call) {
    Settings body = call.request().json(Settings.class);
    List<Op> ops = new ArrayList<>(attributeOps(body.title(), body.attributes()));
    if (body.shareHistory() != null) {
      ops.addAll(HistoryChoice.of(body.shareHistory()).by(call.address()));
    }
    if (ops.isEmpty()) {
      throw HttpException.badRequest("Give a title, some attributes or shareHistory.");
    }
    TokenUse use;
    if (ops.stream().anyMatch(Retention::isSetBy)) {
      use = TokenUse.CREDENTIALS; // As for any other way to erase.
    } else if (ops.stream()
        .anyMatch(
            op -> op instanceof Op.SetAttribute set && set.key().equals(PrivateReplies.PARENT))) {
      // Its answer tells who is in that other conversation.
      use = TokenUse.ANYWHERE;
    } else {
      return apply(call, null, new Change.Plain(ops));
    }
    return authenticateFor(call, use).thenCompose(_ -> apply(call, null, new Change.Plain(ops)));
  }

  /** For a body that asks more of a token than its route does. */
  private static CompletableFuture<?> authenticateFor(Call call, TokenUse use) {
    call.request().setUse(use);
    return call.server().bearers().authenticate(call.request());
  }

  static CompletableFuture<Response> post(Call call) {
    Post body = call.request().json(Post.class);
    String conversation = call.conversation();
    Write write = write(call);
    long parent = requireNonNullElse(body.parent(), 0L);
    return writeText(
            call, conversation, spans(call, body), spans -> write.post(conversation, parent, spans))
        .thenApply(posted -> answer(201, conversation, posted.message(), posted.outcome()));
  }

  /** Slack's clients take anything but a plain "ok" for a failure. */
  static CompletableFuture<Response> hook(Call call) {
    String conversation = call.conversation();
    Write write = write(call);
    return writeText(
            call,
            conversation,
            parse(call, Readings.ofHook(call.request()::text)),
            spans -> write.post(conversation, 0, spans))
        .thenApply(Write.Posted::outcome)
        .thenApply(
            outcome ->
                outcome instanceof Outcome.Refused
                    ? answer(200, conversation, null, outcome)
                    : Response.bytes("text/plain; charset=utf-8", "ok".getBytes(UTF_8)));
  }

  static CompletableFuture<Response> edit(Call call) {
    Revision body = call.request().json(Revision.class);
    long message = call.message();
    if ((body.edits() == null) == (body.forms() == 0)) {
      throw HttpException.badRequest("Give one of edits, text, spans and markdown.");
    }
    if (body.edits() != null) {
      List<VisibleEdit> edits = body.edits().stream().map(WriteCalls::visible).toList();
      return apply(call, message, new Change.Edit(body.version(), message, edits));
    }
    return writeText(
        call,
        call.conversation(),
        spans(call, body),
        spans -> apply(call, message, new Change.Replace(body.version(), message, spans)));
  }

  static CompletableFuture<Response> delete(Call call) {
    long version =
        call.version("version")
            .orElseThrow(
                () -> HttpException.badRequest("Say which version you saw, with ?version=."));
    return apply(call, call.message(), new Change.Delete(version, call.message()));
  }

  static CompletableFuture<Response> setParticipant(Call call) {
    Op op =
        new Op.SetParticipant(
            PeopleCalls.participant(call.request().parameter("address")),
            Bodies.role(call.request().json(Rank.class).role()));
    return apply(call, null, new Change.Plain(List.of(op)));
  }

  static CompletableFuture<Response> remove(Call call) {
    Op op = new Op.RemoveParticipant(PeopleCalls.participant(call.request().parameter("address")));
    return apply(call, null, new Change.Plain(List.of(op)));
  }

  private static CompletableFuture<Response> apply(
      Call call, @Nullable Long message, Change change) {
    String conversation = call.conversation();
    DomainAccess domain = change instanceof Change.Plain ? call.whileAwaited() : call.domain();
    return new Write(domain, call.server().loop(), caller(call))
        .apply(conversation, change)
        .thenApply(outcome -> answer(200, conversation, message, outcome));
  }

  private static Write write(Call call) {
    return new Write(call.domain(), call.server().loop(), caller(call));
  }

  /** The caller's, or else one that is drawn for this call. */
  static String key(Call call) {
    String key = call.request().header(KEY_HEADER);
    if (key == null) {
      return call.errand().drawnKey().get();
    }
    if (key.isEmpty() || key.length() > MOST_KEY_LENGTH) {
      throw HttpException.badRequest(
          "An " + KEY_HEADER + " has 1 to " + MOST_KEY_LENGTH + " characters.");
    }
    return key;
  }

  private static Write.Caller caller(Call call) {
    String key = key(call);
    boolean repeatable = call.request().header(KEY_HEADER) != null;
    long asked = call.request().number("wait", 0, MOST_WAIT_SECONDS, USUAL_WAIT_SECONDS);
    long wait = Costs.mayWaitForHost(call) ? asked : 0;
    return new Write.Caller(
        call.address(), call.request().bearer(), key, SECONDS.toMillis(wait), repeatable);
  }

  private static Response answer(
      int savedStatus, String conversation, @Nullable Long message, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved saved ->
          Response.json(
              savedStatus,
              new Accepted(
                  "saved", conversation, message, saved.version(), Bodies.hex(saved.hash())));
      case Outcome.Held _ ->
          Response.json(202, new Accepted("held", conversation, message, null, null));
      case Outcome.Refused refused ->
          Response.json(
              Bodies.status(refused.code()),
              new Refused("refused", refused.code(), refused.reason()));
    };
  }

  /** In key order, so that the order in the JSON does not make a repeat a different request. */
  private static List<Op> attributeOps(
      @Nullable String title, @Nullable Map<String, String> given) {
    Map<String, String> all = new TreeMap<>(attributes(given).asMap());
    if (title != null) {
      all.put("title", title);
    }
    return all.entrySet().stream()
        .<Op>map(entry -> new Op.SetAttribute(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static <T> CompletableFuture<T> writeText(
      Call call,
      String conversation,
      CompletableFuture<Read> text,
      Function<List<Span>, CompletableFuture<T>> write) {
    return text.thenCompose(read -> read.write(() -> write(call).isKeyTaken(conversation), write));
  }

  private static CompletableFuture<Read> spans(Call call, Content content) {
    if (content.forms() != 1) {
      throw HttpException.badRequest("Give either text or spans, or else markdown.");
    }
    String markdown = content.markdown();
    String text = content.text();
    if (markdown != null) {
      return parse(call, Readings.ofMarkdown(markdown));
    }
    if (text != null) {
      return CompletableFuture.completedFuture(Read.of(List.of(new Span(text, Attributes.NONE))));
    }
    return CompletableFuture.completedFuture(
        Read.of(
            requireNonNull(content.spans()).stream()
                .map(span -> new Span(span.text(), attributes(span.attributes())))
                .toList()));
  }

  /** No read or alert may wait for a long text. */
  private static CompletableFuture<Read> parse(Call call, Readings readings) {
    boolean isShort = call.request().bodyBytes() <= SHORT_MARKUP_BYTES;
    Worker worker = isShort ? call.server().renderer() : call.server().parser();
    boolean hasKey = call.request().header(KEY_HEADER) != null;
    return worker.runFor(call.address(), () -> readings.read(hasKey));
  }

  private static VisibleEdit visible(Edit edit) {
    if ((edit.format() == null) == (edit.delete() == null && edit.insert() == null)) {
      throw HttpException.badRequest("An edit has insert, delete or both, or else format.");
    }
    Attributes attributes = attributes(edit.attributes());
    return edit.format() != null
        ? new VisibleEdit.Format(edit.position(), edit.format(), attributes)
        : new VisibleEdit.Splice(
            edit.position(),
            requireNonNullElse(edit.delete(), 0),
            requireNonNullElse(edit.insert(), ""),
            attributes);
  }

  private static Attributes attributes(@Nullable Map<String, String> given) {
    if (given != null && given.values().stream().anyMatch(Objects::isNull)) {
      throw HttpException.badRequest("An attribute's value is a string; an empty one removes it.");
    }
    return given == null ? Attributes.NONE : Attributes.of(given);
  }
}
