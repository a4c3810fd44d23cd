package org.lattice.domain.host;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Members;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Signing;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.Links;
import org.lattice.domain.schedule.Allowance;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.ListRequest;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Position;
import org.lattice.protocol.proto.FederationProto.Push;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Sends committed entries to their conversations' members: one signature for each round, and one
 * frame for each peer.
 */
public final class Pusher implements Ledger.Listener, Signing.Batch {
  /** Past these sizes a change is only announced, and its members pull it at a safe pace. */
  private static final int ROUND_BYTES = 768 << 10;

  private static final int FRAME_BYTES = 128 << 10;

  /** All that a dozen links can want. */
  private static final int EARLY_REPEATS_PER_SECOND = 50;

  private final Office office;
  private final Links links;
  private final Allowance earlyRepeats;

  private final Map<String, Feed> feeds = new HashMap<>();
  private final List<Segment> segments = new ArrayList<>();
  private final List<Members> audiences = new ArrayList<>();

  /** Up to here a peer without a feed may have missed anything: before this term, or untrusted. */
  private long startIndex;

  private boolean skipped;

  public Pusher(Office office, Links links) {
    this.office = office;
    this.links = links;
    this.earlyRepeats =
        new Allowance(EARLY_REPEATS_PER_SECOND, EARLY_REPEATS_PER_SECOND, office.loop().nanos());
    this.startIndex = office.ledger().appliedIndex();
  }

  @Override
  public void appended(Book book, Segment segment) {
    // The host itself need not be a member: a creator may leave in the very first delta.
    Set<String> members = book.members().domains();
    if (book.hosted() && members.size() > (members.contains(book.host()) ? 1 : 0)) {
      if (segments.isEmpty()) {
        office.signing().now(this);
      }
      segments.add(segment);
      audiences.add(book.members());
    }
  }

  public void confirmed(Link link, Position position) {
    if (position.getEpoch() == office.epoch()) {
      feed(link.peer()).confirmed(position.getIndex());
    }
  }

  /** Answers with the pushes that the peer has missed, if they are still here. */
  public boolean refill(Link link, ListRequest request) {
    Position since = request.getSince();
    Feed feed = feeds.get(link.peer());
    if (feed == null
        || since.getEpoch() != office.epoch()
        || !feed.refill(since.getIndex(), request.getUntil())) {
      return false;
    }
    link.out().setListing(Listing.newBuilder().setId(request.getId()).setThrough(since));
    link.flush();
    return true;
  }

  public void back(Link link) {
    feed(link.peer()).back();
  }

  /** Whether the peer has stored everything that this domain has for it. */
  public boolean isCaughtUp(String peer) {
    Feed feed = feeds.get(peer);
    return feed != null && feed.isCaughtUp();
  }

  public void forget(String peer) {
    feeds.remove(peer);
  }

  @Override
  public List<ByteString> leaves() {
    return Lists.transform(segments, Leaves::head);
  }

  @Override
  public void signed(MerkleTree tree, Proof stem) {
    List<Proof> proofs = tree.proofs(stem);
    List<Feed> due = new ArrayList<>();
    List<Feed> readers = new ArrayList<>();
    long budget = ROUND_BYTES;
    for (int i = 0; i < segments.size(); i++) {
      Segment segment = segments.get(i).signed(proofs.get(i));
      findReaders(audiences.get(i), segment.end(), readers);
      long cost = 0;
      for (Feed feed : readers) {
        cost += feed.link().lost() ? 0 : 1;
      }
      ByteString bytes = cost == 0 ? ByteString.EMPTY : segment.bytes();
      cost *= bytes.size();
      // Keystrokes always go at once, however many domains read them.
      boolean whole = cost <= budget || bytes.size() < 1024L * segment.size();
      budget -= whole ? cost : 0;
      for (Feed feed : readers) {
        Push.Builder push = feed.next;
        if (push == null) {
          push = Push.newBuilder();
          feed.next = push;
          due.add(feed);
        }
        if (whole
            && !feed.link().lost()
            && !feed.link().doubtful()
            && feed.nextBytes + bytes.size() <= FRAME_BYTES) {
          push.addSegments(bytes);
          feed.nextBytes += bytes.size();
        } else {
          push.addHeadsBuilder().setConversation(segment.conversation()).setVersion(segment.end());
        }
      }
    }
    if (skipped) {
      skipped = false;
      startIndex = office.ledger().appliedIndex();
    }
    segments.clear();
    audiences.clear();
    for (Feed feed : due) {
      Push.Builder push = requireNonNull(feed.next);
      feed.next = null;
      feed.nextBytes = 0;
      feed.send(push, office.ledger().appliedIndex());
    }
  }

  private void findReaders(Members members, long version, List<Feed> readers) {
    readers.clear();
    for (String domain : members.domains()) {
      if (members.readable(domain, version) == version
          && !domain.equals(office.ledger().domain())) {
        if (feeds.containsKey(domain) || office.ledger().trusts(domain)) {
          readers.add(feed(domain));
        } else {
          skipped = true;
        }
      }
    }
  }

  private Feed feed(String peer) {
    return feeds.computeIfAbsent(
        peer, _ -> new Feed(office, links.to(peer), startIndex, earlyRepeats));
  }
}
