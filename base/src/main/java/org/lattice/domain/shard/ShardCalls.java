package org.lattice.domain.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.IntSupplier;
import org.lattice.domain.call.NodeCalls;
import org.lattice.domain.proto.CallProto.Call;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;

/** One shard's questions to others, wherever their copies are. */
public final class ShardCalls {
  private final Neighbours neighbours;
  private final NodeCalls calls;

  public ShardCalls(Loop loop, Neighbours neighbours) {
    this.neighbours = neighbours;
    this.calls =
        new NodeCalls(
            loop,
            neighbours.address(),
            (address, call) -> neighbours.calls().send(address, call.toByteArray()));
  }

  /** Its nodes are addresses in the mesh. */
  public NodeCalls calls() {
    return calls;
  }

  /** For one question: this node's copy of the shard first, and then each of the others in turn. */
  public IntSupplier anyCopyOf(int shard) {
    int[] tries = {0};
    return () -> {
      ShardMap.Shard placed = neighbours.map().shard(shard);
      if (placed == null) {
        return NodeCalls.NOBODY;
      }
      int own = Mesh.nodeOf(neighbours.address());
      int first = placed.nodes().contains(own) ? placed.nodes().indexOf(own) : own;
      return Mesh.address(placed.nodes().get((first + tries[0]++) % placed.nodes().size()), shard);
    };
  }

  public void receive(int address, byte[] message) {
    try {
      calls.receive(address, Call.parseFrom(message));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
