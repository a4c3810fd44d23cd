package org.lattice.domain.follow;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.WriterId;

/**
 * Keeps the order of an author's writers in one conversation, of which each write of a program is
 * one.
 *
 * <p>Their first deltas stand in a line. Each names the one before it, which the host then saves
 * first. If the host cannot do that, or the delta is large, it waits until it is first in line.
 *
 * <p>Later deltas wait only for changes of other people, since those decide who reads them and whom
 * their mentions call.
 */
final class Lines {
  private static final int WINDOW = 64;

  private final Predicate<WriterProgress> hasHadItsTurn;
  private final ToLongFunction<WriterProgress> lastHeld;

  /** The writers whose first delta is unanswered, oldest first. */
  private final SetMultimap<Line, WriterProgress> lines = LinkedHashMultimap.create();

  /** Those of them that change other people. */
  private final SetMultimap<Line, WriterProgress> changes = LinkedHashMultimap.create();

  private long tickets;
  private boolean hostKeepsOrder;

  private record Line(String conversation, String author) {
    static Line of(WriterProgress writer) {
      return new Line(writer.key.conversation(), writer.key.writer().author());
    }
  }

  static final class Place {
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

  Lines(Predicate<WriterProgress> hasHadItsTurn, ToLongFunction<WriterProgress> lastHeld) {
    this.hasHadItsTurn = hasHadItsTurn;
    this.lastHeld = lastHeld;
  }

  void hostKeepsOrder(boolean keeps) {
    hostKeepsOrder = keeps;
  }

  void join(WriterProgress writer, Delta first, boolean small) {
    if (lines.put(Line.of(writer), writer)) {
      writer.place.ticket = ++tickets;
      writer.place.small = small;
      if (changesOthers(first)) {
        changes.put(Line.of(writer), writer);
      }
    }
  }

  /** Returns those whose first delta may have to be sent now, or sent again with another name. */
  List<WriterProgress> leave(WriterProgress writer, boolean saved) {
    if (writer.place.ticket == 0) {
      return List.of();
    }
    writer.place.ticket = 0;
    lines.remove(Line.of(writer), writer);
    changes.remove(Line.of(writer), writer);
    return lines.get(Line.of(writer)).stream()
        .limit(window())
        .filter(
            next -> next.sent == 0 || (!saved && writer.key.writer().equals(next.place.follows)))
        .toList();
  }

  /** For a first delta that is about to leave: the writer that the host must save before it. */
  @Nullable WriterId name(WriterProgress writer) {
    Stream<WriterProgress> before = hostKeepsOrder ? before(writer) : Stream.empty();
    writer.place.follows = Streams.findLast(before).map(other -> other.key.writer()).orElse(null);
    return writer.place.follows;
  }

  boolean waitsInLine(WriterProgress writer) {
    if (writer.place.ticket == 0) {
      return false;
    }
    int most = writer.place.small ? window() : 1;
    return before(writer).filter(hasHadItsTurn.negate()).limit(most).count() == most;
  }

  /**
   * A change that lines up meanwhile does not prolong the wait, or steady ones would never end it.
   */
  boolean waitsForChange(WriterProgress writer, long number) {
    Place place = writer.place;
    if (changes.isEmpty() || number <= Math.max(place.clear, writer.mostSent)) {
      return false;
    }
    if (number > place.awaiting) {
      place.awaiting = Math.max(number, lastHeld.applyAsLong(writer));
      place.awaitedTicket = tickets;
    }
    if (changes.get(Line.of(writer)).stream()
        .takeWhile(other -> other.place.ticket <= place.awaitedTicket)
        .anyMatch(other -> !other.equals(writer) && !hasHadItsTurn.test(other))) {
      return true;
    }
    place.clear = place.awaiting;
    return false;
  }

  private Stream<WriterProgress> before(WriterProgress writer) {
    return lines.get(Line.of(writer)).stream()
        .takeWhile(other -> other.place.ticket < writer.place.ticket);
  }

  /** How many of a line may be on their way. */
  private int window() {
    return hostKeepsOrder ? WINDOW : 1;
  }

  /** The author's own role may fall, and what they wrote before that must not come after it. */
  private static boolean changesOthers(Delta delta) {
    List<String> people =
        delta.ops().stream()
            .flatMap(
                op ->
                    switch (op) {
                      case Op.SetParticipant set -> Stream.of(set.address());
                      case Op.RemoveParticipant removal -> Stream.of(removal.address());
                      default -> Stream.<String>empty();
                    })
            .toList();
    return !people.isEmpty() && !people.contains(delta.writer().author());
  }
}
