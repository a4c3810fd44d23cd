package org.lattice.domain.erasure;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.ErasureMark;
import org.lattice.document.Names;
import org.lattice.document.Role;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.RecordsProto.ErasureRow;
import org.lattice.domain.proto.RecordsProto.ErasureStage;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.protocol.proto.ErasureProto.ErasureReceipt;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureRequest;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.ErasureProto.MemberWord;
import org.lattice.protocol.proto.FederationProto.Packet;

/** A host's part: it decides an erasure, tells each member until that has answered, and reports. */
final class HostErasures {
  private static final long POLL_NANOS = SECOND;

  /** Its report repeats it. */
  private static final int MOST_REQUEST_BYTES = 32 << 10;

  private final ErasureTerm term;
  private final Ledger ledger;
  private final HostBlankings blankings;
  private final MessageRequests messages;

  /** By conversation, while its members are being asked whether they would erase it. */
  private final Map<String, Poll> polls = new HashMap<>();

  private record Poll(
      Map<String, ErasureState> domains, Set<String> asked, CompletableFuture<Void> over) {}

  HostErasures(ErasureTerm term, HostBlankings blankings, MessageRequests messages) {
    this.blankings = blankings;
    this.messages = messages;
    this.term = term;
    this.ledger = term.ledger();
  }

  /** It says nothing while it cannot judge. */
  void ask(String conversation, ErasureRequest request, Consumer<ErasureReport> answers) {
    Consumer<ErasureReport.Builder> answer =
        report -> answers.accept(report.setRequest(request).build());
    if (request.hasMessages()) {
      messages.ask(conversation, request, () -> states(conversation), answer);
    } else if (admit(conversation, request, answer) == null) {
      return;
    } else if (!request.getErase()) {
      var _ = states(conversation).thenAccept(answer);
    } else if (request.getBy().equals(Erasures.OPERATOR)) {
      close(conversation, request, answer);
    } else {
      term.rounds()
          .reservations()
          .reserve(
              conversation,
              () -> {
                close(conversation, request, answer);
                return false;
              });
    }
  }

  private void close(
      String conversation, ErasureRequest request, Consumer<ErasureReport.Builder> answer) {
    Conversation document = admit(conversation, request, answer);
    if (document != null) {
      term.close(
          conversation,
          term.decide(ledger.conversation(conversation), request.getBy())
              .addAllOwners(term.owners(document, request.getBy()))
              .setIfUnchanged(request.getVersion() != 0),
          () -> {
            var _ = admit(conversation, request, answer);
          });
    }
  }

  /** The document, if the caller may erase it. Otherwise it answers, unless it cannot judge. */
  private @Nullable Conversation admit(
      String conversation, ErasureRequest request, Consumer<ErasureReport.Builder> answer) {
    if (!ledger.holds(conversation)) {
      return null;
    }
    ConversationCopy copy = ledger.conversation(conversation);
    ErasureRow row = term.erasures().of(conversation);
    boolean operator = request.getBy().equals(Erasures.OPERATOR);
    if (row != null) {
      answer.accept(
          operator || row.getOwnersList().contains(request.getBy())
              ? term.erasures().report(conversation, row, term.provenMillis())
              : refusal(ErasureReport.Refusal.NOT_FOUND));
      return null;
    }
    boolean loadable = ledger.documents().canLoad(copy);
    if (term.isUnsure(copy) || (loadable ? !ledger.cache().hasRoomFor(copy) : !operator)) {
      return null;
    }
    // An operator can be rid of one that is too large to load. Its owners then see no report.
    Conversation document =
        loadable ? ledger.documents().of(copy) : Conversation.empty(conversation);
    Role role = operator && copy.version() > 0 ? Role.OWNER : document.role(request.getBy());
    if (role != Role.OWNER) {
      answer.accept(
          refusal(
              role == null ? ErasureReport.Refusal.NOT_FOUND : ErasureReport.Refusal.NOT_OWNER));
      return null;
    }
    if (request.getVersion() != 0 && request.getVersion() != copy.version()) {
      answer.accept(refusal(ErasureReport.Refusal.CHANGED));
      return null;
    }
    return document;
  }

  /** Whether each member would erase. */
  private CompletableFuture<ErasureReport.Builder> states(String conversation) {
    Poll poll = poll(ledger.conversation(conversation));
    return poll.over().thenApply(_ -> term.erasures().naming(poll.domains()));
  }

  void receive(PeerChannel link, Packet packet) {
    for (MemberWord word : packet.getMemberWordsList()) {
      String id = word.getConversation();
      if (!term.holds(id, ledger.domain())) {
        continue;
      }
      switch (word.getKindCase()) {
        case RECEIPT -> receipt(link, id, word.getReceipt());
        case REQUEST -> request(link, id, word.getRequest());
        case MAY_KEEP -> polled(id, link.peer(), word.getMayKeep());
        case BLANKING -> blankings.receipt(link, id, word.getBlanking());
        case KIND_NOT_SET -> {}
      }
    }
  }

