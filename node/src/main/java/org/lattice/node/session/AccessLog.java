package org.lattice.node.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.CharMatcher;
import com.google.common.net.InetAddresses;
import java.util.function.LongSupplier;
import org.lattice.node.http.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who signed in, changed an account or called the admin API, and from where. */
public final class AccessLog {
  private static final Logger LOG = LoggerFactory.getLogger("access");
  private static final CharMatcher UNPRINTABLE = CharMatcher.inRange(' ', '~').negate();
  private static final int REFUSALS_A_SECOND = 20;

  private final LongSupplier nanos;
  private long secondEndsNanos;
  private long refusals;

  /** Each instance has its own limit on refusals, and is used on the loop. */
  public AccessLog(LongSupplier nanos) {
    this.nanos = nanos;
    this.secondEndsNanos = nanos.getAsLong();
  }

  /** The event must hold no password or token. */
  public static void record(Request request, String event) {
    LOG.info(
        "{} {}", InetAddresses.toAddrString(request.source()), UNPRINTABLE.replaceFrom(event, '?'));
  }

  /** Anyone can cause these, so they must not be able to fill the disk. */
  public void refused(Request request, String event) {
    long now = nanos.getAsLong();
    if (now - secondEndsNanos >= 0) {
      if (refusals > REFUSALS_A_SECOND) {
        LOG.info("{} more refusals were left out", refusals - REFUSALS_A_SECOND);
      }
      secondEndsNanos = now + SECONDS.toNanos(1);
      refusals = 0;
    }
    if (++refusals <= REFUSALS_A_SECOND) {
      record(request, event);
    }
  }
}
