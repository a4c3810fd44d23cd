package org.lattice.node.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountConflictException;
import org.lattice.domain.call.EndedTokenException;
import org.lattice.domain.call.UnavailableException;
import org.lattice.network.NettyLoop;
import org.lattice.network.Strangers;
import org.lattice.platform.Loop;
import org.lattice.platform.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's HTTP/1.1 requests, answered one at a time, until it becomes a WebSocket. It runs on
 * the socket's loop, and routes run on the node's.
 */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest>
    implements Request.Caller {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** A larger answer is counted, and sent in pieces. */
  private static final int SMALL_BODY_BYTES = 4 << 10;

  /** Closing while a client still sends would reset the connection, and lose it the answer. */
  private static final long REFUSED_INPUT_NANOS = SECONDS.toNanos(10);

  /**
   * A steady but slow reader seems to take nothing until it has emptied much of its kernel's
   * buffer, which is up to 400 kB.
   */
  private static final int DOWNLOAD_UNACKNOWLEDGED_MILLIS = 600_000;

  private static final DateTimeFormatter DATE =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.ENGLISH)
          .withZone(ZoneOffset.UTC);

  private final SocketThread thread;
  private final NettyLoop loop;
  private final Router router;
  private final Channel channel;
  private final Traffic traffic;
  private final InputMeter meter;
  private final ConnectionMemory memory;

  private Loop.@Nullable Timer deadline;
  private @Nullable SocketStream stream;
  private @Nullable SocketBody upload;

  /** With whom it yields its place once the answer has gone. */
  private @Nullable String group;

  private boolean answering;
  private boolean lastRequest;
  private boolean headOnly;
  private boolean upgraded;
  private boolean downloading;
  private volatile boolean operator;
  private volatile boolean inputEnded;

  HttpConnection(
      SocketThread thread,
      Router router,
      Channel channel,
      Traffic traffic,
      InputMeter meter,
      ConnectionMemory memory) {
    super(FullHttpRequest.class);
    this.thread = thread;
    this.loop = thread.loop;
    this.router = router;
    this.channel = channel;
    this.traffic = traffic;
    this.meter = meter;
    this.memory = memory;
  }

  /** The answer to HEAD has the headers of the answer to GET, and no body. */
  HttpResponseEncoder newEncoder() {
    return new HttpResponseEncoder() {
      @Override
      protected boolean isContentAlwaysEmpty(HttpResponse response) {
        return headOnly || super.isContentAlwaysEmpty(response);
      }
    };
  }

  @Override
  public boolean hasHungUp() {
    return inputEnded || !channel.isActive();
  }

  @Override
  public void markAsOperator() {
    operator = true;
    traffic.places.keep(channel);
  }

  @Override
  public void chargeTo(String account) {
    memory.chargeTo(account);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    awaitRequest();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    var _ = endUpload();
    clearDeadline();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (stream != null) {
      stream.writabilityChanged();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    loop.failIfOutOfMemory(cause);
    LOG.debug("Closing the connection from {}: {}", channel.remoteAddress(), cause.getClass());
    close();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof RequestAggregator.TooLarge tooLarge) {
      refuseInput(
          tooLarge.head(),
          new HttpException(413, "too_large", "A request's body is at most 4 MiB."));
    } else if (event instanceof ChannelInputShutdownEvent) {
      endInput();
    } else if (event instanceof SslCloseCompletionEvent) {
      close(); // Our TLS library sends nothing after a client's close_notify.
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  /** A client may close its half, and still read the answer that is under way (RFC 9112, 9.6). */
  private void endInput() {
    var _ = endUpload();
    inputEnded = true;
    lastRequest = true;
    if (deadline != null) {
      close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (!(message instanceof SocketBody body)) {
      super.channelRead(context, message);
    } else if (answering) {
      lastRequest = true;
      var _ = body.breakOff();
    } else {
      upload = body;
      begin(body.head, new byte[0]);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
    begin(message, ByteBufUtil.getBytes(message.content()));
  }

  /** Returns whether some of a streamed body was left unread. */
  private boolean endUpload() {
    SocketBody body = upload;
    upload = null;
    return body != null && body.breakOff();
  }

  private void begin(HttpRequest message, byte[] body) {
    meter.finished();
    if (answering) {
      lastRequest = true; // A client that pipelines asks again for what a close left unanswered.
      return;
    }
    if (message.decoderResult().isFailure()) {
      refuseInput(
          message,
          HttpException.badRequest("The request is malformed, or its headers are too long."));
      return;
    }
    answering = true;
    lastRequest = !HttpUtil.isKeepAlive(message);
    setDownloading(false);
    headOnly = message.method().equals(HttpMethod.HEAD);
    operator = false;
    traffic.places.ask(channel);
    traffic.requests.increment();
    clearDeadline();
    // The message is released on return, and the answer may come later.
    FullHttpRequest head =
        new DefaultFullHttpRequest(
            message.protocolVersion(), message.method(), message.uri(), Unpooled.EMPTY_BUFFER);
    head.headers().set(message.headers());
    try {
      route(head, body);
    } catch (HttpException | IllegalArgumentException e) {
      respond(head, explain(e));
    }
  }

  private void route(FullHttpRequest head, byte[] body) {
    if (head.method().equals(HttpMethod.OPTIONS) && isForApi(head)) {
      respond(
          head,
          Response.empty(204)
              .header("Access-Control-Allow-Methods", "GET, POST, PUT, PATCH, DELETE")
              .header("Access-Control-Allow-Headers", "Authorization, *")
              .header("Access-Control-Max-Age", "7200"));
      return;
    }
    if (thread.isNodeFarBehind()) {
      throw HttpException.unavailable("Too many calls wait for this node.");
    }

    var source = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    Request request = new Request(head, body, upload, source, this);
    if (request.writes()) {
      TcpState state = TcpState.of(channel);
      request.setUnreadMillis(state.silentMillis());
      if (state.hungUp()) {
        inputEnded = true;
      }
    }
    meter.toNode(
        body.length,
        () -> {
          var _ =
              router
                  .answer(request)
                  .exceptionally(this::explainOnNode)
                  .thenAccept(response -> thread.fromNode(() -> respond(head, response)));
        });
  }

  private Response explainOnNode(Throwable failure) {
    thread.node.failIfOutOfMemory(failure);
    return explain(failure);
  }

  static Response explain(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    HttpException answer =
        switch (cause) {
          case HttpException e -> e;
          case UnavailableException e -> HttpException.unavailable(String.valueOf(e.getMessage()));
          case NoCopyException e -> HttpException.unavailable(String.valueOf(e.getMessage()));
          case EndedTokenException e -> HttpException.unauthorized(String.valueOf(e.getMessage()));
          case AccountConflictException e -> HttpException.conflict(String.valueOf(e.getMessage()));
          case StorageException _ -> HttpException.unavailable("the node is repairing itself");
          case IllegalArgumentException e ->
              HttpException.badRequest(String.valueOf(e.getMessage()));
          case null, default -> {
            LOG.error("A request failed", cause);
            yield new HttpException(500, "internal", "The server failed; its log says why.");
          }
        };
    return answer.toResponse();
  }

  private void shed(String reason) {
    if (upgraded) {
      return; // If it still holds too much, the WebSocket is told next.
    }
    if (upload != null && !meter.isDiscarding()) {
      upload.breakOff(HttpException.unavailable(reason));
      meter.replaceDecoder(null);
      lastRequest = true;
    } else if (meter.isMidMessage() && !answering) {
      var unknown = new DefaultFullHttpRequest(HTTP_1_1, HttpMethod.POST, "/v1/");
      refuseInput(unknown, HttpException.unavailable(reason));
    } else {
      close();
    }
  }

  /** Answers a request that has not all arrived, and takes no other. */
  private void refuseInput(HttpRequest request, HttpException problem) {
    meter.replaceDecoder(null);
    lastRequest = true;
    if (answering) {
      return;
    }
    answering = true;
    sendLast(request, problem.toResponse());
  }

  private void sendLast(HttpRequest request, Response response) {
    clearDeadline();
    deadline = loop.schedule(REFUSED_INPUT_NANOS, this::close);
    channel
        .writeAndFlush(whole(request, response, ((Response.Whole) response.body).bytes()))
        .addListener(_ -> endOutput());
  }

  private void endOutput() {
    var _ = ((DuplexChannel) channel).shutdownOutput();
  }

  private void respond(FullHttpRequest request, Response response) {
    if (!channel.isActive()) {
      return;
    }
    if (endUpload()) {
      meter.replaceDecoder(null);
      lastRequest = true;
      sendLast(request, response);
      return;
    }
    if (!takePlace(response)) {
      lastRequest = true;
      if (!operator && !(response.body instanceof Response.Whole)) {
        response =
            HttpException.unavailable("This node has all the connections that it can take.")
                .toResponse();
      }
    }
    send(request, response);
  }

  /** Whether the connection may outlast this answer's head. A small last answer needs no place. */
  private boolean takePlace(Response response) {
    if (lastRequest && isSmall(response)) {
      return false;
    }
    group = response.account == null ? Strangers.networkOf(channel) : "idle " + response.account;
    boolean placed = traffic.places.take(channel, group, operator || response.account != null);
    if (!placed && operator) {
      traffic.places.keep(channel);
    }
    return placed;
  }

  private static boolean isSmall(Response response) {
    return response.body instanceof Response.Whole whole
        && whole.bytes().length <= SMALL_BODY_BYTES;
  }

  private static boolean isForApi(HttpRequest request) {
    return request.uri().startsWith("/v1/");
  }

  private void send(FullHttpRequest request, Response response) {
    if (response.account != null) {
      memory.chargeTo(response.account);
    }
    switch (response.body) {
      case Response.Whole whole when isSmall(response) ->
          channel.writeAndFlush(whole(request, response, whole.bytes())).addListener(this::sent);
      case Response.Whole whole -> {
        response.headers.setInt(HttpHeaderNames.CONTENT_LENGTH, whole.bytes().length);
        ResponseStream body = startBody(request, response, loop);
        body.write(whole.bytes());
        body.end();
      }
      case Response.Streamed streamed -> {
        lastRequest = true;
        if (request.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
          // Closing may be all that ends the body, so the kernel must reset it if this process
          // dies.
          channel.config().setOption(ChannelOption.SO_LINGER, 0);
        } else if (!response.headers.contains(HttpHeaderNames.CONTENT_LENGTH)) {
          response.headers.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        Loop writer = requireNonNullElse(streamed.loop(), thread.node);
        SocketStream body = startBody(request, response, writer);
        writer.execute(
            headOnly ? body::end : () -> body.runWriter(() -> streamed.writer().accept(body)));
      }
      case Response.Upgrade upgrade -> upgrade(request, upgrade);
    }
  }

  private HttpResponse whole(HttpRequest request, Response response, byte[] body) {
    var status = HttpResponseStatus.valueOf(response.status);
    var message = new DefaultFullHttpResponse(HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    if (!status.equals(HttpResponseStatus.NOT_MODIFIED)) {
      HttpUtil.setContentLength(message, body.length);
    }
    setHeaders(request, response, message);
    return message;
  }

  private SocketStream startBody(HttpRequest request, Response response, Loop writer) {
    var message = new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.valueOf(response.status));
    setHeaders(request, response, message);
    setDownloading(
        !"text/event-stream".contentEquals(Objects.toString(HttpUtil.getMimeType(message))));
    stream = new SocketStream(writer, channel, memory, this::awaitRequest);
    if (HttpUtil.isContentLengthSet(message) || HttpUtil.isTransferEncodingChunked(message)) {
      var _ = channel.writeAndFlush(message, channel.voidPromise());
    } else {
      stream.sendBeforeBody(message);
    }
    memory.onShed(writer, stream::shed);
    return stream;
  }

  /** It lasts until the next request, since the body's end waits in our kernel. */
  private void setDownloading(boolean now) {
    if (now != downloading) {
      downloading = now;
      int millis = now ? DOWNLOAD_UNACKNOWLEDGED_MILLIS : HttpServer.UNACKNOWLEDGED_MILLIS;
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, millis);
    }
  }

  private void sent(Future<?> write) {
    if (!write.isSuccess()) {
      loop.failIfOutOfMemory(write.cause());
    }
    awaitRequest();
  }

  private void setHeaders(HttpRequest request, Response response, HttpResponse message) {
    HttpHeaders headers = message.headers();
    headers.set(HttpHeaderNames.DATE, DATE.format(Instant.now()));
    headers.set(HttpHeaderNames.CACHE_CONTROL, "no-store");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'none'; sandbox");
    if (isForApi(request)) {
      // There are no cookies, so a page can do only what its own token allows.
      headers.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
      headers.set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
    }
    headers.setAll(response.headers);
    HttpUtil.setKeepAlive(headers, request.protocolVersion(), !lastRequest);
  }

  private void upgrade(FullHttpRequest request, Response.Upgrade upgrade) {
    if (meter.isDiscarding() || inputEnded) {
      close();
      return;
    }
    FrameDecoder frames = new FrameDecoder();
    try {
      if (!"13".equals(request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION))) {
        throw new WebSocketHandshakeException("wrong version");
      }
      var _ =
          new WebSocketServerHandshaker13(null, null, FrameDecoder.CONFIG) {
            @Override
            protected WebSocketFrameDecoder newWebsocketDecoder() {
              return frames;
            }
          }.handshake(channel, request);
    } catch (WebSocketHandshakeException e) {
      var refusal = new HttpException(426, "upgrade_required", "This path takes a WebSocket.");
      send(request, refusal.toResponse().header(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13"));
      return;
    }
    upgraded = true;
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
    channel.pipeline().remove(this);
    meter.replaceDecoder(frames);
    new WebSocketConnection(thread, channel, traffic, meter, memory).start(upgrade.accept());
  }

  private void awaitRequest() {
    stream = null;
    memory.onShed(loop, this::shed);
    memory.setOutput(0);
    memory.chargeToSource();
    if (lastRequest) {
      close();
    } else if (channel.isOpen()) {
      answering = false;
      headOnly = false;
      if (group != null) {
        traffic.places.offer(channel, group);
      }
      deadline = loop.schedule(traffic.idleNanos, this::closeIfIdle);
    }
  }

  /** A request that has begun is the meter's to time. */
  private void closeIfIdle() {
    if (meter.isMidMessage()) {
      deadline = loop.schedule(traffic.idleNanos, this::closeIfIdle);
    } else {
      close();
    }
  }

  private void close() {
    var _ = channel.close();
  }

  private void clearDeadline() {
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
  }
}
