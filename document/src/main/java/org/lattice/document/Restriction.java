package org.lattice.document;

import java.util.Locale;

/** What owners can keep to themselves. Each is one of the {@link Controls}. */
public enum Restriction {
  /** Adding, changing and removing other participants. */
  INVITE,
  /** Alerting with a mention of everyone. Receivers judge that, so no typing is refused. */
  EVERYONE,
  /** Setting the attribute {@code title}. */
  TITLE,
  /** Setting the attribute {@code summary}. */
  SUMMARY;

  private final String key = Controls.PREFIX + name().toLowerCase(Locale.ROOT);

  public String key() {
    return key;
  }
}
