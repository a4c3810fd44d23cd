package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Interest;
import org.lattice.domain.link.Link;
import org.lattice.domain.proto.LedgerProto.Inquiry;
import org.lattice.platform.LruMap;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.proto.FederationProto.Answer;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Membership;
import org.lattice.protocol.proto.FederationProto.Packet;

/**
 * Follows one host, so that none of its changes goes unnoticed, whatever was lost and for how long.
 * It tells the host where to start and what is watched here, and passes on what the host sends.
 */
public final class HostSubscription {
  private static final int LISTED_AHEAD = 8192;

  /** A fetch that takes longer than this is worth a word to its readers. */
  private static final long OVERDUE_NANOS = SECOND;

  private static final long RELIST_NANOS = 5 * SECOND;

  /** A host need not answer a second subscription. A new connection then brings the listing. */
  private static final long SUBSCRIPTION_NANOS = 60 * SECOND;

  private static final int FAR_BEHIND_VERSIONS = 200;
  private static final int MOST_FETCHES_LOOKED_AT = 2048;

  private final LeaderTerm term;
  private final Link link;
  private final Fetcher fetcher;
  private final Inquiries inquiries;
  private final Survey survey;
  private final LatestChange latest;
  private final HostPosition position;
  private final Interest interest;
  private final Set<String> stopped = new HashSet<>();

  /** The conversations that the host has answered about on this connection, while it lists. */
  private final Set<String> compared =
      Collections.newSetFromMap(new LruMap<>(Fetcher.MOST_FETCHES));

  /** The last want from before an outage ended. Its answer may have been held up all that time. */
  private long lastStaleWant;

  /** What has become of a connection that fell silent. The host names what it held up only late. */
  private enum Stall {
    NONE,
    SILENT,
    SUBSCRIBED_AGAIN
  }

  private Stall stall = Stall.NONE;
  private long subscribedNanos;
  private boolean listing;
  private boolean hostHasListed;

  /** When the host first sent anything for this subscription on this connection, if it has. */
  private @Nullable Long servedNanos;

  private long listed;
  private long listLimit;

  /** Something that the host named was not remembered, so it must be listed again. */
  private boolean missed;

  /** The answer that is being handled is from a host that may yet get more history back. */
  private boolean hostRecovering;

  public HostSubscription(LeaderTerm term, FetchParts fetching, Link link) {
    this.term = term;
    this.link = link;

    this.interest = Interest.atFollower(term.loop());
    this.fetcher = new Fetcher(term, fetching, link, link.peer(), new Fetching());
    this.inquiries = new Inquiries(term, fetcher);
    this.survey = new Survey(term.loop(), term.ledger(), link, fetcher);
    this.latest = new LatestChange(term.ledger(), link, fetcher);
    this.position = new HostPosition(term, link, latest, this::storableIndex, stopped::size);
  }

  public void connected() {
    stall = Stall.NONE;
    hostHasListed = false;
    servedNanos = null;
    listing = false;
    listed = 0;
    listLimit = 0;
    missed = false;
    latest.connected();
    link.out().setSubscribe(position.subscribe()).addAllWatched(interest.hashes());
    allowListing();
    fetcher.connected();
    survey.resume();
  }

  /** Has the host list its changes again, if the connection has outlasted an outage. */
  public void checkLink() {
    if (!hostHasListed && isListingOverdue()) {
      hostHasListed = true;
      listing = true;
    }
    if (!link.isConnected() || !hostHasListed) {
      return;
    }
    if (link.isLost()) {
      stall = Stall.SILENT;
      lastStaleWant = fetcher.lastWant();
      compared.clear();
    } else if (stall == Stall.SILENT) {
      stall = Stall.SUBSCRIBED_AGAIN;
      subscribedNanos = term.loop().nanos();
      link.out().setSubscribe(position.heardPosition());
    } else if (stall == Stall.SUBSCRIBED_AGAIN
        && term.loop().nanos() - subscribedNanos > SUBSCRIPTION_NANOS) {
      term.loop().execute(link.whileConnected(link::restart));
    }
  }

