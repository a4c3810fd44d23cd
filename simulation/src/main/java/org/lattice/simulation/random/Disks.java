package org.lattice.simulation.random;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.Shards;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.proto.BackupProto.Moment;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.check.History;

/** Spoils one domain's disks, as far as the promises allow. */
final class Disks {
  private final World world;
  private final SimulatedDomain domain;
  private final Map<Integer, SimulatedStorage> copies = new HashMap<>();

  /** A disk counts as bad until its node has served on it, and no damage is left. */
  private final Set<SimulatedNode> spoiled = new HashSet<>();

  private @Nullable Taken backup;

  /** All that were ever taken. */
  private final List<Taken> backups = new ArrayList<>();

  /** Added nodes that have kept their data through a restore. */
  private final Map<SimulatedNode, SimulatedStorage> outliving = new HashMap<>();

  /** A whole backup and any of changes, and the versions that they have at least. */
  private record Taken(List<ByteString> files, Map<String, Long> versions) {}

  Disks(World world, SimulatedDomain domain) {
    this.world = world;
    this.domain = domain;
    domain.nodes().forEach(this::copy);
    backUp(domain.leader());
  }

  /** Keeps the node's disk as it is now, to come back later as an old one. */
  void copy(SimulatedNode node) {
    copies.put(node.number(), node.storage().copy());
  }

  /** Returns false if another node's disk is still bad. */
  boolean spoil(SimulatedNode node, Fault fault) {
    spoiled.removeIf(this::isRepaired);
    if (!Set.of(node).containsAll(spoiled) || !members().contains(node)) {
      return false;
    }
    spoiled.add(node);
    if (fault == Fault.UNREADABLE_LOG || fault == Fault.UNREADABLE_STORE) {
      loseSector(node, fault);
      return true;
    }
    if (world.dice().oneIn(2)) {
      node.losePower();
    } else {
      node.kill();
    }
    SimulatedStorage disk =
        switch (fault) {
          case EMPTY_DISK -> new SimulatedStorage(world.federation().scheduler());
          case OLD_DISK -> copies.getOrDefault(node.number(), node.storage()).copy();
          default -> node.storage().copy();
        };
    if (fault == Fault.DAMAGED_LOG) {
      anyShard(disk).disk().damage(world.dice().random());
    } else if (fault == Fault.DAMAGED_STORE) {
      anyShard(disk).store().damage(world.dice().random());
    }
    node.restart(disk.withMemoryOf(node.storage()));

    return true;
  }

  List<SimulatedNode> members() {
    return domain.nodes().stream()
        .filter(node -> !node.storage().equals(outliving.get(node)))
        .toList();
  }

  private boolean isRepaired(SimulatedNode node) {
    if (domain
        .currentLeader()
        .filter(leader -> leader.shards().map().member(node.number()) == null)
        .isPresent()) {
      return true;
    }
    ShardMap map = node.shards().map();
    return domain
            .currentLeader()
            .filter(leader -> leader.shards().map().stamp().equals(map.stamp()))
            .isPresent()
        && node.process().isAlive()
        && !node.process().isPaused()
        && map.pending() == null
        && map.shards().stream()
            .filter(shard -> shard.nodes().contains(node.number()) || shard.hasGuest(node.number()))
            .allMatch(shard -> isRepaired(node, shard.number()));
  }

  private static boolean isRepaired(SimulatedNode node, int shard) {
    Shards.Copy copy = node.shards().copy(shard);
    return copy != null
        && copy.domain().logStatus().serving()
        && !node.storage().shard(shard).store().isDamaged()
        && !node.storage().shard(shard).disk().hasLostSector();
  }

  boolean areSound() {
    return domain.nodes().stream().allMatch(this::isRepaired);
  }

  /** Ends one node, and reboots another or gives both an old copy of the root. */
  void lose(SimulatedNode lost, boolean oldRoot) {
    spoiled.addAll(domain.nodes());

    lost.losePower();
    List<SimulatedNode> others =
        members().stream()
            .filter(node -> !node.equals(lost))
            .filter(
                node -> !oldRoot || lost.shards().map().holding(0).nodes().contains(node.number()))
            .toList();
    if (oldRoot) {
      world.checker().restored(domain.name());
    }
    for (SimulatedNode node : oldRoot ? others : List.of(world.dice().pick(others))) {
      node.losePower();
      SimulatedStorage old = copies.getOrDefault(node.number(), node.storage());
      // Two empty roots would need a restore.
      boolean goesBack = oldRoot && !old.disk().list().isEmpty();
      node.restart(goesBack ? node.storage().copyWith(ShardMap.ROOT, old) : node.storage());
    }
  }

