package org.lattice.domain.program;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.FrozenConversation;
import org.lattice.document.Role;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.rewind.Aside;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.protocol.Version;

/**
 * What one account may read: each conversation whose checked document has it as a participant, as
 * of the domain's latest commit, and from {@link Access#readsFrom} on. Anything else fails with
 * {@link DeniedException}.
 */
public final class Reads {
  private final DomainAccess domain;
  private final String address;

  /** Consecutive versions, and the newest that the conversation has. */
  public record Changes(List<Version> versions, long head) {}

  /**
   * How much of a history the account may read.
   *
   * @param from the first version
   * @param shared whether people may read what was deleted before they were added
   */
  public record History(long from, boolean shared) {}

  public Reads(DomainAccess domain, String address) {
    this.domain = domain;
    this.address = address;
  }

  /** Completes once the copy is as fresh as a short wait can make it, and its status is known. */
  public CompletableFuture<Void> prepare(String conversation) {
    return domain.call(services -> services.copies().confirm(List.of(conversation), address));
  }

  /** As {@link #prepare}, for a read that follows and says how the copy stands. */
  public CompletableFuture<Freshness> confirm(String conversation) {
    return domain.call(
        services -> {
          Freshness freshness = new Freshness(domain, services, address);
          ConversationCopy copy = services.ledger().conversation(conversation);
          // The host is asked only for a participant, whose invitation may be on its way.
          CompletableFuture<Boolean> admitted =
              copy.hosted() || services.ledger().access().lists(copy, address)
                  ? completedFuture(true)
                  : document(conversation, _ -> true);
          return admitted
              .thenCompose(
                  _ -> {
                    freshness.notice(conversation);
                    return freshness.confirm(List.of(conversation));
                  })
              .thenApply(_ -> freshness);
        });
  }

  /** The reader must not keep or change the document. What it throws fails the result. */
  public <T> CompletableFuture<T> document(String conversation, Function<Conversation, T> reader) {
    return start(conversation, document -> completedFuture(reader.apply(document)));
  }

  /** An earlier version is rebuilt from the history, since documents drop deleted text. */
  public CompletableFuture<FrozenConversation> at(String conversation, long version, Aside aside) {

    return start(
        conversation,
        document -> {
          checkReadable(version, document);
          return version == document.version()
              ? completedFuture(document.freeze())
              : domain.call(services -> services.rewinds().to(conversation, version, aside));
        });
  }

  public CompletableFuture<History> history(String conversation) {
    return document(
        conversation,
        _ -> {
          Ledger ledger = ledger();
          ConversationCopy copy = ledger.conversation(conversation);
          return new History(
              ledger.access().readsFrom(copy, address),
              ledger.format() < Access.FORMAT_THAT_HIDES || ledger.access().sharesHistory(copy));
        });
  }

  /** There may be fewer than the limit before the head. */
  public CompletableFuture<Changes> changes(String conversation, long after, int limit) {
    return document(conversation, document -> checkReadable(after, document))
        .thenCompose(
            head ->
                new Inspector(domain)
                    // Never past the version that granted access.
                    .history(conversation, after, (int) Math.min(limit, head - after))
                    .thenApply(versions -> new Changes(versions, head)));
  }

  /** A page of signed history. Access is checked again after it, which may run to a later head. */
  public CompletableFuture<Inspector.Export> export(String conversation, long after) {
    Function<Conversation, Long> whole = document -> checkReadable(0, document);
    return document(conversation, whole)
        .thenCompose(_ -> new Inspector(domain).export(conversation, after))
        .thenCompose(page -> document(conversation, whole).thenApply(_ -> page));
  }

  /** As {@link #document}, for work that goes on after the document has been read. */
  public <T> CompletableFuture<T> start(
      String conversation, Function<Conversation, CompletableFuture<T>> work) {
    return new Absence(domain, address, conversation)
        .confirm(
            Absence::isReason,
            () ->
                unlessTooLarge(
                    conversation,
                    startUnchecked(
                        conversation,
                        (services, document) -> {
                          if (!admits(services, document, address)) {
                            throw DeniedException.notFound(conversation);
                          }
                          Erasures.checkNotBack(services.ledger(), conversation);
                          services
                              .leadership()
                              .watches()
                              .glance(services.ledger().conversation(conversation));
                          return work.apply(document);
                        }),
                    (ledger, copy) -> !ledger.access().lists(copy, address),
                    _ -> failedFuture(DeniedException.notFound(conversation))));
  }

