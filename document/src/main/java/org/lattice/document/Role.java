package org.lattice.document;

/** What a participant may do, from least to most. */
public enum Role {
  /** Reads, and may leave. */
  READER,
  /** Also adds messages, changes their own, and ticks boxes. From rule level 2. */
  CONTRIBUTOR,
  /** Also edits any message, sets attributes, and manages participants below owner. */
  EDITOR,
  /** Also manages owners. */
  OWNER
}
