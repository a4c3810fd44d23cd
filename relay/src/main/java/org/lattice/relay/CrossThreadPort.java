package org.lattice.relay;

import org.jspecify.annotations.Nullable;
import org.lattice.network.NettyLoop;
import org.lattice.platform.RelayPort;

/**
 * Lets one loop use a port that runs on another. A leader with a spare core thus leaves the relay's
 * socket and TLS to that core.
 */
public final class CrossThreadPort implements RelayPort {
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
    outward.passFrame(frame, () -> port.send(domain, frame));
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

  /** Called on the port's loop. What is still on its way when the claim ends is dropped. */
  private final class Claim implements Receiver {
    private final Receiver receiver;

    Claim(Receiver receiver) {
      this.receiver = receiver;
    }

    @Override
    public void receive(String domain, byte[] frame) {
      inward.passFrame(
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
