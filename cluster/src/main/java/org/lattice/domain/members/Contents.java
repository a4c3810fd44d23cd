package org.lattice.domain.members;

import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.MusterProto.Claim;
import org.lattice.domain.proto.ShardProto.Shards;
import org.lattice.domain.proto.ShardProto.Stamp;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Store;

/** What a store says of whose it is. That needs no running shard. */
public final class Contents {
  private Contents() {}

  /** A root's, at that index of its log. {@code known} has the nodes of a map that names none. */
  public static ShardMap map(Store root, long index, ShardMap known) {
    byte[] row = root.get(Keys.SHARDS.of());
    ShardMap stored =
        row == null
            ? ShardMap.first(known.holding(0).nodes().size())
            : new ShardMap(Stored.parse(Shards.parser(), row));
    return stored.hasChanged()
        ? stored
        : stored
            .stamped(Stamp.newBuilder().setOrigin(origin(root)).setRestores(Restores.before(index)))
            .withMembers(known.members());
  }

  /** What any other shard would tell the root of itself. */
  public static Claim claim(Store store, int shard) {
    return Claim.newBuilder()
        .setHolding(Ledger.keysOf(store, shard).heldBy(shard))
        .setSetup(Epochs.setup(store))
        .setMustered(Epochs.mustered(store))
        .build();
  }

  private static long origin(Store root) {
    long setup = Epochs.setup(root);
    return setup != 0 || root.get(Keys.RESTORED.of()) == null ? setup : OwnMap.UNNAMED;
  }
}
