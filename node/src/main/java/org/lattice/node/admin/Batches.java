package org.lattice.node.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;

/** Requests that carry a list. */
final class Batches {
  private Batches() {}

  static <T> List<T> read(Request request, Class<T[]> type) {
    List<T> items = List.of(request.json(type));
    if (items.size() > Admin.MAX_BATCH) {
      throw HttpException.badRequest("Send at most " + Admin.MAX_BATCH + " in one request.");
    }
    return items;
  }

  /**
   * Answers the items in order, a group at a time so that live traffic passes in between, until all
   * are done or the answers so far are enough.
   */
  static <T, A> CompletableFuture<List<A>> answer(
      List<T> items,
      int groupSize,
      Function<T, CompletableFuture<A>> call,
      Predicate<List<A>> enough) {
    var batch =
        new Object() {
          final List<A> answers = new ArrayList<>();

          CompletableFuture<List<A>> next() {
            int done = answers.size();
            if (done == items.size() || (done > 0 && enough.test(answers))) {
              return completedFuture(answers);
            }
            List<CompletableFuture<A>> group =
                items.stream().skip(done).limit(groupSize).map(call).toList();
            return CompletableFuture.allOf(group.toArray(CompletableFuture<?>[]::new))
                .thenCompose(
                    _ -> {
                      group.forEach(answer -> answers.add(answer.join()));
                      return next();
                    });
          }
        };
    return batch.next();
  }
}
