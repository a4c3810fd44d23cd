package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Blanks;
import org.lattice.domain.admin.Records;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;
import org.lattice.protocol.proto.FederationProto.Answer;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.User;

/**
 * The scripted domain has left, and declares no level, like release 0.5.0. That takes a stand-in
 * for the hash of another history: it stops its copy, or holds its honest host to have forked.
 */
final class StandInHashTest extends HostileStory {
  private static final String PAD = A + "/pad";

  private final SimulatedDomain member = federation.domain(B);
  private ByteString backup = ByteString.EMPTY;

  @BeforeEach
  void allLeaveAndTheTextIsErased() {
    OpenConversation alice = user(ALICE, 0).create("pad", ">", List.of(BOB, EVE));
    pause(3);
    backup = member.call(_ -> member.backUp(member.leader()));
    for (String leaver : List.of(BOB, EVE)) {
      alice.edit(edit -> edit.removeParticipant(leaver));
      pause(3);
    }
    MessageChoice first = MessageChoice.newBuilder().addIds(User.FIRST_MESSAGE).build();
    var _ = federation.domain(A).call(root -> new Records(root).eraseMessages(PAD, first, true));
    pause(30);
    evil.heard().clear();
  }

  @Test
  void itsHostTellsItNone() {
    Packet.Builder packet = Packet.newBuilder();
    packet.addWantsBuilder().setId(1).setConversation(PAD).setAfter(3).setWantsHash(true);
    evil.send(A, packet);
    pause(2);

    assertThat(evil.heard().stream().flatMap(heard -> heard.getAnswersList().stream()))
        .map(Answer::getHead)
        .containsExactly(Head.newBuilder().setConversation(PAD).setVersion(3).build());
  }

  @Test
  void aMemberThatGetsBlankHistoryShowsItNone() {
    member.restore(backup, SimulatedDomain.NODES);
    evil.greet(B);
    pause(30);

    assertThat(head(B, PAD).version()).isEqualTo(2);
    assertThat(evil.heard().stream().flatMap(heard -> heard.getComparisonsList().stream()))
        .noneMatch(head -> Blanks.isStandIn(head.getHash()));
  }
}
