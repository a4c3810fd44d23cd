package org.lattice.node;

/** Which release of Lattice this is. */
public final class Release {
  public static final String NUMBER = "0.7.0";

  private Release() {}
}
