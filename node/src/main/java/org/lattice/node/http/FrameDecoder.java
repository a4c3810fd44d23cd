package org.lattice.node.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes WebSocket frames, and joins the fragments of a binary message on the heap. Netty's
 * aggregator would keep a buffer for each fragment, however small.
 */
final class FrameDecoder extends WebSocket13FrameDecoder implements UnfinishedInput {
  static final WebSocketDecoderConfig CONFIG =
      WebSocketDecoderConfig.newBuilder()
          .maxFramePayloadLength(WebSocket.MAX_MESSAGE_BYTES)
          .closeOnProtocolViolation(false)
          .withUTF8Validator(false)
          .build();

  private ByteString.@Nullable Output fragments;

  FrameDecoder() {
    super(CONFIG);
  }

  @Override
  public long heldBytes() {
    return (long) internalBuffer().capacity() + (fragments == null ? 0 : fragments.size());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> out)
      throws Exception {
    super.decode(context, input, out);
    if (out.isEmpty()) {
      return;
    }
    WebSocketFrame frame = (WebSocketFrame) out.getLast();
    if (frame instanceof BinaryWebSocketFrame && !frame.isFinalFragment()) {
      fragments = ByteString.newOutput();
    } else if (!(frame instanceof ContinuationWebSocketFrame)) {
      return;
    }
    out.removeLast();
    byte[] bytes = ByteBufUtil.getBytes(frame.content());
    frame.release();
    ByteString.Output message = fragments;
    if (message == null) {
      return; // The rest of a message that has been refused.
    }
    if (message.size() + bytes.length > WebSocket.MAX_MESSAGE_BYTES) {
      fragments = null;
      throw new TooLongFrameException();
    }
    message.write(bytes, 0, bytes.length);
    if (frame.isFinalFragment()) {
      fragments = null;
      out.add(
          new BinaryWebSocketFrame(Unpooled.wrappedBuffer(message.toByteString().toByteArray())));
    }
  }
}
