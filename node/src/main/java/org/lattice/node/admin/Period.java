package org.lattice.node.admin;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** From one moment up to another, which it does not hold. */
public record Period(long fromMillis, long toMillis) {
  /** Each end is a time with its offset, or a whole day in UTC, or left open. */
  public static Period parse(@Nullable String from, @Nullable String to) {
    Period period =
        new Period(
            from == null ? Long.MIN_VALUE : millis(from, 0),
            to == null ? Long.MAX_VALUE : millis(to, 1));
    checkArgument(period.fromMillis < period.toMillis, "the period ends before it begins");
    return period;
  }

  boolean holds(long millis) {
    return fromMillis <= millis && millis < toMillis;
  }

  private static long millis(String text, int daysLater) {
    try {
      OffsetDateTime time =
          text.contains("T")
              ? OffsetDateTime.parse(text)
              : LocalDate.parse(text).plusDays(daysLater).atStartOfDay().atOffset(ZoneOffset.UTC);
      return time.toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      throw new IllegalArgumentException(
          "a date must look like 2027-01-31, or 2027-01-31T09:00:00+01:00");
    }
  }
}
