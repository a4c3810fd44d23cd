package org.lattice.domain;

/**
 * The operator's word that a domain is new. Three empty nodes cannot know that: they may stand in
 * for lost ones, while added nodes that they have never heard of hold the data.
 */
public final class Founding {
  private Founding() {}

  /** See {@link org.lattice.replication.Replica#found}. Used on the root's loop. */
  public static boolean found(Shards shards) {
    return shards.map().stamp().getOrigin() == 0 && shards.root().log().found();
  }
}
