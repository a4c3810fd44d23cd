package org.lattice.node.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.backup.DomainBackup;
import org.lattice.domain.proto.BackupProto.Moment;
import org.lattice.node.BackupFile;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.BlockingBody;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.ResponseStream;
import org.lattice.node.http.Router;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams a backup of the running domain, one at a time, while its secret lasts. */
final class BackupCall implements Router.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(BackupCall.class);

  private final Machinery node;
  private final Guard.Keyholders operators;
  private boolean running;

  BackupCall(Machinery node, Guard.Keyholders operators) {
    this.operators = operators;
    this.node = node;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    refuseIfRunning();
    return DomainBackup.take(node.domain(), since(request))
        .thenApply(
            backup -> {
              if (running) {
                backup.close();
              }
              refuseIfRunning();
              return Response.stream(
                  "application/octet-stream", stream -> start(backup, stream, request));
            });
  }

  private static Moment since(Request request) {
    String since =
        request.method().equals("POST") ? request.json(String.class) : request.query("since", "");
    try {
      return Moment.parseFrom(Base64.getUrlDecoder().decode(since));
    } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
      throw HttpException.badRequest("That is not the moment of a backup.");
    }
  }

  private void refuseIfRunning() {
    if (running) {
      throw HttpException.unavailable("This node is busy with a backup.");
    }
  }

  /** Some turns after the answer's head was decided. */
  private void start(DomainBackup backup, ResponseStream stream, Request request) {
    if (running) {
      backup.close();
      stream.abort();
      return;
    }
    OutputStream body =
        operators.whileValid(request.bearer(), new BlockingBody(node.loop(), stream));
    long takenMillis = node.loop().wallMillis();
    LongConsumer length =
        stream.holdForLength() ? bytes -> node.loop().execute(() -> stream.setLength(bytes)) : null;
    running = true;
    Thread.ofPlatform()
        .name("backup")
        .daemon()
        .start(
            () -> {
              boolean whole = write(backup, length, body);
              request.audit(Event.BACKUP).with("whole", whole).write();
              if (whole) {
                node.loop().execute(() -> note(takenMillis));
              }
              node.loop().execute(backup::close);
              node.loop().execute(() -> running = false);
              node.loop().execute(whole ? stream::end : stream::abort);
            });
  }

  private void note(long takenMillis) {
    var _ =
        node.domain()
            .operator()
            .noteBackup(takenMillis)
            .exceptionally(
                failure -> {
                  LOG.warn("The backup's time was not noted: {}", failure.getMessage());
                  return null;
                });
  }

  /** If its {@code length} is wanted, the backup is read twice. */
  private boolean write(DomainBackup backup, @Nullable LongConsumer length, OutputStream body) {
    try {
      if (length != null) {
        length.accept(copy(backup, OutputStream.nullOutputStream()));
        node.loop().execute(backup::rewind);
      }
      LOG.info("Sent a backup of {} bytes", copy(backup, body));
      return true;
    } catch (IOException e) {
      LOG.warn("A backup broke off: {}", e.getMessage());
      return false;
    }
  }

  private long copy(DomainBackup backup, OutputStream body) throws IOException {
    var out = new CountingOutputStream(body);
    out.write(BackupFile.firstLine(node.config().domain(), backup.hasPieces()));
    for (ByteString bytes = next(backup); !bytes.isEmpty(); bytes = next(backup)) {
      bytes.writeTo(out);
    }
    return out.getCount();
  }

  private ByteString next(DomainBackup backup) throws IOException {
    try {
      return completedFuture(backup)
          .thenComposeAsync(DomainBackup::next, node.loop()::execute)
          .join();
    } catch (CompletionException e) {
      throw new IOException(Throwables.getRootCause(e).getMessage(), e);
    }
  }
}
