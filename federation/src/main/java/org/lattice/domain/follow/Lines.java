package org.lattice.domain.follow;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.SortedSetMultimap;
import com.google.common.collect.Streams;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.AccessOrder;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Prerequisite;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Outbox;

/**
 * Keeps the order of an author's writers in one conversation, of which each write of a program is
 * one.
 *
 * <p>Their first deltas stand in a line. Each names the one before it, which the host then saves
 * first. If the host cannot do that, or the delta is large, it waits until it is first in line.
 *
 * <p>A {@linkplain AccessOrder change of access} decides who reads, who may write, and whom a
 * mention calls. So it keeps its place among all of the author's deltas, later ones of editors too.
 * Everything waits only for what was held before it, so nothing waits in a circle.
 */
final class Lines {
  private static final int WINDOW = 64;

  /** The writers whose first delta is unanswered, oldest first. */
  private final SortedSetMultimap<Line, WriterProgress> lines =
      MultimapBuilder.hashKeys()
          .treeSetValues(Comparator.comparingLong((WriterProgress writer) -> writer.place.ticket))
          .build();

  /** Those of them that others wait for. */
  private final SetMultimap<Line, WriterProgress> awaited = LinkedHashMultimap.create();

  /** The unanswered changes of access, oldest first. */
  private final SetMultimap<Line, Change> changes = LinkedHashMultimap.create();

  /** The writers with unanswered later deltas. */
  private final SetMultimap<Line, WriterProgress> typists = LinkedHashMultimap.create();

  /** Each first delta and each change takes the next. */
  private long tickets;

  private boolean hostKeepsOrder;

  record Line(String conversation, String author) {
    static Line of(WriterProgress writer) {
      return new Line(writer.key.conversation(), writer.key.writer().author());
    }
  }

  private record Change(WriterProgress writer, long number, long ticket) {}

  static final class Place {
    private final Deque<Change> changes = new ArrayDeque<>(0);

    /** The last ticket that was taken before its later deltas, by the last number of each run. */
    private final TreeMap<Long, Long> heldAfter = new TreeMap<>();

    /** Its deltas have their places up to this number. */
    private long seen = 1;

    /** Grows with each writer that lines up. 0 outside the line. */
    private long ticket;

    private boolean small;

    /** What its first delta named when it was last sent. */
    private @Nullable WriterId follows;
  }

  void hostKeepsOrder(boolean keeps) {
    hostKeepsOrder = keeps;
  }

  boolean hostKeepsOrder() {
    return hostKeepsOrder;
  }

  void join(WriterProgress writer, Delta first, boolean small) {
    if (writer.place.ticket == 0) {
      writer.place.ticket = ++tickets;
      lines.put(Line.of(writer), writer);
      awaited.put(Line.of(writer), writer);
      writer.place.small = small;
      forget(writer, _ -> true);
      writer.place.seen = 1;
      if (isChange(first)) {
        add(new Change(writer, 1, writer.place.ticket));
      }
    }
  }

  /** Gives places to the writer's later deltas, up to a number. */
  void held(WriterProgress writer, Outbox outbox, long last) {
    Place place = writer.place;
    // A departure waits for everything, so nothing may wait for it, or for what is behind it.
    Delta first = outbox.find(writer.key.writer(), 1);
    if (first != null && isDeparture(first)) {
      return;
    }
    for (Delta delta : outbox.after(writer.key.writer(), place.seen)) {
      if (delta.number() > last || isDeparture(delta)) {
        break;
      }
      place.heldAfter.remove(place.seen, tickets);
      place.seen = delta.number();
      place.heldAfter.put(place.seen, tickets);
      typists.put(Line.of(writer), writer);
      if (isChange(delta)) {
        add(new Change(writer, delta.number(), ++tickets));
      }
    }
  }

  private void add(Change change) {
    changes.put(Line.of(change.writer), change);
    change.writer.place.changes.add(change);
  }

