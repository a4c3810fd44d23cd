package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Link;
import org.lattice.domain.schedule.Alarm;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.ListRequest;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Position;
import org.lattice.protocol.proto.FederationProto.Push;

/**
 * Follows one host's log, so that no change goes unnoticed, whatever was lost and for how long.
 *
 * <p>Two positions move forward. Up to {@code heard}, every change is held or known to the fetcher;
 * a hole before a push is closed by asking what changed. Up to {@code stored}, every change is
 * committed here; only that position is logged and confirmed, so a new leader starts from it. No
 * position in a new epoch is stored until a {@link Survey} has found out what the host lost.
 */
public final class Tracker {
  private static final long CHECKPOINT_NANOS = SECOND;
  private static final int MOST_EARLY_PUSHES = 4096;
  private static final int LIST_WHILE_LACKS_BELOW = 8192;

  private static final int MANY_LACKS = 512;
  private static final int FEW_HEADS = 128;
  private static final long SETTLED_NANOS = 10 * SECOND;

  private final Office office;
  private final Link link;
  private final Fetcher fetcher;
  private final Question question;
  private final Survey survey;
  private final Alarm gap;
  private final Alarm tick;

  /** Stretches of the log that arrived beyond a hole: from, to. */
  private final TreeMap<Long, Long> early = new TreeMap<>();

  /** What must be held before {@code checkpoint} may be stored. */
  private final ArrayDeque<Due> due = new ArrayDeque<>();

  private Position stored;
  private long epoch;
  private long heard;
  private boolean listing;

  /** Where the host was last asked for lost pushes. If they did not help, it must list. */
  private long missedAfter = -1;

  /** An earlier leader's position is probably behind, so there is no need to wait for a hole. */
  private boolean inherited;

  private @Nullable Position checkpoint;
  private long checkpointNanos;

  private record Due(Lack lack, long version) {
    boolean met() {
      return lack.closed || lack.recorded || lack.held >= Math.min(version, lack.target);
    }
  }

  public Tracker(Office office, Link link, Fetcher fetcher) {
    this.office = office;
    this.link = link;
    this.fetcher = fetcher;
    this.question = new Question(office.loop(), link);
    this.survey = new Survey(office, link, fetcher);
    this.gap = new Alarm(office.loop(), this::ask);
    this.tick = new Alarm(office.loop(), this::tick);
    byte[] row = office.ledger().store().get(key());
    this.stored =
        row == null ? Position.getDefaultInstance() : Stored.parse(Position.parser(), row);
    this.epoch = stored.getEpoch();
    this.heard = stored.getIndex();
    this.inherited = row != null;
    this.checkpointNanos = office.loop().nanos() - CHECKPOINT_NANOS;
  }

  public void pushed(Push push) {
    long to = push.getTo().getIndex();
    if (push.getTo().getEpoch() != epoch) {
      ask(); // Only a fresh answer can say which epoch is the current one.
      return;
    }
    if (office.rounds().overloaded() || fetcher.isFull()) {
      return;
    }
    boolean complete = true;
    for (ByteString segment : push.getSegmentsList()) {
      complete &= fetcher.pushed(segment);
    }
    for (Head head : push.getHeadsList()) {
      complete &= fetcher.announced(head, true);
    }
    if (to <= stored.getIndex() && push.getFrom() == to && stored.getEpoch() == epoch) {
      link.out().setConfirmed(stored);
    }
    if (early.size() >= MOST_EARLY_PUSHES) {
      early.clear();
    }
    early.merge(complete ? push.getFrom() : to, to, Math::max);
    advance();
  }

  public void listed(Listing page) {
    if (!question.answeredBy(page)) {
      return;
    }
    Position through = page.getThrough();
    if (through.getEpoch() != epoch) {
      epoch = through.getEpoch();
      heard = 0;
      early.clear();
      survey.start();
    }
    // What a steady link has missed was typed just now, and may be open on another node.
    boolean live =
        !listing
            && page.getHeadsCount() <= FEW_HEADS
            && !link.cameBackAfter(office.loop().nanos() - SETTLED_NANOS);
    page.getHeadsList().forEach(head -> fetcher.announced(head, live));
    heard = Math.max(heard, through.getIndex());
    listing = page.getMore();
    advance();
    if (listing) {
      ask();
    }
  }

