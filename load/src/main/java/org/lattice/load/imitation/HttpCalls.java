package org.lattice.load.imitation;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.network.NettyLoop;
import org.lattice.network.Transport;
import org.lattice.platform.Alarm;

/**
 * Makes a page's calls in turn, over one connection to its socket's node, which it keeps for as
 * long as the node does. A browser would open up to six.
 */
public final class HttpCalls implements Calls {
  private static final Duration ANSWER_TIMEOUT = ofSeconds(15);
  private static final Backoff.Gaps RETRY_GAPS = new Backoff.Gaps(ofMillis(500), ofSeconds(10));

  private final NettyLoop loop;
  private final Account account;
  private final Outcomes outcomes;
  private final Queue<Call> waiting = new ArrayDeque<>(0);
  private final Backoff retries;

  /** Set for the answer to the first that waits, or for its next try. */
  private final Alarm alarm;

  private @Nullable Link link;
  private boolean underWay;
  private boolean closed;
  private @Nullable Runnable whenAnswered;

  /** Whose calls they are. {@code node} is the one that its socket uses. */
  public record Account(String token, Supplier<URI> node, @Nullable SslContext tls) {}

  /** Hears how each try ended. */
  public interface Outcomes {
    /** The status is 0 if no answer came. The time counts from when the page asked. */
    void ended(String path, int status, long nanos);
  }

  private record Call(
      HttpMethod method,
      String path,
      String body,
      long sinceNanos,
      @Nullable Consumer<String> answer) {}

  public HttpCalls(NettyLoop loop, Account account, Outcomes outcomes) {
    this.loop = loop;
    this.account = account;
    this.outcomes = outcomes;
    this.retries = new Backoff(loop, RETRY_GAPS);
    this.alarm = new Alarm(loop, this::ring);
  }

  @Override
  public void get(String path, @Nullable Consumer<String> answer) {
    // The page too joins the repeats of a call that has to wait.
    if (waiting.stream().skip(1).noneMatch(call -> call.path().equals(path))) {
      add(new Call(HttpMethod.GET, path, "", loop.nanos(), answer));
    }
  }

  @Override
  public void put(String path, String json) {
    add(new Call(HttpMethod.PUT, path, json, loop.nanos(), null));
  }

  @Override
  public void whenAnswered(Runnable task) {
    if (waiting.isEmpty()) {
      task.run();
    } else {
      whenAnswered = task;
    }
  }

  @Override
  public void close() {
    closed = true;
    alarm.cancel();
    hangUp();
  }

  private void add(Call call) {
    if (!closed && waiting.add(call) && waiting.size() == 1) {
      send();
    }
  }

  private void ring() {
    if (underWay) {
      ended(0, "");
    } else {
      send();
    }
  }

  private void send() {
    URI node = account.node().get();
    underWay = true;
    alarm.after(ANSWER_TIMEOUT.toNanos());
    if (link != null && link.node.equals(node)) {
      link.write();
    } else {
      hangUp();
      link = new Link(node);
      link.connect();
    }
  }

  private void ended(int status, String body) {
    Call call = waiting.element();
    underWay = false;
    outcomes.ended(call.path(), status, loop.nanos() - call.sinceNanos());
    if (status == 0 || status >= 500 || status == HttpResponseStatus.TOO_MANY_REQUESTS.code()) {
      if (status == 0) {
        hangUp();
      }
      alarm.after(retries.next());
      return;
    }
    alarm.clear();
    waiting.remove();
    if (!waiting.isEmpty()) {
      send();
    }
    if (call.answer() != null) {
      call.answer().accept(body);
    }
    Runnable task = whenAnswered;
    if (task != null && waiting.isEmpty()) {
      whenAnswered = null;
      task.run();
    }
  }

  private void hangUp() {
    Link old = link;
    link = null;
    if (old != null && old.channel != null && old.channel.isOpen()) {
      var _ = old.channel.close();
    }
  }

  /** One connection. Once it has been replaced, what it reports is ignored. */
  private final class Link extends SimpleChannelInboundHandler<HttpObject> {
    final URI node;
    @Nullable Channel channel;
    private int status;
    private String answer = "";
    private boolean lasts;

    Link(URI node) {
      this.node = node;
    }

    void connect() {
      ChannelFuture connecting =
          Transport.client(loop.eventLoop())
              .handler(
                  new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel made) {
                      SslContext tls = account.tls();
                      if (tls != null) {
                        made.pipeline()
                            .addLast(tls.newHandler(made.alloc(), node.getHost(), node.getPort()));
                      }
                      made.pipeline().addLast(new HttpClientCodec(), Link.this);
                    }
                  })
              .connect(node.getHost(), node.getPort());
      channel = connecting.channel();
      var _ = connecting.addListener(done -> ifInUse(done.isSuccess() ? this::write : this::lost));
    }

    void write() {
      Call call = waiting.element();
      byte[] body = call.body().getBytes(UTF_8);
      var request =
          new DefaultFullHttpRequest(
              HTTP_1_1, call.method(), "/v1/" + call.path(), Unpooled.wrappedBuffer(body));
      request
          .headers()
          .set(HttpHeaderNames.HOST, node.getRawAuthority())
          .set(HttpHeaderNames.AUTHORIZATION, "Bearer " + account.token());
      if (body.length > 0) {
        request.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
        HttpUtil.setContentLength(request, body.length);
      }
      if (channel != null) {
        var _ = channel.writeAndFlush(request, channel.voidPromise());
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (part instanceof HttpResponse head) {
        status = head.status().code();
        lasts = HttpUtil.isKeepAlive(head);
        answer = "";
      }
      if (part instanceof HttpContent piece && underWay && waiting.element().answer() != null) {
        answer += piece.content().toString(UTF_8);
      }
      if (part instanceof LastHttpContent) {
        ifInUse(lasts ? () -> ended(status, answer) : () -> end(status));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      ifInUse(this::lost);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ifInUse(this::lost);
    }

    private void lost() {
      end(0);
    }

    private void end(int with) {
      hangUp();
      if (underWay) {
        ended(with, answer);
      }
    }

    private void ifInUse(Runnable task) {
      if (link == this) {
        loop.guard(task);
      }
    }
  }
}
