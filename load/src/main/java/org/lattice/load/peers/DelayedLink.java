package org.lattice.load.peers;

import com.google.protobuf.ByteString;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Queue;
import org.lattice.client.ClientTransport;
import org.lattice.platform.Loop;

/** Holds real sockets' traffic for a while in each direction, as link.mjs does for the peers. */
final class DelayedLink implements ClientTransport {
  private record Waiting(long dueNanos, Runnable action) {}

  private final Loop loop;
  private final ClientTransport transport;
  private final Queue<Waiting> queue = new ArrayDeque<>();
  private long delayNanos;

  DelayedLink(Loop loop, ClientTransport transport) {
    this.loop = loop;
    this.transport = transport;
  }

  /** From now on, traffic moves only in {@link #tick}. */
  void delayBy(long nanos) {
    delayNanos = nanos;
  }

  void tick() {
    long now = loop.nanos();
    while (!queue.isEmpty() && queue.element().dueNanos <= now) {
      queue.remove().action.run();
    }
  }

  private void later(Runnable action) {
    if (delayNanos == 0) {
      action.run();
    } else {
      queue.add(new Waiting(loop.nanos() + delayNanos, action));
    }
  }

  @Override
  public Socket connect(URI node, Receiver receiver) {
    Socket socket =
        transport.connect(
            node,
            new Receiver() {
              @Override
              public void opened() {
                later(receiver::opened);
              }

              @Override
              public void progressed() {
                receiver.progressed();
              }

              @Override
              public void received(ByteString frame) {
                later(() -> receiver.received(frame));
              }

              @Override
              public void closed(String reason) {
                later(() -> receiver.closed(reason));
              }
            });
    return new Socket() {
      @Override
      public void send(ByteString frame) {
        later(() -> socket.send(frame));
      }

      @Override
      public void close() {
        later(socket::close);
      }
    };
  }
}
