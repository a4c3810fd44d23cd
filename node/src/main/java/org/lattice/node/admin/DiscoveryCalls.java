package org.lattice.node.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.Conversation;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.domain.Domain;
import org.lattice.domain.Shards;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.files.FileId;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.BlockingBody;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Json;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.shards.ShardLoops;
import org.lattice.protocol.Version;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationFeature;

/**
 * The admin API's calls that give a conversation as readable JSON, and its files. A shard's loop
 * only reads pages of history for them.
 */
final class DiscoveryCalls {
  private static final Logger LOG = LoggerFactory.getLogger(DiscoveryCalls.class);
  private static final long FILE_PATIENCE_NANOS = SECONDS.toNanos(20);
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int PAGE_VERSIONS = 4096;

  private final Machinery node;
  private final ShardLoops loops;
  private final Guard.Keyholders operators;

  /** A record holds a whole document. */
  private final Semaphore turn = new Semaphore(1, true);

  private interface Writer {
    void writeTo(OutputStream out) throws IOException, Refusal;
  }

  DiscoveryCalls(Machinery node, Guard.Keyholders operators) {
    this.node = node;
    this.loops = new ShardLoops(node.shards());
    this.operators = operators;
  }

  static @Nullable String person(Request request) {
    String given = request.optional("person");
    String address = given == null ? null : Spellings.address(given);
    if (address != null && !Names.isAddress(address)) {
      throw HttpException.badRequest("A person is an address, such as name@domain.");
    }
    return address;
  }

  CompletableFuture<Response> record(Request request) {
    String id = request.query("conversation");
    Period period = Period.parse(request.optional("from"), request.optional("to"));
    String person = person(request);
    return loops.holding(
        id,
        copy ->
            copy.domain()
                .inspector()
                .head(id)
                .thenCompose(
                    head -> {
                      if (head.version() == 0) {
                        throw HttpException.notFound("This server does not hold " + id + ".");
                      }
                      return ConversationCalls.state(copy.domain(), id);
                    })
                .thenCompose(
                    state -> record(request, new Source(copy, id), state, period, person)));
  }

  private CompletableFuture<Response> record(
      Request request, Source source, String state, Period period, @Nullable String person) {
    return CompletableFuture.supplyAsync(
            () -> source.lastWanted(period, person), Thread::startVirtualThread)
        .whenCompleteAsync((_, _) -> {}, source.copy().loop()::execute)
        .thenApply(
            last ->
                last == 0
                    ? Response.empty(204)
                    : ConversationCalls.exported(
                        request,
                        "record",
                        stream(
                            request,
                            "application/json",
                            out -> writeRecord(source, state, period, last, out))));
  }

  private void writeRecord(Source source, String state, Period period, long last, OutputStream out)
      throws IOException, Refusal {
    Budget budget = node.domain().settings().budget();
    JsonGenerator json =
        Json.MAPPER
            .writerWithDefaultPrettyPrinter()
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .createGenerator(out);
    turn.acquireUninterruptibly();
    try {
      Conversation document = Conversation.empty(source.id());
      document.limitLooseBytes(budget.looseBytes());
      ConversationRecord record = new ConversationRecord(document, period, state, json);
      while (document.version() < last) {
        List<Version> page = source.page(document.version(), last);
        if (page.isEmpty() || !document.fitsIn(budget.shownBulkBytes())) {
          throw new IOException(page.isEmpty() ? "its history was cut" : "it is too large");
        }
        for (Version version : page) {
          record.add(version);
        }
      }
      record.finish();
    } finally {
      turn.release();
    }
  }

