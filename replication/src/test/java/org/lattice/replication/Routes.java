package org.lattice.replication;

import static java.util.Objects.requireNonNull;

import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;
import org.lattice.platform.simulated.SimulatedNetwork;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.replication.scope.Scope;

/** Which machine each node takes to hold each seat. During a move they may disagree. */
final class Routes {
  private final SimulatedNetwork network;
  private final int[] holders = new int[Guest.ADDRESS + 1];
  private final int[][] views = new int[Guest.ADDRESS + 1][Guest.ADDRESS + 1];

  /** Of the stores' files, in all. */
  long copiedBytes;

  Routes(SimulatedNetwork network) {
    this.network = network;
  }

  int holder(int seat) {
    return holders[seat];
  }

  /** Where that seat's next process starts. */
  void setHolder(int seat, int machine) {
    holders[seat] = machine;
  }

  void setView(int viewer, int seat, int machine) {
    views[viewer][seat] = machine;
  }

  void agreeOn(int seat) {
    for (int[] view : views) {
      view[seat] = holders[seat];
    }
  }

  Siblings attach(int node, SimulatedProcess process) {
    Siblings port = network.attach(Mesh.address(node, holders[node]), 0, process);
    int[] view = views[node];
    return new Siblings() {
      @Override
      public void send(int seat, byte[] bytes) {
        copiedBytes += requireNonNull(Scope.parse(bytes)).getSlice().getData().size();
        port.send(Mesh.address(seat, view[seat]), bytes);
      }

      @Override
      public void listen(Receiver receiver) {
        port.listen(
            new Receiver() {
              @Override
              public void receive(int address, byte[] message) {
                if (view[Mesh.nodeOf(address)] == Mesh.partOf(address)) {
                  receiver.receive(Mesh.nodeOf(address), message);
                }
              }

              @Override
              public void disconnected(int address) {
                receiver.disconnected(Mesh.nodeOf(address));
              }
            });
      }
    };
  }
}
