package org.lattice.document;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Asks the host to raise a conversation to a {@linkplain Levels level}. The host grants that in the
 * next version, or refuses the delta and names the domains that could not follow. To everyone else
 * it is an attribute like any other.
 *
 * <p>A user's delta that needs a level is a wish for it too. The raise then comes before it.
 *
 * @param now without those domains, whose copies then stop until they upgrade. It takes an owner
 */
public record LevelWish(int level, boolean now) {
  public static final String KEY = "rules-wanted";

  private static final Pattern VALUE = Pattern.compile("([2-9])( now)?");
  private static final int MOST_NAMED = 5;

  /** The last that a delta states, or else the one that it implies. Cheap for a keystroke. */
  public static @Nullable LevelWish in(Delta delta) {
    LevelWish stated = statedIn(delta.ops());
    int needed = Levels.toRead(delta.ops());
    return stated != null || needed == Levels.FIRST || Names.isServer(delta.writer().author())
        ? stated
        : new LevelWish(needed, false);
  }

  private static @Nullable LevelWish statedIn(List<Op> ops) {
    for (int i = ops.size() - 1; i >= 0; i--) {
      if (ops.get(i) instanceof Op.SetAttribute set && set.key().equals(KEY)) {
        Matcher value = VALUE.matcher(set.value());
        return value.matches()
            ? new LevelWish(Integer.parseInt(value.group(1)), value.group(2) != null)
            : null;
      }
    }
    return null;
  }

  public Op.SetAttribute op() {
    return new Op.SetAttribute(KEY, level + (now ? " now" : ""));
  }

  public Refusal refusalFor(Collection<String> domains) {
    int others = domains.size() - MOST_NAMED;
    return new Refusal(
        Refusal.OUTDATED,
        "This needs a newer release of Lattice at "
            + domains.stream().limit(MOST_NAMED).collect(joining(", "))
            + (others > 0 ? " and " + others + " more." : "."));
  }
}
