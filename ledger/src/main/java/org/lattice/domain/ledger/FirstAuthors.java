package org.lattice.domain.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lattice.document.Conversation;
import org.lattice.document.Copied;
import org.lattice.document.Delta;
import org.lattice.document.MessageInfo;
import org.lattice.document.MessagePast;
import org.lattice.document.Op;
import org.lattice.document.Span;
import org.lattice.document.Step;
import org.lattice.protocol.Segment;

/**
 * Whose the messages were that a successor began with. It goes by what the successor's maker wrote
 * into the history, since any editor can change or delete the {@link Copied} marks in the text.
 */
public final class FirstAuthors {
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
  public static Map<Long, Copied> of(Ledger ledger, Conversation document) {
    return new FirstAuthors(ledger.histories(), ledger.conversation(document.id())).in(document);
  }

  private Map<Long, Copied> in(Conversation document) {
    Map<Long, Copied> authors = new HashMap<>();
    if (document.version() == 0) {
      return authors;
    }
    Delta creation = deltaAt(1);
    if (creation.ops().stream()
        .noneMatch(op -> op instanceof Op.SetAttribute set && set.key().equals(ORIGIN))) {
      return authors;
    }
    String maker = creation.writer().author();
    Map<Long, Map<Long, Step.Insert>> byVersion = new HashMap<>();
    int others = 0;
    for (MessageInfo message : document.messages()) {
      long id = message.id();
      if (message.author().equals(maker)
          && MessagePast.hadText(document, id, document.version())
          && !document.erased().messages().containsKey(id)) {
        Step.Insert first =
            byVersion
                .computeIfAbsent(MessagePast.begun(document, id), at -> firstInserts(at, maker))
                .get(id);
        Copied copied =
            first == null ? null : Copied.of(List.of(new Span(first.text(), first.attributes())));
        if (copied != null) {
          authors.put(id, copied);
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

  /** By message. One delta may have thousands, and is read once for them all. */
  private Map<Long, Step.Insert> firstInserts(long version, String maker) {
    Map<Long, Step.Insert> inserts = new HashMap<>();
    Delta delta = deltaAt(version);
    if (delta.writer().author().equals(maker)) {
      for (Op op : delta.ops()) {
        if (op instanceof Op.Edit edit && edit.steps().getFirst() instanceof Step.Insert first) {
          inserts.putIfAbsent(edit.message(), first);
        }
      }
    }
    return inserts;
  }
}
