package org.lattice.trust.folder;

import java.io.IOException;

/** A keys folder, or a request to change one, is wrong. The message is for the operator. */
public final class KeysException extends IOException {
  public KeysException(String message) {
    super(message);
  }

  public KeysException(String message, Throwable cause) {
    super(message, cause);
  }
}
