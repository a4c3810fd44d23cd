package org.lattice.domain.shard;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.Move;
import org.lattice.domain.proto.ShardProto.Placement;
import org.lattice.domain.proto.ShardProto.Shards;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.proto.ShardProto.Stamp;
import org.lattice.platform.Mesh;

/**
 * The domain's nodes, which shard has each key, and which nodes have its seats. It may lag, so it
 * only says whom to ask: a shard answers for no key that its own log has given away.
 */
public final class ShardMap {
  /** It holds the accounts and this map, and always key 0. Shards are never joined. */
  public static final int ROOT = 0;

  /** Of each shard, and so also the number of nodes with which a domain begins. A trial has one. */
  public static final int SEATS = 3;

  private static final Comparator<Stamp> AGE =
      comparingLong(Stamp::getMusteredMs).thenComparingLong(Stamp::getVersion);

  private final Shards row;
  private final List<Shard> shards;

  /** {@code nodes} are by seat. */
  public record Shard(int number, KeyRange keys, List<Integer> nodes, @Nullable Move move) {
    /** Its seats' places in the mesh. */
    public List<Integer> addresses() {
      return nodes.stream().map(node -> Mesh.address(node, number)).toList();
    }

    public boolean isIn(Move.Stage stage) {
      return move != null && move.getStage() == stage;
    }

    public boolean hasGuest(int node) {
      return move != null && move.getTo() == node && !nodes.contains(node);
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
                        List.copyOf(placement.getNodesList()),
                        placement.hasMove() ? placement.getMove() : null))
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

  /** Of two stamps of one origin. */
  public static boolean isNewer(Stamp one, Stamp other) {
    return AGE.compare(one, other) > 0;
  }

  public Stamp stamp() {
    return row.getStamp();
  }

  /** Until then the nodes of one origin do not tell each other of it. */
  public boolean hasChanged() {
    return stamp().getVersion() > 0;
  }

  /** In order of their keys. */
  public List<Shard> shards() {
    return shards;
  }

  /** Those with followed conversations, and so with links to other domains. The root is first. */
  public List<Shard> homes() {
    return shards.stream().filter(shard -> shard.keys().hasFollowed()).toList();
  }

  public @Nullable Shard shard(int number) {
    return shards.stream().filter(shard -> shard.number() == number).findFirst().orElse(null);
  }

  /** Whether it is listed, or is being split off. */
  public boolean expects(int number) {
    return shard(number) != null || (row.hasPending() && row.getPending().getChild() == number);
  }

  /** As {@link #shard}, but a child that is not listed yet is where its parent is, with no keys. */
  public @Nullable Shard seating(int number) {
    Shard listed = shard(number);
    if (listed != null) {
      return listed;
    }
    return expects(number) || row.getAdded() == 0
        ? new Shard(number, KeyRange.NONE, holding(row.getPending().getKey()).nodes(), null)
        : null;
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

  /** In order of their numbers. */
  public List<Member> members() {
    return row.getMembersList();
  }

  public @Nullable Member member(int node) {
    for (Member member : members()) {
      if (member.getNode() == node) {
        return member;
      }
    }
    return null;
  }

  public @Nullable Split pending() {
    return row.hasPending() ? row.getPending() : null;
  }

  /** Asks for the keys from this one on, of the shard that has it, to become a new shard. */
  public ShardMap splitting(long key, int child, long origin) {
    checkState(!row.hasPending(), "another split is under way");
    Shard parent = holding(key);
    checkArgument(parent.keys().canSplitAt(key), "shard %s cannot split there", parent.number());
    checkState(parent.move() == null, "a copy of shard %s is being moved", parent.number());
    Split.Builder split =
        Split.newBuilder().setParent(parent.number()).setChild(child).setKey(key).setOrigin(origin);
    return with(next -> next.setPending(split));
  }

  /** The pending split is done. The child has its parent's nodes. */
  public ShardMap afterSplit() {
    checkState(row.hasPending(), "no split is under way");
    Split split = row.getPending();
    return adopting(split.getChild(), split.getKey(), holding(split.getKey()).nodes());
  }

  /** A shard on those nodes has split off from whichever had this key. */
  public ShardMap adopting(int child, long key, List<Integer> nodes) {
    Shard parent = holding(key);
    int at = shards.indexOf(parent);
    return with(
        next -> {
          next.setPlacements(
                  at,
                  row.getPlacements(at).toBuilder()
                      .setHolding(parent.keys().below(key).heldBy(parent.number())))
              .addPlacements(
                  at + 1,
                  Placement.newBuilder()
                      .setHolding(parent.keys().startingAt(key).heldBy(child))
                      .addAllNodes(nodes));
          if (row.getPending().getChild() == child) {
            next.clearPending();
          }
        });
  }

  /** The shard's move begins a stage, or with null ends. */
  public ShardMap moving(Shard shard, Move.@Nullable Builder move) {
    int at = shards.indexOf(shard);
    Placement.Builder placed = row.getPlacements(at).toBuilder().clearMove();
    if (move != null) {
      placed.setMove(move.setSince(stamp().getVersion() + 1));
      if (move.getStage() == Move.Stage.SEATED) {
        placed.setNodes(move.getSeat(), move.getTo());
      }
    }
    return with(next -> next.setPlacements(at, placed));
  }

  /** The newcomer is the last of the members, with the next number. */
  public ShardMap adding(Member newcomer) {
    return with(
        next ->
            next.addMembers(newcomer.toBuilder().setNode(SEATS + row.getAdded()))
                .setAdded(row.getAdded() + 1));
  }

  public ShardMap withMembers(List<Member> members) {
    return with(next -> next.clearMembers().addAllMembers(members));
  }

  /** In place of the member with its number. */
  public ShardMap withMember(Member changed) {
    return withMembers(
        members().stream().map(one -> one.getNode() == changed.getNode() ? changed : one).toList());
  }

  public ShardMap stamped(Stamp.Builder stamp) {
    return with(next -> next.setStamp(stamp));
  }

  private ShardMap with(Consumer<Shards.Builder> change) {
    Shards.Builder next = row.toBuilder();
    change.accept(next);
    return new ShardMap(next.build());
  }

  /** Whether a node was ever added, since the domain was set up or restored. */
  public boolean hasGrown() {
    return row.getAdded() > 0;
  }

  public Shards row() {
    return row;
  }

  /** The same shards, all on the domain's first nodes. Everything else is forgotten. */
  public ShardMap restored(int nodes) {
    Placement seats = first(nodes).row.getPlacements(0);
    Shards.Builder next = Shards.newBuilder();
    row.getPlacementsList()
        .forEach(old -> next.addPlacements(seats.toBuilder().setHolding(old.getHolding())));
    return new ShardMap(next.build());
  }

  public ByteString bytes() {
    return row.toByteString();
  }
}
