package org.lattice.domain.erasure;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.ErasureMark;
import org.lattice.document.ErasureSeries;
import org.lattice.document.Limits;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Reservations;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureRequest;
import org.lattice.protocol.proto.ErasureProto.MessageCounts;
import org.lattice.protocol.proto.FederationProto.Refusal;

/**
 * A host erases the messages that a request is due. It judges the request while the conversation
 * stands still, and answers from the marks that were then applied.
 */
final class MessageRequests {
  /** From this format on, a host remembers the version for each request's key. */
  static final int FIRST_FORMAT = 7;

  private static final int SALT_BYTES = 16;

  private final ErasureTerm term;
  private final Ledger ledger;
  private final Reservations reservations;

  /** Those with a mark on its way into the log. Whoever asks meanwhile asks again. */
  private final Set<String> marking = new HashSet<>();

  MessageRequests(ErasureTerm term) {
    this.term = term;
    this.ledger = term.ledger();
    this.reservations = term.rounds().reservations();
  }

  /** It says nothing while it cannot judge. */
  void ask(
      String conversation,
      ErasureRequest request,
      Supplier<CompletableFuture<ErasureReport.Builder>> poll,
      Consumer<ErasureReport.Builder> answer) {
    Verdict outlook = reservations.isTaken(conversation) ? null : judge(conversation, request);
    if (outlook == null) {
      return;
    }
    if (outlook.refusal != ErasureReport.Refusal.NONE || outlook.due.isEmpty()) {
      answerUnmarked(request, outlook, answer);
    } else if (request.getErase()) {
      reservations.reserve(conversation, () -> erase(conversation, request, answer));
    } else {
      MessageCounts counts = outlook.counts.build();
      var _ = poll.get().thenAccept(report -> answer.accept(report.setMessages(counts)));
    }
  }

  /** Returns whether it has begun to mark, and so releases the conversation itself. */
  private boolean erase(
      String conversation, ErasureRequest request, Consumer<ErasureReport.Builder> answer) {
    Verdict verdict = judge(conversation, request);
    if (verdict == null) {
      return false;
    }
    if (verdict.refusal != ErasureReport.Refusal.NONE || verdict.due.isEmpty()) {
      answerUnmarked(request, verdict, answer);
      return false;
    }
    try {
      List<List<Long>> marks = ErasureSeries.of(verdict.document, verdict.due);
      remember(request, verdict);
      markEach(verdict.document, marks, verdict, answer);
      return true;
    } catch (org.lattice.document.Refusal refused) {
      answer.accept(refusal(refused.code(), refused.getMessage()));
      return false;
    }
  }

  private void markEach(
      Conversation document,
      List<List<Long>> marks,
      Verdict verdict,
      Consumer<ErasureReport.Builder> answer) {
    String id = document.id();
    MessageCounts.Builder counts = verdict.counts;
    long before = document.version();
    mark(
        document,
        marks.getFirst(),
        false,
        refused -> {
          if (refused == null && ledger.conversation(id).erasureMark() <= before) {
            reservations.release(id); // Its command was skipped, so the caller asks again.
            return;
          }
          if (refused == null) {
            int taken = marks.getFirst().size();
            counts.setErased(counts.getErased() + taken).setDue(counts.getDue() - taken);
            counts.setMark(ledger.conversation(id).erasureMark());
          }
          Conversation next =
              refused == null && marks.size() > 1 ? documentOf(ledger.conversation(id)) : null;
          if (next != null) {
            markEach(next, marks.subList(1, marks.size()), verdict, answer);
            return;
          }
          reservations.release(id);
          answer.accept(
              refused != null && counts.getDue() == verdict.due.size()
                  ? refusal(refused.getCode(), refused.getReason())
                  : states(id, counts));
        });
  }

  private void answerUnmarked(
      ErasureRequest request, Verdict verdict, Consumer<ErasureReport.Builder> answer) {
    if (verdict.refusal != ErasureReport.Refusal.NONE) {
      answer.accept(ErasureReport.newBuilder().setRefusal(verdict.refusal));
      return;
    }
    ErasureReport.Builder report = states(verdict.document.id(), verdict.counts);
    if (remember(request, verdict)) {
      term.rounds().afterApplied(() -> answer.accept(report));
    } else {
      answer.accept(report);
    }
  }

