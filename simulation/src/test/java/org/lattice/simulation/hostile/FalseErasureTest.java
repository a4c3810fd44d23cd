package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.ledger.Erasures;
import org.lattice.protocol.proto.ErasureProto.Erasure;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.testing.ScriptedHistory;

final class FalseErasureTest extends HostileStory {
  private static final String PAD = A + "/pad";
  private static final Erasure FORGED =
      Erasure.newBuilder().setBy(ALICE).setSeal(ByteString.copyFrom(new byte[32])).build();

  @BeforeEach
  void eveIsAnEditor() {
    var _ = user(ALICE, 0).create("pad", ">", List.of(BOB, EVE));
    pause(3);
  }

  @AfterEach
  void nothingIsErased() {
    pause(30);
    awaitText(user(ALICE, 0).open(PAD), ">");
    awaitText(user(BOB, 0).open(PAD), ">");
  }

  @Test
  void anEditorsDomainCannotAskForIt() {
    request(EVE);
    pause(2);
    assertThat(evil.heard().stream().flatMap(packet -> packet.getHostWordsList().stream()))
        .singleElement()
        .matches(word -> word.getReport().getRefusal() == ErasureReport.Refusal.NOT_OWNER);
  }

  @ParameterizedTest
  @ValueSource(strings = {ALICE, Erasures.OPERATOR, ""})
  void norInAnothersName(String name) {
    request(name);
    awaitBlame(A, EVIL, "in another domain's name");
  }

  @Test
  void aReceiptWithoutTheHostsSealErasesNothing() {
    for (Erasure erasure : List.of(FORGED, FORGED.toBuilder().clearSeal().build())) {
      Packet.Builder packet = Packet.newBuilder();
      packet
          .addMemberWordsBuilder()
          .setConversation(PAD)
          .getReceiptBuilder()
          .setState(ErasureState.ERASED)
          .setErasure(erasure);
      evil.send(A, packet);
    }
  }

  @Test
  void onlyItsHostsNoticeCounts() {
    for (String id : List.of(PAD, "no id", "")) {
      Packet.Builder packet = Packet.newBuilder();
      packet
          .addHostWordsBuilder()
          .setConversation(id)
          .getNoticeBuilder()
          .setErasure(FORGED)
          .setDropped(true);
      List.of(A, B).forEach(domain -> evil.send(domain, packet));
    }
  }

  @Test
  void aHostCannotEraseTheEvidenceOfItsFork() {
    ScriptedHistory first = evesPad("forked").type(EVE, "one");
    evil.publish(B, first, 0);
    awaitText(user(BOB, 0).open(first.id()), "onehi>");
    evil.publish(B, evesPad("forked").type(EVE, "two"), 0);
    assertThat(awaitStop(B, first.id()).fork()).isTrue();

    Packet.Builder packet = Packet.newBuilder();
    packet
        .addHostWordsBuilder()
        .setConversation(first.id())
        .getNoticeBuilder()
        .setErasure(FORGED)
        .setDropped(true);
    evil.send(B, packet);
    pause(10);

    assertThat(awaitStop(B, first.id()).fork()).isTrue();
    assertThat(head(B, first.id()).version()).isEqualTo(3);
  }

  private void request(String by) {
    Packet.Builder packet = Packet.newBuilder();
    packet
        .addMemberWordsBuilder()
        .setConversation(PAD)
        .getRequestBuilder()
        .setBy(by)
        .setErase(true);
    evil.send(A, packet);
  }
}
