package org.lattice.node.admin;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.lattice.node.BackupFile;
import org.lattice.node.http.BlockingBody;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.ResponseStream;
import org.lattice.node.http.Router;
import org.lattice.replication.Backup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams a backup of the running domain, one at a time. */
final class BackupCall implements Router.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(BackupCall.class);

  private final Machinery node;
  private boolean running;

  BackupCall(Machinery node) {
    this.node = node;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    return node.domain()
        .operator()
        .flush()
        .thenApply(
            _ -> {
              if (running || !node.log().status().serving()) {
                throw HttpException.unavailable("This node is busy with a backup, or not serving.");
              }
              return Response.stream("application/octet-stream", this::start);
            });
  }

  private void start(ResponseStream stream) {
    Backup backup = node.log().backup();
    BlockingBody body = new BlockingBody(node.loop(), stream);
    running = true;
    Thread.ofPlatform()
        .name("backup")
        .daemon()
        .start(
            () -> {
              boolean whole = write(backup, body);
              node.loop().execute(() -> running = false);
              node.loop().execute(whole ? stream::end : stream::abort);
            });
  }

  private boolean write(Backup backup, BlockingBody body) {
    try (backup) {
      Backup.Summary summary = BackupFile.write(node.config().domain(), backup, body);
      LOG.info("Sent a backup of {} rows, {} bytes", summary.rows(), summary.bytes());
      return true;
    } catch (IOException e) {
      LOG.warn("A backup broke off: {}", e.getMessage());
      return false;
    }
  }
}
