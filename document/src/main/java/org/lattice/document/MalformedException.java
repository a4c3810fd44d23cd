package org.lattice.document;

/** Bytes that no correct peer sends: not canonical, bad text, or past a hard size limit. */
public final class MalformedException extends Exception {
  public MalformedException(String message) {
    super(message);
  }

  MalformedException(String what, Exception cause) {
    super("malformed " + what + ": " + cause.getMessage(), cause);
  }
}
