package org.lattice.load.measure;

import java.util.List;
import java.util.stream.Stream;

/** How often a promise was checked and broken, with the first few breaches in words. */
public record Verdict(long checked, long broken, List<String> examples) {
  public static final int MAX_EXAMPLES = 10;

  public Verdict plus(Verdict other) {
    return new Verdict(
        checked + other.checked,
        broken + other.broken,
        Stream.concat(examples.stream(), other.examples.stream()).limit(MAX_EXAMPLES).toList());
  }
}
