package org.lattice.document;

/** A cursor that follows edits. Signatures only so far. */
@SuppressWarnings("DoNotCallSuggester")
public final class Anchor {
  private Anchor() {}

  public long message() {
    throw new UnsupportedOperationException();
  }

  /** The visible position. */
  public int position() {
    throw new UnsupportedOperationException();
  }

  /** The position as the writer's next delta counts it. */
  public int itemPosition() {
    throw new UnsupportedOperationException();
  }

  public void moveTo(int position) {
    throw new UnsupportedOperationException();
  }

  public void release() {
    throw new UnsupportedOperationException();
  }
}
