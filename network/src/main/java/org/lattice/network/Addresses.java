package org.lattice.network;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** Configured addresses stay unresolved until they are used. */
public final class Addresses {
  private Addresses() {}

  /** As written in a configuration file. */
  public static String format(InetSocketAddress address) {
    return NetUtil.toSocketAddressString(address.getHostString(), address.getPort());
  }

  /** Blocks on DNS if the address {@link #needsLookup}. */
  static InetSocketAddress resolve(InetSocketAddress address) throws UnknownHostException {
    return address.isUnresolved()
        ? new InetSocketAddress(InetAddress.getByName(address.getHostString()), address.getPort())
        : address;
  }

  static boolean needsLookup(InetSocketAddress address) {
    return address.isUnresolved()
        && NetUtil.createByteArrayFromIpAddressString(address.getHostString()) == null;
  }
}
