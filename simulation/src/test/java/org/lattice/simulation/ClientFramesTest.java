package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.lattice.domain.session.ClientLink;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** A node parses little for someone who has not signed in. */
class ClientFramesTest extends Story {
  /** Unknown groups, which hold no message. */
  private static final ByteString UNKNOWN = ByteString.copyFromUtf8("\u0013\u0014".repeat(300_000));

  private boolean closed;

  @Test
  void aStrangerWhoSendsMuchWithoutAHelloIsTurnedAway() {
    startPad(BOB);
    ClientLink link =
        new ClientLink() {
          @Override
          public void send(ByteString frame) {}

          @Override
          public void close() {
            closed = true;
          }

          @Override
          public long queuedBytes() {
            return 0;
          }
        };

    federation.domain(A).leader().domain().connect(link).receive(UNKNOWN);

    assertThat(closed).isTrue();
  }

  @Test
  void unknownFieldsCountBeforeTheWelcomeAndAreIgnoredAfterIt() {
    startPad(BOB);
    ByteString open =
        ClientFrame.newBuilder()
            .addMessages(ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(PAD)))
            .build()
            .toByteString();
    RawClient eager = new RawClient(federation, ALICE, federation.domain(A).leader());
    eager.write(UNKNOWN.concat(UNKNOWN));
    RawClient patient = new RawClient(federation, ALICE);
    patient.write(UNKNOWN.concat(open).concat(UNKNOWN));
    federation.runFor(ofSeconds(1));

    assertThat(eager.received(ServerMessage::hasGoodbye))
        .extracting(message -> message.getGoodbye().getCause())
        .containsExactly(Goodbye.Cause.UNAVAILABLE);
    assertThat(patient.received(ServerMessage::hasSnapshot)).hasSize(1);
  }
}