  /** Null while nothing can be decided about it. */
  private @Nullable Verdict judge(String conversation, ErasureRequest request) {
    if (!ledger.holds(conversation)) {
      return null;
    }
    ConversationCopy copy = ledger.conversation(conversation);
    Conversation document = documentOf(copy);
    if (document == null) {
      return null;
    }
    long version = request.getVersion();
    if (version == 0) {
      byte[] first = hasKey(request) ? ledger.store().get(key(conversation, request)) : null;
      version =
          Math.min(first == null ? Long.MAX_VALUE : Longs.fromByteArray(first), copy.version());
    }
    return new Verdict(term, copy, document, request.getBy(), request.getMessages(), version);
  }

  /** Logs the version that the request's repeats are to choose at. Returns whether that is new. */
  private boolean remember(ErasureRequest request, Verdict verdict) {
    byte[] key = hasKey(request) ? key(verdict.document.id(), request) : null;
    if (key == null || ledger.store().get(key) != null) {
      return false;
    }
    ByteString version = Stored.wrap(Longs.toByteArray(verdict.counts.getAsOf()));
    term.rounds().add(Stored.write(Stored.put(key, version)));
    return true;
  }

  private boolean hasKey(ErasureRequest request) {
    return request.getErase()
        && request.getVersion() == 0
        && !request.getKey().isEmpty()
        && ledger.format() >= FIRST_FORMAT;
  }

  /** Another caller or another choice under the same key is another request. */
  private static byte[] key(String conversation, ErasureRequest request) {
    byte[] digest = Hashing.sha256().hashBytes(request.toByteArray()).asBytes();
    return Keys.ERASURE_KEY.of(conversation, Stored.wrap(digest));
  }

  /** Null while nothing can be decided about it. */
  @Nullable Conversation documentOf(ConversationCopy copy) {
    return marking.contains(copy.id())
            || term.isUnsure(copy)
            || !ledger.documents().canLoad(copy)
            || !ledger.cache().hasRoomFor(copy)
        ? null
        : ledger.documents().of(copy);
  }

  /**
   * Logs a mark of as many of them as fit in one. {@code applied} gets its refusal, if any.
   *
   * @param repeated after a restore, which may have lost the raise that left some member behind
   */
  void mark(
      Conversation document,
      List<Long> messages,
      boolean repeated,
      Consumer<@Nullable Refusal> applied) {
    String id = document.id();
    boolean hasSaltKey = document.attributes().containsKey(ErasureMark.SALT);
    if (hasSaltKey && ledger.format() < FIRST_FORMAT) {
      String remedy = "First clear its attribute erase., or have its host finish the upgrade.";
      var outdated = Refusal.newBuilder().setCode(org.lattice.document.Refusal.OUTDATED);
      applied.accept(outdated.setReason(remedy).build());
      return;
    }
    byte[] random = new byte[SALT_BYTES];
    term.loop().random().nextBytes(random);
    long writer = term.loop().random().nextLong(1, Limits.MAX_INTEGER);
    Delta salt = ErasureMark.salt(document, writer, ByteString.copyFrom(random));
    Order.Builder order =
        Order.newBuilder()
            .setDelta(salt.bytes())
            .setClearsSaltKey(hasSaltKey)
            .setRepeated(repeated)
            .addAllErases(ErasureMark.fitting(document, messages));
    term.time().stamp(order, document.keyTimeMillis());
    marking.add(id);
    term.rounds()
        .add(
            Command.newBuilder().setConversation(id).setOrder(order).build(),
            () -> {
              marking.remove(id);
              if (ledger.holds(id)) {
                applied.accept(ledger.refusals().of(ledger.conversation(id), salt.writer()));
              } else {
                reservations.release(id);
              }
            });
  }

  private ErasureReport.Builder states(String conversation, MessageCounts.Builder counts) {
    BlankingRow row = counts.getErased() > 0 ? term.erasures().ofMessages(conversation) : null;
    return (row == null
            ? ErasureReport.newBuilder()
            : term.erasures().report(conversation, row, term.provenMillis()))
        .setMessages(counts);
  }

  /** Only one that has been erased whole meanwhile is not found. */
  private static ErasureReport.Builder refusal(String code, String reason) {
    ErasureReport.Builder report = ErasureReport.newBuilder();
    return switch (code) {
      case org.lattice.document.Refusal.NOT_PARTICIPANT ->
          report.setRefusal(ErasureReport.Refusal.NOT_FOUND);
      case org.lattice.document.Refusal.OUTDATED ->
          report.setRefusal(ErasureReport.Refusal.OUTDATED).setReason(reason);
      default -> report.setRefusal(ErasureReport.Refusal.TOO_LARGE).setReason(reason);
    };
  }
}
