package org.lattice.domain.erasure;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.ErasureMark;
import org.lattice.document.Limits;
import org.lattice.document.MessageInfo;
import org.lattice.document.Names;
import org.lattice.document.Role;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureRequest;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;
import org.lattice.protocol.proto.ErasureProto.MessageCounts;
import org.lattice.protocol.proto.FederationProto.Refusal;

/** A host judges who may erase which messages, and marks them in the history. */
final class MessageRequests {
  /** An erasure takes the signatures off all that was written since, which is for an owner. */
  private static final long AUTHORS_MILLIS = TimeUnit.DAYS.toMillis(1);

  private static final int SALT_BYTES = 16;

  private final ErasureTerm term;
  private final Ledger ledger;

  /** Those with a mark on its way into the log. Whoever asks meanwhile asks again. */
  private final Set<String> marking = new HashSet<>();

  MessageRequests(ErasureTerm term) {
    this.term = term;
    this.ledger = term.ledger();
  }

  /** It says nothing while it cannot judge. */
  void ask(
      ConversationCopy copy,
      ErasureRequest request,
      Supplier<CompletableFuture<Map<String, ErasureState>>> poll,
      Consumer<ErasureReport.Builder> answer) {
    Conversation document = documentOf(copy);
    if (document == null) {
      return;
    }
    String by = request.getBy();
    ErasureReport.Refusal refusal = judge(copy, document, request);
    if (refusal != ErasureReport.Refusal.NONE) {
      answer.accept(ErasureReport.newBuilder().setRefusal(refusal));
      return;
    }
    List<Long> chosen = chosen(document, request.getMessages());
    List<Long> left = chosen.stream().filter(id -> !ErasureMark.isErased(document, id)).toList();
    List<Long> due = left.stream().filter(id -> mayErase(document, by, id)).toList();
    MessageCounts.Builder counts =
        MessageCounts.newBuilder()
            .setMark(document.erased().mark())
            .setErased(chosen.size() - left.size())
            .setDue(due.size())
            .setBarred(left.size() - due.size());
    if (counts.getBarred() > 0 && request.getMessages().getIdsCount() > 0) {
      answer.accept(ErasureReport.newBuilder().setRefusal(ErasureReport.Refusal.NOT_OWNER));
    } else if (due.isEmpty()) {
      answer.accept(states(copy.id(), counts.getErased() > 0).setMessages(counts));
    } else if (!request.getErase()) {
      var _ =
          poll.get()
              .thenAccept(
                  all ->
                      answer.accept(
                          ErasureReport.newBuilder().putAllDomains(all).setMessages(counts)));
    } else {
      mark(
          document,
          due,
          refused -> {
            if (refused == null) {
              ask(ledger.conversation(copy.id()), request, poll, answer);
            } else {
              answer.accept(refusal(refused));
            }
          });
    }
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

  /** Logs a mark of as many of them as fit in one. {@code applied} gets its refusal, if any. */
  void mark(Conversation document, List<Long> messages, Consumer<@Nullable Refusal> applied) {
    String id = document.id();
    byte[] random = new byte[SALT_BYTES];
    term.loop().random().nextBytes(random);
    long writer = term.loop().random().nextLong(1, Limits.MAX_INTEGER);
    Delta salt = ErasureMark.salt(document, writer, ByteString.copyFrom(random));
    Order.Builder order =
        Order.newBuilder()
            .setDelta(salt.bytes())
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
              }
            });
  }

  /** Others than owners learn only about their own messages. */
  private static ErasureReport.Refusal judge(
      ConversationCopy copy, Conversation document, ErasureRequest request) {
    String by = request.getBy();
    MessageChoice choice = request.getMessages();
    boolean known =
        by.equals(Erasures.OPERATOR)
            || document.mostRole(by) != null
            || (Names.isServer(by) && copy.members().domains().contains(Names.domainOf(by)));
    if (copy.isErased() || copy.version() == 0 || !known) {
      return ErasureReport.Refusal.NOT_FOUND;
    }

    List<String> authors = new ArrayList<>();
    for (long id : choice.getIdsList()) {
      MessageInfo message = document.message(id);
      if (message == null) {
        return ErasureReport.Refusal.NO_MESSAGE;
      }
      authors.add(message.author());
    }
    if (authors.isEmpty()) {
      authors.add(choice.getAuthor());
    }
    return ownsAll(document, by) || authors.stream().allMatch(author -> speaksFor(by, author))
        ? ErasureReport.Refusal.NONE
        : ErasureReport.Refusal.NOT_OWNER;
  }

  private static List<Long> chosen(Conversation document, MessageChoice choice) {
    String author = choice.getAuthor();
    return choice.getIdsCount() > 0
        ? choice.getIdsList().stream().distinct().toList()
        : document.messages().stream()
            .filter(
                message ->
                    choice.getDeleted()
                        ? message.deleted() && document.length(message.id()) == 0
                        : !author.isEmpty())
            .filter(message -> author.isEmpty() || message.author().equals(author))
            .map(MessageInfo::id)
            .toList();
  }

  /** Of one that is theirs, unless they are an owner. Nobody else destroys what others wrote. */
  private boolean mayErase(Conversation document, String by, long id) {
    if (ownsAll(document, by)) {
      return true;
    }
    long writtenMillis = requireNonNull(document.message(id)).timeMillis();
    return document.authorship(id).editors().stream().allMatch(Names::isServer)
        && !Controls.isLocked(document, id)
        && (Names.isServer(by)
            || (document.mostRole(by) != Role.READER
                && term.provenMillis() < writtenMillis + AUTHORS_MILLIS));
  }

  private static boolean ownsAll(Conversation document, String by) {
    return by.equals(Erasures.OPERATOR) || document.role(by) == Role.OWNER;
  }

  private static boolean speaksFor(String by, String author) {
    return by.equals(author)
        || (Names.isServer(by)
            && Names.isAddress(author)
            && Names.isAt(author, Names.domainOf(by)));
  }

  private ErasureReport.Builder states(String conversation, boolean shown) {
    BlankingRow row = shown ? term.erasures().ofMessages(conversation) : null;
    return row == null
        ? ErasureReport.newBuilder()
        : term.erasures().report(conversation, row, term.provenMillis());
  }

  private static ErasureReport.Builder refusal(Refusal refused) {
    ErasureReport.Refusal cause =
        switch (refused.getCode()) {
          case org.lattice.document.Refusal.OUTDATED -> ErasureReport.Refusal.OUTDATED;
          case org.lattice.document.Refusal.TOO_LARGE -> ErasureReport.Refusal.TOO_LARGE;
          default -> ErasureReport.Refusal.NOT_FOUND;
        };
    return ErasureReport.newBuilder().setRefusal(cause).setReason(refused.getReason());
  }
}
