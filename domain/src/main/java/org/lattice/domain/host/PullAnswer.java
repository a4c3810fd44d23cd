package org.lattice.domain.host;

import java.util.List;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Histories;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Bulk;
import org.lattice.domain.link.Link;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.History;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Pull;
import org.lattice.protocol.proto.FederationProto.Range;

/** Answers one pull with stored blocks, undecoded, a frame at a time. */
public final class PullAnswer implements Bulk.Job {
  private static final int MOST_RANGES = 2048;
  private static final int MOST_JOBS = 64;
  private static final int ANSWER_BYTES = 1 << 20;
  private static final int RANGES_PER_STEP = 64;

  private final Office office;
  private final Link link;
  private final List<Range> ranges;
  private final History.Builder last;
  private int range;
  private long after = -1;
  private int sentBytes;

  private PullAnswer(Office office, Link link, Pull pull) {
    this.office = office;
    this.link = link;
    this.ranges = pull.getRangesList();
    this.last = History.newBuilder().setPull(pull.getId()).setLast(true);
  }

  public static void start(Office office, Link link, Pull pull) {
    if (pull.getRangesCount() > MOST_RANGES
        || !pull.getRangesList().stream()
            .allMatch(
                range -> Names.isConversation(range.getConversation()) && range.getAfter() >= 0)) {
      link.blame("sent a malformed pull");
    } else if (link.bulkJobs() < MOST_JOBS) {
      link.addBulk(new PullAnswer(office, link, pull), pull.getUrgent());
    }
  }

  /** Members read a hosted conversation; a host may read its own back from a follower. */
  static long readable(Book book, String peer) {
    if (book.hosted()) {
      return book.members().readable(peer, book.version());
    }
    return book.host().equals(peer) ? book.version() : 0;
  }

  /** True if this pull asks for the very block that the other would send next. */
  @Override
  public boolean replaces(Bulk.Job queued) {
    if (!(queued instanceof PullAnswer other) || other.range == other.ranges.size()) {
      return false;
    }
    Range next = other.ranges.get(other.range);
    long nextAfter = Math.max(other.after, next.getAfter());
    return ranges.stream()
        .anyMatch(
            asked ->
                asked.getConversation().equals(next.getConversation())
                    && asked.getAfter() <= nextAfter
                    && (asked.getThrough() == 0 || asked.getThrough() > nextAfter));
  }

  @Override
  public boolean step(int frameBytes) {
    History.Builder part = History.newBuilder().setPull(last.getPull());
    int bytes = 0;
    for (int i = 0; i < RANGES_PER_STEP && bytes < frameBytes && range < ranges.size(); i++) {
      bytes += addBlock(part);
    }
    if (bytes > 0) {
      link.sendBulk(Packet.newBuilder().addHistories(part));
      last.setParts(last.getParts() + 1);
      sentBytes += bytes;
    }
    if (range < ranges.size() && sentBytes < ANSWER_BYTES) {
      return true;
    }
    // Sent as live traffic, because without it the asker can only time out.
    // The asker forgets versions beyond these heads. A commit shows that they are no deposed
    // leader's.
    office.rounds().add(Stored.write(List.of()), () -> link.out().addHistories(last));
    return false;
  }

  private int addBlock(History.Builder part) {
    Range asked = ranges.get(range);
    Book book = office.book(asked.getConversation());
    long readable = readable(book, link.peer());
    if (after < 0) {
      after = asked.getAfter();
      addHead(asked, book, readable);
    }
    long through = asked.getThrough() > 0 ? Math.min(asked.getThrough(), readable) : readable;
    int bytes = 0;
    if (after < through) {
      // Blocks end at removals, so this one holds nothing past what the peer may read.
      Histories.Block block = office.ledger().histories().blockAfter(book, after);
      part.addSegments(block.bytes());
      bytes = block.bytes().size();
      after = block.end();
    }
    if (after >= through) {
      range++;
      after = -1;
    }
    return bytes;
  }

  private void addHead(Range asked, Book book, long readable) {
    Head.Builder head = last.addHeadsBuilder().setConversation(book.id()).setVersion(readable);
    if (readable < asked.getAfter() && office.ledger().isRecovering()) {
      last.setRecovering(true);
    } else if (readable == 0) {
      link.blame("asked for history that it may not read");
    }
    if (readable > 0 && asked.getWantsHash()) {
      head.setHash(office.ledger().histories().hashAt(book, readable));
    }
  }
}
