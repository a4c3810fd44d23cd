package org.lattice.domain.shard;

import java.util.List;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;

/**
 * A channel among one shard's three seats. Inside a shard a <i>node</i> is a seat's number, from 0
 * to 2, whichever of the domain's nodes holds it.
 *
 * @param mesh a channel of that shard's {@link Mesh}
 * @param nodes by seat
 */
public record Seats(Siblings mesh, int shard, List<Integer> nodes) implements Siblings {
  @Override
  public void send(int seat, byte[] message) {
    mesh.send(Mesh.address(nodes.get(seat), shard), message);
  }

  @Override
  public void flush() {
    mesh.flush();
  }

  @Override
  public void listen(Receiver receiver) {
    mesh.listen(
        new Receiver() {
          @Override
          public void receive(int address, byte[] message) {
            int seat = seatAt(address);
            if (seat >= 0) {
              receiver.receive(seat, message);
            }
          }

          @Override
          public void disconnected(int address) {
            int seat = seatAt(address);
            if (seat >= 0) {
              receiver.disconnected(seat);
            }
          }
        });
  }

  private int seatAt(int address) {
    return Mesh.partOf(address) == shard ? nodes.indexOf(Mesh.nodeOf(address)) : -1;
  }
}
