package org.lattice.node.session;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.lattice.network.Addresses.network;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import java.net.InetAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.lattice.node.http.HttpException;

/**
 * Limits the guessing of passwords. An attempt is charged before its password is hashed, and
 * refunded unless it was wrong. The tightest limit is on one source trying one account, so that a
 * stranger cannot lock its owner out. Nor can many strangers, where the owner has signed in before.
 * For a place that is new, the last of an account's attempts are kept from those who keep guessing.
 */
final class Attempts {
  private static final int MOST_REMEMBERED = 100_000;
  private static final int ACCOUNT_BURST = 50;
  private static final int KEPT_FOR_NEWCOMERS = 10;

  /** A source is new to an account until it has guessed wrongly so often in about a day. */
  private static final int NEWCOMER_GUESSES = 3;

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

  /** Throws 429 if any limit is used up. */
  void require(String account, InetAddress source) {
    long now = nanos.getAsLong();
    long waitNanos = 0;
    for (Limit limit : limits(account, source)) {
      waitNanos = Math.max(waitNanos, waitNanos(limit, now));
    }
    if (waitNanos > 0) {
      long seconds = NANOSECONDS.toSeconds(waitNanos) + 1;
      throw HttpException.tooMany("Too many attempts. Try again in " + seconds + " s.", seconds);
    }
  }

  /** Throws 429, charging nothing, if any limit is used up. */
  void charge(String account, InetAddress source) {
    require(account, source);
    long now = nanos.getAsLong();
    for (Limit limit : charged(account, source)) {
      restoredNanos.put(
          limit.key(),
          now + Math.min(debtNanos(limit, now), DAYS.toNanos(1)) + limit.intervalNanos());
    }
  }

  void refund(String account, InetAddress source) {
    for (Limit limit : charged(account, source)) {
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
    if (familiar.contains(ofBoth.key())) {
      return List.of(ofBoth, ofNetwork);
    }
    boolean isNew = waitNanos(newness(account, source), nanos.getAsLong()) <= 0;
    int burst = isNew ? ACCOUNT_BURST : ACCOUNT_BURST - KEPT_FOR_NEWCOMERS;
    return List.of(ofBoth, ofNetwork, new Limit(account + "@", burst, SECONDS.toNanos(10)));
  }

  private Iterable<Limit> charged(String account, InetAddress source) {
    return Iterables.concat(limits(account, source), List.of(newness(account, source)));
  }

  /** It refuses nothing by itself. */
  private static Limit newness(String account, InetAddress source) {
    return new Limit(
        account + "@" + network(source) + " new",
        NEWCOMER_GUESSES,
        DAYS.toNanos(1) / NEWCOMER_GUESSES);
  }

  private long waitNanos(Limit limit, long now) {
    return debtNanos(limit, now) - (limit.burst() - 1) * limit.intervalNanos();
  }

  private static <V> Map<String, V> boundedMap() {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumSize(MOST_REMEMBERED)
        .<String, V>build()
        .asMap();
  }
}
