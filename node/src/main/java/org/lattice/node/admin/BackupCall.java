package org.lattice.node.admin;

import com.google.common.io.CountingOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.service.Services;
import org.lattice.node.BackupFile;
import org.lattice.node.http.BlockingBody;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.ResponseStream;
import org.lattice.node.http.Router;
import org.lattice.platform.StorageException;
import org.lattice.replication.Backup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams a backup of the running domain, one at a time, while its secret lasts. */
final class BackupCall implements Router.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(BackupCall.class);

  private final Machinery node;
  private final SecretFile secret;
  private boolean running;

  BackupCall(Machinery node, SecretFile secret) {
    this.secret = secret;
    this.node = node;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    refuseIfSplit();
    return node.domain()
        .operator()
        .flush()
        .thenApply(
            _ -> {
              refuseIfSplit();
              if (!canStart()) {
                throw HttpException.unavailable("This node is busy with a backup, or not serving.");
              }
              return Response.stream(
                  "application/octet-stream", stream -> start(stream, request.bearer()));
            });
  }

  /** The root's store alone would pass for the domain, without the other shards' conversations. */
  private void refuseIfSplit() {
    if (isSplit()) {
      throw HttpException.conflict(
          "This domain has split into several shards, and this release can back up only a domain of one.");
    }
  }

  /** The root gives its keys away before the map says so. */
  private boolean isSplit() {
    Services services = node.domain().services();
    return services != null && !services.gathering().isAlone();
  }

  private boolean canStart() {
    return !running && !isSplit() && node.log().status().serving();
  }

  /** Some turns after the answer's head was decided. */
  private void start(ResponseStream stream, String bearer) {
    if (!canStart()) {
      stream.abort();
      return;
    }
    Backup backup;
    try {
      node.domain().operator().flushRest();
      backup = node.log().backup();
    } catch (StorageException e) {
      LOG.warn("A backup could not begin: {}", e.getMessage());
      stream.abort();
      return;
    }
    OutputStream body = whileValid(bearer, new BlockingBody(node.loop(), stream));
    LongConsumer length =
        stream.holdForLength() ? bytes -> node.loop().execute(() -> stream.setLength(bytes)) : null;
    running = true;
    Thread.ofPlatform()
        .name("backup")
        .daemon()
        .start(
            () -> {
              boolean whole = write(backup, length, body);
              node.loop().execute(() -> running = false);
              node.loop().execute(whole ? stream::end : stream::abort);
            });
  }

  private OutputStream whileValid(String bearer, OutputStream body) {
    return new FilterOutputStream(body) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (!secret.matches(bearer)) {
          throw new IOException("the admin secret has been replaced");
        }
        out.write(bytes, offset, length);
      }
    };
  }

  /** If its {@code length} is wanted, the backup is read twice. */
  private boolean write(Backup backup, @Nullable LongConsumer length, OutputStream body) {
    try (backup) {
      if (length != null) {
        var counter = new CountingOutputStream(OutputStream.nullOutputStream());
        var _ = BackupFile.write(node.config().domain(), backup, counter);
        length.accept(counter.getCount());
      }
      Backup.Summary summary = BackupFile.write(node.config().domain(), backup, body);
      LOG.info("Sent a backup of {} rows, {} bytes", summary.rows(), summary.bytes());
      return true;
    } catch (IOException e) {
      LOG.warn("A backup broke off: {}", e.getMessage());
      return false;
    }
  }
}