  /**
   * For a call that shows nothing of the document. If it fails because that is too large for this
   * node, and the account may be let off it, {@code without} answers instead.
   */
  <T> CompletableFuture<T> unlessTooLarge(
      String conversation,
      CompletableFuture<T> call,
      BiPredicate<Ledger, ConversationCopy> mayDoWithout,
      Function<Services, CompletableFuture<T>> without) {
    return call.exceptionallyCompose(
        failure -> {
          Services services = domain.services();
          if (!(Absence.cause(failure) instanceof UnavailableException)
              || services == null
              || !services.ledger().holds(conversation)) {
            return failedFuture(failure);
          }
          Ledger ledger = services.ledger();
          ConversationCopy copy = ledger.cache().cached(conversation);
          return copy != null
                  && ledger.documents().isTooLarge(copy)
                  && ledger.access().wasInvited(copy, address)
                  && mayDoWithout.test(ledger, copy)
              ? without.apply(services)
              : failedFuture(failure);
        });
  }

  static boolean admits(Services services, Conversation document, String address) {
    return services
        .ledger()
        .access()
        .admits(services.ledger().conversation(document.id()), document, address);
  }

  /**
   * Starts work while the document is at hand, whether or not it admits the account. For one that
   * was never invited, the document is empty.
   */
  <T> CompletableFuture<T> startUnchecked(
      String conversation, BiFunction<Services, Conversation, CompletableFuture<T>> work) {
    return domain.call(
        services -> {
          Ledger ledger = services.ledger();
          Supplier<Boolean> invited =
              () ->
                  ledger.access().wasInvited(ledger.conversation(conversation), address)
                      || ledger.invitations().isDeclinedAfterTakingPart(address, conversation);
          return (invited.get() ? completedFuture(true) : services.calls().read(invited))
              .thenCompose(
                  known ->
                      known
                          ? startOnDocument(
                              conversation, document -> work.apply(services, document))
                          : work.apply(services, Conversation.empty(conversation)));
        });
  }

  private <T> CompletableFuture<T> startOnDocument(
      String conversation, Function<Conversation, CompletableFuture<T>> work) {
    record Started<R>(CompletableFuture<R> result) {}
    return new Inspector(domain)
        .<Started<T>>read(
            conversation, document -> new Started<>(completedFuture(document).thenCompose(work)))
        .thenCompose(Started::result);
  }

  /** The account's own or its groups', while the document is at hand. */
  public @Nullable Role role(Conversation document) {
    return ledger().access().role(ledger().conversation(document.id()), document, address);
  }

  /** While the document is at hand. */
  private Ledger ledger() {
    return requireNonNull(domain.services()).ledger();
  }

  private long checkReadable(long version, Conversation document) {
    return checkShown(ledger(), address, version, document);
  }

  /** As {@link #checkVersion}, for one that an admitted account asks for. */
  static long checkShown(Ledger ledger, String address, long version, Conversation document) {
    long head = checkReadable(ledger, address, version, document);
    ConversationCopy copy = ledger.conversation(document.id());
    if (version < copy.hiddenBefore()) {
      throw new DeniedException(
          DeniedException.HISTORY_HIDDEN,
          "The history before version %d is closed while this server erases a message from it."
              .formatted(copy.hiddenBefore()));
    }
    return head;
  }

  /** The same for the base of an edit, which shows no text. */
  static long checkReadable(Ledger ledger, String address, long version, Conversation document) {
    long head = checkVersion(version, document);
    ConversationCopy copy = ledger.conversation(document.id());
    if (!ledger.access().mayRead(copy, address, version)) {
      throw new DeniedException(
          DeniedException.HISTORY_HIDDEN,
          "Your history begins at version %d, when you were added. An owner can share the rest."
              .formatted(ledger.access().readsFrom(copy, address)));
    }
    return head;
  }

  /** Returns the document's version. */
  static long checkVersion(long version, Conversation document) {
    if (version >= 0 && version <= document.version()) {
      return document.version();
    }
    String message =
        "There is no version " + version + ": the newest is " + document.version() + ".";
    throw version < 0
        ? new IllegalArgumentException(message)
        : new NoSuchVersionException(version, message);
  }
}
