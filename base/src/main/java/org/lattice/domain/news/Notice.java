package org.lattice.domain.news;

import org.lattice.protocol.proto.ClientProto.InboxNews;

/**
 * What has happened to a conversation, for one account.
 *
 * @param kinds a bit for each field of {@link InboxNews}. They pass between nodes
 */
public record Notice(String conversation, int kinds) {
  public static final int CHANGED = 1;
  public static final int PERSONAL = 2;
  public static final int READ = 4;
  public static final int HELD = 8;
  public static final int REFUSED = 16;
  public static final int ANYTHING = CHANGED | PERSONAL | READ | HELD | REFUSED;

  public boolean has(int kind) {
    return (kinds & kind) != 0;
  }

  public Notice and(Notice other) {
    return new Notice(conversation, kinds | other.kinds);
  }

  public InboxNews toNews() {
    return InboxNews.newBuilder()
        .setConversation(conversation)
        .setChanged(has(CHANGED))
        .setPersonal(has(PERSONAL))
        .setRead(has(READ))
        .setHeld(has(HELD))
        .setRefused(has(REFUSED))
        .build();
  }
}
