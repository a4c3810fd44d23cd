package org.lattice.node.api;

import com.google.common.primitives.Longs;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.regex.Pattern;

/** Slack shows a date in each reader's zone. A message is the same for all, so it uses UTC. */
final class SlackDate {
  private static final long YEAR_10000_SECONDS = 253_402_300_800L;
  private static final Pattern TOKEN = Pattern.compile("\\{(date|day|time|ago)\\w*+}");

  private SlackDate() {}

  /** The sender's own fallback, if there is one. */
  static String shown(String timestamp, String format, String fallback) {
    if (!fallback.isBlank()) {
      return fallback;
    }
    Long seconds = Longs.tryParse(timestamp);
    if (seconds == null || seconds < 0 || seconds >= YEAR_10000_SECONDS) {
      return format + " " + timestamp;
    }
    LocalDateTime at = LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC);
    String date = at.toLocalDate().toString();
    String time = at.toLocalTime() + " UTC";
    return TOKEN
        .matcher(format.isBlank() ? "{ago}" : format)
        .replaceAll(
            token ->
                switch (token.group(1)) {
                  case "time" -> time;
                  case "ago" -> date + " " + time;
                  default -> date;
                });
  }
}
