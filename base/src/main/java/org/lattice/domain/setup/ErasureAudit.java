package org.lattice.domain.setup;

/** Hears of each erasure as it takes effect on this node, from any shard's loop. */
public interface ErasureAudit {
  ErasureAudit NONE = _ -> {};

  void record(Step step);

  /**
   * One stage of an erasure.
   *
   * @param dropped whether the domain has now let go of the text, or only taken it from its users
   * @param mark the version that erased messages, or 0 for the whole conversation
   * @param by who decided on a whole conversation, or nothing
   */
  record Step(String conversation, boolean dropped, long mark, String by) {}
}
