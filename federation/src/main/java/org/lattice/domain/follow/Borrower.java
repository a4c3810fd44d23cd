package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Links;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.schedule.Nanos;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Loan;
import org.lattice.trust.Keyring;

/**
 * After a restore from backup, gets followed history back from other followers, for each host that
 * cannot be reached. It goes on until this domain has caught up with that host, or has all that
 * every trusted domain holds of it. Nothing waits for it, and ending the recovery does not end it.
 */
public final class Borrower {
  private static final long FIRST_REST_NANOS = 2 * SECOND;
  private static final long LONGEST_REST_NANOS = 600 * SECOND;

  private final LeaderTerm term;
  private final FetchParts fetching;
  private final Keyring keyring;
  private final Links links;
  private final Function<String, PeerChannel> fellows;
  private final Predicate<String> caughtUp;

  /** By host, the domains that have given all that they hold. One may be the host itself. */
  private final Map<String, Set<String>> givers = new HashMap<>();

  /** By lender. One of an earlier release never answers, and is asked once on each connection. */
  private final Map<String, Borrowing> borrowings = new HashMap<>();

  /** By lender and host. */
  private final Map<String, Map<String, Rest>> rests = new HashMap<>();

  private record Rest(int failures, long untilNanos) {}

  /** {@code caughtUp} says whether nothing is missing of a connected host's. */
  public Borrower(
      LeaderTerm term,
      FetchParts fetching,
      Keyring keyring,
      Links links,
      Function<String, PeerChannel> fellows,
      Predicate<String> caughtUp) {
    this.term = term;
    this.fetching = fetching;
    this.keyring = keyring;
    this.links = links;
    this.fellows = fellows;
    this.caughtUp = caughtUp;
  }

  public void start() {
    if (term.ledger().store().get(Keys.BORROWING.of()) != null) {
      term.loop().schedule(SECOND, this::look);
    }
  }

  public void receive(PeerChannel link, Loan loan) {
    Borrowing borrowing = borrowings.get(link.peer());
    if (borrowing != null) {
      boolean keptOut = !loan.getSegment().isEmpty() && isKeptOut(loan.getSegment());
      borrowing.receive(keptOut ? Loan.getDefaultInstance() : loan);
    }
  }

  public void disconnected(PeerChannel link) {
    borrowings.remove(link.peer());
    rests.remove(link.peer());
  }

  private void look() {
    boolean open = !keyring.isComplete();
    Set<String> others = new TreeSet<>(keyring.domains());
    others.remove(term.ledger().domain());
    for (String host : others) {
      open |=
          term.ledger().keys().peers().includes(host)
              && !giversOf(host).contains(host)
              && seeTo(host, others);
    }
    if (open) {
      term.loop().schedule(SECOND, this::look);
    } else {
      term.rounds().add(Stored.write(Stored.delete(Keys.BORROWING.of())));
    }
  }

  /** Returns whether more of the host's history may be to be had. */
  private boolean seeTo(String host, Set<String> others) {
    Set<String> lenders = new TreeSet<>(others);
    lenders.remove(host);
    lenders.removeAll(giversOf(host));
    if (lenders.isEmpty()) {
      return false;
    }
    if (isGone(host)) {
      lenders.forEach(lender -> borrow(host, fellows.apply(lender)));
    } else if (links.to(host).isConnected() && caughtUp.test(host)) {
      gaveAll(host, host);
    }
    return true;
  }

  /**
   * A block keeps out what its host orders later, and takes nothing away that this domain had. Only
   * a segment's end is signed, so one that spans the block is taken whole.
   */
  private boolean isKeptOut(ByteString lent) {
    try {
      Segment segment = Segment.parse(lent);
      long blocked = keyring.blockedByMillis(Names.hostOf(segment.conversation()));
      return segment.versions().getFirst().entry().timeMillis() > blocked;
    } catch (BadHistoryException _) {
      return false; // Its borrowing finds the same, and acts on it.
    }
  }

  private boolean isGone(String host) {
    return links.to(host).isLost();
  }

  private void borrow(String host, PeerChannel link) {
    String lender = link.peer();
    Rest rest = rests.getOrDefault(lender, Map.of()).get(host);
    if (!link.isConnected()
        || borrowings.containsKey(lender)
        || (rest != null && term.loop().nanos() - rest.untilNanos() < 0)) {
      return;
    }
    int failures = rest == null ? 0 : rest.failures();
    Borrowing borrowing =
        new Borrowing(
            term,
            fetching,
            link,
            host,
            () -> isGone(host),
            whole -> ended(host, lender, whole, failures));
    borrowings.put(lender, borrowing);
    borrowing.start();
  }

  private void ended(String host, String lender, boolean whole, int failures) {
    borrowings.remove(lender);
    if (whole) {
      gaveAll(host, lender);
    } else {
      long nanos = Nanos.backoff(FIRST_REST_NANOS, failures, LONGEST_REST_NANOS);
      rests
          .computeIfAbsent(lender, _ -> new HashMap<>())
          .put(host, new Rest(failures + 1, term.loop().nanos() + nanos));
    }
  }

  private void gaveAll(String host, String giver) {
    giversOf(host).add(giver);
    term.rounds().add(Stored.write(Stored.put(Keys.BORROWING.of(host, giver), ByteString.EMPTY)));
  }

  private Set<String> giversOf(String host) {
    return givers.computeIfAbsent(
        host, _ -> new HashSet<>(Stored.names(term.ledger().store(), Keys.BORROWING.of(host))));
  }
}
