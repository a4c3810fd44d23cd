package org.lattice.domain.host;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Hallmarks;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Members;
import org.lattice.domain.ledger.ServedPacks;
import org.lattice.domain.ledger.Signing;
import org.lattice.domain.link.Interest;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.link.PeerChannels;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.Loop;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.Counter;
import org.lattice.platform.meter.Probe;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.BundleRequest;
import org.lattice.protocol.proto.FederationProto.Confirmation;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Position;
import org.lattice.protocol.proto.FederationProto.Want;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Gives this domain's history to its peers: has each round's new heads signed together, tells each
 * member's {@link HistoryFeed} of them, and passes the feeds what their peers ask.
 */
public final class Publisher implements Ledger.Listener, Signing.Batch {
  private static final int HEADS_PER_REPORT = 128;

  /** Feeds that fill in step all grow their tables in one turn of the loop. */
  private static final int ALL_UNSENT = 1 << 18;

  /** Well above the wants that an honest peer has open. */
  private static final int LEAST_UNSENT = 3000;

  private static final int MOST_UNSENT = 16_384;

  /** No link calls its peer more often. */
  private static final long CALL_NANOS = 100 * MILLI;

  final Stretches stretches;
  private final Loop loop;
  private final Ledger ledger;
  private final PeerChannels links;
  private final Signing signing;
  private final Term term;
  private final RecentChanges recent;
  private final Map<String, HistoryFeed> feeds = new HashMap<>();
  private final ServedPacks packs;
  private final Map<String, BundleFeed> bundleFeeds = new HashMap<>();
  private final Map<String, Interest> interests = new HashMap<>();
  private final List<Change> unsigned = new ArrayList<>();
  private final Counter watchedEntries;
  private final Counter unwatchedEntries;
  private final Map<String, Withheld> withheld = new TreeMap<>();
  private boolean recovering;
  private long connections;

  /**
   * What a publisher needs of the leadership that it belongs to.
   *
   * @param epoch of this domain's log; it changes with each restore from backup
   * @param stillLeading runs a task once it is known that no other node has led since the call
   */
  public record Term(long epoch, Executor stillLeading, IntSupplier gatherMillis) {}

  /** What the operator is told of one peer's feed. */
  public record Progress(boolean caughtUp, int unsent, int stopped) {}

  /** How far one peer's feed has come. See {@link HistoryFeed#through}. */
  public record Sent(long through, int unsent, boolean idle) {}

  private record Change(Segment segment, Members members, long index) {}

  /** {@code aside} must not call back once the term is over. */
  public Publisher(
      LeaderTerm leading, Worker aside, PeerChannels links, Signing signing, Term term) {
    this.loop = leading.loop();
    this.ledger = leading.ledger();
    this.packs = new ServedPacks(leading, aside);
    this.links = links;
    this.signing = signing;
    this.term = term;
    this.recovering = ledger.isRecovering();
    this.watchedEntries =
        loop.meters().counter("watched_entries_sent", "To peers that waited for them.");
    this.unwatchedEntries =
        loop.meters().counter("unwatched_entries_sent", "To peers that did not wait for them.");
    this.stretches = new Stretches(loop, ledger);
    this.recent = new RecentChanges(loop, ledger, term.gatherMillis(), links::isThin);
  }

  public void connected(PeerChannel link) {
    Interest interest = interests.computeIfAbsent(link.peer(), _ -> Interest.atHost(loop));
    HistoryFeed feed = new HistoryFeed(loop, ledger, link, this, recent, interest);
    feeds.put(link.peer(), feed);
    connections++;
    feed.resendRecent();
  }

  public void disconnected(PeerChannel link) {
    withheld.remove(link.peer());
    bundleFeeds.remove(link.peer());
    HistoryFeed feed = feeds.remove(link.peer());
    if (feed != null) {
      feed.close();
    }
  }

  public void granted(PeerChannel link) {
    HistoryFeed feed = feeds.get(link.peer());
    if (feed != null) {
      feed.sendLive();
    }
  }

