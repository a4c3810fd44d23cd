package org.lattice.document;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What one writer typed in consecutive deltas, for people to read when the document is not at hand.
 * The title comes first, and a blank line parts messages. A link that was set on other text leaves
 * its address as a last paragraph.
 *
 * <p>Positions compare only within a frame: between deltas with the same base, or with all that
 * others inserted between their bases. So a backspace removes a letter only within one frame, and
 * across frames text is kept in the order typed: nothing is ever dropped.
 */
public final class TypedText {
  private static final String TITLE = "title";
  private static final int MESSAGE_BYTES = 320;
  private static final int ADDRESS_BYTES = 128;

  /** A delta must have an operation. */
  private static final List<Op> NO_EDIT = List.of(new Op.DeleteMessage(1));

  private final Map<Long, Typing> messages = new LinkedHashMap<>();
  private final Set<String> formattedAddresses = new LinkedHashSet<>();
  private final Set<String> givenAddresses = new HashSet<>();
  private String title = "";
  private long typingBytes;
  private long addressBytes;

  /** Whether adding the delta could change the text by more than its marks. */
  public static boolean isChangedBy(Delta delta) {
    return delta.ops().stream()
        .anyMatch(
            op ->
                (op instanceof Op.SetAttribute set && set.key().equals(TITLE))
                    || (op instanceof Op.Edit edit
                        && !edit.steps().stream().allMatch(Step.Format.class::isInstance)));
  }

  /** Whether the delta sets or removes a link, a strike or a list mark. */
  public static boolean isMarkedBy(Delta delta) {
    return delta.ops().stream()
        .flatMap(op -> op instanceof Op.Edit edit ? edit.steps().stream() : Stream.empty())
        .anyMatch(
            step ->
                step instanceof Step.Format format
                    && !Marks.of(format.attributes()).equals(Marks.NONE));
  }

  /**
   * Where a delta inserted, without what. Each insert becomes a deletion of as many items, and all
   * else is left out. With it, later deltas can be followed though this one's text is gone.
   */
  public static Delta outline(Delta delta) {
    List<Op> ops = new ArrayList<>();
    for (Op op : delta.ops()) {
      if (op instanceof Op.Edit edit) {
        List<Step> steps = new ArrayList<>();
        long keep = 0;
        for (Step step : edit.steps()) {
          keep += step.keep();
          if (step instanceof Step.Insert) {
            steps.add(new Step.Delete(Ints.saturatedCast(keep), step.count()));
          }
          keep = step instanceof Step.Insert ? 0 : keep + step.count();
        }
        if (!steps.isEmpty()) {
          ops.add(new Op.Edit(edit.message(), steps));
        }
      }
    }
    return Delta.of(
        delta.writer(),
        delta.number(),
        delta.baseVersion(),
        delta.baseHash(),
        delta.previous(),
        ops.isEmpty() ? NO_EDIT : ops);
  }

  /** Takes an {@link #outline} in its delta's place. */
  public void addOutline(Delta outline, long frame) {
    for (Op op : outline.ops()) {
      if (op instanceof Op.Edit edit) {
        change(edit, frame, typing -> typing.addOutline(edit));
      }
    }
  }

  public void add(Delta delta, long frame) {
    for (Op op : delta.ops()) {
      if (op instanceof Op.Edit edit) {
        change(edit, frame, typing -> typing.add(edit));
      } else if (op instanceof Op.SetAttribute set && set.key().equals(TITLE)) {
        title = set.value();
      }
    }
  }

  private void change(Op.Edit edit, long frame, Consumer<Typing> change) {
    Typing typing = messages.computeIfAbsent(edit.message(), _ -> new Typing());
    typingBytes -= typing.weight();
    if (frame != typing.frame) {
      typing.settle();
      typing.frame = frame;
    }
    change.accept(typing);
    typingBytes += typing.weight();
  }

  /** Someone else inserted items. The position leaves out what these deltas inserted. */
  void shift(long message, long position, int count) {
    Typing typing = messages.get(message);
    if (typing != null) {
      typing.items.shift(position, count);
    }
  }

  /** About the memory that it takes, which is at least four bytes for a character of its text. */
  public long weight() {
    return typingBytes + addressBytes + (long) MESSAGE_BYTES * messages.size();
  }

  public String text() {
    List<String> typed = messages.values().stream().map(Typing::text).toList();
    return Streams.concat(
            Stream.of(title),
            typed.stream(),
            formattedAddresses.stream().filter(address -> !givenAddresses.contains(address)))
        .map(CharMatcher.is('\n')::trimFrom)
        .filter(text -> !text.isEmpty())
        .collect(joining("\n\n"));
  }

  /** The writer's part of one message. */
  private final class Typing {
    private final StringBuilder earlier = new StringBuilder();
    private TypedItems items = new TypedItems();
    private long frame;

    void addOutline(Op.Edit edit) {
      long position = 0;
      for (Step step : edit.steps()) {
        position += step.keep();
        items.addUnknown(position, step.count());
        position += step.count();
      }
    }

    void add(Op.Edit edit) {
      long position = 0;
      for (Step step : edit.steps()) {
        position += step.keep();
        if (step instanceof Step.Insert insert) {
          items.add(position, insert.text(), Marks.of(insert.attributes()));
        } else if (step instanceof Step.Delete) {
          items.delete(position, position + step.count());
        } else if (step instanceof Step.Format format) {
          mark(position, position + step.count(), Marks.of(format.attributes()));
        }
        position += step.count();
      }
    }

    private void mark(long from, long to, Marks marks) {
      if (!marks.equals(Marks.NONE)) {
        items.mark(from, to, marks);
        if (formattedAddresses.add(marks.address())) {
          addressBytes += ADDRESS_BYTES + (long) Integer.BYTES * marks.address().length();
        }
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
      MarkedText text = new MarkedText(earlier, givenAddresses);
      items.readInto(text);
      text.end();
      items = new TypedItems();
    }
  }
}
