package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.domain.account.TokenLimits;
import org.lattice.domain.shard.ShardMap;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/**
 * Alice types in Bob's conversation, at a node that uses another node's copy. Once she has saved
 * one delta, that copy's own way to the leader is cut, so only a shortcut gets through.
 */
class ShortcutTest extends ShardStory {
  private static final int NOTE_CHANNEL = 1;
  private static final Op KEYSTROKE =
      new Op.Edit(User.FIRST_MESSAGE, List.of(new Step.Insert(1, "x", Attributes.NONE)));
  private static final Op INVITATION = new Op.SetParticipant(CAROL, Role.EDITOR);

  private final List<Runnable> repairs = new ArrayList<>();
  private final OpenConversation pad = federation.user(BOB).create("pad", ">", List.of(ALICE));
  private final int leader = sharded.leader().number();
  private final SimulatedNode here = sharded.nodes().get((leader + 1) % SimulatedDomain.NODES);

  @BeforeEach
  void stopTheOwnCopy() {
    federation.enrol(CAROL);
    repairs.add(sharded.network().unplug(here.number(), LOG_CHANNEL));
    federation.await("it stops", () -> !copy(here, ShardMap.ROOT).logStatus().serving());
    federation.runFor(ofSeconds(1));
  }

  @AfterEach
  void repair() {
    repairs.forEach(Runnable::run);
    repairs.clear();
  }

  @Test
  void aKeystrokeLeavesWithoutWaitingForTheCopy() {
    RawClient alice = open(TokenLimits.NONE);
    Delta first = saveFirst(alice, 1);
    cutTheUsualWay();

    alice.submit(pad.id(), after(first, KEYSTROKE));

    awaitText(pad, ">xx", ofSeconds(1));
    federation.await("it is saved", () -> alice.received(ServerMessage::hasSaved).size() == 2);
  }

  @Test
  void anInvitationWaitsForTheCopysLimits() {
    RawClient alice = open(TokenLimits.NONE);
    Delta first = saveFirst(alice, 1);
    cutTheUsualWay();

    alice.submit(pad.id(), after(first, INVITATION));

    assertThatOnlyTheUsualWayBrings(1);
  }

  @Test
  void aKeystrokeDoesNotOvertakeAnotherWritersDelta() {
    RawClient alice = open(TokenLimits.NONE);
    Delta one = saveFirst(alice, 1);
    Delta other = saveFirst(alice, 2);
    cutTheUsualWay();

    alice.submit(pad.id(), after(one, INVITATION));
    alice.submit(pad.id(), after(other, KEYSTROKE));

    assertThatOnlyTheUsualWayBrings(2);
  }

  @Test
  void aTokenThatOnlyReadsWritesNothing() {
    Delta first = saveFirst(open(TokenLimits.NONE), 1);
    RawClient reader = open(new TokenLimits(TokenLimits.READ, null, null));

    reader.submit(pad.id(), after(first, KEYSTROKE));

    federation.runFor(ofSeconds(5));
    assertThat(reader.isClosed()).isTrue();
    assertThat(User.text(pad)).isEqualTo(">x");
  }

  private void assertThatOnlyTheUsualWayBrings(int versions) {
    long before = pad.version();
    federation.runFor(ofSeconds(1));
    assertThat(pad.version()).isEqualTo(before);
    repair();
    federation.await("they come", () -> pad.version() >= before + versions);
  }

  private void cutTheUsualWay() {
    repairs.add(sharded.network().unplug(leader, NOTE_CHANNEL));
  }

  private RawClient open(TokenLimits limits) {
    var account = sharded.call(root -> root.accounts().find("alice")).orElseThrow();
    String token = sharded.call(root -> root.accounts().tokens().issue(account, "t", null, limits));
    RawClient client = new RawClient(federation, ALICE, here, token);
    client.request(ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(pad.id())));
    federation.await("it opens", () -> !client.received(ServerMessage::hasSnapshot).isEmpty());
    federation.runFor(ofSeconds(1));
    return client;
  }

  private Delta saveFirst(RawClient client, long writer) {
    long version = pad.version();
    Delta first =
        Delta.of(
            new WriterId(ALICE, writer),
            1,
            version,
            pad.hash(),
            ByteString.EMPTY,
            List.of(KEYSTROKE));
    client.submit(pad.id(), first);
    federation.await("it is saved", () -> pad.version() > version);
    federation.runFor(ofSeconds(1));
    return first;
  }

  private Delta after(Delta last, Op op) {
    return Delta.of(
        last.writer(), last.number() + 1, pad.version(), pad.hash(), last.link(), List.of(op));
  }
}
