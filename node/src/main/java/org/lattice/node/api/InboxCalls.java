package org.lattice.node.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Refusal;
import org.lattice.domain.inbox.Attention;
import org.lattice.domain.inbox.Filter;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.ledger.GroupRows;
import org.lattice.domain.program.DeniedException;
import org.lattice.domain.program.HeldTexts;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.domain.program.TextRoom;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;

/** An account's list of conversations, what it has read, and its held and refused text. */
final class InboxCalls {
  private static final int USUAL_LIMIT = 50;
  private static final int MOST_LIMIT = 200;

  private record Entry(
      String id,
      String title,
      String snippet,
      long version,
      long readVersion,
      int unread,
      boolean invited,
      boolean newGuest,
      boolean addedAgain,
      boolean mentioned,
      AttentionCalls.@Nullable MentionBody mention,
      boolean muted,
      boolean archived,
      boolean markedUnread,
      boolean joined,
      @Nullable Long match,
      long updatedMs,
      long recency,
      List<Bodies.Listed> participants,
      int participantCount,
      @Nullable String parent,
      CopyStatus copy) {}

  private record Page(List<Entry> conversations, @Nullable String next, boolean partial) {}

  private record Mark(Long version) {}

  private record Refused(String id, String conversation, String reason, String text, long timeMs) {}

  private record RefusedPage(List<Refused> refused, boolean more) {}

  private record HeldPage(List<HeldTexts.Text> held, @Nullable String next) {}

  private InboxCalls() {}

  static CompletableFuture<Response> list(Call call) {
    Request request = call.request();
    String parent = request.query("parent", "");
    InboxQuery query =
        new InboxQuery(
            request.query("q", ""),
            parent.isEmpty() ? null : Spellings.conversation(parent),
            filter(request),
            request.query("after", ""),
            (int) request.number("limit", 1, MOST_LIMIT, USUAL_LIMIT),
            call.server().queue()::isCrowded);
    return list(call, query)
        .thenApply(page -> Bodies.json(new Page(entries(page), page.next(), page.partial())));
  }

  /** A sibling of release 0.5.0 would give the inbox in place of the open conversations. */
  private static CompletableFuture<InboxPage> list(Call call, InboxQuery query) {
    Inbox inbox = new Inbox(call.domain(), call.address());
    return !query.filter().open()
        ? inbox.list(query)
        : call.domain()
            .call(
                services -> {
                  if (services.ledger().format() < GroupRows.FIRST_FORMAT) {
                    throw new DeniedException(
                        Refusal.OUTDATED,
                        "Open conversations need this server's upgrade to be finished.");
                  }
                  return inbox.list(query);
                });
  }

  static CompletableFuture<Response> one(Call call) {
    return new Inbox(call.domain(), call.address())
        .entry(call.conversation())
        .thenApply(page -> Bodies.json(entry(page, 0)));
  }

  static CompletableFuture<Response> unread(Call call) {
    return new Inbox(call.domain(), call.address())
        .unread(call.server().queue()::isCrowded)
        .thenApply(Bodies::json);
  }

  static CompletableFuture<Response> markRead(Call call) {
    return new Inbox(
            call.caughtUp()
                .forCaller(() -> call.server().bearers().requireStillValid(call.request())),
            call.address())
        .markRead(call.conversation(), call.request().json(Mark.class).version())
        .thenApply(_ -> Response.empty(204));
  }

  static CompletableFuture<Response> held(Call call) {
    return new HeldTexts(call.domain(), call.address())
        .list(call.request().query("after", ""), roomOf(call))
        .thenCompose(
            page -> render(call, page.texts(), () -> new HeldPage(page.texts(), page.next())));
  }

  static CompletableFuture<Response> refused(Call call) {
    return new RefusedTexts(call.domain(), call.address())
        .list(roomOf(call))
        .thenCompose(page -> render(call, page.texts(), () -> refused(page)));
  }

  static CompletableFuture<Response> discard(Call call) {
    return new RefusedTexts(call.domain(), call.address())
        .discard(call.request().parameter("id"))
        .thenApply(_ -> Response.empty(204));
  }

  private static TextRoom roomOf(Call call) {
    return little -> call.ticket().take(() -> Costs.ofTexts(little));
  }

  private static CompletableFuture<Response> render(
      Call call, List<?> texts, Supplier<Object> body) {
    return texts.isEmpty()
        ? Bodies.json(body.get()).now()
        : call.render(() -> Bodies.json(body.get()));
  }

  /** A search, and a list of private replies or open ones, has what is archived unless it says. */
  private static Filter filter(Request request) {
    boolean open = flag(request, "open", false);
    boolean seeks =
        open || !request.query("q", "").isBlank() || !request.query("parent", "").isEmpty();
    return new Filter(
        flag(request, "unread", false),
        flag(request, "mentioned", false),
        flag(request, "archived", seeks),
        !flag(request, "archived", false),
        open);
  }

  private static boolean flag(Request request, String name, boolean usual) {
    return switch (request.query(name, String.valueOf(usual))) {
      case "true" -> true;
      case "false" -> false;
      default -> throw HttpException.badRequest(name + " must be true or false.");
    };
  }

  private static RefusedPage refused(RefusedTexts.Page page) {
    return new RefusedPage(
        page.texts().stream()
            .map(t -> new Refused(t.id(), t.conversation(), t.reason(), t.text(), t.timeMillis()))
            .toList(),
        page.more());
  }

  private static List<Entry> entries(InboxPage page) {
    return IntStream.range(0, page.conversations().size()).mapToObj(i -> entry(page, i)).toList();
  }

  private static Entry entry(InboxPage page, int index) {
    Summary summary = page.conversations().get(index);
    Attention attention = summary.attention();
    return new Entry(
        summary.id(),
        summary.title(),
        summary.snippet(),
        summary.version(),
        summary.readVersion(),
        summary.unread(),
        summary.invited(),
        summary.newGuest(),
        attention.addedAgain(),
        attention.mention() != null,
        AttentionCalls.MentionBody.of(attention.mention()),
        attention.muted(),
        attention.archived(),
        attention.markedUnread(),
        attention.joined(),
        summary.match(),
        summary.updatedMillis(),
        page.recencies().get(index),
        Bodies.listed(summary.participants(), summary.absent()),
        summary.participantCount(),
        summary.parent(),
        CopyStatus.of(page.copies().get(index)));
  }
}
