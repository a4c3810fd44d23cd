package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Formats;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.LedgerProto.Command;

/**
 * Raises the {@linkplain Ledger#format active format}, once every node can read the newest. One
 * that goes back just then stops at the first entry or note of that format, having applied none.
 */
public final class Upgrade {
  private static final Method<Nothing, Formats> FORMATS =
      new Method<>(Kind.FORMATS, Nothing.parser(), Formats.parser());
  private static final long PATIENCE_NANOS = 3 * SECOND;

  private final int nodes;
  private final Ledger ledger;
  private final Leadership leadership;

  public Upgrade(int nodes, Ledger ledger, Leadership leadership) {
    this.nodes = nodes;
    this.ledger = ledger;
    this.leadership = leadership;
    Formats own = Formats.newBuilder().setNewest(Stored.FORMAT).build();
    leadership.calls().serve(FORMATS, (_, answers) -> answers.accept(own));
  }

  /**
   * Completes with the nodes that did not say that they run this release or a later one. Unless
   * there are any, the upgrade is finished.
   */
  public CompletableFuture<List<Integer>> finish() {
    if (ledger.format() == Stored.FORMAT) {
      return CompletableFuture.completedFuture(List.of());
    }
    var ready = IntStream.range(0, nodes).mapToObj(this::isReady).toList();
    return CompletableFuture.allOf(ready.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> IntStream.range(0, nodes).filter(node -> !ready.get(node).join()).boxed().toList())
        .thenCompose(
            unready ->
                unready.isEmpty()
                    ? raise().thenApply(_ -> unready)
                    : CompletableFuture.completedFuture(unready));
  }

  private CompletableFuture<Boolean> isReady(int node) {
    return leadership
        .calls()
        .call(() -> node, FORMATS, Nothing.getDefaultInstance(), PATIENCE_NANOS)
        .handle((formats, failure) -> failure == null && formats.getNewest() >= Stored.FORMAT);
  }

  /** A leader that has gone back meanwhile takes the command for one that writes no rows. */
  private CompletableFuture<Void> raise() {
    Command raise = Stored.write(List.of()).toBuilder().setRaisedFormat(Stored.FORMAT).build();
    return leadership
        .request(raise)
        .thenRun(
            () -> {
              if (ledger.format() < Stored.FORMAT) {
                throw new UnavailableException("the leader now runs an earlier release");
              }
            });
  }
}
