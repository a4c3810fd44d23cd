package org.lattice.relay;

import org.jspecify.annotations.Nullable;
import org.lattice.network.Handover;
import org.lattice.network.NettyLoop;
import org.lattice.platform.RelayPort;

/**
 * Lets one loop use a port that runs on another. A leader with a spare core thus leaves the relay's
 * socket and TLS to that core.
 */
public final class CrossThreadPort implements RelayPort {
  static final long MOST_WAITING_BYTES = 16 << 20;

  private final RelayPort port;
  private final Handover outward;
  private final Handover inward;
  private @Nullable Claim current;

  public CrossThreadPort(NettyLoop userLoop, NettyLoop portLoop, RelayPort port) {
    this.port = port;
    this.outward = new Handover(userLoop, portLoop);
    this.inward = new Handover(portLoop, userLoop);
  }

  @Override
  public void send(String domain, byte[] frame) {
    passFrame(outward, frame, () -> port.send(domain, frame));
  }

  @Override
  public void claim(long term, Receiver receiver) {
    Claim claim = new Claim(receiver);
    current = claim;
    outward.pass(() -> port.claim(term, claim));
  }

  @Override
  public void release() {
    current = null;
    outward.pass(port::release);
  }

  /** While the other loop is far behind the frame is dropped, as a full socket would drop it. */
  private static void passFrame(Handover handover, byte[] frame, Runnable task) {
    if (handover.waitingBytes() < MOST_WAITING_BYTES) {
      handover.pass(task, frame.length);
    }
  }

  /** Called on the port's loop. What is still on its way when the claim ends is dropped. */
  private final class Claim implements Receiver {
    private final Receiver receiver;

    Claim(Receiver receiver) {
      this.receiver = receiver;
    }

    @Override
    public void receive(String domain, byte[] frame) {
      passFrame(
          inward,
          frame,
          () -> {
            if (equals(current)) {
              receiver.receive(domain, frame);
            }
          });
    }

    @Override
    public void reconnected() {
      inward.pass(
          () -> {
            if (equals(current)) {
              receiver.reconnected();
            }
          });
    }
  }
}
