package org.lattice.network;

import static java.util.Comparator.comparingInt;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A port's connections that have not shown whose they are. When there are too many, the oldest from
 * the network with the most gives way, so a flood displaces only itself. Thread safe.
 */
public final class Strangers {
  private static final class Network {
    final String name;

    /** With their numbers, in order of arrival. */
    final LinkedHashMap<Channel, Long> channels = new LinkedHashMap<>(2);

    Network(String name) {
      this.name = name;
    }
  }

  private final Map<Channel, Network> homes = new HashMap<>();
  private final Map<String, Network> networks = new HashMap<>();
  private final NavigableSet<Network> mostFirst =
      new TreeSet<>(
          comparingInt((Network network) -> -network.channels.size())
              .thenComparingLong(network -> network.channels.firstEntry().getValue()));
  private long arrivals;

  /** It stays until it is removed or closes. */
  public void add(Channel channel) {
    add(channel, networkOf(channel));
    channel.closeFuture().addListener(_ -> remove(channel));
  }

  /** Makes it the newest of a group, which counts like a network. Remove it when it closes. */
  public synchronized void move(Channel channel, String group) {
    remove(channel);
    if (channel.isOpen()) {
      add(channel, group);
    }
  }

  synchronized void add(Channel channel, String from) {
    Network network = networks.computeIfAbsent(from, Network::new);
    if (!network.channels.isEmpty()) {
      mostFirst.remove(network);
    }
    network.channels.put(channel, arrivals++);
    homes.put(channel, network);
    mostFirst.add(network);
  }

  public synchronized void remove(Channel channel) {
    Network network = homes.remove(channel);
    if (network != null) {
      mostFirst.remove(network);
      network.channels.remove(channel);
      if (network.channels.isEmpty()) {
        networks.remove(network.name);
      } else {
        mostFirst.add(network);
      }
    }
  }

  public synchronized int count() {
    return homes.size();
  }

  /** Closes the one that must give way, and returns whether there was any. */
  public boolean dropOne() {
    Channel first = takeFirst();
    if (first != null) {
      var _ = first.close();
    }
    return first != null;
  }

  public static String networkOf(Channel channel) {
    return Addresses.network(((InetSocketAddress) channel.remoteAddress()).getAddress());
  }

  private synchronized @Nullable Channel takeFirst() {
    if (mostFirst.isEmpty()) {
      return null;
    }
    Channel first = mostFirst.getFirst().channels.firstEntry().getKey();
    remove(first);
    return first;
  }
}
