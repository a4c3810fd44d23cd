package org.lattice.simulation;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.lattice.domain.Domain;
import org.lattice.domain.Founding;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.backup.DomainBackup;
import org.lattice.domain.proto.BackupProto.Moment;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.restore.MemorySpool;
import org.lattice.domain.restore.OldDataSearch;
import org.lattice.domain.restore.Spool;
import org.lattice.domain.restore.Withdrawals;
import org.lattice.domain.schedule.Nanos;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.SimulatedNetwork;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.platform.simulated.SimulatedStorage;

/** Three nodes, any that were added, and the network between them. */
public final class SimulatedDomain {
  public static final int NODES = 3;

  private final Federation federation;
  private final String name;
  private final SimulatedNetwork network;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private Runnable beforeRestore = () -> {};

  SimulatedDomain(Federation federation, String name) {
    this.federation = federation;
    this.name = name;
    this.network = new SimulatedNetwork(federation.scheduler(), NODES);
  }

  void start() {
    while (nodes.size() < NODES) {
      boot();
    }
    nodes.forEach(node -> node.domain().markNew());
  }

  /** The operator keeps telling the first node that the domain is new, until it has begun. */
  public void found() {
    found(federation.scheduler().newProcess(name + "'s operator"));
  }

  private void found(SimulatedProcess operator) {
    SimulatedNode first = nodes.getFirst();
    try {
      if (first.process().isAlive() && !Founding.found(first.shards())) {
        return;
      }
    } catch (IllegalStateException _) {
      // It has yet to hear its siblings.
    }
    operator.schedule(10 * Nanos.MILLI, () -> found(operator));
  }

  /** Starts a machine with the next number. It does nothing until an operator has added it. */
  public SimulatedNode startAnother() {
    network.addNode();
    boot();
    return nodes.getLast();
  }

  private void boot() {
    List<String> urls = urls().stream().limit(NODES).map(URI::toString).toList();
    Settings settings =
        federation.options().settings().apply(Settings.of(name, nodes.size(), urls));
    nodes.add(new SimulatedNode(federation, this, settings));
  }

  /** As an operator describes that node. */
  public Member member(int node) {
    return Member.newBuilder()
        .setNode(node)
        .setUrl("http://" + name + ":" + node)
        .setAddress(name + ":" + node)
        .build();
  }

  public String name() {
    return name;
  }

  public SimulatedNetwork network() {
    return network;
  }

  public List<SimulatedNode> nodes() {
    return nodes;
  }

  /** The port stands for the node's number. */
  public List<URI> urls() {
    return IntStream.range(0, Math.max(NODES, nodes.size()))
        .mapToObj(node -> URI.create(member(node).getUrl()))
        .toList();
  }

  public Optional<SimulatedNode> currentLeader() {
    return nodes.stream().filter(SimulatedNode::isLeading).findFirst();
  }

  /** Runs until there is a leader. */
  public SimulatedNode leader() {
    federation.await(name + " has a leader", () -> currentLeader().isPresent());
    return currentLeader().orElseThrow();
  }

  /** Takes a backup as an operator does. It may never complete if the node fails meanwhile. */
  public CompletableFuture<ByteString> backUp(SimulatedNode node) {
    return backUp(node, Moment.getDefaultInstance());
  }

  public CompletableFuture<ByteString> backUp(SimulatedNode node, Moment since) {
    CompletableFuture<ByteString> file = new CompletableFuture<>();
    return DomainBackup.take(node.domain(), since)
        .thenCompose(
            backup -> {
              read(backup, ByteString.EMPTY, file);
              return file.whenComplete((_, _) -> backup.close());
            });
  }

  private static void read(
      DomainBackup backup, ByteString before, CompletableFuture<ByteString> file) {
    var _ =
        backup
            .next()
            .whenComplete(
                (bytes, failure) -> {
                  if (failure != null) {
                    file.completeExceptionally(failure);
                  } else if (bytes.isEmpty()) {
                    file.complete(before);
                  } else {
                    read(backup, before.concat(bytes), file);
                  }
                });
  }

