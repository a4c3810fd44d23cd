package org.lattice.document;

import java.util.regex.Pattern;

/** The {@linkplain Controls control} by which owners have an unchanged conversation erased. */
public final class Retention {
  public static final String KEY = "!retention";
  public static final int MOST_DAYS = 36_500;

  private static final Pattern DAYS = Pattern.compile("[1-9][0-9]{0,4}");

  private Retention() {}

  /** Whether the operation sets a period, as opposed to lifting one. */
  public static boolean isSetBy(Op op) {
    return op instanceof Op.SetAttribute set && set.key().equals(KEY) && !set.value().isEmpty();
  }

  /** 0 if none is set. */
  public static int days(Document document) {
    return days(document.attributes().getOrDefault(KEY, ""));
  }

  /** 0 unless the value is a period. */
  public static int days(String value) {
    int days = DAYS.matcher(value).matches() ? Integer.parseInt(value) : 0;
    return days <= MOST_DAYS ? days : 0;
  }
}
