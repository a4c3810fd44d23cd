package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.testing.ScriptedHistory.insert;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.Signer;

/**
 * A key that has been replaced may be revoked without the host's knowing, so nothing that it signed
 * may be saved much later. The scripted domain stands for a release that takes no care of that.
 */
class ReplacedKeyTest extends HostileStory {
  @Test
  void aConnectionThatOutlastsAnOutageRepeatsNothingUnderTheOldKey() {
    ScriptedHistory pad = evesPad("pad");
    evil.publish(B, pad, 0);
    OpenConversation bob = user(BOB, 0).open(pad.id());
    federation.relay().intercept(parcel -> !parcel.to().equals(EVIL));
    type(bob, "held");
    pause(20);
    // After a failure, a new connection waits long for its first answer.
    ScriptedLink link = evil.link(B);
    link.sendHeader(link.header().setFrom(link.connections() + 1).setTo(0).setReceived(0));
    pause(5);

    Signer next = trust.rotate(B);
    pause(60);
    evil.heard().clear();
    federation.relay().intercept(_ -> true);

    federation.await("it comes", () -> evil.heard().stream().anyMatch(Packet::hasSubmission));
    assertThat(evil.heard())
        .filteredOn(Packet::hasSubmission)
        .extracting(packet -> packet.getSubmission().getSigner())
        .containsOnly(next.id());
  }

  @Test
  void aHostWaitsForTheSignatureOfTheKeyThatItsPeerNowUses() {
    OpenConversation pad = user(ALICE, 0).create("pad", ">", List.of(EVE));
    List<Delta> held =
        List.of(
            Delta.of(
                new WriterId(EVE, 1), 1, 1, pad.hash(), ByteString.EMPTY, List.of(insert(0, "a"))));
    Submission.Builder early = ScriptedDomain.submission(pad.id(), held, trust.keyring(EVIL));
    trust.rotate(EVIL);
    evil.greet(A);

    evil.send(A, Packet.newBuilder().setSubmission(early));
    pause(5);
    assertThat(pad.version()).isEqualTo(1);

    evil.submit(pad.id(), held);
    awaitText(pad, "a>");
  }
}