  public void disconnected() {
    stall = Stall.NONE;
    compared.clear();
    fetcher.disconnected();
  }

  public void close() {
    fetcher.close();
    position.close();
  }

  public void segment(ReceivedSegment segment, boolean bulk) {
    served();
    fetcher.segment(segment, bulk);
  }

  /** Nobody can tell which conversation lacks it, so the host must list its changes again. */
  public void unreadable(BadHistoryException problem) {
    link.blame(problem.getMessage());
    missed();
  }

  /** The rest of a packet, after its segments. */
  public void receive(Packet packet) {
    if (packet.getEpoch() != 0) {
      served();
    }
    if (packet.getEpoch() != 0 && position.enter(packet.getEpoch())) {
      doubtAll();
    }
    if (packet.getEpoch() != 0 && stall == Stall.SUBSCRIBED_AGAIN) {
      link.afterEarlierPackets(this::listsAgain);
    }
    for (Head head : packet.getHeadsList()) {
      if (!head.getConversation().startsWith(term.ledger().domain() + "/")) {
        fetcher.named(head, true);
      }
    }
    packet.getMembershipsList().forEach(inquiries::heard);
    if (packet.hasListing()) {
      Listing page = packet.getListing();
      fetcher.listed(page.getHeadsList());
      listed += page.getHeadsCount();
    }
    if (packet.getBundlesSentCount() > 0) {
      List<Long> sent = packet.getBundlesSentList();
      link.afterEarlierPackets(() -> sent.forEach(fetcher::bundleSent));
    }
    if (packet.getAnswersCount() > 0) {
      List<Answer> answers = packet.getAnswersList();
      link.afterEarlierUrgentPackets(
          () -> {
            answers.forEach(this::answered);
            followListing(false);
          });
    }
    long through = packet.getThrough();
    if (packet.hasListing()) {
      boolean more = packet.getListing().getMore();
      link.afterEarlierPackets(() -> pageEnded(more, through));
    } else if (through > 0) {
      link.afterEarlierPacketsUnlessReplaced(() -> positionCame(through));
    }
  }

  private void pageEnded(boolean more, long through) {
    listing = more;
    hostHasListed = true;
    hear(through);
    followListing(true);
  }

  private void positionCame(long through) {
    listing |= !hostHasListed; // The first page is paced, so a position may come before it.
    hostHasListed = true;
    hear(through);
    followListing(false);
  }

  private void hear(long through) {
    if (through > 0 && !missed) {
      if (position.isRewoundTo(through)) {
        doubtAll();
      }
      position.heard(through);
    }
  }

  private void followListing(boolean afterPage) {
    if (afterPage || isAllListed()) {
      latest.compare(this::suspectRollback);
    }
    if (isAllListed()) {
      compared.clear();
    }
    allowListing();
  }

  /** Someone on one of this domain's nodes has opened or read a conversation. */
  public void watch(ConversationCopy copy) {
    boolean known = interest.contains(copy.id());
    int hash = Interest.hash(copy.id());
    interest.add(hash);
    (known && link.isConnected() ? link.later() : link.out()).addWatched(hash);
    if (!known) {
      link.wantConnectionNow();
    }
    if (!known || fetcher.isFetching(copy.id())) {
      var _ = fetcher.check(copy, true);
    }
  }

  /** As {@link #watch}, and has it fetched before others. */
  public void want(ConversationCopy copy) {
    watch(copy);
    var _ = fetcher.check(copy, true);
  }

