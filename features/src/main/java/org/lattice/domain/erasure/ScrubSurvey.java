package org.lattice.domain.erasure;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.NodeCalls;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.RecordsProto.ScrubBacklog;
import org.lattice.domain.proto.RecordsProto.ScrubNumber;
import org.lattice.domain.proto.RecordsProto.ScrubRow;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Mesh;

/**
 * Asks a domain's copies once for all that keeps erased text on its disks. That one list ends a
 * scrub, and is what the operator and the metrics are told. At the root.
 */
final class ScrubSurvey {
  static final Method<Nothing, ScrubNumber> SCRUBBED =
      new Method<>(Kind.SCRUBBED, Nothing.parser(), ScrubNumber.parser());
  static final String REST = "the next scrub: it begins after a rest, or when it is ordered";

  private static final ScrubNumber SILENT =
      ScrubNumber.newBuilder().setObstacle("it does not answer").build();

  private final Ledger ledger;
  private final Neighbours neighbours;
  private final ScrubRow scrubs;
  private final ShardMap asked;
  private final Map<String, CompletableFuture<ScrubNumber>> copies = new LinkedHashMap<>();

  /** By shard, its leader's answer, or else one without a backlog. */
  private final Map<Integer, CompletableFuture<ScrubNumber>> leaders = new LinkedHashMap<>();

  private final List<String> obstacles = new ArrayList<>();

  ScrubSurvey(Ledger ledger, Neighbours neighbours) {
    this.ledger = ledger;
    this.neighbours = neighbours;
    this.scrubs = ledger.erasures().scrubs();
    this.asked = neighbours.map();
  }

  CompletableFuture<Scrubs.Progress> run(NodeCalls calls, long patienceNanos) {
    for (ShardMap.Shard shard : asked.shards()) {
      CompletableFuture<ScrubNumber> leader = new CompletableFuture<>();
      List<CompletableFuture<?>> heard = new ArrayList<>();
      for (int address : shard.addresses()) {
        CompletableFuture<ScrubNumber> answer =
            calls
                .call(() -> address, SCRUBBED, Nothing.getDefaultInstance(), patienceNanos)
                .exceptionally(_ -> SILENT);
        copies.put("node %d, shard %d".formatted(Mesh.nodeOf(address), shard.number()), answer);
        heard.add(answer.thenApply(told -> told.hasBacklog() && leader.complete(told)));
      }
      var _ = allOf(heard).thenRun(() -> leader.complete(SILENT));
      leaders.put(shard.number(), leader);
    }
    List<CompletableFuture<?>> needed = new ArrayList<>(leaders.values());
    if (isRunning()) {
      needed.addAll(copies.values());
    }
    return allOf(needed).thenApply(_ -> judge());
  }

  /** The longest that a copy's store and index took, as far as the answers show. */
  long slowestNanos() {
    return copies.values().stream()
        .mapToLong(answer -> answer.getNow(SILENT).getCleaningNanos())
        .max()
        .orElse(0);
  }

  private static CompletableFuture<Void> allOf(List<CompletableFuture<?>> all) {
    return CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new));
  }

  private boolean isRunning() {
    return scrubs.getFinished() < scrubs.getBegun();
  }

  private Scrubs.Progress judge() {
    long finished = isRunning() ? Math.max(judgeCopies(), scrubs.getFinished()) : scrubs.getBegun();
    boolean wanted = false;
    long kept = 0;
    for (Map.Entry<Integer, CompletableFuture<ScrubNumber>> shard : leaders.entrySet()) {
      ScrubNumber told = shard.getValue().join();
      ScrubBacklog backlog = told.getBacklog();
      // A leader that runs release 0.6.0 tells of none.
      if (!told.hasBacklog() && ledger.format() >= FileRows.UPLOADERS_FORMAT) {
        obstacles.add("shard " + shard.getKey() + ": no leader answers");
      }
      obstacles.addAll(backlog.getObstaclesList());
      wanted |= backlog.getWanted() > scrubs.getBegun();
      kept += backlog.getKept();
    }
    if (wanted) {
      obstacles.add(REST);
    }
    return new Scrubs.Progress(scrubs.getBegun(), finished, obstacles, wanted, kept);
  }

  /** Returns the last scrub that all have done. */
  private long judgeCopies() {
    Map<String, ScrubNumber> answers = Maps.transformValues(copies, CompletableFuture::join);
    long least = scrubs.getBegun();
    for (Map.Entry<String, ScrubNumber> copy : answers.entrySet()) {
      ScrubNumber told = copy.getValue();
      least = Math.min(least, told.getNumber());
      if (told.getNumber() < scrubs.getBegun()) {
        String why = told.getObstacle().isEmpty() ? "it is at work" : told.getObstacle();
        obstacles.add(copy.getKey() + ": " + why);
      }
    }
    List<String> ofNodes = ofNodes();
    obstacles.addAll(ofNodes);
    return ofNodes.isEmpty() ? least : 0;
  }

  /**
   * What no copy can say. A guest runs no ledger, a node that has lost a seat has its copy until it
   * is told to erase it, and any node may have set data aside.
   */
  private List<String> ofNodes() {
    List<String> found = new ArrayList<>();
    ShardMap map = neighbours.map();
    if (!map.stamp().equals(asked.stamp())
        || map.pending() != null
        || map.shards().stream().anyMatch(shard -> shard.move() != null)) {
      found.add("a shard: it is being split or moved");
    }
    for (var member : map.members()) {
      String node = "node " + member.getNode();
      NodeReport report = neighbours.roll().report(member.getNode());
      if (report != null && report.getOldDataCount() > 0) {
        found.add(node + ": it has old data in " + String.join(", ", report.getOldDataList()));
      }
      if (map.hasGrown() && report == null) {
        found.add(node + ": it does not answer");
      } else if (map.hasGrown()
          && report != null
          && report.getCopiesList().stream()
              .anyMatch(copy -> copy.getRole() != CopyReport.Role.SEAT && !copy.getSetAside())) {
        found.add(node + ": it has a copy without a seat");
      }
    }
    return found;
  }
}
