package org.lattice.node.api;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.PercentEscaper;
import com.google.protobuf.ByteString;
import java.net.URLConnection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.lattice.document.Attachment;
import org.lattice.domain.files.Pieces;
import org.lattice.domain.program.FileAccess;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;
import org.lattice.node.http.ResponseStream;

/** The calls that take and give the bytes of files. */
final class FileCalls {
  static final PercentEscaper ESCAPER = new PercentEscaper("-._/", false);

  /** A file is untrusted, so no browser is told what it claims to be. */
  private static final String BYTES = "application/octet-stream";

  private static final int USUAL_WAIT_SECONDS = 20;
  private static final int MOST_WAIT_SECONDS = 60;

  private record Added(String digest, long size, Bodies.Text span) {}

  private FileCalls() {}

  static CompletableFuture<Response> add(Call call) {
    String given = call.request().query("name");
    if (given.isBlank() || given.codePoints().count() > Attachment.LONGEST_NAME) {
      throw HttpException.badRequest(
          "A file's name has 1 to " + Attachment.LONGEST_NAME + " characters.");
    }
    String sent = requireNonNullElse(call.request().header("Content-Type"), "");
    if (sent.startsWith("multipart/form-data")) {
      throw HttpException.badRequest("Send the file's bytes as the body, and not as a form.");
    }
    String name = Attachment.safeName(given);
    String type =
        requireNonNullElse(URLConnection.guessContentTypeFromName(ESCAPER.escape(name)), BYTES);
    return access(call)
        .add(name, call.request().statedBytes(), () -> nextOfBody(call))
        .thenApply(
            kept -> {
              var item = new Attachment(kept.digest(), name, kept.size(), type);
              var span = new Bodies.Text(Attachment.ITEM, item.attributes());
              return Response.json(201, new Added(kept.digest(), kept.size(), span));
            });
  }

  static CompletableFuture<Response> read(Call call) {
    long wait = call.request().number("wait", 0, MOST_WAIT_SECONDS, USUAL_WAIT_SECONDS);
    String digest = call.request().parameter("digest");
    return access(call)
        .find(digest, SECONDS.toNanos(wait))
        .thenApply(
            file -> {
              call.audit(Event.DOWNLOAD).with("digest", digest).write();
              return file;
            })
        .thenApply(
            file ->
                Response.stream(BYTES, call.server().loop(), out -> pass(pieces(call, file), out))
                    .header("Content-Length", Long.toString(file.getSize()))
                    .header("Content-Disposition", disposition(file.getName())));
  }

  static FileAccess access(Call call) {
    return new FileAccess(call.domain(), call.address(), call.conversation());
  }

  /** They end early with the caller's token, or with their part in the conversation. */
  static Pieces pieces(Call call, FileRow file) {
    FileAccess access = access(call);
    AtomicLong offset = new AtomicLong();
    return () -> {
      call.server().bearers().requireStillValid(call.request());
      return access
          .read(file, offset.get())
          .thenApply(
              piece -> {
                offset.addAndGet(piece.size());
                return piece;
              });
    };
  }

  /** For a body of unknown length. A reader that needs one has it made twice, first to measure. */
  static Response streamMeasured(Call call, String type, Supplier<Pieces> body, long heldBytes) {
    return Response.stream(
        type,
        call.server().loop(),
        out -> {
          out.setBacklog(heldBytes);
          if (!out.holdForLength()) {
            pass(body.get(), out);
            return;
          }
          AtomicLong length = new AtomicLong();
          drain(
              body.get(),
              out,
              piece -> length.addAndGet(piece.size()),
              () -> {
                out.setLength(length.get());
                pass(body.get(), out);
              });
        });
  }

  private static void pass(Pieces pieces, ResponseStream out) {
    drain(pieces, out, piece -> out.write(piece.toByteArray()), out::end);
  }

  /** The pieces must complete on the call's loop. One that fails breaks off the response. */
  private static void drain(
      Pieces pieces, ResponseStream out, Consumer<ByteString> each, Runnable end) {
    var _ =
        completedFuture(pieces)
            .thenCompose(Pieces::next)
            .whenComplete(
                (piece, failure) -> {
                  if (failure != null) {
                    out.abort();
                  } else if (piece.isEmpty()) {
                    end.run();
                  } else {
                    each.accept(piece);
                    out.whenWritable(() -> drain(pieces, out, each, end));
                  }
                });
  }

  /** An upload may take hours, so at its end the caller must still have the right to it. */
  private static CompletableFuture<ByteString> nextOfBody(Call call) {
    return call.request()
        .pieces()
        .next()
        .thenComposeAsync(
            piece ->
                piece.isEmpty()
                    ? call.server()
                        .bearers()
                        .authenticate(call.request())
                        .thenCompose(_ -> access(call).checkEditor())
                        .thenApply(_ -> piece)
                    : completedFuture(piece),
            call.server().loop()::execute);
  }

  /** RFC 6266. curl reads only the first form. */
  private static String disposition(String name) {
    return "attachment; filename=\"%s\"; filename*=UTF-8''%s"
        .formatted(name.replaceAll("[^\\w .-]", "_"), ESCAPER.escape(name));
  }
}
