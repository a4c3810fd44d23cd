package org.lattice.domain.people;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.lattice.domain.account.NameWords;
import org.lattice.domain.ledger.Keys;
import org.lattice.platform.Store;

/**
 * Finds names in which each typed word begins some word. Every match is among the rows of each
 * typed word, so it reads those by turns, and is done when the rarest runs out.
 */
public final class WordSearch {
  private static final int ROWS_PER_STEP = 256;
  private static final int MOST_STEPS = 1024;

  private final NameWords index;
  private final List<String> typed;
  private final int limit;
  private final Predicate<String> stands;
  private final List<byte[]> places = new ArrayList<>();
  private final Set<String> found = new LinkedHashSet<>();
  private int steps;
  private int rows;

  /**
   * With no words it finds nothing. An earlier release may have left rows of a name that no longer
   * {@code stands}.
   */
  public WordSearch(NameWords index, List<String> typed, int limit, Predicate<String> stands) {
    this.stands = stands;
    this.index = index;
    this.typed = typed;
    this.limit = limit;
    typed.forEach(word -> places.add(index.prefix(word)));
  }

  /** Returns whether more remains. Once it has said no, it does nothing. */
  public boolean step(Store store) {
    if (isDone()) {
      return false;
    }
    int word = steps++ % typed.size();
    rows = 0;
    store.scan(
        places.get(word),
        Keys.end(index.prefix(typed.get(word))),
        (key, words) -> {
          if (NameWords.matches(new String(words, UTF_8), typed)
              && stands.test(NameWords.owner(key))) {
            found.add(NameWords.owner(key));
          }
          places.set(word, Keys.next(key));
          return ++rows < ROWS_PER_STEP && found.size() < limit;
        });
    return !isDone();
  }

  public Set<String> found() {
    return found;
  }

  private boolean isDone() {
    return typed.isEmpty()
        || (steps > 0 && (rows < ROWS_PER_STEP || found.size() >= limit || steps >= MOST_STEPS));
  }
}
