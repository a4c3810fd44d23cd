package org.lattice.domain.erasure;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Veils;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.RecordsProto.ErasureQuestion;
import org.lattice.domain.proto.RecordsProto.ErasureRow;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.platform.LruMap;
import org.lattice.protocol.proto.ErasureProto.ErasureNotice;
import org.lattice.protocol.proto.ErasureProto.ErasureReceipt;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureRequest;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.ErasureProto.HostWord;
import org.lattice.protocol.proto.ErasureProto.MemberWord;
import org.lattice.protocol.proto.FederationProto.Answer;
import org.lattice.protocol.proto.FederationProto.Packet;

/** A follower's part: it erases on its host's word, unless it must keep, and says which. */
final class MemberErasures {
  private static final int MOST_WAITING = 1024;
  private static final int RETOLD_PER_ROUND = 64;

  private final ErasureTerm term;
  private final Ledger ledger;
  private final MemberBlankings blankings;

  private record Asker(ByteString key, Consumer<ErasureReport> answers) {}

  /**
   * Those who wait for a host's report, by their question without its key. They ask again, so any
   * may be forgotten.
   */
  private final Map<ErasureQuestion, List<Asker>> waiting = new LruMap<>(MOST_WAITING);

  /** The restored hosts whose erasures are being marked to be told again. */
  private final Set<String> reminded = new HashSet<>();

  MemberErasures(ErasureTerm term, MemberBlankings blankings) {
    this.blankings = blankings;
    this.term = term;
    this.ledger = term.ledger();
  }

  void ask(ErasureQuestion question, Consumer<ErasureReport> answers) {
    String host = Names.hostOf(question.getConversation());
    PeerChannel link = term.open(host);
    if (link != null) {
      List<Asker> all =
          waiting.computeIfAbsent(
              keyless(question.getConversation(), question.getRequest()), _ -> new ArrayList<>());
      if (all.size() < MOST_WAITING) {
        all.add(new Asker(question.getRequest().getKey(), answers));
      }
      tell(link, question.getConversation()).setRequest(question.getRequest());
      link.flushAfterLarge(question.getSerializedSize());
    } else if (term.erasures().isOutdated(host)) {
      answers.accept(ErasureReport.newBuilder().setRefusal(ErasureReport.Refusal.OUTDATED).build());
    }
  }

  void receive(PeerChannel link, Packet packet) {
    for (HostWord word : packet.getHostWordsList()) {
      String id = word.getConversation();
      if (!term.holds(id, link.peer())) {
        continue;
      }
      switch (word.getKindCase()) {
        case NOTICE -> notice(link, id, word.getNotice());
        case REPORT -> report(link, id, word.getReport());
        case ASKS_IF_READY -> tell(link, id).setMayKeep(LegalHolds.any(ledger.store()));
        case BLANKING -> blankings.notice(link, id, word.getBlanking());
        case KIND_NOT_SET -> {}
      }
    }
    for (Answer answer : packet.getAnswersList()) {
      String id = answer.getHead().getConversation();
      if (answer.getErased() && term.holds(id, link.peer()) && term.erasures().of(id) == null) {
        // A restore has brought it back, perhaps after its host had heard that it was gone.
        tell(link, id).setReceipt(ErasureReceipt.getDefaultInstance());
      } else if (answer.getErasureMark() != 0 && term.holds(id, link.peer())) {
        blankings.reminded(link, id, answer.getErasureMark());
      }
    }
    if (packet.hasReportAfter() && packet.getReportAfter().isEmpty() && reminded.add(link.peer())) {
      remind(link.peer(), link.peer() + "/");
    }
  }

  /** Does what is due. */
  void look(String conversation, ErasureRow row) {
    ErasureState state = term.state(conversation, row);
    if (state == ErasureState.PENDING) {
      if (isAwaited(conversation, row)) {
        term.backlog()
            .waits(conversation, "its host is fetching files, and has seven days for that");
      } else {
        term.drop(conversation);
      }
    } else if (state != heard(row)
        && !(state == ErasureState.KEPT && lacksFiles(conversation, row))) {
      PeerChannel link = term.open(Names.hostOf(conversation));
      if (link != null) {
        tell(link, conversation).getReceiptBuilder().setState(state).setErasure(row.getErasure());
      }
    }
  }

  /** Whether the host may still be fetching files, of which this domain has the only copy. */
  private boolean isAwaited(String conversation, ErasureRow row) {
    return row.getAwaited()
        && heard(row) == ErasureState.PENDING
        && term.waits(row.getClosedMs())
        && ledger.federatesWith(Names.hostOf(conversation));
  }

