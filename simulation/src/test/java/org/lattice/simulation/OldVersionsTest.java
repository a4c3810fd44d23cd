package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.FrozenConversation;
import org.lattice.domain.program.Reads;
import org.lattice.domain.rewind.Aside;

class OldVersionsTest extends Story {
  private static final String ANN = "ann@a.test";

  /** Does its work only once it is let go. */
  private static final class Held implements Aside {
    final CompletableFuture<Void> go = new CompletableFuture<>();

    @Override
    public <T> CompletableFuture<T> run(Callable<T> work) {
      return go.thenApply(
          _ -> {
            try {
              return work.call();
            } catch (Exception e) {
              throw new IllegalStateException(e);
            }
          });
    }
  }

  @Test
  void oneAccountsReadsWaitBehindEachOtherAndHoldUpNobodyElse() {
    federation.account(ANN);
    OpenConversation alice = startPad(ANN);
    awaitSaved(alice);
    type(alice, "later");
    awaitSaved(alice);
    Held slow = new Held();
    Held quick = new Held();
    quick.go.complete(null);

    List<CompletableFuture<FrozenConversation>> alices = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      alices.add(firstVersion(ALICE, slow));
    }
    federation.runFor(ofSeconds(1));
    CompletableFuture<FrozenConversation> anns = firstVersion(ANN, quick);
    federation.runFor(ofSeconds(1));
    assertThat(anns).isCompletedWithValueMatching(read -> read.version() == 1);

    slow.go.complete(null);
    federation.runFor(ofSeconds(1));
    assertThat(alices).allSatisfy(read -> assertThat(read.getNow(null).version()).isEqualTo(1));
  }

  private CompletableFuture<FrozenConversation> firstVersion(String reader, Aside aside) {
    return new Reads(federation.domain(A).leader().domain(), reader).at(PAD, 1, aside);
  }
}
