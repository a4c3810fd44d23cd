package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.lattice.document.Levels;
import org.lattice.domain.ledger.DomainLevels;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Link;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Alarm;
import org.lattice.protocol.proto.FederationProto.Confirmation;
import org.lattice.protocol.proto.FederationProto.Position;

/**
 * How far this domain has followed one host's log. Up to <i>heard</i>, every change is held, on its
 * way into our log, or being fetched; a new connection starts there. Up to <i>stored</i>, every
 * change is committed here, or noted as lacking; only that is confirmed, and a new leader starts
 * there.
 */
final class HostPosition {
  private static final long STORE_NANOS = SECOND;

  private final LeaderTerm term;
  private final Link link;
  private final LatestChange latest;
  private final LongSupplier storableIndex;
  private final IntSupplier stopped;
  private final Alarm store;
  private Position stored;
  private long epoch;
  private long heard;

  /** This domain's rule level at {@link #heard}. A host leaves out what that cannot follow. */
  private int level;

  private boolean heardOnConnection;
  private boolean storing;
  private Confirmation confirmed = Confirmation.getDefaultInstance();

  /** {@code storableIndex} gives the index that fetches hold the stored position at. */
  HostPosition(
      LeaderTerm term,
      Link link,
      LatestChange latest,
      LongSupplier storableIndex,
      IntSupplier stopped) {
    this.term = term;
    this.link = link;
    this.latest = latest;
    this.storableIndex = storableIndex;
    this.stopped = stopped;
    this.store = new Alarm(term.loop(), this::store);
    byte[] row = term.ledger().store().get(key());
    this.stored =
        row == null ? Position.getDefaultInstance() : Stored.parse(Position.parser(), row);
    this.epoch = stored.getEpoch();
    this.heard = stored.getIndex();
    this.level = Levels.ofField(stored.getLevel());
  }

  /** A connection has begun. Returns where the host is to start. */
  Position subscribe() {
    int own = DomainLevels.own(term.ledger().format());
    if (own != level) {
      level = own;
      heard = 0;
      if (term.ledger().cache().restores().any()) {
        epoch = 0; // At its old level, it could not hear which erasures the restore had undone.
      }
    }
    heardOnConnection = false;
    confirmed = Confirmation.getDefaultInstance();
    return heardPosition();
  }

  Position heardPosition() {
    return at(heard);
  }

  private Position at(long index) {
    return Position.newBuilder()
        .setEpoch(epoch)
        .setIndex(index)
        .setLevel(Levels.toField(level))
        .build();
  }

  /** Returns whether the epoch is a new one, in which the host may have lost history. */
  boolean enter(long hostEpoch) {
    if (hostEpoch == epoch) {
      return false;
    }
    epoch = hostEpoch;
    heard = 0;
    return true;
  }

  /**
   * Whether the host's log is shorter than it once was in this epoch, as after its disks were
   * rolled back. Otherwise it starts each connection no earlier than it was asked to.
   */
  boolean isRewoundTo(long index) {
    return !heardOnConnection && index < heard;
  }

  /** The next connection is to list everything. */
  void forget() {
    heard = 0;
  }

  void heard(long index) {
    heard = index;
    heardOnConnection = true;
    confirmSoon();
  }

  boolean hasHeard() {
    return heardOnConnection;
  }

  long heardIndex() {
    return heard;
  }

  long storedIndex() {
    return stored.getEpoch() == epoch ? stored.getIndex() : 0;
  }

  void confirmSoon() {
    store.roughlyWithin(STORE_NANOS);
  }

  void close() {
    store.clear();
  }

  private void store() {
    confirm();
    if (storing || stored.equals(at(heard))) {
      return;
    }
    storing = true;
    Position start = at(0);
    long reached = Math.min(heard, storableIndex.getAsLong());
    // A segment on its way may not apply. It has then become a fetch.
    term.rounds()
        .afterApplied(
            () -> write(start.equals(at(0)) ? Math.min(reached, storableIndex.getAsLong()) : -1));
  }

  private void write(long index) {
    Position next = at(index);
    if (index < 0 || next.equals(stored)) {
      stored();
      return;
    }
    List<Row> rows = new ArrayList<>(List.of(Stored.put(key(), next.toByteString())));
    latest.row().ifPresent(rows::add);
    term.rounds()
        .addUnhurried(
            Stored.write(rows),
            () -> {
              stored = next;
              stored();
            });
  }

  private void stored() {
    storing = false;
    confirm();
    if (link.isConnected() && !stored.equals(at(heard))) {
      confirmSoon();
    }
  }

  private void confirm() {
    Confirmation now =
        Confirmation.newBuilder().setStored(stored).setStopped(stopped.getAsInt()).build();
    if (heardOnConnection && !now.equals(confirmed)) {
      confirmed = now;
      link.later().setConfirmation(now);
    }
  }

  private byte[] key() {
    return Keys.CURSOR.of(link.peer());
  }
}
