package org.lattice.document;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Seeded changes of every kind. */
final class RandomEdits {
  private static final int[] ASCII = "abcdefg \n".codePoints().toArray();
  private static final int[] ANY = "abé\u0000ÿЖ文\uFFFC\uFFFF😀😁𐍈".codePoints().toArray();
  private static final List<String> KEYS = List.of("bold", "italic", "link");
  private static final List<String> VALUES = List.of("", "1", "é😀");

  private final Random random;
  private final int longestChange;

  RandomEdits(Random random, int longestChange) {
    this.random = random;
    this.longestChange = longestChange;
  }

  /** Makes the operations of one delta. */
  List<Op> act(LocalConversation local) {
    List<Op> ops = new ArrayList<>();
    do {
      long message = message(local);
      String guest = "guest" + random.nextInt(2) + "@c.example";
      switch (random.nextInt(40)) {
        case 0 -> ops.add(local.addMessage(random.nextLong(2, Limits.MAX_INTEGER), message));
        case 1 -> ops.addAll(message == Host.ROOT ? List.of() : local.deleteMessage(message));
        case 2 -> ops.add(local.setParticipant(guest, pick(List.of(Role.READER, Role.EDITOR))));
        case 3 -> ops.add(local.removeParticipant(guest));
        case 4 -> ops.add(local.setAttribute(pick(KEYS), pick(VALUES)));
        default -> ops.add(local.edit(message, edits(local.length(message))));
      }
    } while (ops.isEmpty() || random.nextInt(4) == 0);
    return ops;
  }

  long message(Document document) {
    return document.messageId(random.nextInt(4) > 0 ? 0 : random.nextInt(document.messageCount()));
  }

  List<VisibleEdit> edits(int length) {
    List<VisibleEdit> edits = new ArrayList<>();
    int at = 0;
    do {
      // Half the edits crowd the start, so that writers meet in the same gaps.
      int room = random.nextBoolean() ? Math.min(length - at, 3) : length - at;
      at += random.nextInt(room + 1);
      int count = Math.min(size(), length - at);
      Attributes attributes = random.nextInt(4) == 0 ? format() : Attributes.NONE;
      edits.add(
          switch (count == 0 ? 0 : random.nextInt(7)) {
            case 0, 1, 2 -> new VisibleEdit.Splice(at, 0, text(), Attributes.NONE.with(attributes));
            case 3 -> new VisibleEdit.Splice(at, count, text(), Attributes.NONE);
            case 4 -> VisibleEdit.delete(at, count);
            default -> new VisibleEdit.Format(at, count, format());
          });
      at += edits.getLast().count();
    } while (random.nextInt(3) == 0);
    return edits;
  }

  private int size() {
    return 1 + random.nextInt(random.nextInt(5) == 0 ? longestChange : 2);
  }

  private String text() {
    int[] alphabet = random.nextInt(4) == 0 ? ANY : ASCII;
    StringBuilder text = new StringBuilder();
    random.ints(size(), 0, alphabet.length).forEach(i -> text.appendCodePoint(alphabet[i]));
    return text.toString();
  }

  private Attributes format() {
    return random.nextBoolean()
        ? Attributes.of(pick(KEYS), pick(VALUES))
        : Attributes.of(Map.of("bold", pick(VALUES), "link", pick(VALUES)));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
