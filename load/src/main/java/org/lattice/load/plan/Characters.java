package org.lattice.load.plan;

/** The characters that a stream's owner inserts. */
public final class Characters {
  private final Draws draws;
  private final int[] alphabet;

  public Characters(long seed, String stream, String alphabet) {
    this.draws = Draws.of(seed, stream + "/text");
    this.alphabet = alphabet.codePoints().toArray();
  }

  public String next(int count) {
    var text = new StringBuilder(count);
    for (int i = 0; i < count; i++) {
      text.appendCodePoint(alphabet[Draws.pick(draws.next(), alphabet.length)]);
    }
    return text.toString();
  }
}
