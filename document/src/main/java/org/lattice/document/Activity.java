package org.lattice.document;

/**
 * What is new in a conversation, read from the stamps of its items and so without its history.
 *
 * @param unread the messages with visible text that others typed after some version
 * @param latest the message with text that was typed in last, or 0
 */
public record Activity(int unread, long latest) {
  /** Looks inside only the messages that changed after the version. */
  public static Activity of(Conversation conversation, String reader, long readVersion) {
    int unread = 0;
    long latest = 0;
    int latestVersion = 0;
    for (Message message : conversation.inOrder()) {
      ItemTree items = message.items;
      if (items.live() == 0) {
        continue;
      }
      if (items.newest() >= latestVersion) {
        latestVersion = items.newest();
        latest = message.info.id();
      }
      if (items.newest() > readVersion
          && hasNewText(items, conversation.writers, reader, readVersion, false)) {
        unread++;
      }
    }
    return new Activity(unread, latest);
  }

  /** Whether others have typed after a version, also if that has been deleted since. */
  public static boolean othersTyped(Conversation conversation, String reader, long after) {
    for (Message message : conversation.inOrder()) {
      if (message.items.newest() > after
          && hasNewText(message.items, conversation.writers, reader, after, true)) {
        return true;
      }
    }
    return false;
  }

  /** Replying inline adds an anchor, and styling a line may add its marker. Neither is typing. */
  private static boolean isText(Leaf leaf, int i) {
    int item = leaf.item(i);
    return item == '\uFFFC' ? Attachment.of(leaf.attributes(i)) != null : item >= 0 && item != '\n';
  }

  private static boolean hasNewText(
      ItemTree items, Writers writers, String reader, long after, boolean orDeleted) {
    for (Leaf leaf : items.leaves()) {
      for (int i = 0; leaf.newest > after && i < leaf.size; i++) {
        if (leaf.version(i) > after
            && (isText(leaf, i) || (orDeleted && leaf.item(i) < 0))
            && !writers.author(leaf.writer(i)).equals(reader)) {
          return true;
        }
      }
    }
    return false;
  }
}
