package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.client.OpenConversation;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.program.Inbox;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Status;

/** Answers about a conversation whose host is still gathering changes that nobody watches. */
class UnwatchedChangesTest extends CallStory {
  @Test
  void aResumedSocketGetsWhatTheHostHadSaved() {
    RawClient bob = resumeOverLinkOf(200);

    assertThat(bob.received(ServerMessage::hasUpdate))
        .flatMap(one -> one.getUpdate().getChangesList())
        .hasSize(2);
  }

  @Test
  void aResumedSocketIsToldThatItIsBehindIfTheHostIsSlow() {
    RawClient bob = resumeOverLinkOf(700);

    assertThat(bob.received(ServerMessage::hasStatus))
        .map(one -> one.getStatus().getState())
        .containsExactly(Status.State.CATCHING_UP);
    federation.runFor(ofSeconds(5));
    assertThat(bob.received(ServerMessage::hasStatus).getLast().getStatus().getState())
        .isEqualTo(Status.State.LIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSearchFindsWhatTheHostHasJustSaved(boolean split) {
    if (split) {
      var _ = federation.domain(B).call(root -> root.operator().halve(0));
    }
    typeUnwatched(" needle");

    assertThat(firstOfInbox("needle")).containsExactly(PAD);
  }

  @Test
  void aSearchFindsALongPostAfterALull() {
    federation.runFor(ofSeconds(60));
    await(post(ALICE, "long", "needle " + "word ".repeat(800)));
    federation.runFor(ofMillis(300));

    assertThat(firstOfInbox("needle")).containsExactly(PAD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSearchFindsWhatTheHostHasJustSavedAfterARestoreOrASplit(boolean split) {
    List<OpenConversation> pads =
        IntStream.range(0, 6)
            .mapToObj(n -> federation.user(ALICE).create("pad" + n, ">", List.of(BOB)))
            .toList();
    federation.runFor(ofSeconds(3));
    SimulatedDomain home = federation.domain(B);
    if (split) {
      var _ = home.call(root -> root.operator().halve(0));
    } else {
      home.restore(backUp(B), SimulatedDomain.NODES); // A restart here would replay the log.
    }
    federation.runFor(ofSeconds(15));
    pads.forEach(pad -> User.type(pad, " needle"));
    federation.runFor(ofMillis(100));

    var query = new InboxQuery("needle", null, "", 9);
    assertThat(await(new Inbox(nodeOf(BOB).domain(), BOB).list(query)).conversations()).hasSize(6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadCountsWhatTheHostHasJustSaved(boolean split) {
    if (split) {
      var _ = federation.domain(B).call(root -> root.operator().halve(0));
    }
    federation.runFor(ofSeconds(60));
    await(new Inbox(nodeOf(BOB).domain(), BOB).markRead(PAD, 1));
    federation.runFor(ofSeconds(60));
    await(post(ALICE, "first", "one"));
    federation.runFor(ofMillis(300));
    await(post(ALICE, "second", "two"));

    assertThat(await(new Inbox(nodeOf(BOB).domain(), BOB).unread()).messages()).isEqualTo(2);
  }

  @Test
  void anInboxBeginsWithWhatTheHostHasJustSaved() {
    var bobs = federation.user(BOB).create("own", ">", List.of());
    federation.runFor(ofSeconds(60));
    typeUpTo(2);
    federation.runFor(ofSeconds(20));
    User.type(bobs, "x");
    federation.runFor(ofSeconds(5));
    typeUpTo(3);

    assertThat(firstOfInbox("")).containsExactly(PAD);
  }

  @Test
  @ExpectedToFail(value = "U34: it does not wait for hosts", withExceptions = AssertionError.class)
  void aSearchWhoseMemoryIsNeededFindsWhatTheHostHasJustSaved() {
    typeUnwatched(" needle");
    var query = new InboxQuery("needle", null, false, "", 1, () -> true);

    assertThat(await(new Inbox(nodeOf(BOB).domain(), BOB).list(query)).conversations()).hasSize(1);
  }

  private List<String> firstOfInbox(String text) {
    var page = await(new Inbox(nodeOf(BOB).domain(), BOB).list(new InboxQuery(text, null, "", 1)));
    return page.conversations().stream().map(Summary::id).toList();
  }

  private RawClient resumeOverLinkOf(int delayMillis) {
    setRelay(delayMillis, Double.POSITIVE_INFINITY);
    var resume = pad().setVersion(1).setHash(await(reads(ALICE).document(PAD, one -> one.hash())));
    typeUnwatched("!");

    RawClient bob = open(BOB, resume);
    federation.await("it is resumed", () -> !bob.received(ServerMessage::hasResumed).isEmpty());
    federation.runFor(ofMillis(50));
    return bob;
  }

  private void typeUnwatched(String text) {
    federation.runFor(ofSeconds(60));
    typeUpTo(2);
    federation.runFor(ofMillis(300));
    User.type(alice, text);
    federation.await("it is saved", () -> alice.version() == 3);
  }
}
