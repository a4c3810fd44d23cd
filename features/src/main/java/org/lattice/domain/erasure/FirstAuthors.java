package org.lattice.domain.erasure;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Copied;
import org.lattice.document.Delta;
import org.lattice.document.MessageInfo;
import org.lattice.document.MessagePast;
import org.lattice.document.Op;
import org.lattice.document.Span;
import org.lattice.document.Step;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Histories;
import org.lattice.protocol.Segment;

/**
 * Whose the messages were that a successor began with. It goes by what the successor's maker wrote
 * into the history, since any editor can change or delete the {@link Copied} marks in the text.
 */
final class FirstAuthors {
  private static final String ORIGIN = "origin";

  /** The copies come first, though their maker may write while a successor is half made. */
  private static final int MOST_OTHERS_BEFORE_A_COPY = 64;

  private final Histories histories;
  private final ConversationCopy copy;

  private FirstAuthors(Histories histories, ConversationCopy copy) {
    this.histories = histories;
    this.copy = copy;
  }

  /** By message. It is empty unless the conversation is a successor. */
  static Map<Long, String> of(Histories histories, ConversationCopy copy, Conversation document) {
    return new FirstAuthors(histories, copy).in(document);
  }

  private Map<Long, String> in(Conversation document) {
    Map<Long, String> authors = new HashMap<>();
    Delta creation = deltaAt(1);
    if (creation.ops().stream()
        .noneMatch(op -> op instanceof Op.SetAttribute set && set.key().equals(ORIGIN))) {
      return authors;
    }
    int others = 0;
    for (MessageInfo message : document.messages()) {
      long id = message.id();
      if (message.author().equals(creation.writer().author())
          && MessagePast.hadText(document, id, document.version())
          && !document.erased().messages().containsKey(id)) {
        Copied copied = markIn(deltaAt(MessagePast.begun(document, id)), message);
        if (copied != null) {
          authors.put(id, copied.author());
        } else if (++others > MOST_OTHERS_BEFORE_A_COPY) {
          break;
        }
      }
    }
    return authors;
  }

  private Delta deltaAt(long version) {
    Segment segment = histories.after(copy, version - 1);
    return segment.versions().get((int) (version - 1 - segment.after())).entry().delta();
  }

  private static @Nullable Copied markIn(Delta delta, MessageInfo message) {
    for (Op op : delta.ops()) {
      if (op instanceof Op.Edit edit
          && edit.message() == message.id()
          && edit.steps().getFirst() instanceof Step.Insert first
          && delta.writer().author().equals(message.author())) {
        return Copied.of(List.of(new Span(first.text(), first.attributes())));
      }
    }
    return null;
  }
}
