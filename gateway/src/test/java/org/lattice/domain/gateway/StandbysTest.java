package org.lattice.domain.gateway;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.domain.passage.Outlet;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.KeyRange;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Hello;
import org.lattice.protocol.proto.ClientProto.Standby;

/** Which standbys give way on a node that is short of sockets. Each sibling has four here. */
final class StandbysTest implements Outlet<ToShard> {
  private static final List<String> URLS = List.of("http://n0", "http://n1", "http://n2");

  private final Scheduler scheduler = new Scheduler(1);
  private final Gateway gateway =
      new Gateway(Settings.of("a.test", 0, URLS), scheduler.newProcess("node"));
  private List<Socket> ofFirst = List.of();
  private List<Socket> ofSecond = List.of();
  private boolean hasRoom = true;

  @BeforeEach
  void fillUp() {
    gateway.passageTo(0, this).accept(new ToGateway.Serving(1, KeyRange.ALL));
    ofFirst = Stream.generate(() -> standBy(1)).limit(4).toList();
    ofSecond = Stream.generate(() -> standBy(2)).limit(4).toList();
    hasRoom = false;
  }

  @Test
  void thoseOfANodeWhoseClientsAreComingOverGoLast() {
    signIn(ofFirst.getFirst());

    arrive(4);
    assertThat(closed(ofFirst)).isZero();
    assertThat(closed(ofSecond)).isEqualTo(4);

    arrive(5);
    assertThat(closed(ofFirst)).isEqualTo(3);
  }

  @Test
  void otherwiseEachNodeKeepsAsMany() {
    signIn(ofFirst.getFirst());
    scheduler.runFor(ofSeconds(3));

    arrive(3);

    assertThat(closed(ofFirst)).isEqualTo(1);
    assertThat(closed(ofSecond)).isEqualTo(2);
  }

  private Socket standBy(int node) {
    Socket socket = new Socket();
    Standby.Builder standby = Standby.newBuilder().setToken("a.b").setNode(node);
    socket.write(ClientMessage.newBuilder().setStandby(standby));
    return socket;
  }

  private static void signIn(Socket socket) {
    socket.write(
        ClientMessage.newBuilder().setHello(Hello.newBuilder().setProtocol(1).setToken("a.b")));
  }

  private void arrive(int clients) {
    for (int i = 0; i < clients; i++) {
      signIn(new Socket());
    }
  }

  private static long closed(List<Socket> sockets) {
    return sockets.stream().filter(socket -> socket.closed).count();
  }

  @Override
  public void send(ToShard message) {}

  @Override
  public boolean isFull() {
    return false;
  }

  private final class Socket implements ClientLink {
    private final ClientInput input = gateway.connect(this);
    private boolean closed;

    void write(ClientMessage.Builder message) {
      input.receive(ClientFrame.newBuilder().addMessages(message).build().toByteString());
      scheduler.runFor(ofMillis(1));
    }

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

    @Override
    public boolean hasRoom() {
      return hasRoom;
    }
  }
}
