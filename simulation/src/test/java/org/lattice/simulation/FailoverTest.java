package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Open;

/** How long typing waits when a leader fails under its own clients, in simulated time. */
class FailoverTest extends Story {
  private static final int KEY_GAP_MILLIS = 200;

  enum Fault {
    KILLED,
    PAUSED,
    CUT_OFF
  }

  @ParameterizedTest
  @CsvSource({
    "a.test, KILLED, 500", "a.test, PAUSED, 1000", "a.test, CUT_OFF, 1000",
    "b.test, KILLED, 500", "b.test, PAUSED, 1000", "b.test, CUT_OFF, 1000",
    "c.test, KILLED, 500", "c.test, PAUSED, 1000", "c.test, CUT_OFF, 1000",
  })
  void typingSoonReachesTheReaderAgain(String domain, Fault fault, long limitMillis) {
    awaitSaved(startPad(BOB, CAROL));
    OpenConversation bob = onLeader(BOB, new Wire(BOB)).open(PAD);
    OpenConversation carol = onLeader(CAROL, new Wire(CAROL)).open(PAD);
    federation.runFor(ofSeconds(30));
    longestWait(bob, carol, 60);

    assertThat(longestWaitThrough(fault, domain, bob, carol)).isLessThan(ofMillis(limitMillis));
  }

  /** The limits leave no time to ask what was missed and then to pull it. */
  @ParameterizedTest
  @CsvSource({
    "a.test, KILLED, 250", "a.test, PAUSED, 400", "a.test, CUT_OFF, 400",
    "b.test, KILLED, 250", "b.test, PAUSED, 400", "b.test, CUT_OFF, 400",
    "c.test, KILLED, 250", "c.test, PAUSED, 330", "c.test, CUT_OFF, 330",
  })
  void aLeaderWithoutClientsIsHardlyMissed(String domain, Fault fault, long limitMillis) {
    awaitSaved(startPad(BOB, CAROL));
    OpenConversation bob = onFollower(BOB, B).open(PAD);
    OpenConversation carol = onFollower(CAROL, C).open(PAD);
    federation.runFor(ofSeconds(30));
    longestWait(bob, carol, 120);

    assertThat(longestWaitThrough(fault, domain, bob, carol)).isLessThan(ofMillis(limitMillis));
  }

  private Duration longestWaitThrough(
      Fault fault, String domain, OpenConversation writer, OpenConversation reader) {
    SimulatedNode leader = federation.domain(domain).leader();
    switch (fault) {
      case KILLED -> leader.kill();
      case PAUSED -> leader.process().pause();
      case CUT_OFF -> federation.domain(domain).network().isolate(leader.number());
    }
    Duration wait = longestWait(writer, reader, 30);

    federation.domain(domain).network().heal();
    leader.process().resume();
    if (fault == Fault.KILLED) {
      leader.restart();
    }
    return wait;
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 500, 550, 600, 650, 700, 750, 1500, 4000})
  void aFreezeOfTheWholeMachineMovesNobody(int millis) {
    awaitSaved(startPad(BOB));
    Wire wire = new Wire(BOB);
    User bob = federation.user(BOB, 0, wire);
    OpenConversation pad = bob.open(PAD);
    federation.runFor(ofSeconds(30));
    type(pad, "a");
    awaitSaved(pad);
    SimulatedNode leader = federation.domain(B).leader();
    long term = leader.domain().logStatus().term();

    bob.process().pause();
    federation.domain(B).nodes().forEach(node -> node.process().pause());
    federation.runFor(ofMillis(millis));
    bob.process().resume();
    federation.runFor(ofMillis(20));
    federation.domain(B).nodes().forEach(node -> node.process().resume());
    federation.runFor(ofSeconds(2));

    assertThat(wire.disconnections).isEmpty();
    assertThat(leader.domain().logStatus().term()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStallDeposesALeaderUnlessItWasSaturated(boolean saturated) {
    OpenConversation alice = startPad(BOB);
    OpenConversation bob = federation.user(BOB).open(PAD);
    SimulatedNode leader = federation.domain(A).leader();
    long term = leader.domain().logStatus().term();
    if (saturated) {
      leader.process().saturate();
    }
    longestWait(bob, alice, 200);

    leader.process().pause();
    federation.runFor(ofMillis(500));
    leader.process().resume();
    federation.runFor(ofSeconds(1));

    assertThat(leader.domain().logStatus().term() == term).isEqualTo(saturated);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdleReaderLeavesANodeThatIsCutOffBeforeItStopsServing(boolean leads) {
    OpenConversation pad = startPad(BOB);
    Wire wire = new Wire(BOB);
    int leader = federation.domain(B).leader().number();
    int node = leads ? leader : (leader + 1) % SimulatedDomain.NODES;
    OpenConversation idle = federation.user(BOB, node, wire).open(PAD);
    federation.runFor(ofSeconds(60));

    federation.domain(B).network().isolate(node);
    federation.runFor(ofMillis(1250));
    type(pad, "a");
    awaitText(idle, ">a", ofMillis(200));

    assertThat(wire.disconnections).containsExactly("the node was overdue");
    federation.domain(B).network().heal();
  }

  @Test
  void aClientThatStopsTypingIsSoonWrittenToRarely() {
    OpenConversation pad = startPad();
    awaitSaved(pad);
    RawClient reader = new RawClient(federation, ALICE);
    reader.request(ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(PAD)));
    federation.runFor(ofSeconds(1));
    reader.promises().clear();

    type(pad, "a");
    federation.runFor(ofSeconds(8));

    assertThat(reader.promises()).isEqualTo(List.of(650, 1100, 2000, 3000, 3000, 3000));
  }

  private User onFollower(String address, String domain) {
    federation.account(address);
    int node = (federation.domain(domain).leader().number() + 2) % SimulatedDomain.NODES;
    return federation.user(address, node, new Wire(address));
  }

  private Duration longestWait(OpenConversation writer, OpenConversation reader, int keys) {
    ArrayDeque<Integer> unseen = new ArrayDeque<>();
    int longest = 0;
    for (int millis = 0; millis < keys * KEY_GAP_MILLIS; millis += 10) {
      if (millis % KEY_GAP_MILLIS == 0) {
        type(writer, "x");
        unseen.add(millis);
      }
      federation.runFor(ofMillis(10));
      longest = Math.max(longest, unseen.isEmpty() ? 0 : millis + 10 - unseen.getFirst());
      while (unseen.size() > text(writer).length() - text(reader).length()) {
        unseen.remove();
      }
    }
    assertThat(unseen).isEmpty();
    return ofMillis(longest);
  }
}
