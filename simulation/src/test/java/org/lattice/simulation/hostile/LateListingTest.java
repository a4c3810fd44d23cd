package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.testing.ScriptedHistory;

/** An honest host's listing is paced, so a live packet with its position may overtake it. */
class LateListingTest extends HostileStory {
  @Test
  void aCopyIsLiveOnlyOnceTheListingHasEnded() {
    ScriptedHistory pad = evesPad("pad");
    evil.publish(B, pad, 0);
    OpenConversation bob = user(BOB, B, true).open(pad.id());
    pause(5);
    evil.setAnswering(false);
    evil.meetAgain(B);
    pause(5);

    evil.send(B, Packet.newBuilder().setThrough(1000));
    pause(3);
    assertThat(bob.status().getState()).isEqualTo(Status.State.CATCHING_UP);

    evil.send(B, Packet.newBuilder().setListing(Listing.getDefaultInstance()));
    federation.await("it is live", () -> bob.status().getState() == Status.State.LIVE);
  }
}
