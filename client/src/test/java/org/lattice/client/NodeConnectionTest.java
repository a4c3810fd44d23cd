package org.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.client.FakeServer.message;
import static org.lattice.client.World.NODES;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.World.User;
import org.lattice.document.Op;
import org.lattice.document.Ops;
import org.lattice.protocol.proto.ClientProto.Change;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.Held;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.protocol.proto.ClientProto.Update;
import org.lattice.protocol.proto.ClientProto.Welcome;

class NodeConnectionTest {
  private final World world = new World(1);
  private final User ann = world.ann;
  private final User bob = world.bob;

  @Test
  void triesTheOtherNodesAtOnceAndResumesWithoutASnapshot() {
    world.dead.add(NODES.get(1));
    bob.wire.cut();
    ann.append("a");
    world.pass(45);
    assertThat(bob.dialled).containsExactly("n0", "n1", "n2");
    assertThat(bob.events)
        .containsExactly("disconnected: cut", "disconnected: refused", "ann@a.test 2 at 2");
  }

  @Test
  void aPasteGetsThroughAnUplinkThatIsTooSlowForAnyDeadline() {
    world.uplinkNanosPerByte = 500_000;
    String paste = "x".repeat(200_000);
    bob.append(paste);
    bob.wire.cut();
    world.pass(105_000);
    assertThat(bob.dialled).containsExactly("n0", "n1");
    world.assertEveryoneSees(paste);
  }

  @Test
  void staysWithANodeWhoseAnswerWaitsBehindAPaste() {
    bob.wire.session.send(message().setWelcome(Welcome.newBuilder().setAnswerMs(600)));
    world.settle();
    world.uplinkNanosPerByte = 500_000;
    bob.append("x".repeat(20_000));
    world.pass(1000);
    bob.append("y");
    world.pass(10_000);
    assertThat(bob.dialled).containsExactly("n0");
    world.assertEveryoneSees("x".repeat(20_000) + "y");
  }

  @Test
  void passesOverAPausedNode() {
    world.paused.add(NODES.get(1));
    bob.wire.cut();
    bob.append("a");
    world.pass(1400);
    assertThat(bob.client.isConnected()).isFalse();
    world.assertEveryoneSees("a");
  }

  @Test
  void givesItsFirstNodeTwiceAsLong() {
    bob.client.disconnect();
    world.paused.add(NODES.getFirst());
    bob.client.connect();
    world.pass(2990);
    assertThat(bob.dialled).containsExactly("n0", "n0");
    world.pass(100);
    assertThat(bob.client.isConnected()).isTrue();
  }

  @Test
  void staysInTheQueueOfANodeThatHasBegunToAnswer() {
    world.paused.add(NODES.get(1));
    bob.wire.cut();
    for (int second = 0; second < 6; second++) {
      world.pass(1000);
      bob.wire.receiver.progressed();
    }
    assertThat(bob.dialled).hasSize(2);
    world.pass(3100);
    assertThat(bob.client.isConnected()).isTrue();
  }

  @Test
  void leavesANodeThatKeepsAnsweringAndNeverWelcomes() {
    world.paused.add(NODES.get(1));
    bob.wire.cut();
    world.pass(100);
    for (int second = 0; second < 12 && bob.dialled.size() == 2; second++) {
      bob.wire.receiver.progressed();
      world.pass(1000);
    }
    assertThat(bob.dialled).hasSize(3);
  }

  @Test
  void givesSlowNodesLongerEachRound() {
    world.paused.addAll(NODES);
    bob.wire.cut();
    world.pass(3 * 1500 + 3 * 3000 + 3 * 6000 - 1000);
    assertThat(bob.dialled).hasSize(1 + 9);
  }

  @Test
  void retriesSparselyInALongOutageAndReturnsSoonAfter() {
    world.dead.addAll(NODES);
    bob.wire.cut();
    bob.append("a");
    world.pass(600_000);
    assertThat(bob.dialled.size()).isBetween(200, 300);
    world.dead.clear();
    world.pass(3300);
    world.assertEveryoneSees("a");
  }

