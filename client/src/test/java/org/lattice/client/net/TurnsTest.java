package org.lattice.client.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.ClientTransport;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

class TurnsTest {
  private static final ByteString MESSAGE =
      ServerFrame.newBuilder()
          .addMessages(ServerMessage.newBuilder().setInboxChanged("x".repeat(Turns.TURN_BYTES / 2)))
          .build()
          .toByteString();

  private final Scheduler scheduler = new Scheduler(1);
  private final Loop loop = scheduler.newProcess("clients");
  private final List<String> events = new ArrayList<>();

  @Test
  void otherClientsHaveTheirTurnWithinALargeFrame() {
    connection("ann").received(frame(5));
    connection("bob").received(frame(1));
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(events)
        .containsExactly("ann stops", "ann 2.0", "bob 1.0", "ann 2.0", "ann 1.0", "ann reads");
  }

  @Test
  void laterFramesAndTheEndWaitForTheRest() {
    Turns ann = connection("ann");
    ann.received(frame(4));
    ann.received(frame(1));
    ann.ended("closed");
    ann.ended("closed again");
    ann.received(frame(1));
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(events).containsExactly("ann stops", "ann 2.0", "ann 2.0", "ann 1.0", "ann closed");
  }

  @Test
  void aMalformedFrameIsLeftWhole() {
    connection("ann").received(ByteString.copyFrom(new byte[3 * MESSAGE.size()]));
    assertThat(events).containsExactly("ann stops", "ann 3.0", "ann reads");
  }

  private static ByteString frame(int messages) {
    return ByteString.copyFrom(Collections.nCopies(messages, MESSAGE));
  }

  private Turns connection(String name) {
    ClientTransport.Receiver receiver =
        new ClientTransport.Receiver() {
          @Override
          public void opened() {}

          @Override
          public void progressed() {}

          @Override
          public void received(ByteString frame) {
            events.add(name + " " + (double) frame.size() / MESSAGE.size());
          }

          @Override
          public void closed(String reason) {
            events.add(name + " " + reason);
          }
        };
    return new Turns(loop, receiver, reading -> events.add(name + (reading ? " reads" : " stops")));
  }
}
