package org.lattice.document;

/**
 * Who makes a change, and when. On a server, that is a history version and a writer's index. On a
 * client, the version counts the client's own operations, and other people's changes have 0.
 *
 * @param view the view whose remembered counts must take in the change
 */
record Stamp(int version, int writer, View view) {
  /** Whether this is a client's change that the host has yet to order. */
  boolean isUnsaved() {
    return !view.sees(version, writer);
  }
}
