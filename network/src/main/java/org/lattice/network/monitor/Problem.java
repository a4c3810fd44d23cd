package org.lattice.network.monitor;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Something that an operator should look into.
 *
 * @param subject stays the same for as long as the problem lasts
 * @param detail may change meanwhile, or be empty
 */
public record Problem(String subject, String detail) {
  private static final Duration EXPIRY_WARNING = Duration.ofDays(14);

  public static Optional<Problem> ofExpiry(String what, Instant expiry, Instant now) {
    return expiry.isBefore(now.plus(EXPIRY_WARNING))
        ? Optional.of(
            new Problem(
                what + (expiry.isBefore(now) ? " expired at " : " expires at ") + expiry, ""))
        : Optional.empty();
  }

  public String text() {
    return detail.isEmpty() ? subject : subject + ": " + detail;
  }
}
