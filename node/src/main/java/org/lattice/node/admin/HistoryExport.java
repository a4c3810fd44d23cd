package org.lattice.node.admin;

import java.util.concurrent.CompletableFuture;
import org.lattice.domain.admin.Inspector;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;
import org.lattice.node.http.ResponseStream;
import org.lattice.protocol.export.ExportPages;

/** Streams a conversation's signed history in the format of export.proto. */
public final class HistoryExport {
  private final Inspector inspector;
  private final String conversation;
  private final ResponseStream out;

  private HistoryExport(Inspector inspector, String conversation, ResponseStream out) {
    this.inspector = inspector;
    this.conversation = conversation;
    this.out = out;
  }

  /** The caller has checked that the reader may see the conversation. */
  public static CompletableFuture<Response> respond(Inspector inspector, String conversation) {
    return inspector
        .export(conversation, 0)
        .thenApply(
            first -> {
              if (first.end() == 0) {
                throw HttpException.notFound("This server does not hold " + conversation + ".");
              }
              return Response.stream(
                  "application/x-protobuf",
                  out -> new HistoryExport(inspector, conversation, out).write(first));
            });
  }

  private void write(Inspector.Export export) {
    out.write(
        ExportPages.encode(
            conversation, export.signers(), export.segments(), export.end(), !export.more()));
    if (export.more()) {
      out.whenWritable(() -> continueAfter(export.end()));
    } else {
      out.end();
    }
  }

  private void continueAfter(long version) {
    var _ =
        inspector
            .export(conversation, version)
            .thenAccept(this::write)
            .exceptionally(
                _ -> {
                  out.abort();
                  return null;
                });
  }
}
