package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.service.Services;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Status;

/** However many copies are behind, the first read of each says so, on every node. */
class BehindCopiesTest {
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";
  private static final int COPIES = 3000;

  private final Federation federation = Federation.of(1, "a.test", "b.test");
  private final List<String> ids = IntStream.range(0, COPIES).mapToObj(i -> "a.test/" + i).toList();

  @Test
  void theFirstReadOfEachOfThousandsSaysThatItIsBehind() {
    fallBehind();

    for (SimulatedNode node : federation.domain("b.test").nodes()) {
      List<String> behind = behind(node);
      String last = behind.getLast();
      RawClient reader = new RawClient(federation, BOB, node);
      reader.request(ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(last)));
      federation.await("it opens", () -> !reader.received(ServerMessage::hasSnapshot).isEmpty());
      assertThat(reader.received(message -> message.hasStatus() || message.hasSnapshot()))
          .first()
          .returns(Status.State.CATCHING_UP, message -> message.getStatus().getState());

      CompletableFuture<Void> learned = new CompletableFuture<>();
      services(node).copies().targets().learn(ids, () -> true, () -> learned.complete(null));
      federation.await("the leader answers", ofMillis(100), learned::isDone);
      assertThat(behind(node))
          .hasSizeGreaterThan(2048)
          .allMatch(id -> status(node, id).getState() == Status.State.CATCHING_UP);
    }

    for (SimulatedNode node : federation.domain("b.test").nodes()) {
      federation.await("it has caught up", () -> behind(node).isEmpty());
      assertThat(ids).allMatch(id -> status(node, id).getState() == Status.State.LIVE);
    }
  }

  /** Returns once B has heard of every change that it missed, and has fetched few. */
  private void fallBehind() {
    federation.account(BOB);
    federation.account(ALICE);
    write(1, new Op.SetParticipant(ALICE, Role.OWNER), new Op.SetParticipant(BOB, Role.EDITOR));
    federation.runFor(ofSeconds(20));
    federation.linkDown("b.test");
    federation.runFor(ofSeconds(30));
    write(2, new Op.SetAttribute("title", "missed"));
    federation.heal("b.test");
    SimulatedNode leader = federation.domain("b.test").leader();
    federation.await(
        "the host has listed them",
        () -> {
          var peers = Objects.requireNonNull(services(leader).leadership().leader()).peers();
          return peers.getFirst().missing() + COPIES - behind(leader).size() >= COPIES;
        });
    long resumeNanos = federation.scheduler().nanos() + ofSeconds(2).toNanos();
    federation.relay().intercept(_ -> federation.scheduler().nanos() > resumeNanos);
    federation.runFor(ofMillis(300));
  }

  private void write(long writer, Op... ops) {
    for (List<String> some : Lists.partition(ids, 100)) {
      RawClient alice = new RawClient(federation, ALICE);
      Services host = services(federation.domain("a.test").leader());
      for (String id : some) {
        var copy = host.ledger().conversation(id);
        WriterId by = new WriterId(ALICE, writer);
        alice.submit(
            id, Delta.of(by, 1, copy.version(), copy.hash(), ByteString.EMPTY, List.of(ops)));
      }
      federation.await(
          "they are saved", () -> alice.received(ServerMessage::hasSaved).size() == some.size());
    }
  }

  private List<String> behind(SimulatedNode node) {
    return ids.stream()
        .filter(id -> services(node).ledger().conversation(id).version() < 2)
        .toList();
  }

  private static Status status(SimulatedNode node, String id) {
    return services(node).copies().status(services(node).ledger().conversation(id));
  }

  private static Services services(SimulatedNode node) {
    return Objects.requireNonNull(node.domain().services());
  }
}
