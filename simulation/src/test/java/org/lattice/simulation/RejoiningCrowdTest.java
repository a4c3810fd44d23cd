package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.platform.Mesh;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** A node's copy stops, so an audience's sessions all join another at once, and Ann's last. */
class RejoiningCrowdTest extends ShardStory {
  private static final String ANN = "ann@a.test";
  private static final int AUDIENCE = 4000;

  private OpenConversation talk;
  private OpenConversation pad;
  private OpenConversation anns;
  private List<RawClient> audience;
  private Runnable plug;

  @BeforeEach
  void stopTheirCopy() {
    int leader = nodes(true).getFirst().number();
    SimulatedNode here = nodes(false).getFirst();
    String talkId = start(idIn(LEFT, 0)).id();
    String padId = start(idIn(LEFT, 1), ANN).id();
    converge();
    User alice = federation.user(ALICE, leader, new Wire(ALICE));
    talk = alice.open(talkId);
    pad = alice.open(padId);
    audience =
        Stream.generate(() -> new RawClient(federation, ALICE, here)).limit(AUDIENCE).toList();
    var open = ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(talkId));
    audience.forEach(client -> client.request(open));
    awaitAll("all are shown it", ServerMessage::hasSnapshot);
    federation.account(ANN);
    anns = federation.user(ANN, here.number(), new Wire(ANN)).open(padId);
    sharded.nodes().forEach(node -> node.process().setTaskCost(ofMillis(1)));
    plug = sharded.network().unplug(Mesh.address(here.number(), LEFT), LOG_CHANNEL);
    User.type(talk, "x");
  }

  @AfterEach
  void theAudienceCatchesUp() {
    awaitAll("all see it", ServerMessage::hasUpdate);
    assertThat(audience).noneMatch(RawClient::isClosed);
    plug.run();
  }

  @Test
  void aTypistDoesNotWaitForThem() {
    User.type(anns, "x");
    awaitSaved(anns);

    assertThat(have(ServerMessage::hasUpdate)).isLessThan(AUDIENCE / 2);
  }

  @Test
  void norDoesTheReaderOfAnotherConversation() {
    User.type(pad, "x");
    awaitText(anns, ">x");

    assertThat(have(ServerMessage::hasUpdate)).isLessThan(AUDIENCE / 2);
  }

  private List<SimulatedNode> nodes(boolean leading) {
    return sharded.nodes().stream()
        .filter(node -> copy(node, LEFT).logStatus().leading() == leading)
        .toList();
  }

  /** The condition is tested after every event, so it asks only the first who still waits. */
  private void awaitAll(String what, Predicate<ServerMessage> kind) {
    var waiting = new ArrayDeque<>(audience);
    federation.await(
        what,
        () -> {
          while (!waiting.isEmpty() && !waiting.getFirst().received(kind).isEmpty()) {
            waiting.removeFirst();
          }
          return waiting.isEmpty();
        });
  }

  private long have(Predicate<ServerMessage> kind) {
    return audience.stream().filter(client -> !client.received(kind).isEmpty()).count();
  }
}
