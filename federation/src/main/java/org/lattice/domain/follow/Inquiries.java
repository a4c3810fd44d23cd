package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.lattice.document.Blanks;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.proto.LedgerProto.Inquiry;
import org.lattice.platform.Alarm;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Membership;

/**
 * Those who wait to hear how far one host has a conversation. Each is answered only from a want
 * that left after it began to wait: the answer to an earlier one may lack what it has heard of
 * since.
 */
final class Inquiries {
  /** One that has not been repeated for this long is forgotten. */
  private static final long IDLE_NANOS = 10 * SECOND;

  private final LeaderTerm term;
  private final Fetcher fetcher;
  private final Alarm sweep;

  /** By conversation and ticket. */
  private final Map<String, Map<Long, Waiter>> waiting = new LinkedHashMap<>();

  private static final class Waiter {
    final Inquiry inquiry;
    final Consumer<Inquiry> answer;
    long repeatedNanos;
    boolean takesNextAnswer;

    Waiter(Inquiry inquiry, Consumer<Inquiry> answer) {
      this.inquiry = inquiry;
      this.answer = answer;
    }
  }

  Inquiries(LeaderTerm term, Fetcher fetcher) {
    this.term = term;
    this.fetcher = fetcher;
    this.sweep = new Alarm(term.loop(), this::sweep);
  }

  void add(ConversationCopy copy, Inquiry inquiry, Consumer<Inquiry> answer) {
    if (copy.stop() == null || isListed(inquiry)) {
      fetcher.inquire(copy);
    }
    Fetch fetch = fetcher.find(copy.id());
    Waiter waiter =
        waiting
            .computeIfAbsent(copy.id(), _ -> new LinkedHashMap<>(2))
            .computeIfAbsent(inquiry.getTicket(), _ -> new Waiter(inquiry, answer));
    waiter.repeatedNanos = term.loop().nanos();
    waiter.takesNextAnswer |= fetch == null || fetch.state != Fetch.State.ASKED;
    sweep.within(IDLE_NANOS);
  }

  void answered(Head head) {
    String conversation = head.getConversation();
    Map<Long, Waiter> waiters = waiting.remove(conversation);
    if (waiters == null) {
      return;
    }
    Fetch fetch = fetcher.find(conversation);
    boolean astray =
        term.ledger().conversation(conversation).stop() != null || (fetch != null && fetch.check);
    boolean askAgain = false;
    for (var all = waiters.values().iterator(); all.hasNext(); ) {
      Waiter waiter = all.next();
      if (astray && !isListed(waiter.inquiry)) {
        continue; // The host's history may be another, so its length says nothing of who takes
        // part.
      }
      askAgain |= !waiter.takesNextAnswer;
      if (waiter.takesNextAnswer) {
        all.remove();
        tell(waiter, waiter.inquiry.toBuilder().setVersion(head.getVersion()));
      }
      waiter.takesNextAnswer = true;
    }
    if (!waiters.isEmpty()) {
      waiting.put(conversation, waiters);
    }
    if (askAgain) {
      term.loop().execute(() -> fetcher.inquire(term.ledger().conversation(conversation)));
    }
  }

  /** For one who is outside, a stopped copy is answered as a name that the host does not have. */
  void heard(Membership membership) {
    Waiter waiter =
        waiting.getOrDefault(membership.getConversation(), Map.of()).get(membership.getId());
    if (waiter == null) {
      return;
    }
    ConversationCopy copy = term.ledger().conversation(membership.getConversation());
    Inquiry.Builder answer = waiter.inquiry.toBuilder();
    if (copy.stop() != null && (membership.getOutside() || staysBarred(copy, membership))) {
      tell(waiter, answer.setVersion(0));
    } else if (!membership.getOutside()) {
      tell(waiter, answer.setTakesPart(true));
    }
  }

  /** The host lists a barred account too. An invitation that the copy lacks would let it in. */
  private boolean staysBarred(ConversationCopy copy, Membership membership) {
    Head invitedBy = membership.getInvitedBy();
    return term.ledger().access().isBarred(copy, membership.getAddress())
        && invitedBy.getVersion() > 0
        && invitedBy.getVersion() <= copy.version()
        && Blanks.agree(
            term.ledger().histories().hashAt(copy, invitedBy.getVersion()), invitedBy.getHash());
  }

  private void tell(Waiter waiter, Inquiry.Builder answer) {
    term.loop().execute(() -> waiter.answer.accept(answer.build()));
  }

  private boolean isListed(Inquiry inquiry) {
    ConversationCopy copy = term.ledger().conversation(inquiry.getConversation());
    return term.ledger().access().lists(copy, inquiry.getAddress());
  }

  private void sweep() {
    long now = term.loop().nanos();
    for (Map<Long, Waiter> waiters : waiting.values()) {
      waiters.values().removeIf(waiter -> now - waiter.repeatedNanos >= IDLE_NANOS);
    }
    waiting.values().removeIf(Map::isEmpty);
    if (!waiting.isEmpty()) {
      sweep.within(IDLE_NANOS);
    }
  }
}