  public void back() {
    question.askAgain();
    survey.back();
    if (inherited) {
      inherited = false;
      ask();
    }
  }

  /**
   * The host was restored from a backup. From here on nothing of its old epoch is taken, so what we
   * report to it is all that we will ever hold of that epoch.
   */
  public void fence(Runnable done) {
    close();
    office
        .rounds()
        .add(
            Stored.write(Stored.delete(key())),
            () -> {
              stored = Position.getDefaultInstance();
              done.run();
            });
  }

  /** Forgets all that is not stored. */
  public void close() {
    fetcher.reset();
    question.withdraw();
    survey.close();
    gap.clear();
    epoch = 0;
    heard = 0;
    listing = false;
    early.clear();
    due.clear();
    checkpoint = null;
  }

  /**
   * Whether a backfill is under way, so that a conversation may be far behind without our knowing.
   * Live traffic does not count, however late: the nodes would ask after every open conversation
   * just when the leader has no time to spare.
   */
  public boolean behind() {
    return listing || hasMany(Lack::isBackfill);
  }

  /** Whether nothing is known or suspected to be missing. */
  public boolean isCaughtUp() {
    return !listing
        && !question.isOpen()
        && early.isEmpty()
        && survey.isDone()
        && fetcher.missing() == 0;
  }

  private void advance() {
    long before = heard;
    while (!early.isEmpty() && early.firstKey() <= heard) {
      heard = Math.max(heard, early.pollFirstEntry().getValue());
    }
    if (early.isEmpty()) {
      if (!listing) {
        gap.clear();
      }
    } else if (heard > before) {
      gap.after(link.reorderNanos());
    } else {
      gap.within(link.reorderNanos());
    }
    tick.within(CHECKPOINT_NANOS / 4);
  }

  private void ask() {
    if (question.isOpen()) {
      return;
    }
    if (fetcher.isFull()
        || (fetcher.missing() >= LIST_WHILE_LACKS_BELOW && hasMany(lack -> !lack.recorded))) {
      gap.within(100 * MILLI);
    } else {
      ListRequest.Builder request = ListRequest.newBuilder().setSince(position());
      if (!listing && !early.isEmpty() && missedAfter != heard) {
        missedAfter = heard;
        request.setUntil(early.firstKey());
      }
      question.ask(request);
    }
  }

  private boolean hasMany(Predicate<Lack> kind) {
    return fetcher.lacks().stream().filter(kind).limit(MANY_LACKS).count() == MANY_LACKS;
  }

  private void tick() {
    long now = office.loop().nanos();
    if (now - checkpointNanos < CHECKPOINT_NANOS) {
      tick.after(checkpointNanos + CHECKPOINT_NANOS - now);
      return;
    }
    if (checkpoint == null) {
      if (position().equals(stored) || epoch == 0) {
        return;
      }
      checkpoint = position();
      fetcher.lacks().forEach(lack -> due.add(new Due(lack, lack.target)));
    }
    while (!due.isEmpty() && due.getFirst().met()) {
      due.removeFirst();
    }
    if (due.isEmpty() && survey.isDone()) {
      Position reached = checkpoint;
      checkpoint = null;
      checkpointNanos = now;
      office
          .rounds()
          .addUnhurried(
              Stored.write(Stored.put(key(), reached.toByteString())),
              () -> {
                stored = reached;
                link.out().setConfirmed(reached);
              });
    }
    tick.after(CHECKPOINT_NANOS / 4);
  }

  private Position position() {
    return Position.newBuilder().setEpoch(epoch).setIndex(heard).build();
  }

  private byte[] key() {
    return Keys.CURSOR.of(link.peer());
  }
}
