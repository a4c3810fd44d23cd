package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASED;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASING;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.KEPT;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.PENDING;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Op;
import org.lattice.domain.admin.Records;
import org.lattice.domain.ledger.Keys;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** A domain lists no obstacle only if no erased text is on its disks, or a hold keeps that. */
final class ScrubObstaclesTest extends ErasureStory {
  private boolean ofMessages;

  @Override
  boolean erasesMessages() {
    return ofMessages;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasureHasAnObstacleUntilItsTextIsGone(boolean messages) {
    ofMessages = messages;
    var _ = operate(A, Records::scrub);
    federation.linkDown(C);
    erase();
    awaitStates(PENDING, ERASED, PENDING);
    assertThat(obstacles(A))
        .containsExactly(PAD + ": c.test has yet to answer, and has seven days for that");

    federation.heal(C);
    for (int i = 0; i < 600 && !obstacles(A).isEmpty(); i++) {
      federation.runFor(ofSeconds(1));
    }

    assertThat(obstacles(A)).isEmpty();
    assertThat(traces(A)).isEmpty();
  }

  @Test
  void aDomainThatLeftBeforeTheTextWasWrittenIsNone() {
    ofMessages = true;
    save(new Op.RemoveParticipant(CAROL));
    federation.linkDown(C);
    assertThat(answer(post(ALICE, "later", "a later secret"))).isEqualTo("ok");

    long later = write(ALICE, "later").messageId();
    var _ = await(erasure(ALICE).messages(MessageChoice.newBuilder().addIds(later).build(), true));
    federation.runFor(ofMinutes(1));

    assertThat(listed()).containsEntry(A, ERASED);
  }

  @Test
  void theRestIsAnObstacle() {
    var _ = operate(A, Records::scrub);
    federation.runFor(ofSeconds(20));
    erase();
    federation.runFor(ofSeconds(10));

    assertThat(listed()).containsEntry(A, ERASING);
    assertThat(obstacles(A)).singleElement().asString().contains("rest");
    assertThat(operate(A, Records::scrubs).wanted()).isTrue();
  }

  @Test
  void aHoldIsNoneUntilItIsReleased() {
    hold(A, PAD);
    erase();
    awaitStates(KEPT, ERASED, ERASED);
    assertThat(obstacles(A)).isEmpty();
    assertThat(operate(A, Records::scrubs).kept()).isOne();

    var _ = operate(A, records -> records.release(PAD));

    assertThat(obstacles(A)).isNotEmpty();
  }

  @Test
  void aFolderThatIsSetAsideAfterItsNodesScrubIsOne() {
    SimulatedNode down = nodeOf(BOB);
    SimulatedNode done = federation.domain(B).leader();
    down.kill();
    erase();
    awaitStates(ERASED, ERASING, ERASED);

    done.setOldData("set-aside-1");
    down.restart();
    federation.runFor(ofMinutes(2));

    assertThat(listed()).containsEntry(B, ERASING);
    assertThat(obstacles(B))
        .containsExactly("node " + done.number() + ": it has old data in set-aside-1");
    done.setOldData();
    awaitErased();
  }

  @Test
  void aNodeThatFailsToRewriteAHistorySaysSoAndTriesAgain() {
    ofMessages = true;
    var _ = operate(A, Records::scrub);
    erase();
    SimulatedNode node = nodeOf(ALICE);
    var faults = node.process().surviveFaults();
    Store store = node.storage().store();
    byte[] key = Keys.BLANKING_JOB.of(PAD);
    federation.await("it is dropped", () -> store.get(key) != null);
    byte[] job = requireNonNull(store.get(key));
    store.write(new Store.Batch().put(key, new byte[] {-1}));
    var _ = operate(A, Records::scrub);
    federation.runFor(ofSeconds(5));
    assertThat(obstacles(A)).anyMatch(one -> one.contains("failed to"));
    assertThat(faults).isNotEmpty();

    store.write(new Store.Batch().put(key, job));

    awaitErased();
  }

  /** The disk has all of the log that its siblings have deleted, so it is not rebuilt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskFromTheMiddleOfAScrubIsScrubbedWhenItReturns(boolean messages) {
    ofMessages = messages;
    SimulatedNode node = nodeOf(ALICE);
    erase();
    List<SimulatedStorage> disks = new ArrayList<>();
    while (listed().get(A) != ERASED) {
      if (traces(A).contains(node + " shard 0: BLOCK")) {
        disks.add(node.storage().copy());
      }
      federation.runFor(ofMillis(50));
    }
    federation.runFor(ofSeconds(10));

    for (SimulatedStorage old : disks.reversed().stream().limit(6).toList()) {
      node.kill();
      node.restart(old.withMemoryOf(node.storage()));
      federation.runFor(ofSeconds(20));
      assertThat(traces(A)).isEmpty();
    }
  }

  private List<String> obstacles(String domain) {
    return operate(domain, Records::scrubs).obstacles();
  }

  private void erase() {
    var bobs = MessageChoice.newBuilder().setAuthor(BOB).build();
    var _ = await(ofMessages ? erasure(ALICE).messages(bobs, true) : erasure(ALICE).erase());
  }
}
