package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASED;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.KEPT;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.admin.Records;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** No user reads what their server knows to be erased, whatever its copy has yet to do. */
final class HidingErasedTest extends ErasureStory {
  private boolean ofMessages;

  @Override
  boolean erasesMessages() {
    return ofMessages;
  }

  @Test
  void aCopyThatCatchesUpForAHoldIsHiddenMeanwhile() {
    hold(C, "c.test/another");
    RawClient carol = open(CAROL, pad());
    lagBehind();

    long version = await(erasure(ALICE).erase()).getErasure().getVersion();

    federation.await("she is told", ofMinutes(2), () -> !closings(carol).isEmpty());
    assertThat(federation.domain(C).call(root -> root.inspector().head(PAD)).version())
        .isBetween(1L, version - 1);
    assertThat(read(CAROL)).isNotEqualTo("ok");
    assertThat(closings(carol)).containsExactly(Closed.Cause.REMOVED);
    assertThat(operate(C, Records::scrubs).obstacles()).anyMatch(one -> one.startsWith(PAD));
    federation.runFor(ofMinutes(5));
    awaitErased();
    assertThat(operate(C, Records::scrubs).obstacles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatIsStoppedAtAForkIsKeptFromItsUsers(boolean messages) {
    ofMessages = messages;
    ByteString backup = backUp(A);
    federation.linkDown(B);
    assertThat(answer(post(CAROL, "lost", "lost"))).isEqualTo("ok");
    federation.linkDown(C);
    federation.domain(A).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(10));
    var _ = federation.domain(A).call(root -> root.operator().overrideRecovery());
    assertThat(answer(post(ALICE, "new", "new"))).isEqualTo("ok");
    federation.heal(B);
    federation.heal(C);
    federation.runFor(ofMinutes(1));
    assertThat(read(CAROL)).isEqualTo("ok");

    MessageChoice bobs = MessageChoice.newBuilder().setAuthor(BOB).build();
    var _ = await(messages ? erasure(ALICE).messages(bobs, true) : erasure(ALICE).erase());

    awaitStates(ERASED, ERASED, KEPT);
    assertThat(read(CAROL)).isNotEqualTo("ok");
    assertThat(keeps(C)).isTrue();
  }

  /** Carol's domain has some megabytes to get, over a thin link. */
  private void lagBehind() {
    federation.linkDown(C);
    for (int i = 0; i < 30; i++) {
      String text = HexFormat.of().formatHex(Sharing.noise(100_000 + i).toByteArray());
      assertThat(answer(post(ALICE, "long " + i, text))).isEqualTo("ok");
    }
    federation.runFor(ofSeconds(5));
    federation.heal(C);
    setRelay(20, 0.3);
  }
}