  /** Nobody waits any more for the writer's later deltas and changes with these numbers. */
  void forget(WriterProgress writer, LongPredicate numbers) {
    writer.place.changes.removeIf(
        change -> numbers.test(change.number) && changes.remove(Line.of(writer), change));
    if (writer.place.heldAfter.keySet().removeIf(numbers::test)
        && writer.place.heldAfter.isEmpty()) {
      typists.remove(Line.of(writer), writer);
    }
  }

  /** Returns those whose first delta may have to be sent now, or sent again with another name. */
  List<WriterProgress> leave(WriterProgress writer, boolean saved) {
    if (writer.place.ticket == 0) {
      return List.of();
    }
    WriterProgress next = Iterables.get(lines.get(Line.of(writer)).tailSet(writer), 1, null);
    lines.remove(Line.of(writer), writer);
    writer.place.ticket = 0;
    List<WriterProgress> due = new ArrayList<>(pass(writer));
    if (!saved && next != null && next.sent > 0 && writer.key.writer().equals(next.place.follows)) {
      due.add(next);
    }
    return due;
  }

  /**
   * Nobody waits for it any more, though the next still names it. Returns those whose first delta
   * may have to be sent now.
   */
  List<WriterProgress> pass(WriterProgress writer) {
    forget(writer, number -> number == 1);
    return awaited.remove(Line.of(writer), writer)
        ? awaited.get(Line.of(writer)).stream().limit(window()).filter(it -> it.sent == 0).toList()
        : List.of();
  }

  /** For a first delta that is about to leave: the writer that the host must save before it. */
  @Nullable WriterId name(WriterProgress writer, Delta first) {
    SortedSet<WriterProgress> line = lines.get(Line.of(writer));
    SortedSet<WriterProgress> before = isDeparture(first) ? line : line.headSet(writer);
    // The view's isEmpty would count the whole line.
    writer.place.follows = before.iterator().hasNext() ? before.last().key.writer() : null;
    return writer.place.follows;
  }

  boolean waitsInLine(WriterProgress writer) {
    if (writer.place.ticket == 0) {
      return false;
    }
    int most = writer.place.small ? window() : 1;
    WriterProgress last = Iterables.get(awaited.get(Line.of(writer)), most - 1, null);
    return last != null && last.place.ticket < writer.place.ticket;
  }

  /** Whether it follows an unanswered change, or is one and follows anything unanswered. */
  boolean waitsForOthers(WriterProgress writer, Delta delta) {
    boolean isChange = isChange(delta);
    if ((changes.isEmpty() && !isChange) || delta.number() <= writer.mostSent) {
      return false;
    }
    Line line = Line.of(writer);
    boolean first = delta.number() == 1;
    var run = writer.place.heldAfter.ceilingEntry(delta.number());
    long after = first ? writer.place.ticket - 1 : run == null ? tickets : run.getValue();
    // The host keeps the order of first deltas.
    Stream<WriterProgress> earlier =
        changes.get(line).stream()
            .takeWhile(change -> change.ticket <= after)
            .filter(change -> !first || change.number > 1)
            .map(Change::writer);
    if (isChange) {
      // Whether it is sent at all may depend on their answers.
      boolean awaitsFirsts = !first || !Prerequisite.of(delta).isEmpty();
      earlier =
          Streams.concat(
              earlier,
              typists.get(line).stream()
                  .filter(other -> other.place.heldAfter.firstEntry().getValue() <= after),
              awaited.get(line).stream()
                  .takeWhile(other -> awaitsFirsts && other.place.ticket <= after));
    }
    return earlier.anyMatch(other -> !other.equals(writer));
  }

  /** How many of a line may be on their way. */
  private int window() {
    return hostKeepsOrder ? WINDOW : 1;
  }

  /** Departures have their own rule. */
  static boolean isChange(Delta delta) {
    return AccessOrder.isChange(delta) && !isDeparture(delta);
  }

  static boolean isDeparture(Delta delta) {
    String author = delta.writer().author();
    for (Op op : delta.ops()) {
      if (op instanceof Op.RemoveParticipant removal && removal.address().equals(author)) {
        return true;
      }
    }
    return false;
  }
}
