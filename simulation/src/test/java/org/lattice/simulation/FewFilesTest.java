package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
