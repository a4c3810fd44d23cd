package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.call.Method;
import org.lattice.domain.inbox.GivenPages;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.LedgerProto.GivenPage;
import org.lattice.domain.service.Services;

/** Gets a walk's {@link GivenPages} from whichever copies made or kept them. */
final class EarlierPages {
  private static final long PATIENCE_NANOS = 500 * MILLI;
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
            (asked, answers) ->
                Optional.ofNullable(pages.joined(asked.getId())).ifPresent(answers));
  }

  /** Completes once this node has all up to that page, or no other has given the rest. */
  static CompletableFuture<Void> recall(Services services, long last) {
    GivenPages pages = services.inboxes().givenPages();
    long lacking = pages.lacking(last);
    if (lacking == 0) {
      return completedFuture(null);
    }
    GivenPage question = GivenPage.newBuilder().setId(lacking).build();
    return CompletableFuture.anyOf(
            services.gathering().shards().stream()
                .flatMap(shard -> shard.addresses().stream())
                .map(
                    copy ->
                        services
                            .shardCalls()
                            .calls()
                            .call(() -> copy, RECALL, question, PATIENCE_NANOS)
                            .thenAccept(pages::keep))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> null);
  }
}