  public void receive(PeerChannel link, Packet packet) {
    HistoryFeed feed = feeds.get(link.peer());
    if (feed == null) {
      return;
    }
    boolean interestWasUnknown = feed.interest().revision() == 0;
    for (int i = 0; i < packet.getWatchedCount(); i++) {
      feed.interest().add(packet.getWatched(i));
    }
    if (packet.hasSubmission()) {
      // Whoever submits waits for the entry, whether or not they are still connected.
      for (var submitted : packet.getSubmission().getDeltasList()) {
        feed.interest().add(Interest.hash(submitted.getConversation()));
      }
    }
    if (packet.getListLimit() > 0) {
      feed.allowListing(packet.getListLimit());
    }
    Confirmation confirmation = packet.getConfirmation();
    if (packet.hasConfirmation() && confirmation.getStored().getEpoch() == term.epoch()) {
      feed.confirmed(confirmation.getStored().getIndex(), confirmation.getStopped());
    }
    if (packet.hasSubscribe() && recovering) {
      withheld(link).subscription(packet);
    } else if (packet.hasSubscribe()) {
      subscribe(link, feed, packet.getSubscribe());
      if (interestWasUnknown) {
        feed.resendRecent(); // A new leader has ordered what quicker peers sent it again.
      }
    }
    if (packet.getHeadRequestsCount() > 0 && !recovering) {
      HeadRequests.answer(ledger, link, packet.getHeadRequestsList());
    }
    packet.getBundleRequestsList().forEach(request -> bundle(link, request));
    if (packet.getWantsCount() > 0) {
      // The peer forgets versions beyond the heads in the answers, so no deposed leader may give
      // one.
      term.stillLeading()
          .execute(link.whileConnected(() -> answer(link, feed, packet.getWantsList())));
    }
  }

  /** Tells a recovering host which of its conversations this domain holds, in order of id. */
  public void report(PeerChannel link, String after) {
    List<String> ids = ledger.cache().ids(link.peer() + "/", after, HEADS_PER_REPORT);
    Listing.Builder report = Listing.newBuilder().setMore(ids.size() == HEADS_PER_REPORT);
    for (String id : ids) {
      ConversationCopy copy = ledger.conversation(id);
      report.addHeadsBuilder().setConversation(id).setVersion(copy.version()).setHash(copy.hash());
    }
    link.flush();
    link.out().setReport(report);
  }

  /** Whether the peer watches a hosted conversation. */
  public boolean isWatched(String peer, String conversation) {
    HistoryFeed feed = feeds.get(peer);
    return feed != null && feed.interest().contains(conversation);
  }

  /** Whether the peer has been told that versions are coming, and so will not ask for them. */
  public boolean owesHistory(String peer) {
    HistoryFeed feed = feeds.get(peer);
    return feed != null && feed.owesHistory();
  }

  public Sent sentTo(String peer) {
    HistoryFeed feed = feeds.get(peer);
    return feed == null
        ? new Sent(-1, 0, false)
        : new Sent(feed.through(), feed.unsent(), feed.isIdle());
  }

  public Progress progress(String peer) {
    HistoryFeed feed = feeds.get(peer);
    return feed == null
        ? new Progress(false, 0, 0)
        : new Progress(feed.isCaughtUp(), feed.unsent(), feed.stopped());
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (!copy.hosted() || recovering) {
      return;
    }
    // The host itself need not be a member: a creator may leave in the very first delta.
    Members members = copy.members();
    if (members.count() > 1 || (members.count() == 1 && !members.domains().contains(copy.host()))) {
      if (unsigned.isEmpty()) {
        signing.now(this);
      }
      unsigned.add(new Change(segment, members, ledger.appliedIndex()));
    }
  }

  @Override
  public void applied(Command command) {
    if (recovering && !ledger.isRecovering()) {
      recovering = false;
      withheld.forEach((peer, asked) -> receive(links.to(peer), asked.packet()));
      withheld.clear();
    }
  }

