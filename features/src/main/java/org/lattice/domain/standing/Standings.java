package org.lattice.domain.standing;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.function.Consumer;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.HandBacks;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.setup.Feature;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto;

/**
 * While this node leads, works through the tables of standings to review. The work is in the store
 * and leaves it only through the log, so a new leader carries on.
 */
public final class Standings implements Feature, Ledger.Listener {
  private static final long RETRY_NANOS = SECOND;
  private static final byte REVIEWS = Keys.REVIEW.of()[0];

  private final Loop loop;
  private final BackgroundWork background;
  private final Rosters rosters;
  private final Passes reviews;
  private final Passes lateReviews;
  private final Passes sweeps;
  private boolean leading;

  /** The work for one table. */
  interface Table {
    /** Starts a pass at the first row. Returns whether there is one. */
    boolean rewind();

    /** Whether the next step needs no wait for the disk. If it does, {@code later} runs after. */
    default boolean isAtHand(Runnable later) {
      return true;
    }

    /** Returns whether the pass has more steps. */
    boolean step();

    /** The last step threw. Returns whether the pass can go on without what it was about. */
    default boolean skip() {
      return false;
    }
  }

  /** {@code leader} takes a command for the log, and may lose it. */
  public Standings(Loop loop, Ledger ledger, Consumer<Command> leader, CurrentCopies current) {
    this.loop = loop;
    this.background = new BackgroundWork(loop);
    this.rosters = new Rosters(ledger);
    this.reviews = new Passes(new Reviews(ledger, rosters, Keys.REVIEW, leader, current));
    this.lateReviews = new Passes(new Reviews(ledger, rosters, Keys.LATE_REVIEW, leader, current));
    this.sweeps = new Passes(new Sweeps(ledger, leader));
  }

  @Override
  public void setLeading(boolean now) {
    boolean began = now && !leading;
    leading = now;
    if (!now) {
      rosters.forget();
    }
    if (began) {
      reviews.wake();
      lateReviews.wake();
      sweeps.wake();
    }
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (!segment.outline().messagesOnly()) {
      reviews.wake();
    }
  }

  @Override
  public void refused(ConversationCopy copy, FederationProto.Refusal refusal) {
    if (HandBacks.mayMend(refusal.getCode())) {
      reviews.wake();
    }
  }

  @Override
  public void applied(Command command) {

    for (Row row : command.getRows().getRowsList()) {
      if (Sweeps.owns(row)) {
        sweeps.wake();
        lateReviews.wake();
      } else if (row.hasValue() && row.getKey().byteAt(0) == REVIEWS) {
        reviews.wake();
      }
    }
  }

  /** Passes over a table until it is empty. */
  private final class Passes {
    private final Table table;
    private final Alarm next = new Alarm(loop, this::start);
    private boolean running;

    Passes(Table table) {
      this.table = table;
    }

    void wake() {
      if (leading) {
        next.within(0);
      }
    }

    private void start() {
      if (leading && !running && table.rewind()) {
        running = true;
        background.add(this::step, this::skip);
      }
    }

    private boolean step() {
      return table.isAtHand(() -> background.add(this::step, this::skip))
          && goOn(leading && table.step());
    }

    private boolean skip() {
      return goOn(table.skip());
    }

    private boolean goOn(boolean more) {
      running = more;
      if (!running) {
        next.within(RETRY_NANOS);
      }
      return running;
    }
  }
}
