package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.lattice.document.Conversation;
import org.lattice.document.NoRoomException;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.service.Services;

/**
 * A write by someone who is no longer in a followed conversation that is too large for this node.
 * Unless its key has made a delta there, it is a stranger's, for whom the document is empty.
 */
final class BlindOutsider {
  private final WriterId writer;
  private final Map<String, WriterSearch> searches = new HashMap<>();

  BlindOutsider(WriterId writer) {
    this.writer = writer;
  }

  /** As {@link Reads#startUnchecked}. Work that has begun is not tried again. */
  <T> CompletableFuture<T> start(
      Reads reads,
      String conversation,
      BiFunction<Services, Conversation, CompletableFuture<T>> work) {
    record Started<R>(CompletableFuture<R> result) {}
    BiFunction<Services, Conversation, Started<T>> begin =
        (services, document) ->
            new Started<>(completedFuture(document).thenCompose(one -> work.apply(services, one)));
    return reads
        .unlessTooLarge(
            conversation,
            reads.startUnchecked(conversation, begin.andThen(CompletableFuture::completedFuture)),
            this::isOutside,
            services -> asStranger(services, conversation, begin))
        .thenCompose(Started::result);
  }

  /** It begins while the copy's history has nothing of the key. */
  private <T> CompletableFuture<T> asStranger(
      Services services, String conversation, BiFunction<Services, Conversation, T> begin) {
    Ledger ledger = services.ledger();
    WriterSearch search = searches.computeIfAbsent(conversation, _ -> new WriterSearch(writer));
    return services
        .calls()
        .inSteps(
            result -> {
              ConversationCopy copy = ledger.conversation(conversation);
              if (!isOutside(ledger, copy) || isHeldOrRefused(ledger, copy)) {
                throw new NoRoomException(conversation);
              }
              if (search.isInVain(copy)) {
                result.complete(begin.apply(services, Conversation.empty(conversation)));
              } else if (search.step(ledger, copy) != null) {
                throw new NoRoomException(conversation);
              }
            });
  }

  private boolean isOutside(Ledger ledger, ConversationCopy copy) {
    return !copy.hosted() && !ledger.access().lists(copy, writer.author());
  }

  private boolean isHeldOrRefused(Ledger ledger, ConversationCopy copy) {
    return copy.outbox().lastNumber(writer) > 0
        || (ledger.refusals().of(copy, writer) != null
            && ledger.refusals().denial(copy, writer) == null);
  }
}
