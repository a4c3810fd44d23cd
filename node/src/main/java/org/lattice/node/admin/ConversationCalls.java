package org.lattice.node.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lattice.document.Conversation;
import org.lattice.document.FrozenConversation;
import org.lattice.domain.Domain;
import org.lattice.domain.Shards;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.program.Reads;
import org.lattice.domain.service.Services;
import org.lattice.node.admin.Admin.Checked;
import org.lattice.node.admin.Admin.History;
import org.lattice.node.admin.Admin.Range;
import org.lattice.node.http.AuditLog;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.http.Worker;
import org.lattice.node.shards.ShardLoops;
import org.lattice.platform.Loop;

/** The admin API's calls that read conversations. */
final class ConversationCalls {
  private static final long ANSWER_NANOS = SECONDS.toNanos(10);
  private static final long ANSWER_BYTES = 2 << 20;
  private static final int HERE = -1;

  private final Loop loop;
  private final ShardLoops loops;
  private final Router router;
  private final Worker worker;

  ConversationCalls(Shards shards, Router router, Worker worker) {
    this.router = router;
    this.worker = worker;
    this.loop = shards.root().loop();
    this.loops = new ShardLoops(shards);
  }

  CompletableFuture<Response> page(Request request) {
    int limit = (int) request.number("limit", 1, Admin.MAX_BATCH, Admin.MAX_BATCH);
    return loops
        .shards()
        .root()
        .domain()
        .inspector()
        .heads(request.query("after", ""), limit, DiscoveryCalls.person(request))
        .thenCompose(worker::json);
  }

  CompletableFuture<Response> heads(Request request) {
    return byShard(
            request,
            Batches.read(request, String[].class),
            id -> id,
            Inspector.Head[].class,
            ids ->
                Batches.answer(
                    ids, 128, id -> ask(id, inspector -> inspector.head(id)), _ -> false))
        .thenCompose(worker::json);
  }

  CompletableFuture<Response> inspect(Request request) {
    long start = loop.nanos();
    return byShard(
            request,
            Batches.read(request, String[].class),
            id -> id,
            Checked[].class,
            ids ->
                Batches.answer(
                    ids,
                    32,
                    id ->
                        aside(
                            id,
                            at ->
                                new Checked(
                                    id, at.version(), at.hash(), at.document().contentHash())),
                    _ -> loop.nanos() - start > ANSWER_NANOS))
        .thenCompose(worker::json);
  }

  CompletableFuture<Response> history(Request request) {
    long start = loop.nanos();
    List<Range> asked = Batches.read(request, Range[].class);
    for (List<Range> line : Lists.partition(asked, Admin.ITEMS_A_LINE)) {
      List<String> ids = line.stream().map(range -> AuditLog.cut(range.conversation())).toList();
      request.audit(Event.EXPORT).with("format", "entries").with("conversations", ids).write();
    }
    return byShard(
            request,
            asked,
            Range::conversation,
            History[].class,
            ranges ->
                Batches.answer(
                    ranges,
                    8,
                    this::entries,
                    answers ->
                        loop.nanos() - start > ANSWER_NANOS || bytesOf(answers) > ANSWER_BYTES))
        .thenCompose(worker::json);
  }

  CompletableFuture<Response> content(Request request) {
    return aside(
            request.query("conversation"),
            at -> Response.bytes("application/x-protobuf", at.document().content().toByteArray()))
        .thenApply(response -> exported(request, "content", response));
  }

  CompletableFuture<Response> export(Request request) {
    String id = request.query("conversation");
    return loops
        .holding(id, copy -> export(copy, id))
        .thenApply(response -> exported(request, "history", response));
  }

  static Response exported(Request request, String format, Response response) {
    request
        .audit(Event.EXPORT)
        .with("conversation", request.query("conversation"))
        .with("format", format)
        .write();
    return response;
  }

  private static CompletableFuture<Response> export(Shards.Copy copy, String id) {
    Inspector inspector = copy.domain().inspector();
    return inspector
        .head(id)
        .thenCompose(_ -> state(copy.domain(), id))
        .thenCompose(
            state ->
                HistoryExport.respond(id, copy.loop(), after -> inspector.export(id, after))
                    .thenApply(response -> response.header("Lattice-Status", state)));
  }

  /**
   * Of the copy, once it is as fresh as a participant's read would make it. A host is asked only by
   * a node that serves, and in the name of someone who takes part.
   */
  static CompletableFuture<String> state(Domain domain, String id) {
    Ledger ledger = services(domain).ledger();
    ConversationCopy copy = ledger.conversation(id);
    Optional<String> reader =
        copy.locals().stream().filter(address -> ledger.access().lists(copy, address)).findFirst();
    boolean confirmable = domain.logStatus().serving() && (copy.hosted() || reader.isPresent());
    CompletableFuture<Void> fresh =
        confirmable && !copy.hosted()
            ? new Reads(domain, reader.orElseThrow()).prepare(id)
            : CompletableFuture.completedFuture(null);
    return fresh
        .thenApply(
            _ -> services(domain).copies().status(services(domain).ledger().conversation(id)))
        .thenApply(status -> Ascii.toLowerCase(status.getState().name()))
        .thenApply(state -> state.equals("live") && !confirmable ? "unconfirmed" : state);
  }

  private static Services services(Domain domain) {
    Services services = domain.services();
    if (services == null) {
      throw HttpException.unavailable("the server was interrupted; try again");
    }
    return services;
  }

  /**
   * Has other nodes answer the items whose shards have no copy here. Each may answer only its first
   * few, so the result ends before the first item without an answer.
   */
  private <T, A> CompletableFuture<List<A>> byShard(
      Request request,
      List<T> items,
      Function<T, String> conversation,
      Class<A[]> type,
      Function<List<T>, CompletableFuture<List<A>>> here) {
    List<Integer> places =
        items.stream()
            .map(conversation)
            .map(loops::shardOf)
            .map(shard -> loops.shards().copy(shard) == null ? shard : HERE)
            .toList();
    Map<Integer, List<T>> parts = new HashMap<>();
    for (int i = 0; i < items.size(); i++) {
      parts.computeIfAbsent(places.get(i), _ -> new ArrayList<>()).add(items.get(i));
    }
    Map<Integer, CompletableFuture<Iterator<A>>> answers = new HashMap<>();
    parts.forEach(
        (place, part) ->
            answers.put(
                place,
                place == HERE
                    ? here.apply(part).thenApply(List::iterator)
                    : router.fetch(request, place, part, type).thenApply(Iterators::forArray)));
    return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              List<A> merged = new ArrayList<>();
              for (int place : places) {
                Iterator<A> next = requireNonNull(answers.get(place)).join();
                if (!next.hasNext()) {
                  break;
                }
                merged.add(next.next());
              }
              return merged;
            });
  }

  private <T> CompletableFuture<T> ask(
      String id, Function<Inspector, CompletableFuture<T>> question) {
    return loops.holding(id, copy -> question.apply(copy.domain().inspector()));
  }

  private <T> CompletableFuture<T> aside(String id, Function<FrozenConversation, T> reader) {
    return ask(id, inspector -> inspector.read(id, Conversation::freeze))
        .thenCompose(at -> worker.run(() -> reader.apply(at)));
  }

  private CompletableFuture<History> entries(Range range) {
    if (range.limit() < 1) {
      throw HttpException.badRequest("A range's limit must be at least 1.");
    }
    return ask(
            range.conversation(),
            inspector ->
                inspector.history(range.conversation(), range.afterVersion(), range.limit()))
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
