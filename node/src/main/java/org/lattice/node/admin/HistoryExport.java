package org.lattice.node.admin;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.lattice.domain.admin.Inspector;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;
import org.lattice.node.http.ResponseStream;
import org.lattice.platform.Loop;
import org.lattice.protocol.export.ExportPages;

/** Streams a conversation's signed history in the format of export.proto. */
public final class HistoryExport {
  private final Pages pages;
  private final String conversation;
  private final ResponseStream out;
  private final Queue<Extent> measured = new ArrayDeque<>();

  private record Extent(long end, int bytes) {}

  /** Where the history comes from. A page that fails breaks off the response. */
  public interface Pages {
    CompletableFuture<Inspector.Export> after(long version);
  }

  private HistoryExport(Pages pages, String conversation, ResponseStream out) {
    this.pages = pages;
    this.conversation = conversation;
    this.out = out;
  }

  /** The pages are read on this loop. */
  public static CompletableFuture<Response> respond(String conversation, Loop loop, Pages pages) {
    return pages
        .after(0)
        .thenApply(
            first -> {
              if (first.end() == 0) {
                throw HttpException.notFound("This server does not hold " + conversation + ".");
              }
              return Response.stream(
                  "application/x-protobuf",
                  loop,
                  out -> new HistoryExport(pages, conversation, out).start(first));
            });
  }

  private void start(Inspector.Export first) {
    if (out.holdForLength()) {
      measure(first);
    } else {
      write(first);
    }
  }

  private void write(Inspector.Export page) {
    out.write(encode(page));
    if (page.more()) {
      out.whenWritable(() -> read(page.end(), this::write));
    } else {
      out.end();
    }
  }

  /** Reads the history once for its length. Only the end can change, so the last page is kept. */
  private void measure(Inspector.Export page) {
    byte[] bytes = encode(page);
    if (page.more()) {
      measured.add(new Extent(page.end(), bytes.length));
      out.whenWritable(() -> read(page.end(), this::measure));
    } else {
      out.setLength(bytes.length + measured.stream().mapToLong(Extent::bytes).sum());
      writeMeasured(0, bytes);
    }
  }

  private void writeMeasured(long after, byte[] last) {
    Extent expected = measured.poll();
    out.setBacklog(expected == null ? 0 : last.length);
    if (expected == null) {
      out.write(last);
      out.end();
      return;
    }
    read(
        after,
        page -> {
          byte[] bytes = encode(page);
          checkState(expected.equals(new Extent(page.end(), bytes.length)), "it has changed");
          out.write(bytes);
          out.whenWritable(() -> writeMeasured(page.end(), last));
        });
  }

  private byte[] encode(Inspector.Export page) {
    return ExportPages.encode(
        conversation, page.signers(), page.vouchings(), page.segments(), page.end(), !page.more());
  }

  private void read(long after, Consumer<Inspector.Export> then) {
    var _ =
        pages
            .after(after)
            .thenAccept(then)
            .exceptionally(
                _ -> {
                  out.abort();
                  return null;
                });
  }
}
