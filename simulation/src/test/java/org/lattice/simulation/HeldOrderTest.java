package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.document.Op;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;

/** What an account writes after being told that an earlier write is held comes after that. */
class HeldOrderTest extends CallStory {
  private static final int WRITES = 8;

  @Test
  void aSmallWriteDoesNotOvertakeALargeOne() {
    setRelay(200, 1);
    holdWrites();

    assertSavedInOrder();
  }

  @Test
  void theOrderOutlastsAnOutage() {
    federation.linkDown(A);
    holdWrites();
    federation.runFor(ofSeconds(30));
    federation.heal(A);

    assertSavedInOrder();
  }

  @Test
  void theOrderOutlastsARestartOfEveryNode() {
    federation.linkDown(A);
    holdWrites();
    federation.runFor(ofMinutes(2));
    federation.domain(B).nodes().forEach(SimulatedNode::kill);
    federation.domain(B).nodes().forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(10));
    federation.heal(A);

    assertSavedInOrder();
  }

  @Test
  void aRefusedWriteHoldsUpNoOther() {
    federation.linkDown(A);
    var removal = new Change.Plain(List.of(new Op.RemoveParticipant(ALICE)));
    var refused = write(BOB, "removal").apply(PAD, removal);
    federation.runFor(ofSeconds(1));
    holdWrites();
    federation.heal(A);

    assertThat(answer(refused)).isEqualTo("forbidden");
    federation.await("the next is saved", ofSeconds(1), () -> alice.version() > 1);
    assertSavedInOrder();
  }

  private void holdWrites() {
    String token = federation.account(BOB).token();
    for (int n = 0; n < WRITES; n++) {
      SimulatedNode node = nodeOf(BOB);
      var caller = new Write.Caller(BOB, token, "key " + n, 0);
      assertThat(await(post(new Write(node.domain(), node.process(), caller), n)))
          .isInstanceOf(Outcome.Held.class);
    }
  }

  private void assertSavedInOrder() {
    assertThat(
            IntStream.range(0, WRITES)
                .mapToObj(n -> ((Outcome.Saved) await(post(write(BOB, "key " + n), n))).version()))
        .isSorted();
  }

  private static CompletableFuture<Outcome> post(Write write, int n) {
    return write.apply(PAD, message(write, 0, n % 2 == 0 ? "Firing. ".repeat(1000) : "Resolved."));
  }
}
