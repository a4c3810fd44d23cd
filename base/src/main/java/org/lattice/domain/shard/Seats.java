package org.lattice.domain.shard;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.ShardProto.Move;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;

/**
 * Whom one copy takes for each of its shard's seats, and for its guest. Inside a shard a
 * <i>node</i> is a seat's number, whichever of the domain's nodes holds it. Used on that copy's
 * loop.
 */
public final class Seats {
  private static final int NOBODY = -1;

  private final int shard;
  private final int node;

  /** By seat, and then the guest. */
  private final List<Integer> nodes = new ArrayList<>();

  private @Nullable Move vacancy;

  /** A vacancy that this copy has given up on. */
  private @Nullable Move relented;

  public Seats(int shard, int node) {
    this.node = node;
    this.shard = shard;
  }

  public void follow(ShardMap.Shard placed) {
    Move move = placed.move();
    nodes.clear();
    nodes.addAll(placed.nodes());
    if (move != null && placed.hasGuest(move.getTo())) {
      nodes.add(move.getTo());
    }
    vacancy =
        move != null && placed.isIn(Move.Stage.VACANT) && !move.equals(relented) ? move : null;
  }

  /** This copy's. */
  public int own() {
    return nodes.indexOf(node);
  }

  /** By seat. */
  public List<Integer> nodes() {
    return List.copyOf(nodes.subList(0, count()));
  }

  public int count() {
    return Math.min(nodes.size(), ShardMap.SEATS);
  }

  /** The move whose old holder this copy does not hear, if any. */
  public @Nullable Move vacancy() {
    return vacancy;
  }

  /** Hears the old holder again. */
  public void relent() {
    if (vacancy != null) {
      relented = vacancy;
      vacancy = null;
    }
  }

  /** -1 if it has none. */
  public int seatOf(int other) {
    int seat = nodes.indexOf(other);
    return isVacant(seat) ? NOBODY : seat;
  }

  private boolean isVacant(int seat) {
    return vacancy != null && vacancy.getSeat() == seat;
  }

  /** {@code mesh} is a channel of this copy's {@link Mesh}. */
  public Siblings among(Siblings mesh) {
    return new Renumbered(
        mesh,
        seat ->
            seat < nodes.size() && !isVacant(seat) ? Mesh.address(nodes.get(seat), shard) : NOBODY,
        address -> Mesh.partOf(address) == shard ? seatOf(Mesh.nodeOf(address)) : NOBODY);
  }
}
