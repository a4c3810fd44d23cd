package org.lattice.node.http;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Pool;
import org.lattice.network.Addresses;
import org.lattice.network.NettyLoop;
import org.lattice.network.Transport;

/** Accepts clients' connections on the loop, until it closes. */
public final class HttpServer {
  public static final int MAX_BODY_BYTES = 4 << 20;
  private static final int MAX_CONNECTIONS = 20_000;

  /** A client that takes no bytes for this long, heartbeats included, is gone. */
  private static final int UNACKNOWLEDGED_MILLIS = 60_000;

  /** Otherwise the kernel takes megabytes for each client that does not read, outside any share. */
  private static final long KERNEL_UNSENT_BYTES = 64 << 10;

  private static final int DEFER_ACCEPT_SECONDS = 3;

  private final NettyLoop loop;
  private final Router router;
  private final Traffic traffic;
  private volatile boolean starting;

  public HttpServer(NettyLoop loop, Router router, Budget budget) {
    this.loop = loop;
    this.router = router;
    this.traffic = new Traffic(new Pool(loop, budget.connections(), "connections"));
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
        Transport.server(loop.eventLoop())
            .handler(new AcceptPace(loop::nanos))
            // The crowd then waits in the kernel, and not here for its first bytes.
            .option(EpollChannelOption.TCP_DEFER_ACCEPT, DEFER_ACCEPT_SECONDS)
            .childOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MILLIS)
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
                    if (handshakes == null) {
                      handshakes =
                          new Handshakes(channel.parent(), Handshakes.newWorker(() -> starting));
                    }
                    accept(channel, tls, handshakes);
                  }
                })
            .bind(local)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + Addresses.format(address) + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  private void accept(Channel channel, @Nullable Supplier<SslContext> tls, Handshakes handshakes) {
    if (traffic.connections >= MAX_CONNECTIONS) {
      traffic.connectionsShed++;
      var _ = channel.close();
      return;
    }
    traffic.connections++;
    channel.closeFuture().addListener(_ -> traffic.connections--);
    if (tls != null) {
      channel.pipeline().addLast(tls.get().newHandler(channel.alloc(), handshakes));
    }
    var memory = new ConnectionMemory(traffic, sourceOf(channel));
    channel.closeFuture().addListener(_ -> memory.close());
    InputMeter meter = new InputMeter(loop, memory);
    channel
        .pipeline()
        .addLast(
            meter,
            new HttpServerCodec(),
            new RequestAggregator(),
            new HttpConnection(loop, router, channel, traffic, meter, memory));
  }

  private static String sourceOf(Channel channel) {
    return ((InetSocketAddress) channel.remoteAddress()).getAddress().getHostAddress();
  }
}
