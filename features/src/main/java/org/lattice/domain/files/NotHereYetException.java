package org.lattice.domain.files;

import org.lattice.domain.call.UnavailableException;

/** This domain is sure that it lacks a file's bytes, which may still come. */
public final class NotHereYetException extends UnavailableException {
  NotHereYetException(String reason) {
    super(reason);
  }
}
