package org.lattice.document;

/** What the stamps of a message's items tell of its past, whether those are deleted or not. */
public final class MessagePast {
  private MessagePast() {}

  /** Whether it had been given any text by that version. */
  public static boolean hadText(Conversation conversation, long message, long version) {
    ItemTree items = conversation.get(message).items;
    return items.size() > 0
        && (items.newest() <= version || begun(conversation, message) <= version);
  }

  public static boolean gainedText(Conversation conversation, long message, long sinceVersion) {
    return conversation.get(message).items.newest() > sinceVersion;
  }

  /** Whether all the text that it had been given by that version is erased. */
  public static boolean isErased(Conversation conversation, long message, long version) {
    return ErasureMark.isErased(conversation, message)
        || conversation.erased().through(message) >= version;
  }

  /** The version that gave it its first text. {@link Long#MAX_VALUE} if it has none. */
  public static long begun(Conversation conversation, long message) {
    long first = Long.MAX_VALUE;
    for (Leaf leaf : conversation.get(message).items.leaves()) {
      for (int i = 0; i < leaf.size; i++) {
        first = Math.min(first, leaf.version(i));
      }
    }
    return first;
  }

  /** Whether one of its {@linkplain Authorship editors} has given it text that is not erased. */
  public static boolean hasEditorsText(Conversation conversation, long message) {
    Message found = conversation.get(message);
    if (found.editors.isEmpty()) {
      return false;
    }
    long erased = conversation.erased().through(message);
    for (Leaf leaf : found.items.leaves()) {
      for (int i = 0; i < leaf.size; i++) {
        if (leaf.version(i) > erased
            && found.editors.contains(conversation.writers.author(leaf.writer(i)))) {
          return true;
        }
      }
    }
    return false;
  }
}
