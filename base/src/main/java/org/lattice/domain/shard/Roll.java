package org.lattice.domain.shard;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.platform.Loop;
import org.lattice.platform.StoreFiles;

/** What one node has lately heard from each node, itself included. Used on the root's loop. */
public final class Roll {
  private static final long FRESH_NANOS = 3 * SECOND;
  private static final double ROBBED_SHARE = 0.2;

  private final Loop loop;
  private final Map<Integer, NodeReport> reports = new HashMap<>();
  private final Map<Integer, Long> heardNanos = new HashMap<>();
  private final Map<Integer, Long> heapBytes = new HashMap<>();
  private final Map<Integer, Integer> newestFormats = new HashMap<>();
  private final Map<Integer, Long> spareBytes = new ConcurrentHashMap<>();
  private Runnable refitted = () -> {};
  private Runnable listener = () -> {};

  public Roll(Loop loop) {
    this.loop = loop;
  }

  /** In place of the last listener. */
  public void listen(Runnable heard) {
    listener = heard;
  }

  /** For when a node names another heap or newest format than before. */
  public void whenRefitted(Runnable task) {
    refitted = task;
  }

  public void heard(int node, NodeReport report) {
    reports.put(node, report);
    if (report.hasFreeBytes() && report.getFreeBytes() >= 0) {
      long largest =
          report.getCopiesList().stream().mapToLong(CopyReport::getBytes).max().orElse(0);
      spareBytes.put(node, report.getFreeBytes() - StoreFiles.reserveBytes(largest));
    }
    if (heapBytes(node) != report.getHeapBytes()
        || newestFormat(node) != report.getNewestFormat()) {
      heapBytes.put(node, report.getHeapBytes());
      newestFormats.put(node, report.getNewestFormat());
      refitted.run();
    }
    heardNanos.put(node, loop.nanos());
    listener.run();
  }

  public void disconnected(int node) {
    reports.remove(node);
  }

  /** Null if the node is absent. */
  public @Nullable NodeReport report(int node) {
    return silentNanos(node) < FRESH_NANOS ? reports.get(node) : null;
  }

  /** As the node last said, even if it is absent now. 0 if it never did. */
  public long heapBytes(int node) {
    return heapBytes.getOrDefault(node, 0L);
  }

  /** The same, for the newest format that its release can read. */
  public int newestFormat(int node) {
    return newestFormats.getOrDefault(node, 0);
  }

  /** For any thread: what its disk had beyond its reserve, when it last could say. */
  public Optional<Long> spareBytes(int node) {
    return Optional.ofNullable(spareBytes.get(node));
  }

  /** Whether it should be spared leaderships and clients. */
  public boolean isSlow(int node) {
    NodeReport report = reports.get(node);
    return report != null && report.getSlow();
  }

  /** Whether it is now kept from running for a good part of the time, be it slow or not. */
  public boolean isRobbed(int node) {
    NodeReport report = reports.get(node);
    return report != null && report.getStalled() >= ROBBED_SHARE;
  }

  public boolean isStopping(int node) {
    NodeReport report = reports.get(node);
    return report != null && report.getStopping();
  }

  /** For a node that was never heard, this counts from the first call. */
  public long silentNanos(int node) {
    return loop.nanos() - heardNanos.computeIfAbsent(node, _ -> loop.nanos());
  }

  /** Empty if the node is absent, or has no such copy. */
  public CopyReport copy(int node, int shard, CopyReport.Role role) {
    NodeReport report = report(node);
    if (report != null) {
      for (CopyReport copy : report.getCopiesList()) {
        if (copy.getShard() == shard && copy.getRole() == role) {
          return copy;
        }
      }
    }
    return CopyReport.getDefaultInstance();
  }

  public CopyReport seat(int node, ShardMap.Shard shard) {
    return copy(node, shard.number(), CopyReport.Role.SEAT);
  }

  /** That of the map which the node goes by. 0 if it is absent, or empty. */
  public long origin(int node) {
    NodeReport report = report(node);
    return report == null ? 0 : report.getStamp().getOrigin();
  }

  /** Whether a seat of that map's root serves, which shows that its origin is the domain's. */
  public boolean hasServingRoot(ShardMap map) {
    ShardMap.Shard root = map.holding(0);
    return root.nodes().stream()
        .filter(node -> seat(node, root).getReady() && origin(node) == map.stamp().getOrigin())
        .map(this::report)
        .anyMatch(report -> report != null && report.getRooted());
  }

  /** Whether the shard would go on if that node left it. */
  public boolean canSpare(ShardMap.Shard shard, int node) {
    return shard.nodes().stream()
        .allMatch(other -> other == node || (seat(other, shard).getReady() && !isStopping(other)));
  }

  /** The node, or -1. */
  public int leader(ShardMap.Shard shard) {
    return shard.nodes().stream()
        .filter(node -> seat(node, shard).getLeading())
        .findFirst()
        .orElse(-1);
  }
}
