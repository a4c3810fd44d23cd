package org.lattice.domain.shard;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.ShardProto.Placement;
import org.lattice.domain.proto.ShardProto.Shards;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.platform.Mesh;

/**
 * Which shard has each key, and which nodes have its seats. It may lag, so it only says whom to
 * ask: a shard answers for no key that its own log has given away.
 */
public final class ShardMap {
  /** It holds the accounts and this map, and always key 0. Shards are never joined. */
  public static final int ROOT = 0;

  private final Shards row;
  private final List<Shard> shards;

  /** {@code nodes} are by seat. */
  public record Shard(int number, KeyRange keys, List<Integer> nodes) {
    /** Its seats' places in the mesh. */
    public List<Integer> addresses() {
      return nodes.stream().map(node -> Mesh.address(node, number)).toList();
    }
  }

  public ShardMap(Shards row) {
    this.row = row;
    this.shards =
        row.getPlacementsList().stream()
            .map(
                placement ->
                    new Shard(
                        placement.getHolding().getShard(),
                        KeyRange.of(placement.getHolding()),
                        placement.getNodesList()))
            .toList();
  }

  /** A domain that has never split. */
  public static ShardMap first(int nodes) {
    Placement.Builder root =
        Placement.newBuilder()
            .setHolding(KeyRange.ALL.heldBy(ROOT))
            .addAllNodes(IntStream.range(0, nodes).boxed().toList());
    return new ShardMap(Shards.newBuilder().addPlacements(root).build());
  }

  /** In order of their keys. */
  public List<Shard> shards() {
    return shards;
  }

  public @Nullable Shard shard(int number) {
    return shards.stream().filter(shard -> shard.number() == number).findFirst().orElse(null);
  }

  public Shard holding(long key) {
    int low = 0;
    for (int high = shards.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (key < shards.get(middle).keys().to()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return shards.get(low);
  }

  public @Nullable Split pending() {
    return row.hasPending() ? row.getPending() : null;
  }

  /** Asks for the keys from this one on, of the shard that has it, to become a new shard. */
  public ShardMap splitting(long key, long origin) {
    checkState(!row.hasPending(), "another split is under way");
    Shard parent = holding(key);
    checkArgument(parent.keys().canSplitAt(key), "shard %s cannot split there", parent.number());
    Split.Builder split =
        Split.newBuilder()
            .setParent(parent.number())
            .setChild(shards.size())
            .setKey(key)
            .setOrigin(origin);
    return new ShardMap(row.toBuilder().setPending(split).build());
  }

  /** The pending split is done. The child has its parent's nodes. */
  public ShardMap afterSplit() {
    checkState(row.hasPending(), "no split is under way");
    Split split = row.getPending();
    Shard parent = holding(split.getKey());
    int at = shards.indexOf(parent);
    Placement.Builder both = row.getPlacements(at).toBuilder();
    return new ShardMap(
        row.toBuilder()
            .clearPending()
            .setPlacements(
                at, both.setHolding(parent.keys().below(split.getKey()).heldBy(parent.number())))
            .addPlacements(
                at + 1,
                both.setHolding(parent.keys().startingAt(split.getKey()).heldBy(split.getChild())))
            .build());
  }

  public ByteString bytes() {
    return row.toByteString();
  }
}
