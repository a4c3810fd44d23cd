package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** No other domain holds the conversation, so a restore loses its newest versions for good. */
class RestoredResumeTest {
  private static final String ALICE = "alice@a.test";
  private static final String PAD = "a.test/pad";

  private final Federation federation = Federation.of(1, "a.test");

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6, 9})
  void aResumeFromALostVersionDivergesWhereverTheNewHistoryEnds(int newHead) {
    SimulatedDomain domain = federation.domain("a.test");
    OpenConversation lost = federation.user(ALICE).create("pad", ">", List.of());
    ByteString backup = domain.call(_ -> domain.backUp(domain.leader()));
    writeUpTo(lost, 6, "lost");
    Open resume = Open.newBuilder().setConversation(PAD).setVersion(6).setHash(lost.hash()).build();
    lost.close();

    domain.restore(backup, 3);
    writeUpTo(federation.user(ALICE).open(PAD), newHead, "new");
    RawClient client = new RawClient(federation, ALICE);
    client.request(ClientMessage.newBuilder().setOpen(resume));
    federation.runFor(ofSeconds(5));

    assertThat(client.received(ServerMessage::hasResumed)).isEmpty();
    assertThat(client.received(ServerMessage::hasClosed))
        .extracting(message -> message.getClosed().getCause())
        .containsExactly(Closed.Cause.DIVERGED);
  }

  private void writeUpTo(OpenConversation pad, long version, String text) {
    for (long next = pad.version(); next < version; next++) {
      type(pad, text);
    }
    federation.await("it is saved", () -> pad.version() == version);
  }
}
