package org.lattice.domain.call;

/** The token that a call bears is not valid, or is no longer. Nothing has changed. */
public final class EndedTokenException extends RuntimeException {
  public EndedTokenException() {
    super("The token is not valid.", null, false, false);
  }
}