  boolean hasSplitBackup() {
    return backup != null && momentOf(backup.files()).getShardsCount() > 1;
  }

  private static Moment momentOf(List<ByteString> files) {
    try {
      return files.isEmpty()
          ? Moment.getDefaultInstance()
          : BackupLoader.momentOf(files.getLast().newInput());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private SimulatedStorage anyShard(SimulatedStorage disk) {
    List<Integer> others = List.copyOf(disk.shards());
    return others.isEmpty() || world.dice().oneIn(others.size() + 1)
        ? disk
        : disk.shard(world.dice().pick(others));
  }

  /** The node runs on until it meets the sector, which a restart hastens. */
  private void loseSector(SimulatedNode node, Fault fault) {
    if (fault == Fault.UNREADABLE_LOG) {
      anyShard(node.storage()).disk().loseSector(world.dice().random());
    } else {
      anyShard(node.storage()).store().loseSector(world.dice().random());
    }
    if (world.dice().oneIn(2)) {
      node.kill();
      node.restart();
    }
  }

  void backUp(SimulatedNode node) {
    Map<String, Long> versions = new HashMap<>();
    world
        .checker()
        .histories()
        .forEach(history -> versions.put(history.id(), history.stored(domain.name())));
    List<ByteString> earlier = backup != null && node.number() > 0 ? backup.files() : List.of();
    node.process()
        .execute(
            () -> {
              var _ =
                  domain
                      .backUp(node, momentOf(earlier))
                      .thenAccept(
                          bytes -> {
                            backup =
                                new Taken(
                                    ImmutableList.<ByteString>builder()
                                        .addAll(earlier)
                                        .add(bytes)
                                        .build(),
                                    versions);
                            backups.add(backup);
                          });
            });
  }

  /** Returns false unless the backup and the followers together hold every saved version. */
  boolean restore() {
    Taken taken = backups.size() > 1 && world.dice().oneIn(3) ? world.dice().pick(backups) : backup;
    if (taken == null
        || !world.checker().histories().stream().allMatch(history -> survives(history, taken))) {
      return false;
    }
    spoiled.addAll(domain.nodes());
    boolean split = momentOf(taken.files()).getShardsCount() > 1;
    world.tally().add("restores of several shards", split ? 1 : 0);
    world.tally().add("restores of an older backup", taken.equals(backup) ? 0 : 1);
    world.tally().add("restores of several files", taken.files().size() > 1 ? 1 : 0);
    if (!split && taken.files().size() == 1 && world.dice().oneIn(3)) {
      world.trace().add(() -> "an earlier release restores " + domain.name());
      world.tally().add("restores by an earlier release", 1);
      domain.restoreOnlyRoots(taken.files().getFirst());
    } else if (world.dice().oneIn(2)) {
      domain.restore(taken.files(), 1);
    } else if (domain.nodes().stream().allMatch(Disks::leavesRootToFounders)) {
      restoreBesideAddedNodes(taken);
    } else {
      domain.restore(taken.files(), SimulatedDomain.NODES);
    }
    return true;
  }

  /** Otherwise the command has the operator empty the others. */
  private static boolean leavesRootToFounders(SimulatedNode node) {
    return node.shards().map().holding(0).nodes().stream()
            .filter(seat -> seat >= SimulatedDomain.NODES)
            .count()
        < 2;
  }

  private void restoreBesideAddedNodes(Taken taken) {
    domain.restoreFounders(taken.files(), SimulatedDomain.NODES);
    for (SimulatedNode node : Iterables.skip(domain.nodes(), SimulatedDomain.NODES)) {
      world.tally().add("nodes that outlive a restore", 1);
      outliving.put(node, node.storage());
      node.restart();
    }
  }

  private boolean survives(History history, Taken taken) {
    return !Names.hostOf(history.id()).equals(domain.name())
        || taken.versions().getOrDefault(history.id(), 0L) == history.head()
        || world.domains().stream()
            .map(SimulatedDomain::name)
            .anyMatch(
                other -> !other.equals(domain.name()) && history.stored(other) == history.head());
  }
}
