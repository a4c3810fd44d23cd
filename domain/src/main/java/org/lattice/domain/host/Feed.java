package org.lattice.domain.host;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.link.Link;
import org.lattice.domain.schedule.Alarm;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.schedule.Nanos;
import org.lattice.protocol.proto.FederationProto.Position;
import org.lattice.protocol.proto.FederationProto.Push;

/**
 * What one peer has been told. Each push says which stretch of the log it covers, and the last
 * position is repeated until the peer confirms it. A peer that sees a hole asks what changed.
 *
 * <p>That takes two round trips and whole blocks, so the last moments' pushes are kept. They are
 * sent again to fill such a hole, and when either side has a new leader. Nothing is kept for a
 * longer absence.
 */
final class Feed {
  private static final int REPEATED_BYTES = 4 << 10;

  /** A follower stores and confirms its position about once a second. */
  private static final long CONFIRM_NANOS = 1300 * MILLI;

  private static final long LONGEST_REPEAT_NANOS = 10 * SECOND;
  private static final int RECENT_BYTES = 512 << 10;
  private static final long RECENT_NANOS = 3 * SECOND;

  /** More than this is pulled, at a safe pace. */
  private static final int REFILL_BYTES = 128 << 10;

  private static final int BYTES_PER_FAVOUR = 8 << 10;

  /** How long before it fell silent the peer's leader may have received what it never committed. */
  private static final long COMMIT_NANOS = 40 * MILLI;

  private final Office office;
  private final Link link;
  private final Allowance earlyRepeats;
  private final Alarm repeat;
  private final ArrayDeque<Made> recent = new ArrayDeque<>();
  private int recentBytes;

  /** When the newest push was made that is neither confirmed nor kept. */
  private @Nullable Long droppedNanos;

  private long toldIndex;
  private long confirmedIndex = -1;
  private int repeats;
  private long sentNanos;
  private @Nullable Push last;

  /** The round's push, while {@link Pusher} gathers it. */
  Push.@Nullable Builder next;

  int nextBytes;

  private record Made(Push push, long nanos) {}

  Feed(Office office, Link link, long startIndex, Allowance earlyRepeats) {
    this.office = office;
    this.link = link;
    this.earlyRepeats = earlyRepeats;
    this.repeat = new Alarm(office.loop(), this::unconfirmed);
    this.toldIndex = startIndex;
  }

  Link link() {
    return link;
  }

  boolean isCaughtUp() {
    return confirmedIndex >= toldIndex;
  }

  void send(Push.Builder changes, long index) {
    Push push = covering(changes, index);
    long now = office.loop().nanos();
    recent.add(new Made(push, now));
    recentBytes += push.getSerializedSize();
    while (!recent.isEmpty()
        && (recentBytes > RECENT_BYTES || now - recent.getFirst().nanos() > RECENT_NANOS)) {
      droppedNanos = forgetOldest().nanos();
    }
    repeats = 0;
    transmit(push);
  }

  void confirmed(long index) {
    confirmedIndex = Math.max(confirmedIndex, index);
    while (!recent.isEmpty() && recent.getFirst().push().getTo().getIndex() <= index) {
      forgetOldest();
    }
  }

  /** Sends the pushes between two indexes again. Returns false, having sent none, if it cannot. */
  boolean refill(long since, long until) {
    List<Push> missed =
        recent.stream()
            .map(Made::push)
            .filter(push -> push.getTo().getIndex() > since && push.getTo().getIndex() <= until)
            .toList();
    int bytes = missed.stream().mapToInt(Push::getSerializedSize).sum();
    if (missed.isEmpty()
        || missed.getFirst().getFrom() > since
        || bytes > REFILL_BYTES
        || !link.grants(1 + bytes / BYTES_PER_FAVOUR)) {
      return false;
    }
    // They are consecutive, so one frame can stand for them all.
    Push.Builder joined = Push.newBuilder();
    missed.forEach(joined::mergeFrom);
    link.flush();
    link.out().setPush(joined.setFrom(missed.getFirst().getFrom()));
    return true;
  }

  /** The peer may have a new leader, or have been restored from a backup. */
  void back() {
    confirmedIndex = -1;
    repeats = 0;
    long missedSince = link.heardBeforeReturnNanos() - link.roundTripNanos() - COMMIT_NANOS;
    if (droppedNanos == null || droppedNanos - missedSince < 0) {
      List.copyOf(recent).stream()
          .filter(made -> made.nanos() - missedSince >= 0)
          .forEach(made -> transmit(made.push()));
    }
    last = null;
    announce();
  }

  /**
   * Until the confirmation is due, a repeat only insures against the loss of every copy. With
   * hundreds of quiet links such repeats would be half of all frames, so they are rationed.
   */
  private void unconfirmed() {
    long now = office.loop().nanos();
    long untilDue = sentNanos + CONFIRM_NANOS + link.roundTripNanos() - now;
    if (isCaughtUp() || untilDue <= 0 || link.losesCopiesTogether() || earlyRepeats.take(1, now)) {
      announce();
    } else {
      repeat.after(untilDue);
    }
  }

  private void announce() {
    if (confirmedIndex < toldIndex && link.reachable()) {
      // If the last push was lost, its copy saves the peer a listing and a pull.
      transmit(repeats++ == 0 && last != null ? last : covering(Push.newBuilder(), toldIndex));
    }
  }

  private Push covering(Push.Builder push, long index) {
    push.setFrom(toldIndex).setTo(Position.newBuilder().setEpoch(office.epoch()).setIndex(index));
    toldIndex = index;
    return push.build();
  }

  private void transmit(Push push) {
    last = null;
    if (link.reachable()) {
      last = push.getSerializedSize() <= REPEATED_BYTES ? push : null;
      link.out().setPush(push);
      link.flush();
      sentNanos = office.loop().nanos();
      repeat.after(Nanos.backoff(link.timeoutNanos(), 2 * repeats, LONGEST_REPEAT_NANOS));
    }
    link.expectReply();
  }

  private Made forgetOldest() {
    Made oldest = recent.remove();
    recentBytes -= oldest.push().getSerializedSize();
    return oldest;
  }
}
