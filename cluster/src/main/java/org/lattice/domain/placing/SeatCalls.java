package org.lattice.domain.placing;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.lattice.domain.call.Method;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.ShardProto.Move;
import org.lattice.domain.proto.ShardProto.Successor;
import org.lattice.domain.proto.ShardProto.Vacancy;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.split.ShardParts;
import org.lattice.platform.Mesh;

/** What the root's leader asks of a shard's seats, and their answers. */
final class SeatCalls {
  private static final Method<Vacancy, Nothing> VACATE =
      new Method<>(Kind.VACATE, Vacancy.parser(), Nothing.parser());
  private static final Method<Successor, Nothing> HAND_OVER =
      new Method<>(Kind.HAND_OVER, Successor.parser(), Nothing.parser());
  private static final long VACANCY_NANOS = 1000 * MILLI;
  private static final long HAND_OVER_NANOS = 400 * MILLI;

  private final ShardParts parts;
  private final Neighbours node;

  SeatCalls(ShardParts parts, Neighbours node) {
    this.parts = parts;
    this.node = node;
    parts.shards().calls().serve(VACATE, this::commitWithoutOldHolder);
    parts
        .shards()
        .calls()
        .serve(
            HAND_OVER,
            (successor, answers) -> {
              node.handOver(successor.getNode());
              answers.accept(Nothing.getDefaultInstance());
            });
  }

  /**
   * Completes once each of the other two seats has had an entry committed while it was deaf to the
   * old holder. Whatever one of them shared with only that node is then on the other's disk too.
   */
  CompletableFuture<Void> vacate(ShardMap.Shard shard, Move move) {
    Vacancy vacancy = Vacancy.newBuilder().setSince(move.getSince()).build();
    return CompletableFuture.allOf(
        shard.addresses().stream()
            .filter(address -> Mesh.nodeOf(address) != move.getFrom())
            .map(
                address ->
                    parts.shards().calls().call(() -> address, VACATE, vacancy, VACANCY_NANOS))
            .toArray(CompletableFuture[]::new));
  }

  /** It may come to nothing. */
  void ask(LeaderPlan.HandOver handOver) {
    int leader = Mesh.address(handOver.from(), handOver.shard().number());
    Successor successor = Successor.newBuilder().setNode(handOver.to()).build();
    var _ = parts.shards().calls().call(() -> leader, HAND_OVER, successor, HAND_OVER_NANOS);
  }

  private void commitWithoutOldHolder(Vacancy vacancy, Consumer<Nothing> answers) {
    commitOnceDeaf(vacancy, parts.loop().nanos() + VACANCY_NANOS / 2, answers);
  }

  /** The question usually arrives just before the map does. */
  private void commitOnceDeaf(Vacancy vacancy, long endNanos, Consumer<Nothing> answers) {
    if (isDeaf(vacancy)) {
      var _ =
          parts
              .leadership()
              .request(Stored.write(List.of()))
              .thenRun(
                  () -> {
                    if (isDeaf(vacancy)) {
                      answers.accept(Nothing.getDefaultInstance());
                    }
                  });
    } else if (parts.loop().nanos() - endNanos < 0) {
      parts.loop().schedule(2 * MILLI, () -> commitOnceDeaf(vacancy, endNanos, answers));
    }
  }

  private boolean isDeaf(Vacancy vacancy) {
    Move move = node.seats().vacancy();
    return move != null && move.getSince() == vacancy.getSince();
  }
}
