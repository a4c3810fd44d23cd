package org.lattice.node.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Budget;
import org.lattice.network.Addresses;
import org.lattice.network.NettyLoop;
import org.lattice.network.Transport;

/** Accepts clients' connections on the sockets' loops, until they close. */
public final class HttpServer {
  public static final int MAX_BODY_BYTES = 4 << 20;

  /** A client that takes no bytes for this long, heartbeats included, is gone. */
  static final int UNACKNOWLEDGED_MILLIS = 60_000;

  /** Otherwise the kernel takes megabytes for each client that does not read, outside any share. */
  private static final long KERNEL_UNSENT_BYTES = 64 << 10;

  private static final int DEFER_ACCEPT_SECONDS = 3;
  private static final long IDLE_NANOS = SECONDS.toNanos(75);

  private final Map<EventLoop, SocketThread> threads;
  private final EventLoopGroup group;
  private final Router router;
  private final Traffic traffic;
  private volatile boolean starting;

  /**
   * @param node where routes and WebSockets' listeners run
   * @param sockets the loops of one group, or the node's alone
   */
  public HttpServer(NettyLoop node, List<NettyLoop> sockets, Router router, Budget budget) {
    this(
        node,
        sockets,
        router,
        new Traffic(
            sockets.getFirst(),
            budget,
            AcceptLimits.of(Transport.mostOpenFiles(), budget),
            IDLE_NANOS));
  }

  HttpServer(NettyLoop node, List<NettyLoop> sockets, Router router, Traffic traffic) {
    this.threads =
        sockets.stream().collect(toMap(NettyLoop::eventLoop, loop -> new SocketThread(loop, node)));
    this.group = sockets.getFirst().eventLoop().parent();
    this.router = router;
    this.traffic = traffic;
  }

  public Traffic traffic() {
    return traffic;
  }

  /**
   * A node that is starting takes few TLS connections. It would only turn their clients away, with
   * the time that it needs for its log. In the kernel's queue they cost nothing, and are at hand.
   */
  public void setStarting(boolean now) {
    starting = now;
  }

  /**
   * Returns the port taken. Called from outside the loop, because it waits.
   *
   * @param tls asked for each connection, so that a certificate can be renewed; null for plain text
   */
  public int listen(InetSocketAddress address, @Nullable Supplier<SslContext> tls)
      throws IOException {
    var local =
        new InetSocketAddress(InetAddress.getByName(address.getHostString()), address.getPort());
    if (tls == null && !local.getAddress().isLoopbackAddress()) {
      throw new IOException(
          Addresses.format(address) + " is not on loopback, so it needs a TLS certificate");
    }
    ChannelFuture bound =
        Transport.server(group)
            .handler(new AcceptPace(System::nanoTime, threads.size()))
            // The crowd then waits in the kernel, and not here for its first bytes.
            .option(EpollChannelOption.TCP_DEFER_ACCEPT, DEFER_ACCEPT_SECONDS)
            .childOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MILLIS)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, KERNEL_UNSENT_BYTES)
            // One read a turn: a client that floods us gets no more attention than one that types.
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(512, 2048, 64 << 10).maxMessagesPerRead(1))
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(4096, 8192))
            .childHandler(
                new ChannelInitializer<>() {
                  private @Nullable Handshakes handshakes;

                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel, tls, handshakes(channel.parent()));
                  }

                  private synchronized Handshakes handshakes(Channel listener) {
                    if (handshakes == null) {
                      var worker = Handshakes.newWorker(threads.size(), () -> starting);
                      handshakes = new Handshakes(listener, worker);
                    }
                    return handshakes;
                  }
                })
            .bind(local);
    return Transport.awaitBound(bound, address).getPort();
  }

  private void accept(Channel channel, @Nullable Supplier<SslContext> tls, Handshakes handshakes) {
    if (tls != null && AcceptLimits.isAbandoned(channel)) {
      traffic.connectionsShed.increment();
      var _ = channel.close();
      return;
    }
    var memory = new ConnectionMemory(traffic, channel);
    channel.closeFuture().addListener(_ -> memory.close());
    if (tls != null) {
      SslHandler handler = tls.get().newHandler(channel.alloc(), handshakes);
      channel
          .pipeline()
          .addLast(new TlsMeter(memory, () -> handler.handshakeFuture().isDone()), handler);
    }
    SocketThread thread = requireNonNull(threads.get(channel.eventLoop()));
    RequestDecoder decoder = new RequestDecoder(router::streams);
    InputMeter meter = new InputMeter(thread, channel, memory, decoder);
    HttpConnection connection = new HttpConnection(thread, router, channel, traffic, meter, memory);
    channel
        .pipeline()
        .addLast(meter, decoder, connection.newEncoder(), new RequestAggregator(), connection);
    traffic.places.arrive(channel);
  }
}
