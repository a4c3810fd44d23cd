package org.lattice.trust;

/** Signer info is malformed or leads to no trusted root. The message is for the operator. */
public final class UntrustedException extends Exception {
  public UntrustedException(String reason) {
    super(reason, null, false, false);
  }
}
