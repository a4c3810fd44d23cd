package org.lattice.node.http;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DefaultHeaders.NameValidator;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes requests, and gathers each body on the heap. Netty hands on a body as slices, each of
 * which would keep the whole buffer that it was read into.
 */
final class RequestDecoder extends HttpRequestDecoder implements UnfinishedInput {
  static final int MOST_HEADERS = 128;

  /** What a parsed header takes besides its text. */
  private static final int HEADER_BYTES = 128;

  /** The most that the text of a request's line, headers and trailers can be. */
  private static final int HEAD_BYTES = DEFAULT_MAX_INITIAL_LINE_LENGTH + DEFAULT_MAX_HEADER_SIZE;

  private static final class HeaderCount {
    int count;

    /** Later handlers add headers too. */
    boolean decoding;

    DefaultHttpHeadersFactory limit(DefaultHttpHeadersFactory factory) {
      NameValidator<CharSequence> usual = factory.getNameValidator();
      return factory.withNameValidator(
          name -> {
            checkArgument(!decoding || ++count <= MOST_HEADERS, "too many headers");
            usual.validateName(name);
          });
    }
  }

  private final HeaderCount headers;
  private ByteString.@Nullable Output body;

  /** How much of the present request has been taken. */
  private long takenBytes;

  RequestDecoder() {
    this(new HeaderCount());
  }

  private RequestDecoder(HeaderCount headers) {
    super(
        new HttpDecoderConfig()
            .setHeadersFactory(headers.limit(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(headers.limit(DefaultHttpHeadersFactory.trailersFactory())));
    this.headers = headers;
  }

  @Override
  public long heldBytes() {
    long head =
        takenBytes == 0
            ? 0
            : Math.min(takenBytes, HEAD_BYTES) + (long) HEADER_BYTES * headers.count;
    return internalBuffer().capacity() + head + (body == null ? 0 : body.size());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> out)
      throws Exception {
    if (takenBytes == 0) {
      headers.count = 0;
    }
    List<Object> parts = new ArrayList<>(2);
    int before = input.readableBytes();
    headers.decoding = true;
    super.decode(context, input, parts);
    headers.decoding = false;
    takenBytes += before - input.readableBytes();
    for (Object part : parts) {
      if (part instanceof LastHttpContent) {
        passBody(out);
        takenBytes = 0;
        out.add(part);
      } else if (part instanceof HttpContent piece) {
        gather(piece, out);
      } else {
        out.add(part);
      }
    }
  }

  private void gather(HttpContent piece, List<Object> out) {
    if (body == null) {
      body = ByteString.newOutput();
    }
    byte[] bytes = ByteBufUtil.getBytes(piece.content());
    piece.release();
    body.write(bytes, 0, bytes.length);
    if (body.size() > HttpServer.MAX_BODY_BYTES) {
      passBody(out); // The aggregator refuses it.
    }
  }

  private void passBody(List<Object> out) {
    if (body != null) {
      out.add(new DefaultHttpContent(Unpooled.wrappedBuffer(body.toByteString().toByteArray())));
      body = null;
    }
  }
}