  /** Does what is due. */
  void look(String conversation, ErasureRow row) {
    boolean awaitsSome = false;
    for (Map.Entry<String, ErasureState> member : row.getHeardMap().entrySet()) {
      String peer = member.getKey();
      ErasureState state = member.getValue();
      if (state == ErasureState.PENDING || state == ErasureState.ERASING) {
        notify(peer, conversation, row, state);
      }
      awaitsSome |= term.awaits(conversation, peer, state, row.getClosedMs());
    }
    if (!awaitsSome) {
      dropUnlessHeld(conversation, row);
    }
  }

  private void dropUnlessHeld(String conversation, ErasureRow row) {
    if (term.state(conversation, row) == ErasureState.PENDING && !ledger.isRecovering()) {
      term.drop(conversation);
    }
  }

  private void notify(String peer, String conversation, ErasureRow row, ErasureState heard) {
    PeerChannel link = term.open(peer);
    if (link != null) {
      link.out()
          .addHostWordsBuilder()
          .setConversation(conversation)
          .getNoticeBuilder()
          .setErasure(row.getErasure())
          .setReadable(
              ledger
                  .conversation(conversation)
                  .members()
                  .readable(peer, row.getErasure().getVersion()))
          .setDropped(row.getStage() == ErasureStage.DROPPED)
          .setAwaitsFiles(
              heard == ErasureState.PENDING
                  && term.awaitsFiles(peer, conversation, Long.MAX_VALUE, row.getClosedMs()))
          .setHeard(heard);
    }
  }

  private void receipt(PeerChannel link, String conversation, ErasureReceipt receipt) {
    ErasureRow row = term.erasures().of(conversation);
    ByteString seal = receipt.getErasure().getSeal();
    boolean sealed =
        !seal.isEmpty()
            && MessageDigest.isEqual(
                seal.toByteArray(),
                term.erasures()
                    .seal(conversation, receipt.getErasure().getCreatedMs())
                    .toByteArray());
    ErasureState state = receipt.getState();
    if (!ErasureWords.isReceipt(state) || !ErasureWords.isSound(receipt.getErasure())) {
      link.blame("sent a malformed receipt of an erasure");
    } else if (row == null) {
      if (sealed) {
        term.close(
            conversation, ErasureStep.Close.newBuilder().setErasure(receipt.getErasure()), null);
      }
    } else if (row.getHeardMap().get(link.peer()) == state) {
      notify(link.peer(), conversation, row, state);
    } else if (sealed || row.containsHeard(link.peer())) {
      term.heard(conversation, link.peer(), state);
      term.rounds().afterApplied(() -> notify(link.peer(), conversation));
    }
  }

  private void notify(String peer, String conversation) {
    ErasureRow row = term.erasures().of(conversation);
    if (row != null && row.containsHeard(peer)) {
      notify(peer, conversation, row, row.getHeardOrThrow(peer));
    }
  }

  private void request(PeerChannel link, String conversation, ErasureRequest request) {
    String by = request.getBy();
    if (!(Names.isAddress(by) || Names.isServer(by)) || !Names.isAt(by, link.peer())) {
      link.blame("asked for an erasure in another domain's name");
    } else if (request.getMessages().getIdsCount() > ErasureMark.MOST_MESSAGES
        || request.getSerializedSize() > MOST_REQUEST_BYTES) {
      link.blame("asked to erase too many messages at once");
    } else if (link.grants(1)) {
      Consumer<ErasureReport> answers =
          report -> {
            if (report.hasErasure()) {
              notify(link.peer(), conversation);
            }
            link.out().addHostWordsBuilder().setConversation(conversation).setReport(report);
            link.flushAfterLarge(report.getSerializedSize());
          };
      ledger
          .readAhead()
          .with(
              Need.documentFor(conversation, by),
              term.loop().guard(link.whileConnected(() -> ask(conversation, request, answers))));
    }
  }

  private Poll poll(ConversationCopy copy) {
    Poll running = polls.get(copy.id());
    if (running != null) {
      return running;
    }
    Poll poll = new Poll(new TreeMap<>(), new HashSet<>(), new CompletableFuture<>());
    for (String member : copy.members().domains()) {
      boolean outdated = term.erasures().isOutdated(member);
      poll.domains().put(member, outdated ? ErasureState.UNSUPPORTED : ErasureState.PENDING);
      PeerChannel link = member.equals(ledger.domain()) ? null : term.open(member);
      if (link != null) {
        poll.asked().add(member);
        link.out().addHostWordsBuilder().setConversation(copy.id()).setAsksIfReady(true);
      }
    }
    polls.put(copy.id(), poll);
    var _ = poll.over().thenRun(() -> polls.remove(copy.id()));
    term.loop().schedule(POLL_NANOS, () -> poll.over().complete(null));
    poll.asked().add(ledger.domain());
    polled(copy.id(), ledger.domain(), LegalHolds.any(ledger.store()));
    return poll;
  }

  private void polled(String conversation, String member, boolean mayKeep) {
    Poll poll = polls.get(conversation);
    if (poll != null && poll.asked().remove(member)) {
      poll.domains().put(member, mayKeep ? ErasureState.MAY_KEEP : ErasureState.READY);
      if (poll.asked().isEmpty()) {
        poll.over().complete(null);
      }
    }
  }

  private static ErasureReport.Builder refusal(ErasureReport.Refusal refusal) {
    return ErasureReport.newBuilder().setRefusal(refusal);
  }
}
