package org.lattice.domain.account;

/** The accounts, as they are, rule a change out. Nothing has changed. */
public class AccountConflictException extends RuntimeException {
  public AccountConflictException(String message) {
    super(message, null, false, false);
  }
}
