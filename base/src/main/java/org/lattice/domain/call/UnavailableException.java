package org.lattice.domain.call;

/** Not now: the node cannot answer. A write may or may not have happened, and is safe to repeat. */
public class UnavailableException extends RuntimeException {
  public UnavailableException(String reason) {
    super(reason, null, false, false);
  }
}