  /** As {@link #want}, and says how far the host has it. Repeat it with its ticket until then. */
  public void inquire(ConversationCopy copy, Inquiry inquiry, Consumer<Inquiry> answer) {
    watch(copy);
    inquiries.add(copy, inquiry, answer);
    if ((target(copy.id()) > 0 || copy.stop() != null)
        && !term.ledger().access().lists(copy, inquiry.getAddress())) {
      link.wantConnection();
      link.out()
          .addMembershipQuestions(
              Membership.newBuilder()
                  .setId(inquiry.getTicket())
                  .setConversation(copy.id())
                  .setAddress(inquiry.getAddress())
                  .setAsksInvitedBy(
                      copy.stop() != null
                          && term.ledger().access().isBarred(copy, inquiry.getAddress())));
    }
  }

  /** One node repeats what it has open. */
  public void watchAll(List<Integer> hashes) {
    hashes.forEach(interest::add);
    if (link.isConnected()) {
      link.later().addAllWatched(hashes);
    }
  }

  public void appended(ConversationCopy copy) {
    fetcher.appended(copy);
    latest.appended(copy);
    if (copy.isBorrowed()) {
      resumeNoted(copy);
    }
    allowListing();
  }

  /** A segment that we logged did not apply. */
  public void misfit(ConversationCopy copy) {
    Fetch fetch = fetcher.dropped(copy, null, false);
    if (fetch != null) {
      fetch.sinceIndex = Math.min(fetch.sinceIndex, position.storedIndex());
    }
  }

  /**
   * A stopped conversation may lack history for any length of time, and must not hold up the
   * position. So the log notes it until it has been fetched, which may be well after its stop ends.
   */
  public void stopChanged(ConversationCopy copy) {
    var stop = copy.stop();
    if (stop != null && latest.isInDoubt(copy.id())) {
      suspectRollback();
    }
    if (stop == null ? stopped.remove(copy.id()) : stopped.add(copy.id())) {
      position.confirmSoon();
      if (stop != null) {
        term.rounds().add(Stored.write(Stored.put(key(copy.id()), ByteString.EMPTY)));
      }
    }
    if (stop == null) {
      resumeNoted(copy);
    } else {
      Fetch fetch = fetcher.dropped(copy, stop.getReason(), stop.hasCut());
      if (fetch != null) {
        fetch.noted = true;
      }
    }
  }

  /** The log notes that the conversation may lack history. */
  public void resumeNoted(ConversationCopy copy) {
    Fetch fetch = fetcher.check(copy, false);
    if (fetch != null) {
      fetch.noted = true;
    }
  }

  public void signersArrived() {
    fetcher.signersArrived();
  }

  /** Whether the host is still listing, so that a conversation may be far behind unbeknown. */
  public boolean isListing() {
    return listing || stall == Stall.SUBSCRIBED_AGAIN;
  }

  /** Whether the host has answered on this connection, so that it hears this domain. */
  public boolean isConfirmed() {
    return link.isConnected() && !link.isLost() && hostHasListed && stall != Stall.SILENT;
  }

  /** Whether the host would have named the conversation by now, if it had more of it. */
  public boolean isConfirmed(String conversation) {
    return isAllListed() || (!link.isLost() && compared.contains(conversation));
  }

  /** Whether nothing is known or suspected to be missing. */
  public boolean isCaughtUp() {
    return position.hasHeard()
        && !missed
        && !isListing()
        && survey.isDone()
        && fetcher.fetches().isEmpty();
  }

  /** How many conversations are known to lack history. */
  public int missing() {
    return fetcher.fetches().size();
  }

  /** Whether {@link #target} may name a version for some conversation. */
  public boolean isLacking() {
    return isListing()
        || missed
        || fetcher.fetches().size() - stopped.size() > MOST_FETCHES_LOOKED_AT
        || fetcher.fetches().stream().anyMatch(this::isBehind)
        || fetcher.landing().values().stream().anyMatch(this::isBehind);
  }

  /** The version that the host is known to have, if the copy counts as behind, and otherwise 0. */
  public long target(String conversation) {
    return Math.max(
        target(fetcher.find(conversation)), target(fetcher.landing().get(conversation)));
  }

