package org.lattice.domain.presence;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;

/**
 * One conversation's presence on one node. It reports its own viewers to the leader, and shows them
 * what changes in the leader's list. A viewer that has not asked for lasting cursors drops them
 * after 12 s, so for it they are repeated, in frames that it gets anyway.
 */
public final class Room {
  private static final long GAP_NANOS = 200 * MILLI;

  /** With {@link Feed#REPEAT_NANOS}, well within the time after which a client drops a cursor. */
  private static final long REPEAT_DELAY_NANOS = 4 * SECOND;

  /** Those who watch typing get a frame this often. */
  private static final long MOVE_DELAY_NANOS = 400 * MILLI;

  /** Every client gets a frame this often, so a new count costs a crowd no writes. */
  private static final long COUNT_DELAY_NANOS = 10 * SECOND;

  private static final int LEAST_CROWD = 1000;
  private static final long DELAY_NANOS_PER_VIEWER = MILLI / 10;

  private final Loop loop;
  private final String conversation;
  private final Audience audience;
  private final Reports reports;

  // This node's viewers.
  private final Roster own = new Roster();
  private final Feed toLeader = new Feed(false);
  private final Alarm renewal;
  private final Set<Guest> lasting = new HashSet<>(2);
  private final Set<Guest> ungreeted = new LinkedHashSet<>(2);
  private long departures;

  // Everyone, as the leader has said and the viewers have been shown.
  private final Roster present = new Roster();
  private final Display display;
  private final Batcher batcher;
  private final Alarm nextLook;
  private int shownOthers;
  private long repeatedNanos;

  /** A conversation's viewers on this node. */
  public interface Audience {
    /** At the version that they have been sent, or null while it is not to be had. */
    @Nullable Conversation document();

    int viewerCount();

    /**
     * It may wait so long for another frame to carry it. Lasting cursors need no {@code repeat}.
     */
    void show(Cursors cursors, long delayNanos, boolean repeat);
  }

  /** One viewer. */
  public interface Guest {
    /** Whether it holds the audience's document. */
    boolean isLive();

    void greet(Cursors whole);
  }

  public Room(Loop loop, String conversation, Audience audience, Reports reports) {
    this.loop = loop;
    this.conversation = conversation;
    this.audience = audience;
    this.reports = reports;
    this.display = new Display(loop);
    this.batcher = new Batcher(loop, GAP_NANOS, this::show);
    this.nextLook = new Alarm(loop, batcher::request);
    this.renewal = new Alarm(loop, () -> reports.add(this));
    this.repeatedNanos = loop.nanos();
  }

  /** A viewer's own cursor, whoever it names as its author. A viewer has one at a time. */
  public void moved(Guest viewer, String address, Cursor sent) {
    if (sent.getLasting()) {
      lasting.add(viewer);
      ungreeted.add(viewer);
      batcher.request();
    }
    if (sent.getGone()) {
      withdraw(viewer);
    } else if (own.put(viewer, Roster.signed(sent, address), loop.nanos())) {
      reportSoon();
    }
  }

  /** A report looks at every viewer, so a crowd's are rarer. */
  private void reportSoon() {
    if (own.size() < LEAST_CROWD) {
      reports.add(this);
    } else {
      renewal.within(own.size() * DELAY_NANOS_PER_VIEWER);
    }
  }

  /** A viewer has come, which may never send a cursor, and is then owed repeats. */
  public void entered() {
    nextLook.roughlyWithin(SECOND);
  }

  public void left(Guest viewer) {
    lasting.remove(viewer);
    ungreeted.remove(viewer);
    withdraw(viewer);
  }

  public void newLeader() {
    if (own.size() > 0) {
      toLeader.ask();
      reports.add(this);
    }
  }

  /** From the leader. */
  public void heard(Cursors cursors) {
    boolean wasWhole = present.isWhole();
    if (present.hear(cursors, loop.nanos())) {
      batcher.request();
    }
    if (wasWhole && !present.isWhole()) {
      newLeader();
    }
  }

  /** What is due for the leader, less those who go before it is fetched. */
  Optional<Supplier<Cursors>> report() {
    long now = loop.nanos();
    Cursors list = Roster.sum(List.of(own), now).setConversation(conversation).build();
    Cursors.Builder next = toLeader.next(list, present.isWhole(), now);
    if (own.size() > 0) {
      renewal.roughlyWithin(toLeader.dueNanos() - now);
    } else {
      renewal.cancel();
    }
    long before = departures;
    return Optional.ofNullable(next)
        .map(due -> due.setAsks(!present.isWhole() && own.size() > 0).build())
        .map(due -> () -> departures == before ? due : withoutDeparted(due));
  }

  private Cursors withoutDeparted(Cursors list) {
    List<Cursor> left = new ArrayList<>(list.getCursorsList());
    left.removeIf(cursor -> !cursor.getGone() && !own.has(Roster.writer(cursor)));
    return list.toBuilder().clearCursors().addAllCursors(left).build();
  }

  private void withdraw(Guest viewer) {
    if (own.remove(viewer)) {
      departures++;
      reportSoon();
    }
  }

  private void show() {
    if (audience.viewerCount() == 0) {
      nextLook.cancel();
      return;
    }
    Conversation document = audience.document();
    if (document == null) {
      nextLook.roughlyWithin(GAP_NANOS);
      return;
    }
    long now = loop.nanos();
    present.expire(now);
    Cursors.Builder list = Roster.sum(List.of(present), now);
    List<Cursor> changes = display.advance(list.getCursorsList(), document);
    int others = Math.min(list.getOthers(), document.mostPeople());
    boolean counted = others != shownOthers;
    shownOthers = others;
    if (!changes.isEmpty() || counted) {
      audience.show(
          message(changes), changes.isEmpty() ? COUNT_DELAY_NANOS : MOVE_DELAY_NANOS, false);
    }
    greet(document);
    if (audience.viewerCount() > lasting.size() && !display.isEmpty()) {
      repeat(document, now);
    }
    if (display.owesMore() || !ungreeted.isEmpty()) {
      batcher.request();
    } else if (display.awaitsDeltas()) {
      nextLook.roughlyWithin(Feed.REPEAT_NANOS);
    } else if (!present.isSilent()) {
      nextLook.roughlyWithin(present.untilNanos() - now);
    }
  }

  private void greet(Conversation document) {
    List<Guest> ready = ungreeted.stream().filter(Guest::isLive).toList();
    if (!ready.isEmpty()) {
      Cursors whole = message(display.all(document)).toBuilder().setWhole(true).build();
      ready.forEach(ungreeted::remove);
      ready.forEach(viewer -> viewer.greet(whole));
    }
  }

  private void repeat(Conversation document, long now) {
    if (now - repeatedNanos >= Feed.REPEAT_NANOS) {
      repeatedNanos = now;
      audience.show(message(display.all(document)), REPEAT_DELAY_NANOS, true);
    }
    nextLook.roughlyWithin(repeatedNanos + Feed.REPEAT_NANOS - now);
  }

  private Cursors message(List<Cursor> cursors) {
    return Cursors.newBuilder()
        .setConversation(conversation)
        .addAllCursors(cursors)
        .setOthers(shownOthers)
        .build();
  }
}
