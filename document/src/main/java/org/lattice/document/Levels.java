package org.lattice.document;

/**
 * Rule levels. Followers repeat their host's checks, so a conversation can move to new rules only
 * once its members' releases know them. The rules of a released level never change.
 */
public final class Levels {
  /** That of every conversation at first, and of releases up to 0.5.0. */
  public static final int FIRST = 1;

  /** Came with release 0.6.0. */
  public static final int SECOND = 2;

  /** The highest that this release can follow. */
  public static final int NEWEST = SECOND;

  private Levels() {}

  /** On the wire and in rows, the first level is left out. */
  public static int toField(int level) {
    return level == FIRST ? 0 : level;
  }

  public static int ofField(int field) {
    return Math.max(FIRST, field);
  }
}
