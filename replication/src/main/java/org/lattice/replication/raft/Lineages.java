package org.lattice.replication.raft;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.replication.log.EraNames;
import org.lattice.replication.log.Position;
import org.lattice.replication.proto.ReplicationProto.Report;

/**
 * Whether the nodes' data may be merged by an election. A new domain and a restore each have a new
 * origin and an override does not, so eras of one origin conflict only if two overrides began the
 * same one. A restore overrules data only once two nodes have gone on with it, and only the data of
 * an earlier era.
 */
final class Lineages {
  /** The origin of data from before origins were drawn, and of a node that has lost its state. */
  static final long UNKNOWN = 0;

  private final Map<Integer, Report> holders = new TreeMap<>();

  Lineages(Map<Integer, Report> reports) {
    reports.forEach(
        (node, report) -> {
          // The first entry only opens a term.
          if (report.getLastIndex() > 1) {
            holders.put(node, knowsOrigin(report) ? report : completed(report, reports.values()));
          }
        });
    List<Report> all = List.copyOf(holders.values());
    holders.replaceAll(
        (_, report) ->
            all.stream().anyMatch(other -> haveForked(report, other))
                ? report.toBuilder().setOrigin(report.getHistory()).build()
                : report);
    boolean oneSetup = origins(_ -> true) == 1 && nodes(Report::getUnnamed).isEmpty();
    OptionalInt disputed = oneSetup ? disputedEra(all) : OptionalInt.empty();

    disputed.ifPresent(
        era ->
            holders.replaceAll(
                (_, report) -> report.toBuilder().setOrigin(names(report).id(era)).build()));
  }

  static EraNames names(Report report) {
    return new EraNames(report.getEraNamesMap());
  }

  /**
   * One node is or has been in it, and another is entering or has entered an era of that number
   * with another name.
   */
  private static OptionalInt disputedEra(List<Report> all) {
    return IntStream.concat(
            all.stream()
                .flatMapToInt(
                    one -> all.stream().flatMapToInt(other -> disputedEra(one, other).stream())),
            all.stream().mapToInt(Lineages::latestEra).filter(era -> wasBypassed(era, all)))
        .min();
  }

  /** Two nodes are in a named era, and the third is beyond it without having heard of it. */
  private static boolean wasBypassed(int era, List<Report> all) {
    return all.stream().filter(one -> latestEra(one) == era && one.containsEraNames(era)).count()
            == 2
        && all.stream().anyMatch(one -> one.getEra() > era && !one.containsEraNames(era));
  }

  /** The era that a node is in, or is entering. */
  private static int latestEra(Report report) {
    return Math.max(report.getEra(), report.getExcuse().getEra());
  }

  private static OptionalInt disputedEra(Report one, Report other) {
    int era = Math.min(one.getEra(), latestEra(other));
    return names(one).differsFrom(names(other), era) ? OptionalInt.of(era) : OptionalInt.empty();
  }

  /**
   * Whether the other two have a leader, which took an operator's command or a third node's vote.
   * Without one or a later era, they may be the ones with old disks.
   */
  boolean overrule(int node) {
    Report own = holders.get(node);
    if (own == null || own.getFresh()) {
      return false;
    }
    Predicate<Report> other = report -> report.getOrigin() != own.getOrigin();

    return origins(other) == 1
        && nodes(other).size() == 2
        && (conflict() == null || !nodes(other.and(Report::getLeader)).isEmpty());
  }

  private static long restores(Report report) {
    return report.getLastIndex() / Position.RESTORE_GAP;
  }

  /** As two restores of one file have, or two setups from before origins were drawn. */
  private static boolean haveForked(Report one, Report other) {
    return one.getOrigin() == other.getOrigin()
        && one.getHistory() != UNKNOWN
        && other.getHistory() != UNKNOWN
        && one.getHistory() != other.getHistory();
  }

  private static boolean knowsOrigin(Report report) {
    return report.getOrigin() != UNKNOWN
        && report.getLogEra() <= report.getEra()
        && report.getLastIndex() > 1;
  }

  /** Its log still shows its era, and by its indexes how many restores it has been through. */
  private static Report completed(Report report, Collection<Report> all) {
    long last = report.getLastIndex();
    return report.toBuilder()
        .setEra(Math.max(report.getEra(), report.getLogEra()))
        .setOrigin(originBeside(last, all).orElse(last / Position.RESTORE_GAP))
        .build();
  }

  /** The origin of a node that has been through as many restores as a log with that index. */
  static OptionalLong originBeside(long index, Collection<Report> reports) {
    return reports.stream()
        .filter(Lineages::knowsOrigin)
        .filter(other -> restores(other) == index / Position.RESTORE_GAP)
        .mapToLong(Report::getOrigin)
        .findFirst();
  }

  /** What an operator must resolve, if anything. */
  @Nullable String conflict() {
    List<Integer> fresh = nodes(Report::getFresh);
    if (origins(Report::getFresh) > 1) {
      return different();
    }
    if (origins(_ -> true) <= 1) {
      return leftOut(fresh);
    }
    int era = holders.values().stream().mapToInt(Report::getEra).max().orElseThrow();
    List<Long> newest =
        holders.values().stream().filter(r -> r.getEra() == era).map(Report::getOrigin).toList();
    Predicate<Report> prevailing = report -> report.getOrigin() == newest.getFirst();
    if (newest.stream().distinct().count() == 1
        && nodes(prevailing).size() == 2
        && nodes(prevailing).containsAll(fresh)
        && fresh.size() < 2) {
      return null;
    }
    return fresh.isEmpty() ? different() : only(fresh);
  }

  /** A second restore of one file has the first one's origin. But a commit takes two nodes. */
  private @Nullable String leftOut(List<Integer> fresh) {
    boolean ranOn = !nodes(report -> report.getCommitIndex() % Position.RESTORE_GAP > 0).isEmpty();
    if (ranOn && !fresh.isEmpty() && 2 * fresh.size() >= holders.size()) {
      return only(fresh);
    }
    // Two that an override has let elect a leader are no longer fresh.
    long committed = holders.values().stream().mapToLong(Report::getCommitIndex).max().orElse(0);
    List<Integer> unnamed =
        nodes(report -> report.getUnnamed() && report.getLastIndex() < committed);
    return unnamed.size() == 2 ? only(unnamed) : null;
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
    String groups =
        holders.values().stream()
            .map(one -> nodes(other -> other.getOrigin() == one.getOrigin()).toString())
            .distinct()
            .collect(joining(" and "));
    return "nodes "
        + groups
        + " hold different restores or setups. Keep every data folder. Give each node its own back, or move aside those that are wrong";
  }

  /** Emptying them could lose a commit, since a node that is not yet heard may be restored too. */
  private static String only(List<Integer> fresh) {
    return (fresh.size() == 1 ? "only node " + fresh + " was" : "only nodes " + fresh + " were")
        + " restored; put the set-aside data back to keep the domain's data, or restore all three"
        + " to go back to the backup";
  }
}