  @Test
  void backsOffFromNodesThatWelcomeAndThenSayGoodbye() {
    for (int i = 0; i < 200; i++) {
      if (bob.client.isConnected()) {
        bob.wire.session.send(message().setGoodbye(Goodbye.getDefaultInstance()));
      }
      world.pass(25);
    }
    assertThat(bob.dialled.size()).isBetween(4, 25);
  }

  @Test
  void leavesASilentNodeButNotOneThatIsStillSending() {
    world.server.silenceMillis = 1000;
    bob.wire.cut();
    for (int i = 0; i < 10; i++) {
      world.pass(600);
      if (i % 2 == 0) {
        bob.wire.receiver.received(ByteString.EMPTY);
      } else {
        bob.wire.receiver.progressed();
      }
    }
    assertThat(bob.dialled).hasSize(2);
    world.pass(1001);
    assertThat(bob.events).endsWith("disconnected: the node fell silent");
  }

  @Test
  void movesToASpareSocketWhenTheNodeLeavesTypingUnanswered() {
    bob.wire.session.send(message().setWelcome(Welcome.newBuilder().setAnswerMs(600)));
    world.settle();
    bob.wire.deaf = true;
    bob.append("a");
    world.pass(599);
    assertThat(bob.dialled).containsExactly("n0");
    world.assertEveryoneSees("a");
    assertThat(bob.dialled).containsExactly("n0", "n1");
    assertThat(bob.events).startsWith("disconnected: the node was overdue");
  }

  @Test
  void allowsANodeThatAsksForGatheringAsMuchLonger() {
    bob.wire.session.send(message().setHeld(Held.newBuilder().setGatherMs(700)));
    world.settle();
    bob.wire.receiver.received(heartbeat(600));
    world.pass(1295);
    assertThat(bob.dialled).containsExactly("n0");
    world.pass(10);
    assertThat(bob.dialled).containsExactly("n0", "n1");
  }

  @Test
  void staysWithAnOverdueNodeThatSpeaksFirstAndThenAllowsItLonger() {
    World.Wire first = bob.wire;
    first.receiver.received(heartbeat(600));
    world.pass(605);
    first.receiver.received(heartbeat(600));
    world.pass(1195);
    assertThat(bob.dialled).containsExactly("n0", "n1");
    assertThat(bob.events).isEmpty();
    world.pass(10);
    assertThat(bob.dialled).containsExactly("n0", "n1", "n1");
  }

  @Test
  void keepsAnOverdueNodeWhenTheOthersAreDown() {
    world.dead.addAll(NODES.subList(1, 3));
    bob.wire.receiver.received(heartbeat(600));
    world.pass(2000);
    ann.append("a");
    world.assertEveryoneSees("a");
    assertThat(bob.dialled).containsExactly("n0", "n1", "n2");
    assertThat(bob.events).containsExactly("ann@a.test 2 at 2");
  }

  @Test
  void aSpareThatIsTurnedAwayGoesOnToTheNextNode() {
    world.dead.add(NODES.get(1));
    bob.wire.receiver.received(heartbeat(600));
    world.pass(700);
    assertThat(bob.events).containsExactly("disconnected: the node was overdue");
    bob.wire.cut();
    world.settle();
    assertThat(bob.dialled).containsExactly("n0", "n1", "n2", "n0");
  }

  @Test
  void movesWhenItsNodeAsksWithoutMissingAnything() {
    bob.wire.receiver.received(moveTo("http://n2"));
    bob.wire.receiver.received(heartbeat(0));
    ann.append("a");
    world.assertEveryoneSees("a");
    assertThat(bob.dialled).containsExactly("n0", "n2");
    assertThat(bob.events).contains("disconnected: the node asked it to move");
  }

  @Test
  void movesToANodeThatJoinedLaterAndForgetsOneThatLeft() {
    for (String joined : List.of("http://n3", "http://n4")) {
      bob.wire.receiver.received(
          ServerFrame.newBuilder().addNodes("http://n0").addNodes(joined).build().toByteString());
    }
    World.Wire first = bob.wire;
    first.receiver.received(moveTo("http://n3"));
    first.receiver.received(moveTo("http://n4"));
    assertThat(bob.dialled).containsExactly("n0", "n4");
  }

