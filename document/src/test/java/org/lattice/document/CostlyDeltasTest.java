package org.lattice.document;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * No operation of a delta may go over all that its conversation holds. One that did would take each
 * of these a hundred times as long. Only the thread's own time on a processor counts, so a busy
 * machine changes nothing.
 */
class CostlyDeltasTest {
  private static final Duration FAR_TOO_MUCH = Duration.ofSeconds(2);

  @Test
  void settingsBesideTheHeaviestAttributes() throws Exception {
    Host host = Host.withText("x");
    for (int n = 0; n < Limits.ATTRIBUTES - 1; n++) {
      host.submit(ALICE, new Op.SetAttribute("k" + n, "v".repeat(Limits.ATTRIBUTE_VALUE_BYTES)));
    }
    List<Op> ops = new ArrayList<>(nCopies(37_000, new Op.SetAttribute("a", "")));
    ops.add(new Op.SetAttribute("title", "T"));

    assertCheap(host, BOB, ops);
    assertThat(host.follower.attributes()).hasSize(Limits.ATTRIBUTES).containsEntry("title", "T");
  }

  @Test
  void takingOverAgainAndAgainAmongTheMostReaders() throws Exception {
    Host host = Host.withText("x");
    String reader = "r@a.a";
    host.submit(ALICE, new Op.RemoveParticipant(BOB), new Op.SetParticipant(reader, Role.READER));
    for (int part = 0; part < 5; part++) {
      String name = "p" + part + "x";
      host.submit(
          ALICE,
          ops(9990, n -> new Op.SetParticipant(name + n + "@a.a", Role.READER)).toArray(Op[]::new));
    }
    host.submit(Names.serverOf("a.example"), new Op.SetStanding(ALICE, Standing.DISABLED));
    List<Op> ops =
        ops(18_001, n -> new Op.SetParticipant(reader, n % 2 == 0 ? Role.OWNER : Role.READER));
    ops.add(1, new Op.SetParticipant(BOB, Role.OWNER));

    assertCheap(host, reader, ops);
    assertThat(host.follower.role(reader)).isEqualTo(Role.OWNER);
  }

  @Test
  void formatsBesideHeavyItemsThatAreNearlyAlike() throws Exception {
    Host host = Host.withText("x");
    Map<String, String> heavy = new HashMap<>();
    IntStream.range(0, 30).forEach(n -> heavy.put("k" + n, "v".repeat(8000)));
    for (int n = 0; n < 120; n++) {
      heavy.put("z", Integer.toString(100 + n));
      host.submit(ALICE, Host.edit(new Step.Insert(1, "y", Attributes.of(heavy))));
    }

    assertCheap(
        host, BOB, ops(10_000, n -> Host.edit(new Step.Format(0, 1, Attributes.of("b", "" + n)))));
    assertThat(host.follower.text(Host.ROOT)).isEqualTo("x" + "y".repeat(120));
  }

  private static List<Op> ops(int count, IntFunction<Op> each) {
    return new ArrayList<>(IntStream.range(0, count).mapToObj(each).toList());
  }

  private static void assertCheap(Host host, String author, List<Op> ops) throws Exception {
    Delta delta = host.delta(author, ops.toArray(Op[]::new));
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    host.order(delta);
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    assertThat(Duration.ofNanos(nanos)).isLessThan(FAR_TOO_MUCH);
  }
}
