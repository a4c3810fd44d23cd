package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.program.Write;

/** A node that may open few files, and so takes few connections. */
class FewFilesTest {
  private static final String BOT = "bot@a.test";
  private static final Budget BUDGET = new Budget(Budget.USUAL.heapBytes(), 40);

  private final Federation federation =
      new Federation(
          1,
          new Federation.Options(
              settings -> settings.withBudget(BUDGET), Federation.Options.PRODUCTION.replica()),
          List.of("a.test"));

  @Test
  void aSplitGivesAnAccountNoMore() {
    SimulatedDomain domain = federation.domain("a.test");
    federation.account(BOT);
    for (int shard : List.of(0, 1, 1)) {
      var _ = domain.leader().domain().operator().halve(shard);
      federation.runFor(ofSeconds(5));
    }
    SimulatedNode node = domain.leader();
    var writes =
        IntStream.range(0, 40)
            .mapToObj(
                i ->
                    new Write(
                            node.domainOf("a.test/pad" + i),
                            node.process(),
                            new Write.Caller(BOT, federation.account(BOT).token(), "key" + i, 1000))
                        .create("a.test/pad" + i, List.of()))
            .toList();
    federation.await("all are answered", () -> writes.stream().allMatch(Future::isDone));

    assertThat(writes).filteredOn(write -> !write.isCompletedExceptionally()).hasSize(20);
  }

  @Test
  void oneAccountGetsHalfOfThemAndIsToldWhyItGetsNoMore() {
    String token = federation.account(BOT).token();
    SimulatedNode node = federation.domain("a.test").leader();
    var clients = Stream.generate(() -> new RawClient(federation, BOT, node)).limit(40).toList();
    federation.runFor(ofSeconds(1));

    var write =
        new Write(node.domain(), node.process(), new Write.Caller(BOT, token, "key", 1000))
            .create("a.test/pad", List.of());
    federation.await("the write is answered", write::isDone);

    assertThat(clients).filteredOn(RawClient::isClosed).hasSize(20);
    assertThat(write.exceptionNow()).hasMessageContaining("too many connections");
  }
}
