package org.lattice.node.session;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.cache.CacheBuilder;
import java.net.InetAddress;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.lattice.node.http.HttpException;

/**
 * Limits the guessing of passwords. An attempt is charged before its password is hashed, and
 * refunded unless it was wrong. The tightest limit is on one source trying one account, so that a
 * stranger cannot lock its owner out. Nor can many strangers, where the owner has signed in before.
 */
final class Attempts {
  private static final int MOST_REMEMBERED = 100_000;
  private static final int IPV6_NETWORK_BYTES = 8;

  /** Allows a burst of attempts, and then one in each interval. */
  private record Limit(String key, int burst, long intervalNanos) {}

  private final LongSupplier nanos;

  /** When each limit will be whole again. */
  private final Map<String, Long> restoredNanos = boundedMap();

  /** Each account with the networks from which its right password has come. */
  private final Set<String> familiar = Collections.newSetFromMap(boundedMap());

  Attempts(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Throws 429, charging nothing, if any limit is used up. */
  void charge(String account, InetAddress source) {
    long now = nanos.getAsLong();
    List<Limit> limits = limits(account, source);
    long waitNanos = 0;
    for (Limit limit : limits) {
      waitNanos =
          Math.max(waitNanos, debtNanos(limit, now) - (limit.burst() - 1) * limit.intervalNanos());
    }
    if (waitNanos > 0) {
      long seconds = NANOSECONDS.toSeconds(waitNanos) + 1;
      throw HttpException.tooMany("Too many attempts. Try again in " + seconds + " s.", seconds);
    }
    for (Limit limit : limits) {
      restoredNanos.put(limit.key(), now + debtNanos(limit, now) + limit.intervalNanos());
    }
  }

  void refund(String account, InetAddress source) {
    for (Limit limit : limits(account, source)) {
      restoredNanos.computeIfPresent(limit.key(), (_, time) -> time - limit.intervalNanos());
    }
  }

  /** The password was right. */
  void remember(String account, InetAddress source) {
    familiar.add(account + "@" + network(source));
  }

  private long debtNanos(Limit limit, long now) {
    return Math.max(0, restoredNanos.getOrDefault(limit.key(), now) - now);
  }

  private List<Limit> limits(String account, InetAddress source) {
    String network = network(source);
    Limit ofBoth = new Limit(account + "@" + network, 10, SECONDS.toNanos(60));
    Limit ofNetwork = new Limit("@" + network, 60, SECONDS.toNanos(2));
    return familiar.contains(ofBoth.key())
        ? List.of(ofBoth, ofNetwork)
        : List.of(ofBoth, ofNetwork, new Limit(account + "@", 50, SECONDS.toNanos(10)));
  }

  /** Whoever has one IPv6 address has its whole /64. */
  private static String network(InetAddress source) {
    byte[] address = source.getAddress();
    return HexFormat.of().formatHex(address, 0, Math.min(address.length, IPV6_NETWORK_BYTES));
  }

  private static <V> Map<String, V> boundedMap() {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumSize(MOST_REMEMBERED)
        .<String, V>build()
        .asMap();
  }
}
