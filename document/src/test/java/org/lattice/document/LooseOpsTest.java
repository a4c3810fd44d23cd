package org.lattice.document;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shares of memory count a delta or an entry by its bytes, so it may keep little more. */
class LooseOpsTest {
  private static final Op KEY = Host.edit(Host.insert(1, "k"));

  @Test
  void aDeltaLetsGoOfManyOperationsAndDecodesThemAgain() throws Exception {
    List<Op> ops = nCopies(10_000, KEY);
    Delta delta = Delta.parse(Host.withText("x").delta(Host.BOB, ops.toArray(Op[]::new)).bytes());

    assertIsCollected(new WeakReference<>(delta.ops().getLast()));

    assertThat(delta.ops()).isEqualTo(ops);
  }

  @Test
  void soDoesAnEntryWhetherOrNotItIsRebased() throws Exception {
    Host host = Host.withText("x");
    Delta late = host.delta(Host.BOB, nCopies(10_000, KEY).toArray(Op[]::new));
    Op first = Host.edit(Host.insert(0, "a"));
    Entry plain =
        Entry.parse(host.submit(Host.ALICE, nCopies(100, first).toArray(Op[]::new)).bytes());
    Entry rebased = Entry.parse(host.order(late).bytes());

    assertIsCollected(new WeakReference<>(plain.ops().getLast()));
    assertIsCollected(new WeakReference<>(rebased.ops().getLast()));

    assertThat(plain.ops()).isEqualTo(nCopies(100, first));
    assertThat(rebased.ops()).isEqualTo(nCopies(10_000, Host.edit(Host.insert(101, "k"))));
    assertThat(rebased.delta().ops()).isEqualTo(nCopies(10_000, KEY));
  }

  private static void assertIsCollected(WeakReference<Op> op) {
    for (int tries = 0; tries < 10 && op.get() != null; tries++) {
      System.gc();
    }
    assertThat(op.get()).isNull();
  }
}
