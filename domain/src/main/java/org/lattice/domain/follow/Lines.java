package org.lattice.domain.follow;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.SortedSetMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SortedSet;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Outbox;

/**
 * Keeps the order of an author's writers in one conversation, of which each write of a program is
 * one.
 *
 * <p>Their first deltas stand in a line. Each names the one before it, which the host then saves
 * first. If the host cannot do that, or the delta is large, it waits until it is first in line.
 *
 * <p>A change of other people decides who reads what follows, and whom its mentions call. So it is
 * awaited by later deltas too, and also if it is a later delta itself.
 */
final class Lines {
  private static final int WINDOW = 64;

  private final ToLongFunction<WriterProgress> lastHeld;

  /** The writers whose first delta is unanswered, oldest first. */
  private final SortedSetMultimap<Line, WriterProgress> lines =
      MultimapBuilder.hashKeys()
          .treeSetValues(Comparator.comparingLong((WriterProgress writer) -> writer.place.ticket))
          .build();

  /** Those of them that others wait for. */
  private final SetMultimap<Line, WriterProgress> awaited = LinkedHashMultimap.create();

  /** The unanswered changes of other people, oldest first. */
  private final SetMultimap<Line, Change> changes = LinkedHashMultimap.create();

  private long tickets;
  private boolean hostKeepsOrder;

  private record Line(String conversation, String author) {
    static Line of(WriterProgress writer) {
      return new Line(writer.key.conversation(), writer.key.writer().author());
    }
  }

  /** What has a ticket waits only for what has a lower one, so nothing waits in a circle. */
  private record Change(WriterProgress writer, long number, long ticket) {}

  static final class Place {
    private final Deque<Change> changes = new ArrayDeque<>(0);

    /** Its held deltas have been looked through for changes up to this number. */
    private long seen = 1;

    /** Grows with each writer that lines up. 0 outside the line. */
    private long ticket;

    private boolean small;

    /** What its first delta named when it was last sent. */
    private @Nullable WriterId follows;

    /** Its deltas up to this number wait for no change. */
    private long clear = 1;

    /** Those up to this number wait for the changes up to {@link #awaitedTicket}. */
    private long awaiting;

    private long awaitedTicket;
  }

  Lines(ToLongFunction<WriterProgress> lastHeld) {
    this.lastHeld = lastHeld;
  }

  void hostKeepsOrder(boolean keeps) {
    hostKeepsOrder = keeps;
  }

  void join(WriterProgress writer, Delta first, boolean small) {
    if (writer.place.ticket == 0) {
      writer.place.ticket = ++tickets;
      lines.put(Line.of(writer), writer);
      awaited.put(Line.of(writer), writer);
      writer.place.small = small;
      forget(writer, _ -> true);
      writer.place.seen = 1;
      if (changesOthers(first)) {
        add(new Change(writer, 1, writer.place.ticket));
      }
    }
  }

  void held(WriterProgress writer, Outbox outbox) {
    for (Delta delta : outbox.after(writer.key.writer(), writer.place.seen)) {
      writer.place.seen = delta.number();
      if (changesOthers(delta)) {
        add(new Change(writer, delta.number(), ++tickets));
      }
    }
  }

  private void add(Change change) {
    changes.put(Line.of(change.writer), change);
    change.writer.place.changes.add(change);
  }

  /** Nobody waits any more for the writer's changes with these numbers. */
  void forget(WriterProgress writer, LongPredicate numbers) {
    writer.place.changes.removeIf(
        change -> numbers.test(change.number) && changes.remove(Line.of(writer), change));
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
  @Nullable WriterId name(WriterProgress writer) {
    SortedSet<WriterProgress> before = lines.get(Line.of(writer)).headSet(writer);
    writer.place.follows = hostKeepsOrder && !before.isEmpty() ? before.last().key.writer() : null;
    return writer.place.follows;
  }

  /** Whether the other writer cannot be saved before the first delta of this one. */
  boolean holdsUp(WriterProgress writer, WriterProgress other) {
    return writer.place.ticket != 0
        && (other.place.ticket > writer.place.ticket
            || changes.get(Line.of(writer)).stream()
                .anyMatch(change -> change.ticket > writer.place.ticket));
  }

  boolean waitsInLine(WriterProgress writer) {
    if (writer.place.ticket == 0) {
      return false;
    }
    int most = writer.place.small ? window() : 1;
    WriterProgress last = Iterables.get(awaited.get(Line.of(writer)), most - 1, null);
    return last != null && last.place.ticket < writer.place.ticket;
  }

  /**
   * A change that lines up meanwhile does not prolong the wait, or steady ones would never end it.
   */
  boolean waitsForChange(WriterProgress writer, long number) {
    Place place = writer.place;
    if (changes.isEmpty() || number <= writer.mostSent) {
      return false;
    }
    if (number == 1) {
      return changesUpTo(writer, place.ticket).anyMatch(change -> change.number > 1);
    }
    if (number <= place.clear) {
      return false;
    }
    if (number > place.awaiting) {
      place.awaiting = Math.max(number, lastHeld.applyAsLong(writer));
      place.awaitedTicket = tickets;
    }
    for (Change own : place.changes) {
      if (own.number >= number) {
        return changesUpTo(writer, Math.min(own.ticket, place.awaitedTicket)).findAny().isPresent();
      }
    }
    if (changesUpTo(writer, place.awaitedTicket).findAny().isPresent()) {
      return true;
    }
    place.clear = place.awaiting;
    return false;
  }

  private Stream<Change> changesUpTo(WriterProgress writer, long ticket) {
    return changes.get(Line.of(writer)).stream()
        .takeWhile(change -> change.ticket <= ticket)
        .filter(change -> !change.writer.equals(writer));
  }

  /** How many of a line may be on their way. */
  private int window() {
    return hostKeepsOrder ? WINDOW : 1;
  }

  /** The author's own role may fall, and what they wrote before that must not come after it. */
  private static boolean changesOthers(Delta delta) {
    boolean changes = false;
    for (Op op : delta.ops()) {
      String address =
          switch (op) {
            case Op.SetParticipant set -> set.address();
            case Op.RemoveParticipant removal -> removal.address();
            default -> null;
          };
      if (delta.writer().author().equals(address)) {
        return false;
      }
      changes |= address != null;
    }
    return changes;
  }
}