  @Override
  public MerkleTree tree() {
    return ledger
        .hallmarks()
        .tree(Lists.transform(unsigned, change -> Leaves.head(change.segment())));
  }

  @Override
  public void signed(MerkleTree tree, Proof stem) {
    List<Proof> proofs = Hallmarks.ofHeads(tree.proofs(stem), unsigned.size());
    List<HistoryFeed> due = new ArrayList<>();
    long moment = connections + loop.nanos() / CALL_NANOS;
    for (int i = 0; i < unsigned.size(); i++) {
      Change change = unsigned.get(i);
      Segment segment = change.segment().signed(proofs.get(i));
      Tracing.mark(loop.meters().trace(), Probe.SIGNED, segment.versions());
      RecentChanges.Kind kind = recent.add(segment);
      for (Recipient recipient :
          recent.recipients(segment.conversation(), change.members(), ledger.domain())) {
        HistoryFeed feed = recipient.readable >= segment.end() ? feedOf(recipient, moment) : null;
        if (feed != null
            && feed.canFollow(change.members(), segment.end())
            && feed.changed(recipient, segment, kind, change.index())) {
          due.add(feed);
        }
      }
    }
    unsigned.clear();
    due.forEach(HistoryFeed::sendLive);
  }

  /** The feeds have been told of every change up to this index of the log. */
  long publishedIndex() {
    return unsigned.isEmpty() ? ledger.appliedIndex() : unsigned.getFirst().index() - 1;
  }

  /** Past this many, a feed leaves further changes in the store's index, and lists them later. */
  int mostUnsent() {
    return Math.clamp(ALL_UNSENT / Math.max(1, feeds.size()), LEAST_UNSENT, MOST_UNSENT);
  }

  int gatherMillis() {
    return term.gatherMillis().getAsInt();
  }

  void sent(long entries, boolean watched) {
    (watched ? watchedEntries : unwatchedEntries).add(entries);
  }

  /**
   * Without one, the member is called. {@code moment} grows with time and with each connection, and
   * until it does, a member that was absent is not looked for again.
   */
  private @Nullable HistoryFeed feedOf(Recipient recipient, long moment) {
    if (recipient.feed == null && recipient.absentAt == moment) {
      return null;
    }
    recipient.absentAt = moment;
    if (recipient.feed == null || recipient.feed.isClosed()) {
      recipient.use(feeds.get(recipient.member));
    }
    if (recipient.feed == null && ledger.trusts(recipient.member)) {
      links.to(recipient.member).wantConnection();
    }
    return recipient.feed;
  }

  private void subscribe(PeerChannel link, HistoryFeed feed, Position since) {
    if (since.getEpoch() == term.epoch()
        && since.getIndex() >= 0
        && since.getIndex() <= ledger.appliedIndex()) {
      feed.subscribe(since.getIndex(), term.epoch());
    } else {
      // Everything is listed, unless the peer is ahead only because this leader has been deposed.
      term.stillLeading().execute(link.whileConnected(() -> feed.subscribe(0, term.epoch())));
    }
  }

  private void answer(PeerChannel link, HistoryFeed feed, List<Want> wants) {
    for (Want want : wants) {
      if (!Names.isConversation(want.getConversation()) || want.getAfter() < 0) {
        link.blame("sent a malformed want");
      } else if (recovering && Names.isHostedBy(want.getConversation(), ledger.domain())) {
        withheld(link).want(want);
      } else {
        feed.want(want);
      }
    }
    feed.sendLive();
  }

  /** A recovery may yet replace history, so the peer's wants must wait for its end. */
  private void bundle(PeerChannel link, BundleRequest request) {
    if (recovering) {
      link.out().addBundlesSent(request.getId());
    } else {
      bundleFeeds
          .computeIfAbsent(link.peer(), _ -> new BundleFeed(loop, link, packs))
          .request(request);
    }
  }

  private Withheld withheld(PeerChannel link) {
    return withheld.computeIfAbsent(link.peer(), _ -> new Withheld());
  }
}
