package org.lattice.network;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/** Finds loopback ports that were free a moment ago, for processes that must know them up front. */
public final class Ports {
  private Ports() {}

  public static List<InetSocketAddress> free(int count) throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    }
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (ServerSocket socket : sockets) {
      addresses.add(InetSocketAddress.createUnresolved("127.0.0.1", socket.getLocalPort()));
      socket.close();
    }
    return addresses;
  }
}
