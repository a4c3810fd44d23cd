package org.lattice.simulation.hostile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.PlainSegment;
import org.lattice.protocol.Segment;
import org.lattice.protocol.WirePack;
import org.lattice.protocol.proto.FederationProto.BundleRequest;
import org.lattice.protocol.proto.FederationProto.Packed;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.testing.Forgery;
import org.lattice.protocol.testing.ScriptedHistory;

/**
 * A bundle gives no more than a want would, and a pack passes no check that a segment would not.
 */
class DishonestBundlesTest extends HostileStory {
  private long requests;

  @Test
  void aRemovedMemberGetsUpToItsRemovalAndANonMemberNothing() throws BadHistoryException {
    OpenConversation pad = user(ALICE, 0).create("pad", ">", List.of(BOB, EVE));
    pad.endDelta();
    type(pad, "before");
    pad.edit(edit -> edit.removeParticipant(EVE));
    pad.endDelta();
    type(pad, "secret");
    pause(20);
    long removal = pad.version() - 1;

    for (String asked : List.of(A, B)) {
      for (long after = -1; after <= pad.version() + 1; after++) {
        evil.send(asked, request(after, pad.id(), A + "/calm", A + "/absent", "no name", ""));
        pause(1);
      }
    }

    assertThat(evil.heard().stream().mapToLong(Packet::getBundlesSentCount).sum())
        .isEqualTo(requests);
    List<Segment> given =
        WirePack.parse(evil.heard().stream().flatMap(one -> one.getPacksList().stream()).toList());
    assertThat(given).extracting(Segment::conversation).containsOnly(pad.id());
    assertThat(given.stream().mapToLong(Segment::end).max()).hasValue(removal);
  }

  @Test
  void aPeerThatKeepsTooManyOpenLosesTheConnection() {
    evil.link(A).grant(0);
    evil.meetAgain(A);
    for (int i = 0; i < 2000 && peer(A, EVIL).lastError().isEmpty(); i += 10) {
      Packet.Builder packet = Packet.newBuilder();
      for (int n = 0; n < 10; n++) {
        packet.mergeFrom(request(0, A + "/calm").build());
      }
      evil.send(A, packet);
    }

    awaitBlame(A, EVIL, "more bundles at once");
  }

  @Test
  void aDamagedPackIsBlamedOnItsSender() {
    Packed whole = pack(evesPad("pad"));
    ByteString cut = whole.getPack().substring(0, whole.getPack().size() / 2);

    evil.send(A, Packet.newBuilder().addPacks(whole.toBuilder().setPack(cut)));

    awaitBlame(A, EVIL, "a pack cannot be read");
  }

  @Test
  void aPackOfAnotherHostsConversationIsDropped() {
    ScriptedHistory stolen = script(B + "/pad").create(BOB, Forgery.TEXT, List.of(ALICE));

    evil.send(A, Packet.newBuilder().addPacks(pack(stolen)));

    awaitBlame(A, EVIL, "that it does not host");
  }

  @Test
  void aPackedEditThatItsAuthorDidNotSignIsNeverShown() {
    ScriptedHistory history = evesPad("pad");
    evil.publish(A, history, 0);
    pause(1);
    history.forge(
        history.draft(CAROL, Forgery.TEXT),
        List.of(),
        requireNonNull(history.at(history.version()).proof()));

    evil.send(A, Packet.newBuilder().addPacks(pack(history)));
    pause(1);
    var _ = user(ALICE, 0).open(history.id());

    assertThat(awaitStop(A, history.id()).reason()).contains("was not signed by " + C);
  }

  private Packet.Builder request(long after, String... conversations) {
    BundleRequest.Builder request = BundleRequest.newBuilder().setId(++requests);
    for (String conversation : conversations) {
      request.addHeldBuilder().setConversation(conversation).setVersion(after);
    }
    return Packet.newBuilder().addBundleRequests(request);
  }

  private static Packed pack(ScriptedHistory history) {
    return requireNonNull(
        WirePack.of(
            Lists.transform(
                history.segmentsAfter(0, 1), one -> requireNonNull(PlainSegment.of(one.bytes())))));
  }
}
