package org.lattice.document;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A delta of the same author's, by another writer, without which an invitation is not meant. If a
 * deletion is refused, the newcomer would otherwise read what was to be gone.
 *
 * <p>A writer's first delta names it by a mark at its start. That removes an attribute that nobody
 * sets, so it changes no content. The mark is in the delta so that it lasts wherever that waits.
 */
public record Prerequisite(long writer, long number) {
  /** The code of the refusal of a delta whose prerequisite was refused. */
  public static final String REFUSED = "earlier_refused";

  private static final Pattern KEY = Pattern.compile("after\\.([1-9]\\d{0,15})\\.([1-9]\\d{0,15})");

  public Op.SetAttribute mark() {
    return new Op.SetAttribute("after." + writer + "." + number, "");
  }

  public static List<Prerequisite> of(Delta delta) {
    if (delta.number() > 1) {
      return List.of();
    }
    List<Prerequisite> named = new ArrayList<>(0);
    for (Op op : delta.ops()) {
      Prerequisite next = of(op);
      if (next == null) {
        break;
      }
      named.add(next);
    }
    return named;
  }

  static @Nullable Prerequisite of(Op op) {
    if (!(op instanceof Op.SetAttribute set) || !set.value().isEmpty()) {
      return null;
    }
    Matcher key = KEY.matcher(set.key());
    if (!key.matches()) {
      return null;
    }
    long writer = Long.parseLong(key.group(1));
    return writer > Limits.MAX_INTEGER
        ? null
        : new Prerequisite(writer, Long.parseLong(key.group(2)));
  }
}
