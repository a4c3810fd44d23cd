package org.lattice.node.admin;

import java.util.concurrent.CompletableFuture;
import org.lattice.domain.admin.Inspector;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;
import org.lattice.node.http.ResponseStream;
import org.lattice.protocol.export.ExportPages;

/** Streams a conversation's signed history in the format of export.proto. */
public final class HistoryExport {
  private final Pages pages;
  private final String conversation;
  private final ResponseStream out;

  /** Where the history comes from. A page that fails breaks off the response. */
  public interface Pages {
    CompletableFuture<Inspector.Export> after(long version);
  }

  private HistoryExport(Pages pages, String conversation, ResponseStream out) {
    this.pages = pages;
    this.conversation = conversation;
    this.out = out;
  }

  /** For an operator, who may see every conversation. */
  public static CompletableFuture<Response> respond(Inspector inspector, String conversation) {
    return respond(conversation, version -> inspector.export(conversation, version));
  }

  public static CompletableFuture<Response> respond(String conversation, Pages pages) {
    return pages
        .after(0)
        .thenApply(
            first -> {
              if (first.end() == 0) {
                throw HttpException.notFound("This server does not hold " + conversation + ".");
              }
              return Response.stream(
                  "application/x-protobuf",
                  out -> new HistoryExport(pages, conversation, out).write(first));
            });
  }

  private void write(Inspector.Export export) {
    out.write(
        ExportPages.encode(
            conversation,
            export.signers(),
            export.vouchings(),
            export.segments(),
            export.end(),
            !export.more()));
    if (export.more()) {
      out.whenWritable(() -> continueAfter(export.end()));
    } else {
      out.end();
    }
  }

  private void continueAfter(long version) {
    var _ =
        pages
            .after(version)
            .thenAccept(this::write)
            .exceptionally(
                _ -> {
                  out.abort();
                  return null;
                });
  }
}
