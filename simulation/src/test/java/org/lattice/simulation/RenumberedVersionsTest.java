package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.EventId;
import org.lattice.domain.program.EventSubscription;
import org.lattice.domain.program.LocalConnection;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** After versions are lost, nothing that knew them goes on as if they were today's. */
class RenumberedVersionsTest extends CallStory {
  private static final List<Closed.Cause> DIVERGED = List.of(Closed.Cause.DIVERGED);

  @Test
  void streamsAndSocketsAtAFollowerDivergeWhenBothDomainsAreRestored() {
    ByteString ofA = backUp(A);
    ByteString ofB = backUp(B);
    typeUpTo(6);
    Open.Builder lost = pad().setVersion(6).setHash(alice.hash());
    alice.close();
    federation.domain(A).restore(ofA, 3);
    federation.domain(B).restore(ofB, 3);
    federation.runFor(ofSeconds(20));

    RawClient socket = open(BOB, lost);
    assertThat(resume(BOB, "6")).isEqualTo(DIVERGED);
    assertThat(closings(socket)).isEqualTo(DIVERGED);
    postMany(8);
    assertThat(resume(BOB, "6")).isEqualTo(DIVERGED);
    assertThat(resume(BOB, "1")).isEmpty();
  }

  @Test
  void aStreamDivergesAfterASecondRestoreBringsBackTheFirstOnesVersions() {
    ByteString backup = backUp(A);
    federation.linkDown(B);
    typeUpTo(6);
    alice.close();
    federation.domain(A).restore(backup, 3);
    federation.heal(B);
    federation.runFor(ofSeconds(20));
    postMany(8);
    federation.runFor(ofSeconds(5));
    federation.domain(A).restore(backup, 3);
    federation.runFor(ofSeconds(20));

    assertThat(await(reads(ANN).document(PAD, Conversation::version))).isEqualTo(9);
    assertThat(resume(ANN, "6")).isEqualTo(DIVERGED);
  }

  @Test
  void aStreamDivergesAfterAnOverrideHasLostItsVersion() {
    federation.linkDown(B);
    SimulatedDomain domain = federation.domain(A);
    SimulatedNode behind = nodeOf(ALICE);
    behind.kill();
    typeUpTo(6);
    alice.close();
    List<SimulatedNode> others =
        domain.nodes().stream().filter(node -> !node.equals(behind)).toList();
    others.forEach(SimulatedNode::kill);
    behind.restart();
    others.getFirst().restart(new SimulatedStorage(federation.scheduler()));
    federation.runFor(ofSeconds(5));
    behind.replica().proceedWithout(others.getLast().number());
    others.getFirst().replica().proceedWithout(others.getLast().number());
    federation.await("it serves", behind::isServing);
    others.getLast().restart(new SimulatedStorage(federation.scheduler()));
    federation.runFor(ofSeconds(10));

    postMany(8);
    assertThat(await(reads(ANN).document(PAD, Conversation::version))).isEqualTo(9);
    assertThat(resume(ANN, "6")).isEqualTo(DIVERGED);
    assertThat(resume(ANN, "1")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aDeltaWhosePredecessorWasLostIsRefusedAndItsTextKept(String author) {
    federation.account(author);
    ByteString ofA = backUp(A);
    ByteString ofB = backUp(B);
    WriterId writer = new WriterId(author, 7);
    Delta first = Delta.of(writer, 1, 1, alice.hash(), ByteString.EMPTY, say(2, "first"));
    Delta second = Delta.of(writer, 2, 1, alice.hash(), first.link(), say(3, "second"));
    new RawClient(federation, author).submit(PAD, first);
    federation.await("it is saved", () -> alice.version() == 2);
    alice.close();
    federation.domain(A).restore(ofA, 3);
    federation.domain(B).restore(ofB, 3);
    federation.runFor(ofSeconds(20));

    RawClient client = new RawClient(federation, author);
    client.submit(PAD, second);
    federation.runFor(ofSeconds(10));
    assertThat(client.received(ServerMessage::hasRefused))
        .extracting(message -> message.getRefused().getCode())
        .containsExactly("bad_sequence");
    assertThat(await(new RefusedTexts(nodeOf(author).domain(), author).list()).texts())
        .extracting(RefusedTexts.Text::text)
        .containsExactly("second");
  }

  @Test
  void aDeltaWhosePredecessorWasLostIsRefusedThoughASplitDeferredIt() {
    federation.account(ANN);
    SimulatedDomain domain = federation.domain(A);
    WriterId writer = new WriterId(ANN, 7);
    Delta lost = Delta.of(writer, 1, 1, alice.hash(), ByteString.EMPTY, say(2, "first"));
    Delta second = Delta.of(writer, 2, 1, alice.hash(), lost.link(), say(3, "second"));
    domain.restore(backUp(A), 3);
    federation.runFor(ofSeconds(20));
    RawClient client = deferredBySplit(second);

    client.submit(PAD, second);
    federation.runFor(ofSeconds(10));

    assertThat(client.received(ServerMessage::hasRefused)).hasSize(1);
  }

  @Test
  void aDeltaWhosePredecessorWasDeferredIsNotRefused() {
    federation.account(ANN);
    WriterId writer = new WriterId(ANN, 7);
    Delta first = Delta.of(writer, 1, 1, alice.hash(), ByteString.EMPTY, say(2, "first"));
    Delta second = Delta.of(writer, 2, 1, alice.hash(), first.link(), say(3, "second"));
    federation.domain(A).restore(backUp(A), 3);
    federation.runFor(ofSeconds(20));
    RawClient client = deferredBySplit(second);

    client.submit(PAD, Delta.of(writer, 3, 1, alice.hash(), second.link(), say(4, "third")));
    federation.runFor(ofSeconds(10));

    assertThat(client.received(ServerMessage::hasRefused)).isEmpty();
    assertThat(client.received(ServerMessage::hasDeferred)).hasSize(2);
  }

  private RawClient deferredBySplit(Delta delta) {
    RawClient client = new RawClient(federation, ANN);
    client.submit(PAD, delta);
    federation.domain(A).call(root -> root.operator().halve(0));
    federation.runFor(ofSeconds(5));
    assertThat(client.received(ServerMessage::hasDeferred)).hasSize(1);
    return client;
  }

  private void postMany(int count) {
    for (int i = 0; i < count; i++) {
      assertThat(answer(post(ALICE, "new" + i, "new"))).isEqualTo("ok");
    }
  }

  /** How a stream ends that resumes from this id. */
  private List<Closed.Cause> resume(String address, String id) {
    var follower =
        new EventSubscription.Follower(address, federation.account(address).token(), PAD);
    SimulatedNode node = nodeOf(address);
    List<Closed.Cause> closings = new ArrayList<>();
    var listener =
        new LocalConnection.Listener() {
          @Override
          public void receive(ByteString frame) {
            Stored.parse(ServerFrame.parser(), frame.toByteArray()).getMessagesList().stream()
                .filter(ServerMessage::hasClosed)
                .forEach(message -> closings.add(message.getClosed().getCause()));
          }

          @Override
          public long unreadBytes() {
            return 0;
          }
        };
    Runnable end =
        await(EventSubscription.resume(node.domain(), follower, EventId.parse(id)))
            .start(node.process(), node.domain()::connect, listener);
    federation.runFor(ofSeconds(2));
    end.run();
    return closings;
  }
}
