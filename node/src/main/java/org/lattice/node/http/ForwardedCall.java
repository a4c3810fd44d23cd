package org.lattice.node.http;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.passage.Tunnel;
import org.lattice.domain.proto.ForwardProto.Answering;
import org.lattice.domain.proto.ForwardProto.Asking;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/** A call that another node answers, at the node that has its client. Used on the node's loop. */
final class ForwardedCall {
  private static final long LOOK_NANOS = 250 * MILLI;

  /** A body is never read if its client has gone, asked only for the head, or has no place. */
  private static final long UNREAD_NANOS = 10 * SECOND;

  private final Loop loop;
  private final Tunnel tunnel;
  private final WaitingCalls.Place place;
  private final Alarm look;
  private final Alarm unread;
  private final CompletableFuture<Response> answer = new CompletableFuture<>();

  /** Until it is answered, since it holds its body. */
  private @Nullable Request request;

  private @Nullable ResponseStream out;
  private long writtenBytes;

  ForwardedCall(Loop loop, Tunnel tunnel, Request request, WaitingCalls.Place place) {
    this.loop = loop;
    this.place = place;
    this.tunnel = tunnel;
    this.request = request;
    this.look = new Alarm(loop, this::lookAtClient);
    this.unread = new Alarm(loop, tunnel::close);
  }

  CompletableFuture<Response> start(Asking.Head head) {
    tunnel.listen(this::receive, this::failed);
    tunnel.send(Asking.newBuilder().setRequest(head).build());
    lookAtClient();
    return answer;
  }

  private void lookAtClient() {
    if (request != null && request.isAbandoned()) {
      tunnel.send(Asking.newBuilder().setAbandoned(true).build());
    } else {
      look.roughlyWithin(LOOK_NANOS);
    }
  }

  private void receive(ByteString item) {
    if (!loop.attempt(() -> take(Stored.parse(Answering.parser(), item.toByteArray())))) {
      tunnel.fail();
    }
  }

  private void take(Answering item) {
    switch (item.getKindCase()) {
      case RESPONSE -> respond(item.getResponse());
      case WANTS_PIECE -> passPiece(item.getUploader());
      case CALLER -> charge(item.getCaller());
      case LENGTH -> requireNonNull(out).setLength(item.getLength());
      case PIECE -> {
        ResponseStream body = requireNonNull(out);
        writtenBytes += item.getPiece().size();
        body.write(item.getPiece().toByteArray());
        if (writtenBytes >= Forwarding.WINDOW_BYTES / 4) {
          body.whenWritable(this::reportTaken);
        }
      }
      case END -> {
        tunnel.close();
        requireNonNull(out).end();
      }
      case KIND_NOT_SET -> {}
    }
  }

  private void charge(String account) {
    if (request != null && !place.tryMoveTo(account)) {
      giveUp(WaitingCalls.tooMany());
    }
  }

  private void giveUp(Throwable failure) {
    tunnel.close();
    look.cancel();
    answer.completeExceptionally(failure);
  }

  private void passPiece(String uploader) {
    if (request == null) {
      return;
    }
    if (!uploader.isEmpty()) {
      request.chargeBodyTo(uploader);
    }
    var _ =
        request
            .pieces()
            .next()
            .whenCompleteAsync(
                (piece, failure) -> {
                  if (failure != null) {
                    giveUp(failure);
                  } else if (!tunnel.hasEnded()) {
                    tunnel.send(Asking.newBuilder().setPiece(piece).build());
                  }
                },
                loop::execute);
  }

  private void respond(Answering.Head head) {
    look.cancel();
    request = null;
    Response.Body body;
    if (head.hasWhole()) {
      tunnel.close();
      body = new Response.Whole(head.getWhole().toByteArray());
    } else {
      unread.after(UNREAD_NANOS);
      body = new Response.Streamed(loop, this::read);
    }
    Response response = new Response(head.getStatus(), body);
    HeaderLines.addTo(response.headers, head.getHeadersList());
    answer.complete(head.hasAccount() ? response.forAccount(head.getAccount()) : response);
  }

  private void read(ResponseStream body) {
    unread.cancel();
    out = body;
    if (tunnel.hasEnded()) {
      body.abort();
    } else {
      body.whenClosed(tunnel::close);
      tunnel.send(Asking.newBuilder().setReadAndMeasure(body.holdForLength()).build());
    }
  }

  private void reportTaken() {
    tunnel.send(Asking.newBuilder().setTakenBytes(writtenBytes).build());
    writtenBytes = 0;
  }

  private void failed() {
    look.cancel();
    answer.completeExceptionally(
        HttpException.unavailable("The node that had this call did not answer."));
    if (out != null) {
      out.abort();
    }
  }
}
