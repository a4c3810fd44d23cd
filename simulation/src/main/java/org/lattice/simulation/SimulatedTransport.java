package org.lattice.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.protobuf.ByteString;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import org.lattice.client.ClientTransport;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

/** A client's connections: in order and lossless until they break, as TCP is. */
public final class SimulatedTransport implements ClientTransport {
  private final Federation federation;
  private final SimulatedProcess client;
  private long delayNanos = MICROSECONDS.toNanos(500);
  private @Nullable Wire current;

  public SimulatedTransport(Federation federation, SimulatedProcess client) {
    this.federation = federation;
    this.client = client;
  }

  /** For connections made from now on. */
  public void setDelayNanos(long nanos) {
    delayNanos = nanos;
  }

  /** Breaks the connection. What is on its way is lost, in both directions. */
  public void sever() {
    if (current != null) {
      current.sever();
    }
  }

  @Override
  public Socket connect(URI url, Receiver receiver) {
    Wire wire = new Wire(federation.domain(url.getHost()).nodes().get(url.getPort()), receiver);
    current = wire;
    return wire.open();
  }

  private final class Wire implements ClientLink {
    private final Scheduler scheduler = federation.scheduler();
    private final long delay = delayNanos;
    private final SimulatedNode node;
    private final SimulatedProcess server;
    private final Receiver receiver;
    private @Nullable ClientInput connection;
    private boolean clientOpen = true;
    private boolean severed;
    private long queuedBytes;

    Wire(SimulatedNode node, Receiver receiver) {
      this.node = node;
      this.server = node.process();
      this.receiver = receiver;
    }

    Socket open() {
      if (server.isAlive()) {
        server.onKill(this::close);
        toServer(
            () -> {
              toClient(receiver::opened);
              connection = node.connect(this);
            });
      } else {
        close();
      }
      return new Socket() {
        @Override
        public void send(ByteString frame) {
          current = Wire.this; // A later one may be a spare that was never used.
          toServer(
              () -> {
                if (connection != null && !severed) {
                  connection.receive(frame);
                }
              });
        }

        @Override
        public void close() {
          clientOpen = false;
          toServer(Wire.this::hangUp);
        }
      };
    }

    @Override
    public void send(ByteString frame) {
      queuedBytes += frame.size();
      toClient(
          () -> {
            queuedBytes -= frame.size();
            if (!severed) {
              receiver.received(frame);
            }
          });
    }

    @Override
    public void close() {
      toClient(
          () -> {
            clientOpen = false;
            receiver.closed("the connection was closed");
          });
    }

    @Override
    public long queuedBytes() {
      return queuedBytes;
    }

    void sever() {
      severed = true;
      close();
      toServer(this::hangUp);
    }

    private void hangUp() {
      if (connection != null) {
        connection.closed();
        connection = null;
      }
    }

    private void toServer(Runnable task) {
      scheduler.schedule(delay, () -> server.execute(task));
    }

    private void toClient(Runnable task) {
      scheduler.schedule(
          delay,
          () ->
              client.execute(
                  () -> {
                    if (clientOpen) {
                      task.run();
                    }
                  }));
    }
  }
}
