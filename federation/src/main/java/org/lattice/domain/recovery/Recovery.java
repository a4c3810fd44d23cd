package org.lattice.domain.recovery;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.lattice.domain.follow.FetchParts;
import org.lattice.domain.follow.ReceivedSegment;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.FoundRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.link.PeerChannels;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.platform.Alarm;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.ErasureProto.BlankingNotice;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.trust.Keyring;

/**
 * After a restore from backup, gets this domain's newer history back from its followers. They hold
 * it under our own signatures, so they can withhold it but not change it. No conversation takes
 * edits until every trusted domain has reported, so no version is given out twice.
 *
 * <p>Each hosted shard recovers its own conversations. A home that hosts none only notes whom they
 * have all heard, and the recovery ends everywhere when it ends at the root.
 */
public final class Recovery implements Ledger.Listener {
  /** Stands among the unreported domains for those that are not known yet. */
  public static final String UNREAD_DIRECTORY = "(the directory is not fetched yet)";

  private static final long LOOK_NANOS = 100 * MILLI;

  private final LeaderTerm term;
  private final FetchParts fetching;
  private final PeerChannels links;
  private final Keyring keyring;
  private final Predicate<String> reportedElsewhere;
  private final Cuts cuts;
  private final Patcher patcher;
  private final Alarm look;
  private final Map<String, Witness> witnesses = new LinkedHashMap<>();
  private final Set<String> logged = new HashSet<>();
  private final Map<String, BlankingNotice> erased = new HashMap<>();
  private boolean active;

  /** {@code reportedElsewhere} says whether the hosted shards have all that a peer holds. */
  public Recovery(
      LeaderTerm term,
      FetchParts fetching,
      PeerChannels links,
      Predicate<String> reportedElsewhere) {
    this.reportedElsewhere = reportedElsewhere;
    this.term = term;
    this.fetching = fetching;
    this.links = links;
    this.keyring = fetching.signerGate().trust();
    this.cuts = new Cuts(term, fetching.time());
    this.patcher = new Patcher(term, fetching.signerGate(), links);
    patcher.start();
    this.look = new Alarm(term.loop(), this::look);
    this.active = term.ledger().isRecovering();
    if (active) {
      Restores.afterWithdrawing(term, () -> look.after(0));
    }
  }

  public boolean isActive() {
    return active;
  }

  /** Any domain may have joined any conversation since the backup, so each waits for them all. */
  public boolean takesEdits() {
    return !active && cuts.isIdle();
  }

  public List<String> unreported() {
    if (!active) {
      return List.of();
    }
    boolean complete = keyring.isComplete();
    List<String> unreported = new ArrayList<>(term.ledger().unreported());
    if (!complete) {
      unreported.addFirst(UNREAD_DIRECTORY);
    }
    return unreported;
  }

  /** Takes a segment of one of our own conversations. Returns false if none is expected. */
  public boolean segment(PeerChannel link, ReceivedSegment segment) {
    Witness witness = witnesses.get(link.peer());
    if (witness != null) {
      witness.fetcher.segment(segment, false);
    }
    return witness != null || patcher.segment(link, segment.segment());
  }

  /** The rest of a packet, after its segments. */
  public void receive(PeerChannel link, Packet packet) {
    Witness witness = witnesses.get(link.peer());
    if (witness == null) {
      return;
    }
    if (packet.hasReport()) {
      witness.page(packet.getReport());
    }
    if (packet.getAnswersCount() > 0) {
      link.afterEarlierPackets(() -> packet.getAnswersList().forEach(witness.fetcher::answered));
    }
  }

  public void signersArrived(PeerChannel link) {
    Witness witness = witnesses.get(link.peer());
    if (witness != null) {
      witness.fetcher.signersArrived();
    }
  }

  public void connected(PeerChannel link) {
    Witness witness = witnesses.get(link.peer());
    if (witness != null) {
      witness.fetcher.connected();
      witness.askForMore();
    }
  }

  public void disconnected(PeerChannel link) {
    Witness witness = witnesses.get(link.peer());
    if (witness != null) {
      witness.disconnected();
    }
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (active && copy.hosted()) {
      witnesses.values().forEach(witness -> witness.fetcher.appended(copy));
    }
  }

  @Override
  public void misfit(ConversationCopy copy) {
    if (copy.hosted()) {
      witnesses.values().forEach(witness -> witness.misfit(copy));
    }
  }

  /** The recovery ends when its row goes, whether we or an operator deleted it. */
  @Override
  public void applied(Command command) {
    if (active && !term.ledger().isRecovering()) {
      active = false;
      witnesses.values().forEach(witness -> witness.fetcher.close());
      witnesses.clear();
      erased.clear();
    }
  }

  private void look() {
    if (!active) {
      return;
    }
    boolean complete = keyring.isComplete();
    List<String> unreported = term.ledger().unreported();
    for (String peer : unreported) {
      boolean done = term.ledger().keys().hasHosted() ? hear(peer) : awaitElsewhere(peer);
      if (done && logged.add(peer)) {
        term.rounds().add(Stored.write(Stored.put(Keys.RECOVERY.of(peer), ByteString.EMPTY)));
      }
    }
    if (complete && unreported.isEmpty()) {
      term.rounds().add(Stored.write(Stored.delete(Keys.RECOVERY.of())));
    } else {
      look.after(LOOK_NANOS);
    }
  }

  /** Takes the next step with a peer. Returns whether that was the last. */
  private boolean hear(String peer) {
    Witness witness =
        witnesses.computeIfAbsent(
            peer, _ -> new Witness(term, fetching, links.to(peer), cuts, this::noteErased));
    witness.settle(id -> witnesses.values().stream().anyMatch(other -> other.isSupplying(id)));
    witness.askForMore();
    return witness.isDone();
  }

  /** Two witnesses may each show some before either's row is applied. */
  private void noteErased(String conversation, Map<Long, Long> messages) {
    BlankingNotice.Builder found = BlankingNotice.newBuilder();
    found.getBlankingBuilder().putAllMessages(messages);
    BlankingNotice all =
        FoundRows.union(
            FoundRows.of(term.ledger().store(), conversation),
            erased.merge(conversation, found.build(), FoundRows::union));
    term.rounds().add(Stored.write(FoundRows.row(conversation, all)));
  }

  private boolean awaitElsewhere(String peer) {
    if (term.ledger().keys().peers().includes(peer)) {
      links.to(peer).wantConnection();
    }
    return reportedElsewhere.test(peer);
  }
}
