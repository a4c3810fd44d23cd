package org.lattice.node.session;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.lattice.network.Addresses.network;
import static org.lattice.network.Addresses.provider;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import java.net.InetAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.node.http.HttpException;

/**
 * Limits the guessing of passwords. An attempt is charged before its password is hashed, and
 * refunded unless it was wrong. The tightest limit is on one source trying one account, so that a
 * stranger cannot lock its owner out. Nor can many strangers, where the owner has signed in before.
 * For a place that is new, the last of an account's attempts are kept from those who keep guessing,
 * and once those are gone newcomers stand in line, one for each provider.
 */
final class Attempts {
  private static final int MOST_REMEMBERED = 100_000;
  private static final int ACCOUNT_BURST = 50;
  private static final int KEPT_FOR_NEWCOMERS = 10;

  /** A source is new to an account until it has guessed wrongly so often in about a day. */
  private static final int NEWCOMER_GUESSES = 3;

  private static final long PLACE_KEPT_NANOS = MINUTES.toNanos(15);
  private static final long LONGEST_LINE_NANOS = DAYS.toNanos(1);

  /** Allows a burst of attempts, and then one in each interval. */
  private record Limit(String key, int burst, long intervalNanos) {}

  /** An attempt that is set aside for one network. */
  private record Place(String holder, long dueNanos) {
    boolean isOf(InetAddress source) {
      return holder.equals(network(source));
    }
  }

  private final LongSupplier nanos;

  private final Map<String, Place> places = boundedMap();

  /** When each limit will be whole again. */
  private final Map<String, Long> restoredNanos = boundedMap();

  /** Each account with the networks from which its right password has come. */
  private final Set<String> familiar = Collections.newSetFromMap(boundedMap());

  Attempts(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Throws 429 if any limit is used up. A newcomer may then get a place in line. */
  void require(String account, InetAddress source) {
    long now = nanos.getAsLong();
    long waitNanos = 0;
    for (Limit limit : ownLimits(account, source)) {
      waitNanos = Math.max(waitNanos, waitNanos(limit, now));
    }
    if (waitNanos <= 0 && !isFamiliar(account, source)) {
      waitNanos = waitInLine(account, source, now);
    }
    if (waitNanos > 0) {
      long seconds = NANOSECONDS.toSeconds(waitNanos) + 1;
      throw HttpException.tooMany("Too many attempts. Try again in " + seconds + " s.", seconds);
    }
  }

  /** Throws 429 if any limit is used up. */
  void charge(String account, InetAddress source) {
    require(account, source);
    long now = nanos.getAsLong();
    ownLimits(account, source).forEach(limit -> use(limit, now));
    Place place = place(account, source, now);
    if (place != null && place.isOf(source)) {
      places.remove(placeKey(account, source));
    } else {
      sharedLimits(account, source).forEach(limit -> use(limit, now));
    }
  }

  void refund(String account, InetAddress source) {
    for (Limit limit :
        Iterables.concat(ownLimits(account, source), sharedLimits(account, source))) {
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

  private void use(Limit limit, long now) {
    restoredNanos.put(
        limit.key(),
        now + Math.min(debtNanos(limit, now), DAYS.toNanos(1)) + limit.intervalNanos());
  }

  /** How long the source must wait for one of the account's attempts. A place is paid for now. */
  private long waitInLine(String account, InetAddress source, long now) {
    Place place = place(account, source, now);
    if (place != null && place.isOf(source)) {
      return place.dueNanos() - now;
    }
    long waitNanos = waitNanos(ofAccount(account, source), now);
    if (waitNanos > 0
        && waitNanos < LONGEST_LINE_NANOS
        && place == null
        && isNew(account, source)) {
      places.put(placeKey(account, source), new Place(network(source), now + waitNanos));
      sharedLimits(account, source).forEach(limit -> use(limit, now));
    }
    return waitNanos;
  }

  /** The one that the source's provider has, if any. */
  private @Nullable Place place(String account, InetAddress source, long now) {
    Place place = places.get(placeKey(account, source));
    return place != null && now - place.dueNanos() < PLACE_KEPT_NANOS ? place : null;
  }

  private static String placeKey(String account, InetAddress source) {
    return account + "@" + provider(source);
  }

  private boolean isFamiliar(String account, InetAddress source) {
    return familiar.contains(account + "@" + network(source));
  }

  private boolean isNew(String account, InetAddress source) {
    return waitNanos(newness(account, source), nanos.getAsLong()) <= 0;
  }

  private static List<Limit> ownLimits(String account, InetAddress source) {
    return List.of(
        new Limit(account + "@" + network(source), 10, SECONDS.toNanos(60)),
        new Limit("@" + network(source), 60, SECONDS.toNanos(2)));
  }

  /** Those that decide its part in the account's attempts. */
  private List<Limit> sharedLimits(String account, InetAddress source) {
    return isFamiliar(account, source)
        ? List.of(newness(account, source))
        : List.of(ofAccount(account, source), newness(account, source));
  }

  private Limit ofAccount(String account, InetAddress source) {
    int burst = isNew(account, source) ? ACCOUNT_BURST : ACCOUNT_BURST - KEPT_FOR_NEWCOMERS;
    return new Limit(account + "@", burst, SECONDS.toNanos(10));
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
