package org.lattice.node.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.files.Pieces;

/**
 * A request whose body is read from the socket only as its handler takes it. It is used on the
 * socket's loop, but for {@link #next}.
 */
final class SocketBody implements Pieces {
  private static final int PIECE_BYTES = 128 << 10;

  final HttpRequest head;
  private final Channel channel;
  private final InputMeter meter;
  private ByteString arrived = ByteString.EMPTY;
  private @Nullable CompletableFuture<ByteString> wanted;
  private boolean begun;
  private boolean whole;
  private @Nullable HttpException failure;

  SocketBody(HttpRequest head, Channel channel) {
    this.head = head;
    this.channel = channel;
    this.meter = channel.pipeline().get(InputMeter.class);
  }

  @Override
  public CompletableFuture<ByteString> next() {
    CompletableFuture<ByteString> next = new CompletableFuture<>();
    channel
        .eventLoop()
        .execute(
            () -> {
              if (!begun && failure == null && HttpUtil.is100ContinueExpected(head)) {
                var _ =
                    channel.writeAndFlush(
                        new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.CONTINUE));
              }
              begun = true;
              wanted = next;
              deliver();
            });
    return next;
  }

  void add(byte[] bytes, boolean last) {
    if (failure == null) {
      arrived = arrived.concat(UnsafeByteOperations.unsafeWrap(bytes));
      whole = last;
      deliver();
    }
  }

  int heldBytes() {
    return arrived.size();
  }

  /** Takes no more of it. Returns whether some had yet to arrive. */
  boolean breakOff() {
    if (!whole) {
      breakOff(HttpException.badRequest("The body ends too early."));
    }
    return !whole;
  }

  /** Unless all of it has arrived, its handler gets this in place of the next piece. */
  void breakOff(HttpException why) {
    if (!whole && failure == null) {
      failure = why;
      arrived = ByteString.EMPTY;
      deliver();
    }
  }

  private void deliver() {
    CompletableFuture<ByteString> next = wanted;
    if (next != null && failure != null) {
      wanted = null;
      next.completeExceptionally(failure);
    } else if (next != null && (whole || arrived.size() >= PIECE_BYTES)) {
      wanted = null;
      ByteString piece = arrived.substring(0, Math.min(arrived.size(), PIECE_BYTES));
      arrived = arrived.substring(piece.size());
      next.complete(piece);
    }
    // Until its handler asks for it, nobody knows whose it is.
    meter.setBacklogged(!whole && arrived.size() >= (begun ? PIECE_BYTES : 1));
  }
}
