package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class UnsentOpsTest {
  @Test
  void movedOperationsEqualPairwiseTransformation() throws Exception {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      RandomEdits edits = new RandomEdits(random, 4);
      Host host = Host.withText("x".repeat(6));
      Editor own = host.open(Host.BOB);
      Editor other = host.open(Host.BOB);
      List<Op> sent = act(edits, own, random.nextInt(3));
      List<Op> unsent = act(edits, own, 1 + random.nextInt(5));
      List<Op> expected = new ArrayList<>(sent);
      expected.addAll(unsent);

      for (int versions = 0; versions < 4; versions++) {
        other.send(act(edits, other, 1 + random.nextInt(2)));
        Entry entry = other.deliver();
        own.local.applyRemote(Host.BOB, entry.timeMillis(), entry.ops(), unsent);
        expected = Transform.transform(entry.ops(), expected).later();
        assertThat(unsent)
            .as("seed %d", seed)
            .isEqualTo(expected.subList(sent.size(), expected.size()));
      }
    }
  }

  private static List<Op> act(RandomEdits edits, Editor editor, int times) {
    List<Op> ops = new ArrayList<>();
    for (int i = 0; i < times; i++) {
      ops.addAll(edits.act(editor.local));
    }
    return ops;
  }
}
