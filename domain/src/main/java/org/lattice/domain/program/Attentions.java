package org.lattice.domain.program;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Refusal;
import org.lattice.domain.inbox.Attention;
import org.lattice.domain.inbox.Choices;
import org.lattice.domain.inbox.ReadMarks;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.GroupRows;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;

/** What one account has read of a conversation, and has chosen for it. */
public final class Attentions {
  /** In one shard. Each page of an inbox names them all to the index. */
  private final DomainAccess domain;

  private final String address;
  private final String conversation;

  /** The conversation as it stands for the account. */
  public record State(String title, long readVersion, Attention attention) {}

  public Attentions(DomainAccess domain, String address, String conversation) {
    this.domain = domain;
    this.address = address;
    this.conversation = conversation;
  }

  public CompletableFuture<State> read() {
    return domain.call(
        services ->
            new Reads(domain, address)
                .document(
                    conversation,
                    document -> {
                      Ledger ledger = services.ledger();
                      long read =
                          ReadMarks.version(ledger, address, ledger.conversation(conversation));
                      return new State(
                          document.attributes().getOrDefault("title", ""),
                          read,
                          Attention.of(ledger, document, address, read));
                    }));
  }

  public CompletableFuture<Void> choose(Choices choices) {
    Long version = choices.version();
    long through = version == null ? 0 : version;
    return unlessTooLarge(
        through,
        check(through).thenCompose(_ -> write(choices)),
        () -> write((ledger, copy) -> choices.command(ledger, address, copy, null)));
  }

  /** Puts an open conversation into the account's inbox, or takes it out. */
  public CompletableFuture<Void> join(boolean joined) {
    // One who has lost the conversation may still leave it.
    return domain
        .read(services -> GroupRows.hasJoined(services.ledger().store(), address, conversation))
        .thenCompose(was -> was && !joined ? completedFuture(0L) : check(0))
        .thenCompose(_ -> write((ledger, copy) -> joining(ledger, copy, joined)));
  }

  private @Nullable Command joining(Ledger ledger, ConversationCopy copy, boolean joined) {
    if (joined == GroupRows.hasJoined(ledger.store(), address, conversation)) {
      return null;
    }
    if (joined && !ledger.access().isOpenTo(copy, address)) {
      throw new DeniedException(Refusal.FORBIDDEN, "Only an open conversation can be joined.");
    }
    if (joined && !GroupRows.mayJoinMore(ledger.store(), address)) {
      throw new DeniedException(
          Refusal.TOO_LARGE,
          "You have joined " + GroupRows.MOST_JOINED + " open conversations. Leave one first.");
    }
    return Stored.write(GroupRows.joining(address, conversation, joined));
  }

  /** An earlier version than before only ends a mark as unread. */
  CompletableFuture<Void> markRead(long version) {
    return unlessTooLarge(version, check(version), () -> completedFuture(version))
        .thenCompose(_ -> write((ledger, copy) -> ReadMarks.raise(ledger, address, copy, version)))
        .thenCompose(
            _ -> write((ledger, _) -> Choices.read(ledger.store(), address, conversation)));
  }

  /** What the account chooses concerns nobody else, so it is enough that the copy lists it. */
  private <T> CompletableFuture<T> unlessTooLarge(
      long version, CompletableFuture<T> call, Supplier<CompletableFuture<T>> without) {
    return new Reads(domain, address)
        .unlessTooLarge(
            conversation,
            call,
            (ledger, copy) ->
                ledger.access().lists(copy, address) && version >= 0 && version <= copy.version(),
            _ -> without.get());
  }

  private CompletableFuture<Long> check(long version) {
    return new Reads(domain, address)
        .document(
            conversation,
            document -> {
              String message = "version must be 0 to " + document.version();
              checkArgument(version >= 0, "%s", message);
              if (version > document.version()) {
                throw new NoSuchVersionException(version, message);
              }
              return version;
            });
  }

  private CompletableFuture<Void> write(Choices choices) {
    return domain.call(
        services ->
            new Reads(domain, address)
                .start(
                    conversation,
                    document ->
                        attempt(
                            services,
                            choices.command(
                                services.ledger(),
                                address,
                                services.ledger().conversation(conversation),
                                document),
                            () -> write(choices))));
  }

  private CompletableFuture<Void> write(
      BiFunction<Ledger, ConversationCopy, @Nullable Command> change) {
    return domain.call(
        services -> {
          Ledger ledger = services.ledger();
          return attempt(
              services,
              change.apply(ledger, ledger.conversation(conversation)),
              () -> write(change));
        });
  }

  /** If another write got in first, this node has applied it by the time that it hears so. */
  private CompletableFuture<Void> attempt(
      Services services, @Nullable Command command, Supplier<CompletableFuture<Void>> again) {
    domain.requireCaller();
    return command == null
        ? completedFuture(null)
        : services
            .leadership()
            .attempt(command)
            .thenCompose(written -> written ? completedFuture(null) : again.get());
  }
}