  private long target(@Nullable Fetch fetch) {
    return fetch != null && isBehind(fetch) ? fetch.target : 0;
  }

  /** A few versions that are on their way do not count, nor does a copy that says it is stopped. */
  private boolean isBehind(Fetch fetch) {
    boolean overdue = fetch.listed || term.loop().nanos() - fetch.startedNanos > OVERDUE_NANOS;
    return (overdue || fetch.urgent)
        && !stopped.contains(fetch.conversation)
        && fetch.target - term.ledger().conversation(fetch.conversation).version()
            >= (overdue ? 1 : FAR_BEHIND_VERSIONS);
  }

  private void served() {
    if (servedNanos == null) {
      servedNanos = term.loop().nanos();
    }
  }

  /** It can be stuck behind history on a thin link, or wait for one of the host's shards. */
  private boolean isListingOverdue() {
    return link.isConnected()
        && servedNanos != null
        && term.loop().nanos() - servedNanos > OVERDUE_NANOS;
  }

  /** The host may have used the indexes below our position again. */
  private void suspectRollback() {
    doubtAll();
    position.forget();
    missed();
  }

  private void doubtAll() {
    latest.forget();
    fetcher.fetches().forEach(fetch -> fetch.sinceIndex = 0);
    survey.start();
  }

  private void listsAgain() {
    if (stall == Stall.SUBSCRIBED_AGAIN) {
      stall = Stall.NONE;
      listing = true;
    }
  }

  private boolean isAllListed() {
    return isConfirmed() && !isListing() && !missed;
  }

  private void answered(Answer answer) {
    hostRecovering = answer.getRecovering() && !answer.getErased();
    String conversation = answer.getHead().getConversation();
    if (!isAllListed() && answer.getWant() > lastStaleWant && fetcher.isFetching(conversation)) {
      compared.add(conversation);
    }
    fetcher.answered(answer);
  }

  private void missed() {
    if (!missed) {
      missed = true;
      listAgainLater();
    }
  }

  private void listAgainLater() {
    Runnable look =
        () -> {
          if (fetcher.fetches().size() < Fetcher.MOST_FETCHES / 2) {
            link.restart();
          } else {
            listAgainLater();
          }
        };
    term.loop().schedule(RELIST_NANOS, link.whileConnected(look));
  }

  private void allowListing() {
    int open = fetcher.fetches().size();
    long limit = listed + LISTED_AHEAD - Math.max(0, open - stopped.size());
    if (limit >= listLimit + LISTED_AHEAD / 4
        && (listing || listLimit - listed < LISTED_AHEAD / 4)) {
      listLimit = limit;
      link.out().setListLimit(limit);
    }
  }

  /** The last index of the host's log that nothing unfetched and unnoted lies before, or -1. */
  private long storableIndex() {
    long index = survey.isDone() && !latest.isInDoubt() ? Long.MAX_VALUE : -1;
    for (Fetch fetch : fetcher.fetches()) {
      index = fetch.noted ? index : Math.min(index, fetch.sinceIndex);
    }
    return index;
  }

  private static byte[] key(String conversation) {
    return Keys.LACKING.of(conversation);
  }

  private final class Fetching implements Fetcher.Owner {
    @Override
    public boolean isWatched(ConversationCopy copy) {
      return copy.pinned() || !copy.outbox().isEmpty() || interest.contains(copy.id());
    }

    @Override
    public long sinceIndex() {
      return position.heardIndex();
    }

    @Override
    public void reached(Head head) {
      if (!hostRecovering) {
        inquiries.answered(head);
      }
    }

    @Override
    public void completed(String conversation) {
      term.rounds()
          .afterApplied(
              () -> {
                if (!fetcher.isFetching(conversation)
                    && term.ledger().conversation(conversation).stop() == null) {
                  term.rounds().addUnhurried(Stored.write(Stored.delete(key(conversation))), null);
                }
              });
    }

    @Override
    public void overflowed() {
      missed();
    }
  }
}
