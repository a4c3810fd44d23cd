package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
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