  CompletableFuture<Response> file(Request request) {
    FileId id = new FileId(request.query("conversation"), request.query("digest"));
    if (!Names.isConversation(id.conversation()) || !Attachment.isDigest(id.digest())) {
      throw HttpException.badRequest("Give a conversation's id, and a SHA-256 in lower-case hex.");
    }
    return loops.holding(
        id.conversation(),
        copy ->
            find(copy.domain(), id)
                .thenApply(
                    file -> {
                      request
                          .audit(Event.DOWNLOAD)
                          .with("conversation", id.conversation())
                          .with("digest", id.digest())
                          .write();
                      Source source = new Source(copy, id.conversation());
                      return stream(
                              request, "application/octet-stream", out -> source.copy(file, out))
                          .header("Content-Length", Long.toString(file.getSize()));
                    }));
  }

  private static CompletableFuture<FileRow> find(Domain domain, FileId id) {
    return domain.call(
        services ->
            services
                .calls()
                .read(() -> services.files().knows(id))
                .thenCompose(
                    known ->
                        known
                            ? services.files().await(id, "", FILE_PATIENCE_NANOS)
                            : completedFuture(Optional.<FileRow>empty()))
                .handle(
                    (file, failure) -> {
                      if (failure == null && file.isPresent()) {
                        return file.get();
                      }
                      throw failure == null
                          ? HttpException.notFound("No server of this conversation has the file.")
                          : HttpException.unavailable(
                              String.valueOf(Throwables.getRootCause(failure).getMessage()));
                    }));
  }

  private Response stream(Request request, String type, Writer writer) {
    return Response.stream(
        type,
        stream -> {
          OutputStream body =
              operators.whileValid(request.bearer(), new BlockingBody(node.loop(), stream));
          Thread.startVirtualThread(
              () ->
                  node.loop().execute(write(request, writer, body) ? stream::end : stream::abort));
        });
  }

  private static boolean write(Request request, Writer writer, OutputStream body) {
    try {
      OutputStream out = new BufferedOutputStream(body, BUFFER_BYTES);
      writer.writeTo(out);
      out.flush();
      return true;
    } catch (IOException | Refusal | RuntimeException e) {
      LOG.warn(
          "An export of {} broke off: {}",
          request.query("conversation"),
          Throwables.getRootCause(e).getMessage());
      return false;
    }
  }

  /** One conversation, for a thread that may wait. */
  private record Source(Shards.Copy copy, String id) {
    /**
     * The last version of the period, or 0 if none is, or none while the person or one of their
     * groups took part.
     */
    long lastWanted(Period period, @Nullable String person) {
      long head = ask(domain -> domain.inspector().head(id)).version();
      long last = 0;
      Predicate<String> theirs =
          person == null ? _ -> false : ask(domain -> domain.inspector().addressesOf(person));
      Set<String> listed = new HashSet<>();
      boolean wanted = false;
      for (List<Version> page = page(0, head);
          !page.isEmpty();
          page = page(page.getLast().number(), head)) {
        for (Version version : page) {
          boolean tookPart = person == null || !listed.isEmpty();
          for (Op op : version.entry().ops()) {
            if (op instanceof Op.SetParticipant set && theirs.test(set.address())) {
              listed.add(set.address());
            } else if (op instanceof Op.RemoveParticipant(String who)) {
              listed.remove(who);
            }
          }
          if (period.holds(version.entry().timeMillis())) {
            last = version.number();
            wanted |= tookPart || !listed.isEmpty() || version.writer().author().equals(person);
          }
        }
      }
      return wanted ? last : 0;
    }

    List<Version> page(long after, long through) {
      int most = (int) Math.min(PAGE_VERSIONS, through - after);
      return most == 0 ? List.of() : ask(domain -> domain.inspector().history(id, after, most));
    }

    void copy(FileRow file, OutputStream out) throws IOException {
      for (long at = 0; at < file.getSize(); ) {
        long offset = at;
        ByteString piece =
            ask(domain -> domain.call(services -> services.files().read(id, file, offset)));
        piece.writeTo(out);
        at += piece.size();
      }
    }

    private <T> T ask(Function<Domain, CompletableFuture<T>> question) {
      return completedFuture(copy.domain()).thenComposeAsync(question, copy.loop()::execute).join();
    }
  }
}
