package org.lattice.document;

import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * Messages by id, in open addressing. A look-up's reads do not wait for each other, where a hash
 * map's four each miss the cache in turn.
 */
final class MessageTable {
  /** Writers choose ids, and must not be able to make them collide. Nothing else depends on it. */
  private static final long SECRET = new SecureRandom().nextLong();

  private long[] ids = new long[2];
  private @Nullable Message[] messages = new Message[2];
  private int count;

  @Nullable Message get(long id) {
    return messages[slot(id)];
  }

  /** Returns whether its id is new. */
  boolean put(Message message) {
    if (2 * (count + 1) > ids.length) {
      grow();
    }
    int slot = slot(message.id);
    boolean isNew = messages[slot] == null;
    ids[slot] = message.id;
    messages[slot] = message;
    count += isNew ? 1 : 0;
    return isNew;
  }

  /** For {@link Prefetch}: reads where a look-up starts. */
  int touch(long id) {
    int slot = firstSlot(id);
    return (int) ids[slot] + (messages[slot] == null ? 0 : 1);
  }

  private int slot(long id) {
    int slot = firstSlot(id);
    while (ids[slot] != id && messages[slot] != null) {
      slot = (slot + 1) & (ids.length - 1);
    }
    return slot;
  }

  /** SplitMix64's finaliser. */
  private int firstSlot(long id) {
    long bits = id + SECRET;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return (int) (bits >>> 32) & (ids.length - 1);
  }

  private void grow() {
    @Nullable Message[] old = messages;
    ids = new long[2 * old.length];
    messages = new Message[ids.length];
    count = 0;
    for (Message message : old) {
      if (message != null) {
        put(message);
      }
    }
  }
}