  /** For those that throw the disks away. It runs once the nodes have stopped. */
  public void beforeEachRestore(Runnable task) {
    beforeRestore = task;
  }

  /** Throws every disk away. The first {@code restoredNodes} get the backup; the rest are empty. */
  public void restore(ByteString backup, int restoredNodes) {
    restore(List.of(backup), restoredNodes);
  }

  /** The same, from a whole backup and those that hold the changes since. */
  public void restore(List<ByteString> backups, int restoredNodes) {
    restore(backups, restoredNodes, nodes);
  }

  /** The same, but any added nodes are left as they are. */
  public void restoreFounders(List<ByteString> backups, int restoredNodes) {
    restore(backups, restoredNodes, nodes.subList(0, NODES));
  }

  private void restore(List<ByteString> backups, int restoredNodes, List<SimulatedNode> stopped) {
    stopped.forEach(SimulatedNode::kill);
    beforeRestore.run();
    federation.observer().restored(name);
    for (SimulatedNode node : stopped) {
      SimulatedStorage disk = new SimulatedStorage(federation.scheduler());
      if (node.number() < restoredNodes) {
        var _ = load(backups, disk, (_, _) -> {});
      }
      node.restart(disk);
    }
  }

  /** As release 0.3.0 does, which leaves the map and the other shards' folders in place. */
  public void restoreOnlyRoots(ByteString backup) {
    nodes.forEach(SimulatedNode::kill);
    federation.observer().restored(name);
    for (SimulatedNode node : nodes) {
      SimulatedStorage disk = new SimulatedStorage(federation.scheduler());
      if (node.number() < NODES) {
        disk = node.storage().copy();
        disk.disk().list().forEach(disk.disk()::delete);
        var _ = load(List.of(backup), disk, (_, _) -> {});
      }
      node.restart(disk);
    }
  }

  /** Restores every node as an operator does, who leaves the old data in place. */
  public void restoreOverOldData(ByteString backup) {
    restoreOverOldData(backup, Set.of());
  }

  /** The same, but these conversations take no later versions from it. */
  public void restoreOverOldData(ByteString backup, Set<String> leftOut) {
    nodes.forEach(SimulatedNode::kill);
    federation.observer().restored(name);
    SimulatedProcess command = federation.scheduler().newProcess("restore");
    for (SimulatedNode node : nodes) {
      SimulatedStorage disk = new SimulatedStorage(federation.scheduler());
      Spool spool = new MemorySpool();
      var search = new OldDataSearch(name, spool, leftOut);
      for (BackupLoader.Loaded shard :
          load(List.of(backup), disk, (store, _) -> Withdrawals.await(store))) {
        DurableStore store = disk.shard(shard.shard()).store();
        store.open();
        search.add(shard, store);
        store.flush();
      }
      OldDataSearch.Folder old = search.nextFolder(OptionalInt.of(node.number()));
      for (int shard :
          new TreeSet<>(Sets.union(node.storage().shards(), Set.of(ShardMap.ROOT))).reversed()) {
        var _ =
            old.read(
                shard,
                node.storage().shard(shard).mount(command),
                federation.trust().keyring(name));
      }
      node.restart(disk);
      node.shards().withdraw(search.findings(), spool, () -> {});
    }
  }

  private List<BackupLoader.Loaded> load(
      List<ByteString> backups, SimulatedStorage disk, ObjIntConsumer<Store> more) {
    SimulatedProcess command = federation.scheduler().newProcess("restore");
    try {
      return BackupLoader.load(
          backups.stream().map(ByteString::newInput).toList(),
          new BackupLoader.Target(name, NODES, shard -> disk.shard(shard).mount(command)),
          more);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes a call on the leader, and runs until it is answered. */
  public <T> T call(Function<Domain, CompletableFuture<T>> call) {
    CompletableFuture<T> result = call.apply(leader().domain());
    federation.await(name + " answers", result::isDone);
    return result.join();
  }
}
