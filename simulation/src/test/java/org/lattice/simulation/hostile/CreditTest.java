package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Role;
import org.lattice.domain.ledger.Stored;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Want;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.simulation.User;

/** A slow peer is sent less, not more, and one of another release is sent nothing. */
class CreditTest extends HostileStory {
  private final OpenConversation pad = user(ALICE, 0).create("pad", ">", List.of(EVE));

  @Test
  void aPeerThatGrantsNothingLaterGetsOneLargeSegmentAndNoHole() {
    evil.link(A).grant(0);
    evil.meetAgain(A);
    evil.send(A, Packet.newBuilder().addWatched(pad.id().hashCode()));
    pause(1);
    evil.heard().clear();
    for (int i = 0; i < 200; i++) {
      User.type(pad, "x");
      federation.runFor(Duration.ofMillis(10));
    }
    int whileSlow = segments().size();
    evil.link(A).grant(Long.MAX_VALUE);
    pause(1);

    List<Segment> segments = segments();
    assertThat(whileSlow).as("only what an offer grants").isLessThan(50);
    assertThat(segments).hasSize(whileSlow + 1);
    assertThat(segments.stream().mapToInt(Segment::size).sum()).isEqualTo(200);
  }

  @Test
  void aBurstOfChangesIsListedInPagesOfBoundedSize() {
    User alice = user(ALICE, 0);
    for (int first = 0; first < 1200; first += 100) {
      List<OpenConversation> batch =
          IntStream.range(first, first + 100)
              .mapToObj(
                  i ->
                      alice
                          .client()
                          .create(
                              A + "/" + i,
                              new ConversationListener() {},
                              edit -> edit.setParticipant(EVE, Role.EDITOR)))
              .toList();
      federation.await("they are saved", () -> batch.getLast().version() > 0);
      batch.forEach(OpenConversation::close);
    }
    evil.heard().clear();
    evil.meetAgain(A);
    pause(5);

    List<Integer> pages =
        evil.heard().stream().map(packet -> packet.getListing().getHeadsCount()).toList();
    assertThat(pages).allMatch(heads -> heads <= 1024);
    assertThat(pages.stream().mapToInt(heads -> heads).sum()).isGreaterThan(1200);
  }

  @Test
  void aPeerThatWantsTooMuchAtOnceLosesTheConnection() {
    evil.link(A).grant(0);
    evil.meetAgain(A);
    pause(1);
    int before = evil.link(A).connections();
    Packet.Builder packet = Packet.newBuilder();
    for (int id = 1; id <= 5000; id++) {
      packet.addWants(Want.newBuilder().setId(id).setConversation(A + "/" + id));
    }
    evil.send(A, packet);
    pause(1);
    assertThat(evil.link(A).connections()).isGreaterThan(before);
  }

  @Test
  void aWantThatIsRepeatedWhileItWaitsIsServedOnce() {
    pause(1);
    evil.heard().clear();
    Packet.Builder packet = Packet.newBuilder();
    for (int id = 1; id <= 3; id++) {
      packet.addWants(Want.newBuilder().setId(id).setConversation(pad.id()));
    }
    evil.send(A, packet);
    pause(1);

    assertThat(segments()).hasSize(1);
    assertThat(evil.heard().stream().flatMap(heard -> heard.getAnswersList().stream()))
        .singleElement()
        .matches(answer -> answer.getWant() == 3);
  }

  @Test
  void aFollowerDoesNotAskAgainWhileItsHostIsOnlySlow() {
    evil.setAnswering(false);
    Packet.Builder packet = Packet.newBuilder();
    for (int i = 0; i < 300; i++) {
      packet.getListingBuilder().addHeadsBuilder().setConversation(EVIL + "/" + i).setVersion(1);
    }
    evil.send(B, packet);
    pause(40);

    assertThat(evil.heard().stream().mapToInt(Packet::getWantsCount).sum()).isEqualTo(300);
  }

  @Test
  void editsForAHostOfAnotherReleaseAreHeldAndTheCauseIsNamed() {
    ScriptedHistory theirs = evesPad("pad");
    evil.publish(B, theirs, 0);
    OpenConversation bob = user(BOB, 0).open(theirs.id());
    evil.speak(3);
    User.type(bob, "mine");
    pause(20);
    assertThat(bob.saveState()).isEqualTo(SaveState.HELD);
    assertThat(peer(B, EVIL).protocol()).isEqualTo(3);
    assertThat(peer(B, EVIL).lastError()).contains("speaks federation protocol 3");

    evil.speak(2);
    evil.link(B).offer();
    evil.heard().clear();
    federation.await("it is sent", () -> evil.heard().stream().anyMatch(Packet::hasSubmission));
    assertThat(peer(B, EVIL).lastError()).isEmpty();
  }

  private List<Segment> segments() {
    return evil.heard().stream()
        .flatMap(packet -> packet.getSegmentsList().stream())
        .map(Stored::segment)
        .toList();
  }
}
