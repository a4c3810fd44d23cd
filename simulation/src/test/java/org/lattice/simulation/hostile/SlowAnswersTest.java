package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.protocol.proto.FederationProto.History;
import org.lattice.protocol.proto.FederationProto.ListRequest;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Position;
import org.lattice.protocol.proto.FederationProto.Pull;
import org.lattice.protocol.proto.FederationProto.Range;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.simulation.User;

/** A host that many peers wait for answers slowly. That must not lead to more work for it. */
class SlowAnswersTest extends HostileStory {
  @Test
  void aPullThatIsAskedAgainIsAnsweredOnce() {
    String first = share("first", ">").id();
    String second = share("second", ">").id();

    evil.send(
        A,
        Packet.newBuilder()
            .addPulls(pull(1, first))
            .addPulls(pull(2, second))
            .addPulls(pull(3, first)));
    pause(1);

    assertThat(evil.heard().stream().flatMap(packet -> packet.getHistoriesList().stream()))
        .filteredOn(History::getLast)
        .extracting(History::getPull)
        .containsExactlyInAnyOrder(2L, 3L);
  }

  @Test
  void aListingThatIsAskedForAgainWhileItWaitsIsSentOnce() {
    StringBuilder text = new StringBuilder();
    new SplittableRandom(1).ints(200_000, ' ', '~').forEach(text::appendCodePoint);
    OpenConversation large = share("large", ">");
    User.type(large, text.toString());
    pause(2);
    evil.send(A, Packet.newBuilder().addPulls(pull(1, large.id())));
    federation.runFor(Duration.ofMillis(20));

    for (int i = 0; i < 3; i++) {
      var request = ListRequest.newBuilder().setId(9).setSince(Position.getDefaultInstance());
      evil.send(A, Packet.newBuilder().setListRequest(request));
    }
    pause(2);

    assertThat(evil.heard()).filteredOn(Packet::hasListing).hasSize(1);
  }

  @Test
  void aFollowerDoesNotAskAgainWhileTheAnswerToAnEarlierPullKeepsComing() {
    evil.setAnswering(false);
    var _ = evil.nextPush(B); // It is lost, so B asks what changed.
    var push = evil.nextPush(B);
    evil.send(B, Packet.newBuilder().setPush(push));
    federation.await("B asks", () -> evil.heard().stream().anyMatch(Packet::hasListRequest));
    Packet question = evil.heard().stream().filter(Packet::hasListRequest).findAny().orElseThrow();
    var listing =
        Listing.newBuilder().setId(question.getListRequest().getId()).setThrough(push.getTo());
    for (int i = 0; i < 300; i++) {
      listing.addHeadsBuilder().setConversation(EVIL + "/" + i).setVersion(1);
    }
    evil.send(B, Packet.newBuilder().setListing(listing));
    federation.await("B pulls", () -> pullsHeard().size() == 2);

    for (int i = 0; i < 40; i++) {
      var part = History.newBuilder().setPull(pullsHeard().getFirst().getId());
      evil.send(B, Packet.newBuilder().addHistories(part));
      pause(1);
    }

    assertThat(pullsHeard()).hasSize(2);
  }

  @Test
  void lateLiveTrafficDoesNotMakeAFollowerAskAfterEveryOpenConversation() {
    ScriptedHistory pad = evesPad("pad");
    evil.publish(B, pad, 0);
    awaitText(user(BOB, B, false).open(pad.id()), "hi>");
    pause(1);
    evil.setAnswering(false);
    int pullsBefore = pullsHeard().size();

    var push = evil.nextPush(B);
    for (int i = 0; i < 600; i++) {
      push.addHeadsBuilder().setConversation(EVIL + "/" + i).setVersion(1);
    }
    evil.send(B, Packet.newBuilder().setPush(push));
    pause(1);
    evil.setAnswering(true);
    pause(5);

    assertThat(pullsHeard().stream().skip(pullsBefore).flatMap(p -> p.getRangesList().stream()))
        .extracting(Range::getConversation)
        .contains(EVIL + "/599")
        .doesNotContain(pad.id());
  }

  private OpenConversation share(String name, String text) {
    OpenConversation open = user(ALICE, 0).create(name, text, List.of(EVE));
    pause(1);
    return open;
  }

  private List<Pull> pullsHeard() {
    return evil.heard().stream().flatMap(packet -> packet.getPullsList().stream()).toList();
  }

  private static Pull.Builder pull(long id, String conversation) {
    return Pull.newBuilder().setId(id).addRanges(Range.newBuilder().setConversation(conversation));
  }
}
