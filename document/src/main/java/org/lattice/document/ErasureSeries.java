package org.lattice.document;

import java.util.ArrayList;
import java.util.List;

/** Divides an erasure among {@linkplain ErasureMark marks}, so that none of them is refused. */
public final class ErasureSeries {
  private ErasureSeries() {}

  /** The messages of each mark. They hold only while nothing else is ordered in between. */
  public static List<List<Long>> of(Conversation conversation, List<Long> messages) throws Refusal {
    checkRoomToRaise(conversation);
    List<List<Long>> marks = new ArrayList<>();
    ErasedMessages erased = conversation.erased();
    long version = conversation.version();
    for (List<Long> left = messages; !left.isEmpty(); ) {
      List<Long> next = ErasureMark.fitting(conversation, left);
      marks.add(next);
      left = left.subList(next.size(), left.size());
      version += 2;
      erased = ErasureMark.after(conversation, erased, next, version);
    }
    Budget.check(version + 1, Limits.VERSIONS, "versions of a conversation");
    return marks;
  }

  private static void checkRoomToRaise(Conversation conversation) throws Refusal {
    Attributes attributes = conversation.attributes;
    if (conversation.level() < Levels.SECOND
        && attributes.size() >= Limits.ATTRIBUTES
        && attributes.get(Levels.RULES) == null
        && attributes.get(LevelWish.KEY) == null) {
      throw new Refusal(
          Refusal.TOO_LARGE,
          "Erasing needs one of the conversation's %d attributes. An editor must first remove one."
              .formatted(Limits.ATTRIBUTES));
    }
  }
}
