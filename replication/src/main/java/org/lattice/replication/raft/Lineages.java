package org.lattice.replication.raft;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.replication.proto.ReplicationProto.Report;

/**
 * Whether the nodes' data may be merged by an election. A restore changes the origin and an
 * override does not, so eras of one origin never conflict. A restore overrules data only if two
 * nodes were given it, and only the data of an earlier era.
 */
final class Lineages {
  private final Map<Integer, Report> holders;

  Lineages(Map<Integer, Report> reports) {
    holders = new TreeMap<>(reports);
    holders.values().removeIf(report -> report.getLastIndex() == 0);
  }

  /** What an operator must resolve, if anything. */
  @Nullable String conflict() {
    List<Integer> fresh = nodes(Report::getFresh);
    if (origins(Report::getFresh) > 1) {
      return different();
    }
    if (origins(_ -> true) <= 1) {
      // A second restore of one file has the first one's origin. A commit takes two nodes.
      boolean leftOut = !nodes(Report::getRanOn).isEmpty() && 2 * fresh.size() >= holders.size();
      return leftOut && !fresh.isEmpty() ? only(fresh) : null;
    }
    int era = holders.values().stream().mapToInt(Report::getEra).max().orElseThrow();
    List<Long> newest =
        holders.values().stream().filter(r -> r.getEra() == era).map(Report::getOrigin).toList();
    Predicate<Report> prevailing = report -> report.getOrigin() == newest.getFirst();
    if (newest.stream().distinct().count() == 1
        && nodes(prevailing).size() == 2
        && nodes(prevailing).containsAll(fresh)) {
      return null;
    }
    return fresh.isEmpty() ? different() : only(fresh);
  }

  private List<Integer> nodes(Predicate<Report> test) {
    return holders.entrySet().stream()
        .filter(holder -> test.test(holder.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private long origins(Predicate<Report> test) {
    return holders.values().stream().filter(test).mapToLong(Report::getOrigin).distinct().count();
  }

  private String different() {
    return "nodes " + holders.keySet() + " hold different restores; empty those that are wrong";
  }

  private static String only(List<Integer> fresh) {
    return (fresh.size() == 1
            ? "only node " + fresh + " was restored; empty it"
            : "only nodes " + fresh + " were restored; empty them")
        + " to keep the domain's data, or restore all three to go back to the backup";
  }
}