  @Test
  void staysIfTheNodeThatItIsAskedToMoveToIsDownOrUnknown() {
    world.dead.add(NODES.get(1));
    World.Wire first = bob.wire;
    for (String url : List.of("http://elsewhere", "http://n0", "::", "http://n1")) {
      first.receiver.received(moveTo(url));
    }
    ann.append("a");
    world.assertEveryoneSees("a");
    assertThat(bob.dialled).containsExactly("n0", "n1");
    assertThat(bob.events).containsExactly("ann@a.test 2 at 2");
  }

  @Test
  void failsOverToItsStandbyWithoutDialling() {
    World.Wire first = standByAt("http://n2");
    assertThat(bob.wire.session.standsByFor).isZero();
    assertThat(bob.wire.session.address).isEmpty();
    first.receiver.received(invitation("http://n1"));
    first.cut();
    bob.append("a");
    world.assertEveryoneSees("a");
    assertThat(bob.dialled).containsExactly("n0", "n2");
  }

  @Test
  void movesToItsStandbyWhenThatNodeCalls() {
    standByAt("http://n2").deaf = true;
    ann.append("a");
    bob.wire.receiver.received(moveTo("http://n2"));
    world.assertEveryoneSees("a");
    assertThat(bob.dialled).containsExactly("n0", "n2");
  }

  @Test
  void losingItsStandbyDisturbsNothingAndItTakesTheNextInvitation() {
    World.Wire first = standByAt("http://n2");
    bob.wire.session.send(message().setGoodbye(Goodbye.getDefaultInstance()));
    world.settle();
    bob.wire.cut();
    first.receiver.received(invitation("http://elsewhere"));
    first.receiver.received(invitation("http://n1"));
    assertThat(bob.events).isEmpty();
    assertThat(bob.dialled).containsExactly("n0", "n2", "n1");
  }

  @Test
  void waitsForItsStandbysCallBeforeItDialsASpare() {
    standByAt("http://n2").receiver.received(heartbeat(600));
    world.pass(3590);
    assertThat(bob.dialled).containsExactly("n0", "n2");
    world.pass(20);
    assertThat(bob.dialled).containsExactly("n0", "n2", "n1");
  }

  @Test
  void goingOfflineClosesItsStandby() {
    standByAt("http://n2");
    bob.client.disconnect();
    assertThat(world.server.sessions).containsExactly(ann.wire.session);
  }

  @Test
  void givesANodeThatPromisedLittleTwiceThatBeforeItIsSilent() {
    bob.wire.session.send(message().setWelcome(Welcome.newBuilder().setSilenceMs(12_000)));
    world.settle();
    world.dead.addAll(NODES.subList(1, 3));
    bob.wire.receiver.received(heartbeat(10_000));
    world.pass(19_900);
    assertThat(bob.events).isEmpty();
    world.pass(200);
    assertThat(bob.events).startsWith("disconnected: the node fell silent");
  }

  @Test
  void anIdleClientLetsOthersReconnectFirstUntilItsUserTypes() {
    world.pass(60_000);
    ann.wire.cut();
    bob.wire.cut();
    world.pass(100);
    ann.append("a");
    world.pass(100);
    assertThat(ann.client.isConnected()).isTrue();
    assertThat(bob.dialled).containsExactly("n0");
    world.pass(300);
    world.assertEveryoneSees("a");
  }

  @Test
  void anIdleClientOfACrowdedNodeGivesWayForLonger() {
    world.pass(60_000);
    bob.wire.receiver.received(heartbeat(10_000));
    bob.wire.cut();
    world.pass(1100);
    assertThat(bob.dialled).containsExactly("n0");
    world.pass(1300);
    assertThat(bob.client.isConnected()).isTrue();
  }

  @Test
  void aCrowdThatManyNodesShareComesBackSooner() {
    List<String> twelve = IntStream.range(0, 12).mapToObj(n -> "http://n" + n).toList();
    bob.wire.session.send(message().setWelcome(Welcome.newBuilder().addAllNodes(twelve)));
    world.pass(60_000);
    bob.wire.receiver.received(heartbeat(10_000));
    bob.wire.cut();
    world.pass(900);
    assertThat(bob.dialled).containsExactly("n0", "n1");
  }

