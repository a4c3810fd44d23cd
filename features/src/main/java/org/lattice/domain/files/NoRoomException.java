package org.lattice.domain.files;

/** A quota or the disk does not allow a file. */
public final class NoRoomException extends RuntimeException {
  NoRoomException(String reason) {
    super(reason, null, false, false);
  }
}
