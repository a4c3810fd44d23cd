package org.lattice.network;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;

/** The one place that chooses Netty's transport: epoll on Linux, NIO elsewhere. */
public final class Transport {
  /**
   * A crowd of arriving clients must not keep timers and writes waiting. With far fewer, a full
   * loop, whose turns are long, would not get round its sockets.
   */
  private static final int SOCKETS_PER_TURN = 512;

  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");

  /** IP_LOCAL_PORT_RANGE. The machine's own range still applies. */
  private static final ChannelOption<Integer> LOCAL_PORT_RANGE =
      new IntegerUnixChannelOption("IP_LOCAL_PORT_RANGE", 0, 51);

  private static final int ALL_PORTS = 0xffff_0001;

  private static volatile boolean oddPortsToo;

  private Transport() {}

  public static EventLoopGroup newGroup(String name, int threads) {
    IoHandlerFactory handlers =
        LINUX
            ? EpollIoHandler.newFactory(SOCKETS_PER_TURN, DefaultSelectStrategyFactory.INSTANCE)
            : NioIoHandler.newFactory();
    return new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name), handlers);
  }

  public static Bootstrap client(EventLoopGroup group) {
    return new Bootstrap()
        .group(group)
        .channelFactory((ChannelFactory<Channel>) Transport::newSocket)
        .option(ChannelOption.TCP_NODELAY, true);
  }

  /**
   * For a process that makes many thousands of connections to one server. Linux tries every even
   * port before an odd one, so beyond about 14,000 each connection costs thirty times as much.
   * Other processes should leave the odd ones to servers. See journal/the-seconds-after-a-loss.md.
   */
  public static void useOddPortsToo() {
    oddPortsToo = true;
  }

  private static Channel newSocket() {
    Channel socket = LINUX ? new EpollSocketChannel() : new NioSocketChannel();
    if (LINUX && oddPortsToo) {
      try {
        socket.config().setOption(LOCAL_PORT_RANGE, ALL_PORTS);
      } catch (ChannelException _) {
        oddPortsToo = false; // The kernel is older than that option.
      }
    }
    return socket;
  }

  public static ServerBootstrap server(EventLoopGroup group) {
    return new ServerBootstrap()
        .group(group)
        .channel(LINUX ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true);
  }

  /** Waits for a bind, and returns the address taken. {@code address} is the configured one. */
  public static InetSocketAddress awaitBound(ChannelFuture bound, InetSocketAddress address)
      throws IOException {
    if (!bound.awaitUninterruptibly().isSuccess()) {
      throw new IOException(
          "cannot listen on " + Addresses.format(address) + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return (InetSocketAddress) bound.channel().localAddress();
  }

  /**
   * Reads a socket as if the kernel had just reported it ready. Netty has no priorities, and
   * reports sockets in the order in which they became ready. Not for use during its own read.
   */
  static void readNow(Channel channel) {
    if (channel instanceof EpollSocketChannel && channel.isActive()) {
      ((IoHandle) channel.unsafe()).handle(null, (EpollIoEvent) () -> EpollIoOps.EPOLLIN);
    }
  }

  /** Keeps a backlog in the process, where urgent messages can pass it, and out of the kernel. */
  static void limitUnsentBytes(SocketChannel channel, long bytes) {
    if (LINUX) {
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, bytes);
    }
  }

  /** The process's limit on open files, which sockets count against. */
  public static long mostOpenFiles() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }
}
