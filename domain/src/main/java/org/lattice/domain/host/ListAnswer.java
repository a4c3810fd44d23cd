package org.lattice.domain.host;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.link.Bulk;
import org.lattice.domain.link.Link;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Position;

/** Answers "what changed since?" with one page of conversations, oldest change first. */
public final class ListAnswer implements Bulk.Job {
  private static final int ROWS_PER_STEP = 128;
  private static final int ROWS_PER_PAGE = 16_384;
  private static final int HEADS_PER_PAGE = 1024;
  private static final int MOST_JOBS = 80;

  private final Office office;
  private final Link link;
  private final Listing.Builder page;
  private long index;
  private int rows;

  private ListAnswer(Office office, Link link, long id, long index) {
    this.office = office;
    this.link = link;
    this.page = Listing.newBuilder().setId(id);
    this.index = index;
  }

  public static void start(Office office, Link link, long id, Position since) {
    boolean known =
        since.getEpoch() == office.epoch()
            && since.getIndex() >= 0
            && since.getIndex() <= office.ledger().appliedIndex();
    if (link.bulkJobs() < MOST_JOBS) {
      link.addBulk(new ListAnswer(office, link, id, known ? since.getIndex() : 0), true);
    }
  }

  /** Tells a recovering host which of its conversations we hold, in order of their ids. */
  public static void report(Office office, Link link, long id, String after) {
    List<String> ids = office.ledger().library().ids(link.peer() + "/", after, ROWS_PER_STEP);
    Listing.Builder page = Listing.newBuilder().setId(id).setMore(ids.size() == ROWS_PER_STEP);
    for (String conversation : ids) {
      page.addHeadsBuilder()
          .setConversation(conversation)
          .setVersion(office.book(conversation).version());
    }
    link.flush();
    link.out().setListing(page);
  }

  @Override
  public boolean repeats(Bulk.Job queued) {
    return queued instanceof ListAnswer other && other.page.getId() == page.getId();
  }

  @Override
  public boolean step(int frameBytes) {
    for (String conversation : nextChanged()) {
      long readable = PullAnswer.readable(office.book(conversation), link.peer());
      if (readable > 0) {
        page.addHeadsBuilder().setConversation(conversation).setVersion(readable);
      }
      rows++;
    }
    boolean more = index < office.ledger().appliedIndex();
    if (more && rows < ROWS_PER_PAGE && page.getHeadsCount() < HEADS_PER_PAGE) {
      return true;
    }
    page.setMore(more).setThrough(Position.newBuilder().setEpoch(office.epoch()).setIndex(index));
    if (page.getHeadsCount() <= ROWS_PER_STEP) {
      link.flush();
      link.out().setListing(page);
    } else {
      link.sendBulk(Packet.newBuilder().setListing(page));
    }
    return false;
  }

  /** The conversations whose last change lies in the next stretch of the log. Moves past it. */
  private Set<String> nextChanged() {
    Set<String> changed = new LinkedHashSet<>();
    long from = index;
    index = office.ledger().appliedIndex();
    office
        .ledger()
        .store()
        .scan(
            Keys.CHANGE.of(from + 1),
            Keys.end(Keys.CHANGE.of()),
            (key, _) -> {
              long at = Keys.number(key, 1);
              if (at > index) {
                return false;
              }
              changed.add(Keys.name(key, 1 + Long.BYTES));
              if (changed.size() == ROWS_PER_STEP) {
                index = at; // The stretch ends with the rest of this log entry.
              }
              return true;
            });
    for (Book book : office.ledger().library().dirty()) {
      if (book.changedIndex() > from && book.changedIndex() <= index) {
        changed.add(book.id());
      }
    }
    return changed;
  }
}
