package org.lattice.document;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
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
  private static final int DELETED = -1;
  private static final int ANCHOR = 0xFFFC;

  private final Map<Long, Typing> messages = new LinkedHashMap<>();
  private String title = "";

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
        messages.computeIfAbsent(edit.message(), _ -> new Typing()).add(delta.baseVersion(), edit);
      } else if (op instanceof Op.SetAttribute set && set.key().equals(TITLE)) {
        title = set.value();
      }
    }
  }

  public String text() {
    return Stream.concat(Stream.of(title), messages.values().stream().map(Typing::text))
        .map(CharMatcher.is('\n')::trimFrom)
        .filter(text -> !text.isEmpty())
        .collect(joining("\n\n"));
  }

  /** Code points that were inserted at consecutive positions. */
  private static final class Passage {
    final List<Integer> items = new ArrayList<>();
    long position;

    Passage(long position) {
      this.position = position;
    }

    long end() {
      return position + items.size();
    }

    String text() {
      StringBuilder text = new StringBuilder();
      items.stream().filter(i -> i != DELETED && i != ANCHOR).forEach(text::appendCodePoint);
      return text.toString();
    }
  }

  /** The writer's part of one message. */
  private static final class Typing {
    /** Each step visits them all, so past this many they are set aside as at a new base. */
    private static final int MOST_PASSAGES = 1000;

    private final StringBuilder earlier = new StringBuilder();
    private final List<Passage> passages = new ArrayList<>();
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
          insert(position, insert.text().codePoints().boxed().toList());
        } else if (step instanceof Step.Delete) {
          delete(position, position + step.count());
        }
        position += step.count();
      }
    }

    String text() {
      settle();
      return earlier.toString();
    }

    private void settle() {
      earlier.append(
          passages.stream().map(Passage::text).filter(t -> !t.isEmpty()).collect(joining(" … ")));
      passages.clear();
    }

    private void insert(long position, List<Integer> items) {
      if (passages.size() > MOST_PASSAGES) {
        settle();
      }
      int index = 0;
      while (index < passages.size() && passages.get(index).end() < position) {
        index++;
      }
      if (index == passages.size() || passages.get(index).position > position) {
        passages.add(index, new Passage(position));
      }
      Passage around = passages.get(index);
      around.items.addAll((int) (position - around.position), items);
      passages.subList(index + 1, passages.size()).forEach(later -> later.position += items.size());
    }

    private void delete(long from, long to) {
      for (Passage passage : passages) {
        for (long at = Math.max(from, passage.position); at < Math.min(to, passage.end()); at++) {
          passage.items.set((int) (at - passage.position), DELETED);
        }
      }
    }
  }
}
