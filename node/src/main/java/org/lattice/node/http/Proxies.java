package org.lattice.node.http;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** The machines whose {@code X-Forwarded-For} is believed. Loopback is always one of them. */
public final class Proxies {
  public static final Proxies LOOPBACK = new Proxies(List.of());

  private final List<IpSubnetFilterRule> networks;

  /** Each is an IP address or a CIDR range. Anything else throws IllegalArgumentException. */
  public Proxies(List<String> networks) {
    this.networks = networks.stream().map(Proxies::network).toList();
  }

  private static IpSubnetFilterRule network(String text) {
    String[] parts = text.split("/", 2);
    InetAddress address = InetAddress.ofLiteral(parts[0]);
    int bits = parts.length == 2 ? Integer.parseInt(parts[1]) : 8 * address.getAddress().length;
    return new IpSubnetFilterRule(address, bits, IpFilterRuleType.ACCEPT);
  }

  /**
   * Each proxy appends the address that it heard from, so the header is read from its end. What
   * comes before the first address that is not a proxy's is the client's own claim.
   */
  InetAddress client(InetAddress socket, List<String> forwardedFor) {
    InetAddress client = socket;
    var hops = Splitter.on(',').trimResults().splitToList(String.join(",", forwardedFor));
    for (String hop : hops.reversed()) {
      if (hop.isEmpty() || !includes(client)) {
        break;
      }
      try {
        client = InetAddress.ofLiteral(HostAndPort.fromString(hop).getHost());
      } catch (IllegalArgumentException notAnAddress) {
        break;
      }
    }
    return client;
  }

  private boolean includes(InetAddress address) {
    var socket = new InetSocketAddress(address, 0);
    return address.isLoopbackAddress() || networks.stream().anyMatch(n -> n.matches(socket));
  }
}
