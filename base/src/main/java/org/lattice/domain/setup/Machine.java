package org.lattice.domain.setup;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.shard.SplitLimits;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;
import org.lattice.platform.RelayPort;
import org.lattice.platform.Storage;
import org.lattice.platform.Worker;

/** A node's threads, disks and sockets, real or simulated, which it deals out to its shards. */
public interface Machine {
  Member self();

  /** The processor time that the process has used, over its number of cores. */
  long busyNanos();

  /** How much of the last few seconds the process could not run at all, whatever its own load. */
  default double absentShare() {
    return 0;
  }

  /** On the disk that has its data. Negative if that disk does not say. */
  long freeBytes();

  /** The folders that it has set aside, or the one that it cannot list. */
  List<String> oldData();

  /** They apply while this node leads the root. */
  SplitLimits splitLimits();

  /** The nodes that its configuration names, itself included, in order of their numbers. */
  List<Member> configured();

  /** These are the domain's nodes now. */
  default void reach(List<Member> members) {}

  /** {@link Mesh#sharedChannel}s to each of these other nodes should share one connection. */
  default void useTrunksTo(Set<Integer> nodes) {}

  /** The shards that have storage here, apart from the root. */
  Set<Integer> storedShards();

  /** Once for each shard. Its storage is made empty if there is none. */
  Equipment equip(int shard);

  /** As {@link org.lattice.replication.Fork#copy}. The parent has been equipped. */
  boolean fork(int parent, int child, Consumer<Storage> prepare);

  /** On the shard's loop: its store has been opened, and nothing has been applied to it yet. */
  default void opened(int shard) {}

  Pushes pushes();

  default ErasureAudit erasureAudit() {
    return ErasureAudit.NONE;
  }

  /** The loops that serve clients' sockets. With none, everything runs on the root's. */
  List<Loop> socketLoops();

  /** Once for each part that is no shard's. */
  Mesh mesh(int part, Loop loop);

  /** From one of those to a shard's loop. */
  Way inward(Loop socketLoop, Loop shardLoop);

  Way outward(Loop shardLoop, Loop socketLoop);

  /** What one shard runs on. Shards may share a loop. See {@link Environment}. */
  record Equipment(
      Loop loop,
      Storage storage,
      Worker aside,
      Mesh mesh,
      List<RelayPort> relays,
      List<Worker> spareCores,
      IndexMeans index) {}
}
