package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.Links;
import org.lattice.domain.schedule.Alarm;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.SignedHead;

/**
 * Keeps hosts honest. A few times a second it takes a followed conversation that has changed,
 * checks it in full, and shows its signed head to other members. A host that gave them different
 * histories has then signed the evidence.
 */
public final class Comparisons implements Ledger.Listener {
  private static final long GAP_NANOS = 500 * MILLI;
  private static final int MOST_WAITING = 4096;
  private static final int MEMBERS_ASKED = 2;
  private static final int MOST_HEAD_BYTES = 2048;
  private static final int FAVOURS_PER_HEAD = 8;

  private final Office office;
  private final Links links;
  private final Forks forks;
  private final Alarm alarm;
  private final LinkedHashSet<String> changed = new LinkedHashSet<>();
  private boolean checking;

  public Comparisons(Office office, Links links) {
    this.office = office;
    this.links = links;
    this.forks = new Forks(office);
    this.alarm = new Alarm(office.loop(), this::next);
  }

  @Override
  public void appended(Book book, Segment segment) {
    if (!book.hosted() && changed.size() < MOST_WAITING && changed.add(book.id()) && !checking) {
      alarm.within(GAP_NANOS);
    }
  }

  public void receive(Link link, SignedHead theirs) {
    if (theirs.getSerializedSize() > MOST_HEAD_BYTES
        || !Names.isConversation(theirs.getConversation())
        || !link.grants(FAVOURS_PER_HEAD)) {
      return;
    }
    ByteString signer = theirs.getProof().getSigner();
    if (office.admissions().find(signer) != null) {
      compare(link, theirs);
    } else {
      // A host could otherwise hide a fork by signing each branch with a key of its own.
      link.out().addSignerRequests(signer);
      office.loop().schedule(2 * link.timeoutNanos(), () -> compare(link, theirs));
    }
  }

  private void compare(Link link, SignedHead theirs) {
    Book book = office.book(theirs.getConversation());
    long version = theirs.getVersion();
    if (!book.hosted()
        && !book.forked()
        && version > 0
        && version <= book.version()
        && !office.ledger().histories().hashAt(book, version).equals(theirs.getHash())) {
      forks.examine(
          book,
          new Forks.Conflict(theirs, version, theirs.getHash()),
          forked -> link.out().addComparisons(headAfter(forked, version - 1)));
    }
  }

  private void next() {
    String conversation = changed.removeFirst();
    checking = true;
    office.chores().add(() -> check(office.book(conversation)));
  }

  private boolean check(Book book) {
    try {
      if (office.ledger().documents().advance(book)) {
        return true;
      }
      show(book);
    } catch (Documents.FailedCheck failure) {
      office.rounds().add(failure.remedy());
    }
    checking = false;
    if (!changed.isEmpty()) {
      alarm.within(GAP_NANOS);
    }
    return false;
  }

  private void show(Book book) {
    List<String> others =
        office.ledger().documents().of(book).domains().stream()
            .filter(
                domain -> !domain.equals(book.host()) && !domain.equals(office.ledger().domain()))
            .filter(office.ledger()::trusts)
            .sorted()
            .toList();
    if (others.isEmpty()) {
      return;
    }
    int start = office.loop().random().nextInt(others.size());
    for (int i = 0; i < Math.min(MEMBERS_ASKED, others.size()); i++) {
      Link link = links.to(others.get((start + i) % others.size()));
      if (link.isConnected()) {
        link.out().addComparisons(headAfter(book, book.version() - 1));
      } else if (!link.isLost()) {
        changed.add(book.id()); // The link is still being opened.
      }
    }
  }

  private SignedHead headAfter(Book book, long version) {
    return Screening.head(office.ledger().histories().after(book, version));
  }
}
