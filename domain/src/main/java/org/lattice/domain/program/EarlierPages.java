package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.call.Method;
import org.lattice.domain.inbox.GivenPages;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.LedgerProto.GivenPage;
import org.lattice.domain.service.Services;
import org.lattice.platform.Mesh;

/** Gets a walk's {@link GivenPages} from whichever nodes made or kept them. */
final class EarlierPages {
  /** A node of 0.5.0 takes any answer for the whole walk. */
  private static final int FORMAT_WITH_PARTS = 6;

  private static final long PATIENCE_NANOS = 2 * SECOND;
  private static final GivenPage NONE = GivenPage.getDefaultInstance();
  private static final Method<GivenPage, GivenPage> RECALL =
      new Method<>(Kind.GIVEN_PAGES, GivenPage.parser(), GivenPage.parser());

  private EarlierPages() {}

  static void serve(Services services) {
    GivenPages pages = services.inboxes().givenPages();
    services
        .shardCalls()
        .calls()
        .serve(
            RECALL,
            (asked, answers) -> {
              GivenPage found = pages.joined(asked.getId());
              if (services.ledger().format() >= FORMAT_WITH_PARTS) {
                answers.accept(found == null ? NONE : found);
              } else if (found != null && found.getBefore() == 0) {
                answers.accept(found);
              }
            });
  }

  /** Completes once this node has all up to that page, or no other has given the rest. */
  static CompletableFuture<Void> recall(Services services, long last) {
    GivenPages pages = services.inboxes().givenPages();
    long lacking = pages.lacking(last);
    if (lacking == 0) {
      return completedFuture(null);
    }
    CompletableFuture<GivenPage> first = new CompletableFuture<>();
    var _ =
        CompletableFuture.allOf(
                copiesByNode(services).asMap().values().stream()
                    .map(copies -> ask(services, copies, lacking, first))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> first.complete(NONE));
    return first.thenCompose(
        found -> {
          if (found.equals(NONE)) {
            return completedFuture(null);
          }
          pages.keep(found);
          // By its own link, since making room for it may have dropped the later pages.
          return recall(services, found.getBefore());
        });
  }

  /** Any of a node's copies answers for it. */
  private static CompletableFuture<Void> ask(
      Services services, Collection<Integer> copies, long id, CompletableFuture<GivenPage> first) {
    Iterator<Integer> tries = Iterators.cycle(copies);
    return services
        .shardCalls()
        .calls()
        .call(tries::next, RECALL, GivenPage.newBuilder().setId(id).build(), PATIENCE_NANOS)
        .thenAccept(
            found -> {
              if (!found.equals(NONE)) {
                first.complete(found);
              }
            });
  }

  private static ListMultimap<Integer, Integer> copiesByNode(Services services) {
    ListMultimap<Integer, Integer> copies = LinkedListMultimap.create();
    services.gathering().shards().stream()
        .flatMap(shard -> shard.addresses().stream())
        .forEach(copy -> copies.put(Mesh.nodeOf(copy), copy));
    return copies;
  }
}
