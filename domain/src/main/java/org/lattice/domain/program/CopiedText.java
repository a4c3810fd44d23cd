package org.lattice.domain.program;

import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.Attributes;
import org.lattice.document.Copied;
import org.lattice.document.Document;
import org.lattice.document.Limits;
import org.lattice.document.Mentions;
import org.lattice.document.MessageInfo;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Span;
import org.lattice.document.Step;

/**
 * The operations that give a new conversation a document's present messages, in batches that each
 * fit a delta. A repeated call must get the same ones, also after an upgrade.
 */
final class CopiedText {
  /** So a batch, one more piece and its attributes fit a delta. */
  private static final int BATCH_BYTES = Limits.DELTA_BYTES / 2;

  private static final int MOST_ATTRIBUTE_BYTES = Limits.DELTA_BYTES / 4;

  /** With the two that a copy adds, they fit an insert and one format. */
  private static final int MOST_ATTRIBUTES = 2 * Limits.ATTRIBUTES - 2;

  private static final Pattern READ_IN_INSERTS =
      Pattern.compile("mention|silent|reply|file(-(name|type|size|width|height))?");

  private static final int PIECE_CHARS = Limits.DELTA_BYTES / 16;
  private static final int OP_BYTES = 32;

  private final List<List<Op>> batches = new ArrayList<>();
  private int bytes = BATCH_BYTES;
  private long weight;

  private CopiedText() {}

  static List<List<Op>> of(Document document, Map<Long, Copied> firstAuthors) {
    CopiedText copy = new CopiedText();
    Set<Long> needed = new HashSet<>();
    List<MessageInfo> messages = document.messages();
    for (MessageInfo message : messages.reversed()) {
      if (!message.deleted()
          || document.length(message.id()) > 0
          || needed.contains(message.id())) {
        needed.addAll(List.of(message.id(), message.parent()));
      }
    }
    messages.stream()
        .filter(message -> needed.contains(message.id()))
        .forEach(
            message ->
                copy.add(message, document.spans(message.id()), firstAuthors.get(message.id())));
    if (copy.weight > Limits.CONVERSATION_BYTES - Limits.DELTA_BYTES) {
      throw new DeniedException(
          Refusal.TOO_LARGE,
          "Its present text alone would fill a conversation. Delete some first.");
    }
    return copy.batches;
  }

  /** It keeps its id, which inline replies and the summary refer to. */
  private void add(MessageInfo message, List<Span> spans, @Nullable Copied known) {
    add(new Op.AddMessage(message.id(), message.parent()), OP_BYTES);
    weight += Limits.MESSAGE_WEIGHT;
    List<Span> pieces = new ArrayList<>();
    spans.stream().flatMap(Attachment::confine).forEach(span -> cut(span, pieces));
    // Each batch is another writer's, which knows of no place in the message but its start.
    for (Span piece : Copied.mark(pieces, message, known).reversed()) {
      int attributeBytes = piece.attributes().weight();
      weight += piece.text().codePoints().count() * (Limits.ITEM_WEIGHT + attributeBytes);
      List<Attributes> parts = inSteps(piece.attributes());
      Step insert = new Step.Insert(0, piece.text(), parts.getFirst());
      add(
          new Op.Edit(message.id(), List.of(insert)),
          OP_BYTES + Utf8.encodedLength(piece.text()) + attributeBytes);
      for (Attributes rest : parts.subList(1, parts.size())) {
        Step format = new Step.Format(0, insert.count(), rest);
        batches.getLast().add(new Op.Edit(message.id(), List.of(format)));
        bytes += OP_BYTES;
      }
    }
    if (message.deleted()) {
      add(new Op.DeleteMessage(message.id()), OP_BYTES);
    }
  }

  /** An item may have more than one step holds, be it only with those that a copy adds. */
  private static List<Attributes> inSteps(Attributes all) {
    if (all.size() <= Limits.ATTRIBUTES) {
      return List.of(all);
    }
    Map<String, String> values = all.asMap();
    List<String> keys = new ArrayList<>(values.keySet());
    keys.sort(Comparator.comparing(key -> !READ_IN_INSERTS.matcher(key).matches()));
    return Lists.partition(keys, Limits.ATTRIBUTES).stream()
        .map(some -> Attributes.of(Maps.filterKeys(values, some::contains)))
        .toList();
  }

  private void add(Op op, int opBytes) {
    if (bytes >= BATCH_BYTES) {
      batches.add(new ArrayList<>());
      bytes = 0;
    }
    batches.getLast().add(op);
    bytes += opBytes;
  }

  private static void cut(Span span, List<Span> pieces) {
    // Formats can heap more attributes on an item than any one delta holds.
    Attributes attributes =
        span.attributes().weight() > MOST_ATTRIBUTE_BYTES
                || span.attributes().size() > MOST_ATTRIBUTES
            ? Attributes.NONE
            : Mentions.silenced(span.attributes());
    String text = span.text();
    for (int from = 0; from < text.length(); ) {
      int to = Math.min(text.length(), from + PIECE_CHARS);
      to += Character.isHighSurrogate(text.charAt(to - 1)) ? 1 : 0;
      pieces.add(new Span(text.substring(from, to), attributes));
      from = to;
    }
  }
}
