package org.lattice.document;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What one writer typed in consecutive deltas, for people to read when the document is not at hand.
 * The title comes first, and a blank line parts messages.
 *
 * <p>Positions compare only between deltas with the same base. So a backspace removes a letter only
 * within one base, and across bases text is kept in the order typed: nothing is ever dropped.
 */
public final class TypedText {
  private static final String TITLE = "title";
  private static final int ANCHOR = 0xFFFC;
  private static final int MESSAGE_BYTES = 320;

  private final Map<Long, Typing> messages = new LinkedHashMap<>();
  private String title = "";
  private long typingBytes;

  /** Whether adding the delta could change the text. */
  public static boolean isChangedBy(Delta delta) {
    return delta.ops().stream()
        .anyMatch(
            op ->
                (op instanceof Op.SetAttribute set && set.key().equals(TITLE))
                    || (op instanceof Op.Edit edit
                        && !edit.steps().stream().allMatch(Step.Format.class::isInstance)));
  }

  public void add(Delta delta) {
    for (Op op : delta.ops()) {
      if (op instanceof Op.Edit edit) {
        Typing typing = messages.computeIfAbsent(edit.message(), _ -> new Typing());
        typingBytes -= typing.weight();
        typing.add(delta.baseVersion(), edit);
        typingBytes += typing.weight();
      } else if (op instanceof Op.SetAttribute set && set.key().equals(TITLE)) {
        title = set.value();
      }
    }
  }

  /** About the memory that it takes, which is at least four bytes for a character of its text. */
  public long weight() {
    return typingBytes + (long) MESSAGE_BYTES * messages.size();
  }

  public String text() {
    return Stream.concat(Stream.of(title), messages.values().stream().map(Typing::text))
        .map(CharMatcher.is('\n')::trimFrom)
        .filter(text -> !text.isEmpty())
        .collect(joining("\n\n"));
  }

  /** The writer's part of one message. */
  private static final class Typing {
    private final StringBuilder earlier = new StringBuilder();
    private TypedItems items = new TypedItems();
    private long base;

    void add(long baseVersion, Op.Edit edit) {
      if (baseVersion != base) {
        settle();
        base = baseVersion;
      }
      long position = 0;
      for (Step step : edit.steps()) {
        position += step.keep();
        if (step instanceof Step.Insert insert) {
          items.insert(position, insert.text());
        } else if (step instanceof Step.Delete) {
          items.delete(position, position + step.count());
        }
        position += step.count();
      }
    }

    long weight() {
      return (long) Integer.BYTES * earlier.length() + items.weight();
    }

    String text() {
      settle();
      return earlier.toString();
    }

    private void settle() {
      items.read(new Passages(earlier));
      items = new TypedItems();
    }
  }

  /** Writes what was inserted, with an ellipsis for the text between two places. */
  private static final class Passages implements TypedItems.Reader {
    private final StringBuilder out;
    private final int start;
    private boolean apart;

    Passages(StringBuilder out) {
      this.out = out;
      this.start = out.length();
    }

    @Override
    public void gap() {
      apart = out.length() > start;
    }

    @Override
    public void text(int[] items, int from, int to) {
      for (int i = from; i < to; i++) {
        if (items[i] != ANCHOR) {
          if (apart) {
            out.append(" … ");
            apart = false;
          }
          out.appendCodePoint(items[i]);
        }
      }
    }
  }
}
