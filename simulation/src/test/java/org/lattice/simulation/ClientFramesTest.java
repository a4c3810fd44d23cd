package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** A node parses little at a time, and very little for someone who has not signed in. */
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

    federation.domain(A).leader().connect(link).receive(UNKNOWN);

    assertThat(closed).isTrue();
  }

  @Test
  void aFrameOfManyMessagesIsHandledInOrderBetweenOtherAccountsFrames() {
    startPad("ann@a.test");
    RawClient flooder = new RawClient(federation, ALICE);
    RawClient ann = new RawClient(federation, "ann@a.test");
    ClientFrame.Builder flood = ClientFrame.newBuilder();
    List<String> names = IntStream.range(0, 15_000).mapToObj(Integer::toString).toList();
    names.forEach(name -> flood.addMessages(opening(name)));

    flooder.write(flood.build().toByteString());
    flooder.write(ClientFrame.newBuilder().addMessages(opening("last")).build().toByteString());
    ann.write(ClientFrame.newBuilder().addMessages(opening("bad")).build().toByteString());
    federation.await("Ann is answered", () -> !ann.received(ServerMessage::hasClosed).isEmpty());

    assertThat(flooder.received(ServerMessage::hasClosed).size()).isLessThan(names.size());
    federation.runFor(ofSeconds(1));
    assertThat(flooder.received(ServerMessage::hasClosed))
        .extracting(message -> message.getClosed().getConversation())
        .containsExactlyElementsOf(Iterables.concat(names, List.of("last")));
  }

  @Test
  void aMessageOfVeryManyFieldsIsRefused() {
    startPad(BOB);
    RawClient client = new RawClient(federation, ALICE);

    client.request(
        ClientMessage.newBuilder()
            .setCursors(
                Cursors.newBuilder().addAllCursors(nCopies(100_000, Cursor.getDefaultInstance()))));
    federation.runFor(ofSeconds(1));

    assertThat(client.received(ServerMessage::hasGoodbye))
        .extracting(message -> message.getGoodbye().getCause())
        .containsExactly(Goodbye.Cause.BAD_REQUEST);
  }

  private static ClientMessage.Builder opening(String conversation) {
    return ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(conversation));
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
