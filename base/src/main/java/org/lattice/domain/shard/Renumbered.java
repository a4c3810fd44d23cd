package org.lattice.domain.shard;

import java.util.function.IntUnaryOperator;
import org.lattice.platform.Siblings;

/**
 * A channel whose peers have other numbers. One that is given a negative number is cut off.
 *
 * @param outward gives the number in {@code channel}
 */
public record Renumbered(Siblings channel, IntUnaryOperator outward, IntUnaryOperator inward)
    implements Siblings {
  @Override
  public void send(int peer, byte[] message) {
    int there = outward.applyAsInt(peer);
    if (there >= 0) {
      channel.send(there, message);
    }
  }

  @Override
  public void sendAtLeisure(int peer, byte[] message) {
    int there = outward.applyAsInt(peer);
    if (there >= 0) {
      channel.sendAtLeisure(there, message);
    }
  }

  @Override
  public void flush() {
    channel.flush();
  }

  @Override
  public void listen(Receiver receiver) {
    channel.listen(
        new Receiver() {
          @Override
          public void receive(int there, byte[] message) {
            int peer = inward.applyAsInt(there);
            if (peer >= 0) {
              receiver.receive(peer, message);
            }
          }

          @Override
          public void disconnected(int there) {
            int peer = inward.applyAsInt(there);
            if (peer >= 0) {
              receiver.disconnected(peer);
            }
          }
        });
  }
}
