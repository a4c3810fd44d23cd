package org.lattice.domain.recovery;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Names;
import org.lattice.domain.follow.FetchParts;
import org.lattice.domain.follow.Fetcher;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Hallmarks;
import org.lattice.domain.ledger.Histories;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.link.PeerChannel;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Listing;

/**
 * One follower's report to a {@link Recovery}: its list, page by page, and the history that the
 * list shows we lack.
 *
 * <p>An earlier recovery may have been ended without some follower, which then holds a branch that
 * was given up. Of two branches, the one that this domain had last replaces the other, whichever
 * came first, if their {@link Hallmarks} show which that is. A signature does not, since the key
 * may have been stolen, nor does a time. Otherwise the recovery waits for the operator.
 */
final class Witness implements Fetcher.Owner {
  private static final int LIST_WHILE_OPEN_BELOW = 4096;

  final PeerChannel link;
  final Fetcher fetcher;

  private final LeaderTerm term;
  private final Histories histories;
  private final Cuts cuts;
  private final BiConsumer<String, Map<Long, Long>> foundErased;
  private final Map<String, Branch> branches;
  private final Set<String> unsigned;

  /** The listed heads that are not yet known to be in our history, or to have been given up. */
  private final Map<String, Head> open = new LinkedHashMap<>();

  /** Conversations of which the operator has been told that neither branch can be chosen. */
  private final Set<String> disputed = new HashSet<>();

  private String after = "";
  private boolean asking;
  private boolean listed;

  /** {@code foundErased} hears of a conversation's messages that must be erased again. */
  Witness(
      LeaderTerm term,
      FetchParts fetching,
      PeerChannel link,
      Cuts cuts,
      BiConsumer<String, Map<Long, Long>> foundErased) {
    this.foundErased = foundErased;
    this.term = term;
    this.histories = term.ledger().histories();
    this.link = link;
    this.cuts = cuts;
    BranchAppender appender = new BranchAppender(term, fetching, link);
    this.branches = appender.branches;
    this.unsigned = appender.unsigned;
    this.fetcher = new Fetcher(term, fetching, link, term.ledger().domain(), this, appender);
  }

  void askForMore() {
    if (!link.isConnected()) {
      link.wantConnection();
    } else if (!listed && !asking && open.size() < LIST_WHILE_OPEN_BELOW) {
      asking = true;
      link.out().setReportAfter(after);
    }
  }

  void page(Listing report) {
    if (!asking) {
      return;
    }
    asking = false;
    for (Head head : report.getHeadsList()) {
      if (isAnotherShards(head.getConversation())) {
        after = head.getConversation();
      } else if (fetcher.named(head, false)) {
        after = head.getConversation();
        open.put(after, head);
      }
    }
    listed = !report.getMore();
    askForMore();
  }

  private boolean isAnotherShards(String id) {
    return Names.isConversation(id)
        && Names.isHostedBy(id, term.ledger().domain())
        && !term.ledger().holds(id);
  }

  void disconnected() {
    asking = false;
    fetcher.disconnected();
  }

  /** The log has dropped a segment of the conversation, which may have been this follower's. */
  void misfit(ConversationCopy copy) {
    if (copy.isErased()) {
      fetcher.misfit(copy); // That ends its fetch.
    } else if (!branches.containsKey(copy.id()) && fetcher.hasProposed(copy)) {
      link.blame(copy.id() + ": the history after version " + copy.version() + " does not apply");
      fetcher.misfit(copy);
    }
  }

  /** Whether we have all that it holds and that is to be kept. */
  boolean isDone() {
    return listed && open.isEmpty() && fetcher.isIdle();
  }

  /** Whether the conversation may yet grow by what this follower is sending. */
  boolean isSupplying(String conversation) {
    return open.containsKey(conversation)
        && link.isConnected()
        && !branches.containsKey(conversation)
        && !fetcher.isFailing(conversation);
  }

  /**
   * Takes the next step for each listed head. A branch is judged once it is not {@code growing}.
   */
  void settle(Predicate<String> growing) {
    for (String id : unsigned) {
      link.blame(id + ": holds its last versions without our signature, so they are not taken");
      fetcher.abandon(id);
      branches.remove(id);
      open.remove(id);
    }
    unsigned.clear();
    open.values()
        .removeIf(
            head ->
                !fetcher.isFetching(head.getConversation())
                    && !cuts.isUnderWay(head.getConversation())
                    && settles(head, growing));
  }

  private boolean settles(Head head, Predicate<String> growing) {
    ConversationCopy copy = term.ledger().conversation(head.getConversation());
    if (copy.isErased()) {
      branches.remove(copy.id());
      return true; // It takes no more history, though this follower may keep more.
    }
    Branch branch = branches.get(copy.id());
    if (branch == null) {
      boolean held = holds(copy, head);
      if (held && !showsLostErasure(copy, head)) {
        return true;
      }
      if (!fetcher.hasProposed(copy)) {
        long last = held ? 0 : Math.min(head.getVersion(), copy.version());
        branches.put(copy.id(), new Branch(term.ledger(), Math.max(0, last - 1)));
        var _ = fetcher.named(head, false);
      }
      return false;
    }
    long common = branch.partsAfter(copy);
    if (common >= 0) {
      Hallmarks hallmarks = term.ledger().hallmarks();
      BranchEnd ours = BranchEnd.of(histories.after(copy, copy.version() - 1), hallmarks);
      boolean later =
          branch.endCounts()
              && (Restores.areUnsure(term.ledger(), copy.id(), common)
                  || branch.end().supersedes(ours, hallmarks));
      if (!later && !ours.supersedes(branch.end(), hallmarks)) {
        if (disputed.add(copy.id())) {
          link.blame(
              copy.id()
                  + ": holds another history after version "
                  + common
                  + ", and neither is surely the one that this domain last had");
        }
        return false;
      }
      if (later) {
        if (!growing.test(copy.id())) {
          cuts.move(copy, branch, () -> follow(head));
        }
        return false;
      }
    }
    branches.remove(copy.id());
    if (common >= 0) {
      return true;
    }
    if (branch.isWithin(copy)) {
      noteErased(copy.id(), branch.blanked());
      return true;
    }
    var _ = fetcher.named(head, false); // Our history has changed meanwhile.
    return false;
  }

  /** A former member's history ends within a span, so the mark must have come later. */
  private static boolean showsLostErasure(ConversationCopy copy, Head head) {
    return Blanks.isStandIn(head.getHash()) && copy.erasureMark() <= head.getVersion();
  }

  private void noteErased(String id, @Nullable BlankedMessages blanked) {
    if (blanked != null && !blanked.found().isEmpty()) {
      foundErased.accept(id, blanked.found());
    }
  }

  private boolean holds(ConversationCopy copy, Head head) {
    return head.getVersion() <= 0
        || (head.getVersion() <= copy.version()
            && Blanks.agree(head.getHash(), histories.hashAt(copy, head.getVersion())));
  }

  private void follow(Head head) {
    branches.remove(head.getConversation());
    if (term.ledger().isRecovering()) {
      var _ = fetcher.named(head, false);
    }
  }

  @Override
  public boolean isWatched(ConversationCopy copy) {
    return true; // No conversation takes edits until this is over.
  }

  @Override
  public long sinceIndex() {
    return 0;
  }

  @Override
  public void reached(Head head) {}

  @Override
  public void completed(String conversation) {}

  @Override
  public void overflowed() {
    link.blame("reports more conversations at once than it was asked for");
  }
}
