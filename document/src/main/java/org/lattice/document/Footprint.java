package org.lattice.document;

/**
 * The heap that one {@link Conversation}'s messages take as they are now. A read can raise it, by
 * unpacking a message or leaving an encoding behind, so someone may ask to be told.
 */
final class Footprint {
  private long bytes;
  private Runnable watcher = () -> {};

  long bytes() {
    return bytes;
  }

  void watch(Runnable watcher) {
    this.watcher = watcher;
  }

  void add(long change) {
    bytes += change;
  }

  /** The conversation takes more or less room, although it is at the same version. */
  void reshaped() {
    watcher.run();
  }
}
