package org.lattice.network;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds loopback ports for servers that must know them up front, and get them back after a restart.
 *
 * <p>A port lies unused until its server starts. So this process holds the UDP port of the same
 * number for as long as it lives, which keeps any other search from choosing it.
 */
public final class Ports {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final int LOWEST = 10_000;
  private static final int ATTEMPTS = 100;

  /** From here up, a client socket may take a stopped server's port. */
  private static final int FIRST_EPHEMERAL = 32_768;

  private static final List<DatagramSocket> reservations = new ArrayList<>();

  private Ports() {}

  public static List<InetSocketAddress> free(int count) throws IOException {
    int first = freeRange(count);
    return IntStream.range(first, first + count)
        .mapToObj(port -> InetSocketAddress.createUnresolved(LOOPBACK.getHostAddress(), port))
        .toList();
  }

  /** The first of {@code count} consecutive free ports. */
  public static int freeRange(int count) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(LOWEST, FIRST_EPHEMERAL - count);
      if (reserve(first, count) && areFree(first, count)) {
        return first;
      }
    }
    throw new IOException("Found no " + count + " consecutive free ports");
  }

  /** Whether a server could listen on each of them now. */
  public static boolean areFree(int first, int count) {
    for (int port = first; port < first + count; port++) {
      try {
        new ServerSocket(port, 1, LOOPBACK).close();
      } catch (IOException | IllegalArgumentException e) {
        return false;
      }
    }
    return true;
  }

  /** Takes all of them, or none. */
  static synchronized boolean reserve(int first, int count) throws IOException {
    List<DatagramSocket> taken = new ArrayList<>();
    try {
      for (int port = first; port < first + count; port++) {
        taken.add(new DatagramSocket(port, LOOPBACK));
      }
    } catch (BindException e) {
      taken.forEach(DatagramSocket::close);
      return false;
    }
    reservations.addAll(taken);
    return true;
  }
}
