package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Group;
import org.lattice.document.Op;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Refusal;
import org.lattice.domain.gather.Questions;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.GatherProto.ParentAnswer;
import org.lattice.domain.proto.GatherProto.ParentQuestion;
import org.lattice.domain.service.DomainAccess;

/**
 * What a write to a private reply needs of the parent.
 *
 * @param namesParent whether the write makes its conversation a reply to that parent
 * @param joining those who must take part in the parent
 */
record ReplyCheck(String parent, boolean namesParent, List<String> joining) {
  static boolean mayApply(List<Op> ops) {
    return ops.stream().anyMatch(op -> op instanceof Op.SetParticipant || parentIn(op) != null);
  }

  /**
   * Null if the write needs nothing. Someone whom the copy lists may have been removed since, and
   * so would join too.
   */
  static @Nullable ReplyCheck of(Conversation reply, List<Op> ops, String author) {
    String before = PrivateReplies.conversationIn(reply.attributes().get(PrivateReplies.PARENT));
    String parent = before;
    List<String> joining = new ArrayList<>();
    for (Op op : ops) {
      if (op instanceof Op.SetParticipant set
          && (reply.version() == 0 || !set.address().equals(author))) {
        joining.add(set.address());
      } else if (parentIn(op) != null) {
        parent = PrivateReplies.conversationIn(parentIn(op));
      }
    }
    boolean namesParent = parent != null && !parent.equals(before);
    if (namesParent) {
      joining.addAll(reply.participants().keySet());
    }
    return parent == null || joining.isEmpty()
        ? null
        : new ReplyCheck(parent, namesParent, joining);
  }

  /** Allows or denies, once no history that is on its way could change that. */
  CompletableFuture<Boolean> confirm(DomainAccess domain, String address) {
    return domain.call(
        services ->
            services.ledger().holds(parent)
                ? here(domain, address, true)
                : services
                    .gathering()
                    .askHolder(parent, Questions.PARENT, question(address))
                    .thenApply(
                        answer -> {
                          if (!answer.getDenial().isEmpty()) {
                            throw new DeniedException(Refusal.FORBIDDEN, answer.getDenial());
                          }
                          return true;
                        }));
  }

  /** At the parent's shard. */
  static CompletableFuture<ParentAnswer> answer(DomainAccess domain, ParentQuestion question) {
    return new ReplyCheck(question.getParent(), question.getMustRead(), question.getPeopleList())
        .here(domain, question.getAddress(), question.getSure())
        .handle(
            (_, failure) -> {
              if (failure == null) {
                return ParentAnswer.getDefaultInstance();
              }
              Throwable cause = Absence.cause(failure);
              boolean tooLarge = DeniedException.hasCode(cause, Refusal.TOO_LARGE);
              if (!tooLarge && !isDenial(cause)) {
                throw new CompletionException(cause);
              }
              return ParentAnswer.newBuilder()
                  .setDenial(String.valueOf(cause.getMessage()))
                  .setTooLarge(tooLarge)
                  .build();
            });
  }

  private ParentQuestion question(String address) {
    return ParentQuestion.newBuilder()
        .setParent(parent)
        .setAddress(address)
        .addAllPeople(joining)
        .setMustRead(namesParent)
        .setSure(true)
        .build();
  }

  private CompletableFuture<Boolean> here(DomainAccess domain, String address, boolean sure) {
    if (!sure) {
      // Or an inbox would fail at the reply.
      return new Reads(domain, address)
          .unlessTooLarge(
              parent,
              judge(domain, address),
              (_, _) -> true,
              _ -> failedFuture(new DeniedException(Refusal.TOO_LARGE, parent + " is too large.")));
    }
    return new Absence(domain, address, parent)
        .confirm(ReplyCheck::isDenial, () -> judge(domain, address))
        .thenCompose(
            wentByParent ->
                wentByParent && !joining.stream().allMatch(address::equals)
                    ? awaitParent(domain, address).thenCompose(_ -> judge(domain, address))
                    : completedFuture(true));
  }

  private CompletableFuture<Boolean> awaitParent(DomainAccess domain, String address) {
    return domain.call(
        services ->
            services
                .copies()
                .awaitHostHead(services.ledger().conversation(parent), address, _ -> false));
  }

  /** By the copy as it is. Completes with whether the caller reads the parent. */
  private CompletableFuture<Boolean> judge(DomainAccess domain, String address) {
    return new Reads(domain, address)
        .startUnchecked(
            parent,
            (services, document) -> {
              boolean reads = Reads.admits(services, document, address);
              run(services.ledger(), document, reads);
              return completedFuture(reads);
            });
  }

  private static boolean isDenial(Throwable cause) {
    return DeniedException.hasCode(cause, Refusal.FORBIDDEN);
  }

  /**
   * A caller who cannot read the parent learns nothing of it. It is empty for one who never could.
   */
  private void run(Ledger ledger, Conversation parentDocument, boolean callerReadsIt) {
    if (!callerReadsIt) {
      if (namesParent) {
        throw new DeniedException(
            Refusal.FORBIDDEN, "Only a participant of " + parent + " can reply to it.");
      }
      if (parentDocument.version() > 0) {
        throw new DeniedException(
            Refusal.FORBIDDEN, "This is a private reply, and you are no longer in " + parent + ".");
      }
      return;
    }
    ledger
        .access()
        .outsider(ledger.conversation(parent), parentDocument, joining)
        .ifPresent(
            outsider -> {
              throw new DeniedException(
                  Refusal.FORBIDDEN,
                  Group.is(outsider)
                      ? "A private reply cannot have a group."
                      : "This is a private reply, and %s is not in %s."
                          .formatted(outsider, parent));
            });
  }

  private static @Nullable String parentIn(Op op) {
    return op instanceof Op.SetAttribute set && set.key().equals(PrivateReplies.PARENT)
        ? set.value()
        : null;
  }
}
