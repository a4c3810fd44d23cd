package org.lattice.simulation.hostile;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.protocol.proto.ClientProto.Hello;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.Standby;
import org.lattice.protocol.proto.ClientProto.Submit;
import org.lattice.simulation.Federation;
import org.lattice.simulation.User;

/** Odd and extreme values in any field of a client's messages make no node throw. */
class OddClientTest {
  private static final String PAD = "a.test/pad";
  private static final List<String> WRITERS = List.of("amy@a.test", "bob@b.test");
  private static final int CONNECTIONS = 400;

  private static final class Deaf implements ClientLink {
    @Override
    public void send(ByteString frame) {}

    @Override
    public void close() {}

    @Override
    public long queuedBytes() {
      return 0;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyoneElseIsStillServed(long seed) {
    Federation federation = Federation.of(seed, "a.test", "b.test");
    WRITERS.forEach(federation::account);
    OpenConversation alice = federation.user("alice@a.test").create("pad", "Hello", WRITERS);
    federation.runFor(ofSeconds(3));
    SplittableRandom random = new SplittableRandom(seed);
    Mutator mutator =
        new Mutator(random, List.of(PAD, "b.test/pad", "c.test/pad", "amy@a.test", "bob@b.test"));

    for (int writer = 1; writer <= CONNECTIONS; writer++) {
      String address = mutator.oneOf(WRITERS);
      var nodes = federation.domain(Names.domainOf(address)).nodes();
      ClientInput connection = mutator.oneOf(nodes).connect(new Deaf());
      List<ClientMessage.Builder> script =
          script(federation.account(address).token(), new WriterId(address, writer), alice);
      mutator.mutate(mutator.oneOf(script));
      mutator.mutate(mutator.oneOf(script.subList(2, script.size())));
      for (ClientMessage.Builder message : script) {
        connection.receive(ClientFrame.newBuilder().addMessages(message).build().toByteString());
        federation.runFor(ofMillis(random.nextInt(4) == 0 ? 150 : 1));
      }
      connection.closed();
    }

    assertThat(alice.version())
        .as("the deltas that were still legal")
        .isGreaterThan(CONNECTIONS / 4);
    OpenConversation after =
        federation.user("bea@b.test").create("after", "Hi", List.of("alice@a.test"));
    federation.await("a new conversation is saved", () -> after.version() == 1);
  }

  /** What a turn allocates stands for its work, since it does not depend on the machine's load. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aFrameFullOfAnyMessageTakesNoLongTurn(long seed) {
    Federation federation = Federation.of(seed, "a.test");
    String amy = WRITERS.getFirst();
    String token = federation.account(amy).token();
    OpenConversation alice = federation.user("alice@a.test").create("pad", "Hello", List.of(amy));
    federation.runFor(ofSeconds(3));
    Mutator mutator = new Mutator(new SplittableRandom(seed), List.of(PAD, amy));
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    for (int kind = 2; kind < 7; kind++) {
      List<ClientMessage.Builder> script = script(token, new WriterId(amy, kind), alice);
      ClientInput connection = federation.domain("a.test").leader().connect(new Deaf());
      connection.receive(frame(script.get(1)).concat(frame(script.get(2))));
      federation.runFor(ofSeconds(1));
      mutator.mutate(script.get(kind));
      ByteString one = frame(script.get(kind));
      int times = Math.max(1, (4 << 20) / one.size());
      ByteString full = ByteString.copyFrom(ByteString.copyFrom(nCopies(times, one)).toByteArray());

      long[] before = {threads.getCurrentThreadAllocatedBytes()};
      long[] most = {0};
      connection.receive(full);
      var _ =
          federation
              .scheduler()
              .runUntil(
                  () -> {
                    long now = threads.getCurrentThreadAllocatedBytes();
                    most[0] = Math.max(most[0], now - before[0]);
                    before[0] = now;
                    return false;
                  },
                  ofSeconds(1));
      connection.closed();

      assertThat(most[0]).as("%s", script.get(kind).getKindCase()).isLessThan(48L << 20);
    }
  }

  private static ByteString frame(ClientMessage.Builder message) {
    return ClientFrame.newBuilder().addMessages(message).build().toByteString();
  }

  private static List<ClientMessage.Builder> script(
      String token, WriterId writer, OpenConversation seen) {
    List<Op> ops =
        List.of(
            new Op.SetAttribute("title", "by " + writer.id()),
            new Op.Edit(
                User.FIRST_MESSAGE,
                List.of(
                    new Step.Insert(1, "xy", Attributes.of("bold", "1")),
                    new Step.Delete(1, 1),
                    new Step.Format(0, 1, Attributes.of("code", "1")))));
    Delta delta = Delta.of(writer, 1, seen.version(), seen.hash(), ByteString.EMPTY, ops);
    Open.Builder open =
        Open.newBuilder()
            .setConversation(PAD)
            .setVersion(seen.version())
            .setHash(seen.hash())
            .setWriter(writer.id());
    Cursor.Builder cursor =
        Cursor.newBuilder()
            .setWriter(writer.id())
            .setVersion(seen.version())
            .setMessage(User.FIRST_MESSAGE)
            .setAnchor(1)
            .setHead(2);
    return new ArrayList<>(
        List.of(
            ClientMessage.newBuilder().setStandby(Standby.newBuilder().setToken(token).setNode(1)),
            ClientMessage.newBuilder().setHello(Hello.newBuilder().setProtocol(1).setToken(token)),
            ClientMessage.newBuilder().setOpen(open),
            ClientMessage.newBuilder().setWatchInbox(true),
            ClientMessage.newBuilder()
                .setSubmit(Submit.newBuilder().setConversation(PAD).setDelta(delta.bytes())),
            ClientMessage.newBuilder()
                .setCursors(Cursors.newBuilder().setConversation(PAD).addCursors(cursor)),
            ClientMessage.newBuilder().setClose(PAD)));
  }
}
