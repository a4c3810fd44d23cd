package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Retention;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.account.TokenLimits;
import org.lattice.domain.admin.Accounts;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** A token's limits hold over a socket, and by the clock of each node. */
class LimitedTokenTest extends Story {
  private final OpenConversation alice = startPad(BOB);
  private final SimulatedDomain home = federation.domain(A);

  @Test
  void oneForAConversationCannotSetItsParent() {
    RawClient client = connect(home.leader(), issue(new TokenLimits(null, PAD, null)));
    client.submit(
        PAD, delta(1, alice.version(), alice.hash(), new Op.SetAttribute("title", "fine")));
    federation.await("it is saved", () -> !client.received(ServerMessage::hasSaved).isEmpty());

    client.submit(
        PAD, delta(2, alice.version(), alice.hash(), new Op.SetAttribute("parent", A + "/other")));

    assertTurnedAway(client);
  }

  @Test
  void noneCanHaveAConversationErasedByItsRetention() {
    RawClient client = connect(home.leader(), lasting(Duration.ofDays(7)));

    client.submit(
        PAD, delta(1, alice.version(), alice.hash(), new Op.SetAttribute(Retention.KEY, "1")));

    assertTurnedAway(client);
  }

  @Test
  void norCreateIt() {
    String id = A + "/unused";
    RawClient client = connect(home.leader(), issue(new TokenLimits(null, id, null)));

    client.submit(
        id, delta(1, 0, Conversation.firstHash(id), new Op.SetParticipant(ALICE, Role.OWNER)));

    assertTurnedAway(client);
  }

  @Test
  void itsSocketEndsAtItsExpiryThoughNobodyHasLoggedThat() {
    SimulatedNode leader = home.leader();
    RawClient client = connect(home.nodes().get((leader.number() + 1) % 3), lasting(ofSeconds(3)));

    leader.moveClock(-ofMinutes(4).toMillis());

    assertTurnedAway(client);
    leader.moveClock(ofMinutes(4).toMillis());
  }

  @Test
  void aLeadersWrongDateDoesNotEndItForGood() {
    String token = lasting(Duration.ofDays(7));
    SimulatedNode leader = home.leader();

    leader.moveClock(Duration.ofDays(30).toMillis());
    federation.runFor(ofSeconds(3));
    leader.moveClock(-Duration.ofDays(30).toMillis());

    var account = home.call(root -> root.accounts().tokens().authenticate(token));
    assertThat(account).isPresent();
  }

  private String lasting(Duration time) {
    return issue(
        new TokenLimits(null, null, home.leader().process().wallMillis() + time.toMillis()));
  }

  private String issue(TokenLimits limits) {
    Accounts.Account account = home.call(root -> root.accounts().find("alice")).orElseThrow();
    return home.call(root -> root.accounts().tokens().issue(account, "bot", null, limits));
  }

  private RawClient connect(SimulatedNode node, String token) {
    RawClient client = new RawClient(federation, ALICE, node, token);
    federation.await("a welcome", () -> !client.received(ServerMessage::hasWelcome).isEmpty());
    return client;
  }

  private void assertTurnedAway(RawClient client) {
    federation.runFor(ofSeconds(5));
    assertThat(client.received(ServerMessage::hasGoodbye))
        .extracting(message -> message.getGoodbye().getCause())
        .containsExactly(Goodbye.Cause.UNAUTHORIZED);
  }

  private static Delta delta(long writer, long base, ByteString hash, Op op) {
    return Delta.of(new WriterId(ALICE, writer), 1, base, hash, ByteString.EMPTY, List.of(op));
  }
}
