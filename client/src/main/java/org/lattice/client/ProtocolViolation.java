package org.lattice.client;

/** A node sent something that no correct node sends. None of it has been shown. */
final class ProtocolViolation extends Exception {
  ProtocolViolation(String message) {
    super(message, null, false, false);
  }
}
