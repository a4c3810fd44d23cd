package org.lattice.node.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/**
 * What the kernel knows of a client, also from while this process stood still. Only Linux says.
 *
 * @param silentMillis since its last bytes arrived
 */
record TcpState(boolean hungUp, long silentMillis) {
  private static final int TCP_ESTABLISHED = 1;

  static TcpState of(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return new TcpState(false, 0);
    }
    EpollTcpInfo info = socket.tcpInfo();
    return new TcpState(info.state() != TCP_ESTABLISHED, info.lastDataRecv());
  }
}
