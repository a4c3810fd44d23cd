package org.lattice.node.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.domain.files.Pieces;
import org.lattice.domain.program.FileAccess;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.node.http.Response;
import org.lattice.platform.Loop;

/** A zip file of a transcript and the files that it shows, made as it is read. */
final class Archive implements Pieces {
  private static final int PIECE_BYTES = 64 << 10;

  /** For all of its files together, since a client gives up on a body that stands still. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(10);

  private final Executor loop;
  private final Iterator<Attachment> files;
  private final Function<Attachment, CompletableFuture<Pieces>> source;
  private final ByteString.Output made = ByteString.newOutput();
  private final ZipOutputStream zip = new ZipOutputStream(made);
  private final StringBuilder missing = new StringBuilder();
  private @Nullable Pieces entry;

  private interface Writing {
    void run() throws IOException;
  }

  /** Each file is looked for once, so that an archive that is made again has the same length. */
  static Response respond(Call call, byte[] page, Collection<Attachment> files) {
    Loop loop = call.server().loop();
    long endNanos = loop.nanos() + PATIENCE_NANOS;
    FileAccess access = FileCalls.access(call);
    Map<String, CompletableFuture<FileRow>> found = new HashMap<>();
    Function<Attachment, CompletableFuture<Pieces>> source =
        file ->
            found
                .computeIfAbsent(
                    file.digest(), digest -> access.find(digest, endNanos - loop.nanos()))
                .thenApply(row -> FileCalls.pieces(call, row));
    return FileCalls.streamMeasured(
        call,
        "application/zip",
        () -> new Archive(loop::execute, page, files, source),
        page.length);
  }

  Archive(
      Executor loop,
      byte[] page,
      Collection<Attachment> files,
      Function<Attachment, CompletableFuture<Pieces>> source) {
    this.loop = loop;
    this.files = files.iterator();
    this.source = source;
    zip.setLevel(Deflater.NO_COMPRESSION); // It runs on the loop.
    begin("conversation.html", UnsafeByteOperations.unsafeWrap(page));
  }

  @Override
  public CompletableFuture<ByteString> next() {
    if (made.size() > 0 || entry == null) {
      ByteString bytes = made.toByteString();
      made.reset();
      return completedFuture(bytes);
    }
    return entry
        .next()
        .thenCompose(
            piece -> {
              write(() -> piece.writeTo(zip));
              return piece.isEmpty() ? nextEntry() : next();
            });
  }

  private CompletableFuture<ByteString> nextEntry() {
    if (files.hasNext()) {
      return beginIfThere(files.next())
          .thenComposeAsync(begun -> begun ? next() : nextEntry(), loop);
    }
    if (missing.isEmpty()) {
      entry = null;
      write(zip::close);
    } else {
      begin("missing-files.txt", ByteString.copyFromUtf8(missing.toString()));
      missing.setLength(0);
    }
    return next();
  }

  private CompletableFuture<Boolean> beginIfThere(Attachment file) {
    String path = file.path();
    return source
        .apply(file)
        .thenApply(
            pieces -> {
              begin(path, pieces);
              return true;
            })
        .exceptionallyCompose(
            failure -> {
              if (!FileAccess.isLacking(failure)) {
                return failedFuture(failure);
              }
              missing.append(path + ": " + Throwables.getRootCause(failure).getMessage() + "\n");
              return completedFuture(false);
            });
  }

  private void begin(String path, ByteString bytes) {
    ByteBuffer rest = bytes.asReadOnlyByteBuffer();
    begin(
        path,
        () -> completedFuture(ByteString.copyFrom(rest, Math.min(PIECE_BYTES, rest.remaining()))));
  }

  private void begin(String path, Pieces pieces) {
    write(() -> zip.putNextEntry(new ZipEntry(path)));
    entry = pieces;
  }

  private static void write(Writing writing) {
    try {
      writing.run();
    } catch (IOException e) {
      throw new UncheckedIOException("writing to memory failed", e);
    }
  }
}
