package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EditorBytesTest {
  @Test
  void aDeltaClaimsWhatItAddsAndARestartKeepsTheCount() throws Exception {
    Host host = Host.withText("x");
    Op key = Host.edit(Host.insert(0, "k"));
    Op own = new Op.Edit(2, List.of(Host.insert(0, "k")));
    Delta delta = host.delta(BOB, key, key, new Op.AddMessage(2, 0), own);
    long claimed = host.conversation.editorGrowth(delta);

    host.order(delta);
    host.restart();

    assertThat(host.conversation.editorBytes()).isPositive().isEqualTo(claimed);
    assertThat(host.conversation.editorGrowth(host.delta(BOB, key, own))).isZero();
  }

  @Test
  void noServerShowsWhatAHostWithoutALimitHasLetGrow() throws Exception {
    Host host = Host.withText("x");
    host.submit(ALICE, forEachMessage(id -> new Op.AddMessage(id, 0)));
    for (int n = 10; n < 25; n++) {
      assertThat(host.follower.fitsIn(Long.MAX_VALUE)).isTrue();
      String editor = "e".repeat(62) + n + "@" + ("d".repeat(60) + ".").repeat(4) + "test";
      host.submit(ALICE, new Op.SetParticipant(editor, Role.EDITOR));
      host.submit(editor, forEachMessage(Op.DeleteMessage::new));
    }

    assertThat(host.follower.fitsIn(Long.MAX_VALUE)).isFalse();
  }

  private static Op[] forEachMessage(LongFunction<Op> op) {
    return LongStream.range(2, 24_000).mapToObj(op).toArray(Op[]::new);
  }
}
