package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.current.Copies;
import org.lattice.domain.inbox.Filter;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.PageMaker;
import org.lattice.domain.inbox.Portion;
import org.lattice.domain.inbox.Stretch;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;

/** One account's conversations. Bad arguments throw {@link IllegalArgumentException}. */
public final class Inbox {
  private static final int MOST_COUNTED = 1000;
  private static final int MOST_LISTINGS = 3;
  private static final Filter COUNTED = new Filter(true, false, false, true);

  private final DomainAccess domain;
  private final String address;

  /** {@code more} says that the counting stopped early. */
  public record Unread(int conversations, long messages, boolean more) {}

  public Inbox(DomainAccess domain, String address) {
    this.domain = domain;
    this.address = address;
  }

  /** The most recently changed first, with the status of each copy. */
  public CompletableFuture<InboxPage> list(InboxQuery query) {
    return page(query, false);
  }

  /** A page of this conversation alone, from its shard. It fails if the inbox lacks it. */
  public CompletableFuture<InboxPage> entry(String conversation) {
    return domain
        .call(
            services -> {
              Freshness freshness = new Freshness(domain, services, address);
              return judged(
                  () -> services.inboxes().only(address, conversation, freshness::notice),
                  freshness,
                  MOST_LISTINGS);
            })
        .thenApply(
            portion -> {
              if (portion.partial()) {
                throw new UnavailableException("the conversation is too large for this node");
              }
              if (portion.entries().isEmpty()) {
                throw portion.end() == null
                    ? DeniedException.notFound(conversation)
                    : new UnavailableException("the conversation is still being checked");
              }
              return InboxPage.of(portion.entries(), null, false);
            });
  }

  /** As {@link #list}, but it asks no host. */
  CompletableFuture<List<String>> ids(InboxQuery query) {
    return page(query, true)
        .thenApply(page -> page.conversations().stream().map(Summary::id).toList());
  }

  private CompletableFuture<InboxPage> page(InboxQuery query, boolean counting) {
    if (query.after().isEmpty()) {
      return make(query, counting);
    }
    return domain
        .call(
            services -> {
              long last = new PageMaker(query, services.inboxes()).lastPage();
              return services.calls().follow(EarlierPages.recall(services, last));
            })
        .thenCompose(_ -> make(query, counting));
  }

  private CompletableFuture<InboxPage> make(InboxQuery query, boolean counting) {
    return domain.call(
        services -> {
          if (!services.gathering().isAlone()) {
            return new GatheredPage(services, address, query, counting).make();
          }
          PageMaker maker = new PageMaker(query, services.inboxes());
          return portion(services, query, maker.stretch(0, null), counting)
              .thenApply(
                  portion -> {
                    maker.heard(0, portion.sinceIndex(), portion.partial());
                    maker.take(List.of(portion));
                    return maker.page();
                  });
        });
  }

  /** This shard's part of a page. One that is only for {@code counting} judges no copies. */
  CompletableFuture<Portion> portion(
      Services services, InboxQuery query, Stretch stretch, boolean counting) {
    if (counting) {
      return catchUp(services, query, stretch, true)
          .thenCompose(_ -> services.inboxes().list(address, query, stretch, _ -> {}));
    }
    Freshness freshness = new Freshness(domain, services, address);
    return catchUp(services, query, stretch, counting)
        .thenCompose(
            _ ->
                judged(
                    () -> services.inboxes().list(address, query, stretch, freshness::notice),
                    freshness,
                    MOST_LISTINGS));
  }

  /** Where this shard's part of a page lies. */
  CompletableFuture<Portion.Prospect> prospect(
      Services services, InboxQuery query, Stretch stretch, boolean counting) {
    return catchUp(services, query, stretch, counting)
        .thenCompose(_ -> services.inboxes().prospect(address, query, stretch));
  }

  private CompletableFuture<Void> catchUp(
      Services services, InboxQuery query, Stretch stretch, boolean counting) {
    boolean onlyIds = counting && !query.filter().equals(COUNTED);
    if (onlyIds || stretch.isBegun() || query.crowded().getAsBoolean()) {
      return completedFuture(null);
    }
    Copies copies = services.copies();
    return copies.knowsBusyCopies()
        ? copies.catchUpInbox(address, List.of())
        : services
            .inboxes()
            .latest(address, Copies.MOST_BUSY)
            .thenCompose(latest -> copies.catchUpInbox(address, latest));
  }

  /**
   * Only a page says which hosts to ask, so it is made again if their answers have overtaken it.
   */
  private static CompletableFuture<Portion> judged(
      Supplier<CompletableFuture<Portion>> listing, Freshness freshness, int tries) {
    return listing
        .get()
        .thenCompose(
            page ->
                freshness
                    .confirm(page.summaries().stream().map(Summary::id).toList())
                    .thenCompose(
                        _ ->
                            tries > 1 && isOvertaken(freshness, page)
                                ? judged(listing, freshness, tries - 1)
                                : completedFuture(
                                    page.withCopies(
                                        one -> freshness.status(one.id(), one.version())))));
  }

  private static boolean isOvertaken(Freshness freshness, Portion page) {
    return page.summaries().stream()
        .anyMatch(summary -> freshness.isOvertaken(summary.id(), summary.version()));
  }

  public CompletableFuture<Unread> unread() {
    return unread(() -> false);
  }

  /** See {@link InboxQuery#crowded}. */
  public CompletableFuture<Unread> unread(BooleanSupplier crowded) {
    InboxQuery query = new InboxQuery("", null, COUNTED, "", MOST_COUNTED, crowded);
    return page(query, true)
        .thenApply(
            page ->
                new Unread(
                    page.conversations().size(),
                    page.conversations().stream().mapToLong(Summary::unread).sum(),
                    page.next() != null || page.partial()));
  }

  /** See {@link Attentions#markRead}. */
  public CompletableFuture<Void> markRead(String conversation, long version) {
    return new Attentions(domain, address, conversation).markRead(version);
  }
}
