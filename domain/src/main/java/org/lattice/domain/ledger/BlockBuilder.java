package org.lattice.domain.ledger;

import java.util.List;
import java.util.function.Consumer;
import org.lattice.domain.schedule.Scope;
import org.lattice.platform.Worker;

/**
 * Joins and compresses the tails of books that are about to be written, away from the loop. The
 * books go on changing meanwhile, and any may be written without waiting for it.
 */
final class BlockBuilder {
  private final Scope loop;
  private final Worker aside;
  private boolean busy;

  BlockBuilder(Scope loop, Worker aside) {
    this.loop = loop;
    this.aside = aside;
  }

  boolean isBusy() {
    return busy;
  }

  /** Afterwards, each tail that has not been written since holds its blocks. */
  void build(List<Book> books, Consumer<List<Book>> done) {
    List<Tail.Joining> joinings = books.stream().map(book -> book.tail.startJoining()).toList();
    busy = true;
    aside.submit(
        () -> joinings.forEach(Tail.Joining::join),
        loop.guard(
            () -> {
              busy = false;
              joinings.forEach(Tail.Joining::finish);
              done.accept(books);
            }),
        failure -> {
          throw failure;
        });
  }
}