  private void notice(PeerChannel link, String conversation, ErasureNotice notice) {
    if (!ErasureWords.isSound(notice.getErasure()) || !ErasureWords.isReceipt(notice.getHeard())) {
      link.blame("sent a malformed notice of an erasure");
      return;
    }
    ErasureRow row = term.erasures().of(conversation);
    if (row != null) {
      if (notice.getHeard() != heard(row)) {
        term.heard(conversation, ledger.domain(), notice.getHeard());
      } else {
        look(conversation, row.toBuilder().setAwaited(notice.getAwaitsFiles()).build());
      }
      if (notice.getDropped() && !term.dueFiles(conversation, 1).isEmpty()) {
        term.rounds()
            .add(
                Stored.write(
                    term.dueFiles(conversation, RETOLD_PER_ROUND).stream()
                        .map(Stored::delete)
                        .toList()));
      }
      return;
    }
    ConversationCopy copy = ledger.conversation(conversation);
    if (copy.forked()) {
      // It is the evidence against this host, and goes only once the operator resumes it.
      if (Veils.ensure(ledger, term.rounds(), copy, Veils.WHOLE)
          && notice.getHeard() != ErasureState.KEPT) {
        tell(link, conversation).getReceiptBuilder().setState(ErasureState.KEPT);
      }
    } else if (copy.isUntouched() && !term.erasures().hasRoomForUnheld(link.peer())) {
      // Once the host has dropped it, none of it can come. After a restore, old data may have it.
      if (notice.getDropped()
          && notice.getHeard() != ErasureState.ERASED
          && !ledger.cache().restores().any()) {
        tell(link, conversation).getReceiptBuilder().setState(ErasureState.ERASED);
      }
    } else if (notice.getDropped() || !mustCatchUp(copy, notice.getReadable())) {
      boolean awaited = notice.getAwaitsFiles() && ledger.format() >= FileRows.UPLOADERS_FORMAT;
      term.close(
          conversation,
          ErasureStep.Close.newBuilder().setErasure(notice.getErasure()).setAwaited(awaited),
          null);
    } else {
      var _ = Veils.ensure(ledger, term.rounds(), copy, Veils.WHOLE);
    }
  }

  /** The versions that it lacks may add someone who is under a hold. */
  private boolean mustCatchUp(ConversationCopy copy, long readable) {
    return copy.version() < readable && copy.stop() == null && LegalHolds.any(ledger.store());
  }

  /** The host keeps the files until it has heard that this domain keeps all. */
  private boolean lacksFiles(String conversation, ErasureRow row) {
    return term.awaitsFiles(
        Names.hostOf(conversation), conversation, Long.MAX_VALUE, row.getClosedMs());
  }

  private void report(PeerChannel link, String conversation, ErasureReport report) {
    if (!ErasureWords.isSound(report)) {
      link.blame("sent a malformed report of an erasure");
      return;
    }
    ErasureQuestion question = keyless(conversation, report.getRequest());
    // A host on release 0.6.0 ignores the key, and repeats the request without it.
    ByteString key = report.getRequest().getKey();
    Predicate<Asker> meant = asker -> key.isEmpty() || key.equals(asker.key());
    List<Asker> askers = waiting.getOrDefault(question, List.of());
    List<Asker> all = askers.stream().filter(meant).toList();
    if (all.isEmpty()) {
      return;
    }
    askers.removeIf(meant);
    if (askers.isEmpty()) {
      waiting.remove(question);
    }
    // The host's notice left before this did, and whoever asked should find it applied.
    link.afterEarlierPackets(
        () -> term.rounds().afterApplied(() -> all.forEach(one -> one.answers().accept(report))));
  }

  private static ErasureQuestion keyless(String conversation, ErasureRequest request) {
    return ErasureQuestion.newBuilder()
        .setConversation(conversation)
        .setRequest(request.toBuilder().clearKey())
        .build();
  }

  /** A host that has been restored may have its erased conversations back. */
  private void remind(String host, String after) {
    List<String> ids =
        term.erasures().after(Keys.ERASURE, after, RETOLD_PER_ROUND).stream()
            .filter(id -> Names.isHostedBy(id, host))
            .toList();
    if (ids.isEmpty()) {
      reminded.remove(host);
    } else {
      ids.forEach(id -> term.heard(id, ledger.domain(), ErasureState.PENDING));
      term.rounds().afterApplied(() -> remind(host, ids.getLast()));
    }
  }

  private ErasureState heard(ErasureRow row) {
    return row.getHeardOrDefault(ledger.domain(), ErasureState.PENDING);
  }

  static MemberWord.Builder tell(PeerChannel link, String conversation) {
    return link.out().addMemberWordsBuilder().setConversation(conversation);
  }
}