  @Test
  void aClientThatHasLostItsNodeKeepsItsPlaceInTheNextQueue() {
    world.pass(2000);
    world.paused.add(NODES.get(1));
    bob.append("a");
    bob.wire.cut();
    world.pass(7900);
    assertThat(bob.dialled).containsExactly("n0", "n1");
    world.pass(200);
    world.assertEveryoneSees("a");
  }

  @Test
  void learnsOfOtherNodesButNeverChangesScheme() {
    Welcome.Builder welcome =
        Welcome.newBuilder().addAllNodes(List.of("http://n1/", "http://n3", "https://n4", "::"));
    bob.wire.session.send(message().setWelcome(welcome));
    world.settle();
    for (int i = 0; i < 4; i++) {
      bob.wire.cut();
      world.settle();
    }
    assertThat(bob.dialled).containsExactly("n0", "n1", "n2", "n3", "n0");
  }

  @Test
  void staysOfflineWithItsEditsUntilItHasAGoodToken() {
    bob.client.connect("revoked");
    bob.append("a");
    world.pass(60_000);
    assertThat(bob.events).containsExactly("rejected UNAUTHORIZED");
    assertThat(bob.dialled).hasSize(2);
    bob.client.connect("bob");
    world.assertEveryoneSees("a");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void neverShowsAnUpdateThatRepeatsOrSkips(long version) {
    bob.wire.session.send(message().setUpdate(update(version, new Op.SetAttribute("title", "?"))));
    ann.append("a");
    world.assertEveryoneSees("a");
    assertThat(bob.events.getFirst()).contains("broke the protocol");
    assertThat(bob.dialled).containsExactly("n0", "n1");
  }

  @Test
  void closesAConversationWhoseUpdateDoesNotFit() {
    bob.wire.session.send(message().setUpdate(update(2, new Op.DeleteMessage(99))));
    world.settle();
    assertThat(bob.events).containsExactly("closed DIVERGED");
    assertThat(bob.conversation.version()).isEqualTo(1);
  }

  @Test
  void leavesANodeThatSendsAMalformedFrame() {
    bob.wire.receiver.received(ByteString.copyFromUtf8("<html>"));
    bob.append("a");
    world.assertEveryoneSees("a");
    assertThat(bob.dialled).containsExactly("n0", "n1");
  }

  @Test
  void aNewConnectionStartsLiveAndWatchesTheInboxAgain() {
    Status.Builder stopped =
        Status.newBuilder().setConversation(FakeServer.ID).setState(Status.State.STOPPED);
    bob.wire.session.send(message().setStatus(stopped));
    bob.client.watchInbox();
    world.settle();
    assertThat(bob.conversation.status().getState()).isEqualTo(Status.State.STOPPED);
    bob.wire.cut();
    world.settle();
    assertThat(bob.conversation.status().getState()).isEqualTo(Status.State.LIVE);
    assertThat(bob.events)
        .containsExactly("inbox a.test/plan", "disconnected: cut", "inbox a.test/plan");
  }

  /** Returns the connection in use. Bob's wire is then his standby. */
  private World.Wire standByAt(String url) {
    World.Wire first = bob.wire;
    first.receiver.received(invitation(url));
    world.settle();
    return first;
  }

  private static ByteString invitation(String url) {
    return ServerFrame.newBuilder().setStandbyAt(url).build().toByteString();
  }

  private static ByteString moveTo(String url) {
    return ServerFrame.newBuilder().setMoveTo(url).build().toByteString();
  }

  private static ByteString heartbeat(int nextMillis) {
    return ServerFrame.newBuilder().setNextMs(nextMillis).build().toByteString();
  }

  private static Update.Builder update(long version, Op op) {
    return Update.newBuilder()
        .setConversation(FakeServer.ID)
        .setVersion(version)
        .addChanges(Change.newBuilder().setAuthor("ann@a.test").addOps(Ops.encode(op)));
  }
}
