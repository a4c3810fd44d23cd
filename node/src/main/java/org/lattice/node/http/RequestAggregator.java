package org.lattice.node.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/** Gathers whole requests, and leaves the answer to one that is too large to the next handler. */
final class RequestAggregator extends HttpObjectAggregator {
  /** The user event for such a request. */
  record TooLarge(HttpRequest head) {}

  RequestAggregator() {
    // It answers a failed Expect by itself, however many answers already wait unread.
    super(HttpServer.MAX_BODY_BYTES, /* closeOnExpectationFailed= */ true);
  }

  @Override
  protected @Nullable Object newContinueResponse(
      HttpMessage start, int most, ChannelPipeline pipeline) {
    return isContentLengthInvalid(start, most)
        ? null
        : super.newContinueResponse(start, most, pipeline);
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    context.fireUserEventTriggered(new TooLarge((HttpRequest) oversized));
  }
}
