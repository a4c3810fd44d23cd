package org.lattice.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASED;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.PENDING;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.admin.Inspector;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/**
 * Bob's domain is away while the host is restored and erases a message. All that the host can then
 * show it is blank, so no hash tells whether it has a version that the host has lost.
 */
final class ForkInSpanTest extends ErasureStory {
  @Override
  boolean erasesMessages() {
    return true;
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aMemberGoesOnOnlyIfItsLastVersionIsTheHosts(boolean lost, boolean whereASegmentEnds) {
    save(new Op.SetParticipant(ANN, Role.READER));
    if (whereASegmentEnds && !lost) {
      save(new Op.RemoveParticipant(ANN));
    }
    federation.runFor(ofSeconds(3));
    ByteString backup = backUp(A);
    federation.linkDown(C);
    if (lost) {
      assertThat(answer(post(BOB, "lost", "pay 100"))).isEqualTo("ok");
    }
    federation.linkDown(B);
    federation.domain(A).restore(backup, SimulatedDomain.NODES);
    federation.heal(C);
    federation.runFor(ofSeconds(30));
    var _ =
        federation.domain(A).call(root -> root.operator().overrideRecovery().thenApply(_ -> true));
    if (whereASegmentEnds && lost) {
      save(new Op.RemoveParticipant(ANN));
    }
    assertThat(answer(post(ALICE, "instead", "pay nothing"))).isEqualTo("ok");
    eraseSecret();
    pass(ofDays(7));
    awaitStates(ERASED, PENDING, ERASED);

    federation.heal(B);
    federation.runFor(ofMinutes(2));
    assertThat(stopped()).map(Inspector.Stopped::fork).isEqualTo(lost ? List.of(true) : List.of());

    var _ = federation.domain(B).call(root -> root.operator().resume(PAD).thenApply(_ -> true));
    assertThat(answer(post(ALICE, "later", "later"))).isEqualTo("ok");
    federation.runFor(ofMinutes(2));
    assertThat(stopped()).hasSize(lost ? 1 : 0);
    assertThat(head(B).equals(head(A))).isNotEqualTo(lost);
  }

  @Test
  void aHostThatIsRestoredTwiceTakesTheBlankBranchThatItHadLast() {
    ByteString first = backUp(A);
    List<SimulatedNode> others =
        Stream.of(B, C).flatMap(name -> federation.domain(name).nodes().stream()).toList();
    others.forEach(SimulatedNode::kill);
    assertThat(answer(post(ALICE, "lost", "pay 100"))).isEqualTo("ok");
    ByteString second = backUp(A);
    federation.domain(A).restore(first, SimulatedDomain.NODES);
    others.forEach(SimulatedNode::restart);
    federation.runFor(ofMinutes(1));
    assertThat(answer(post(ALICE, "instead", "pay nothing"))).isEqualTo("ok");
    eraseSecret();
    awaitErased();

    federation.domain(A).restore(second, SimulatedDomain.NODES);
    federation.runFor(ofMinutes(1));
    assertThat(answer(post(ALICE, "later", "later"))).isEqualTo("ok");
    assertSettled();

    assertThat(content(A)).contains("pay nothing", "later").doesNotContain("pay 100");
    assertThat(content(B)).isEqualTo(content(A));
    awaitErased();
  }

  private void eraseSecret() {
    var secret = MessageChoice.newBuilder().addIds(write(BOB, "the secret").messageId());
    var _ = await(erasure(ALICE).messages(secret.build(), true));
  }

  private String content(String domain) {
    return federation
        .domain(domain)
        .call(root -> root.inspector().read(PAD, Conversation::content))
        .toStringUtf8();
  }

  private List<Inspector.Stopped> stopped() {
    return federation.domain(B).leader().domain().inspector().status().stopped();
  }

  private Inspector.Head head(String domain) {
    return federation.domain(domain).call(root -> root.inspector().head(PAD));
  }
}
