package org.lattice.load.scenario;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A workload. Sets, groups and phases refer to each other by their place in these lists.
 *
 * @param behindSeconds how long a viewer may stay behind while its host and its domain are well
 * @param phases the warm-up, as phase 0, then the file's phases
 */
public record Scenario(
    long seed,
    double settleSeconds,
    double behindSeconds,
    Domains domains,
    Relay relay,
    List<ConversationSet> sets,
    List<Group> groups,
    List<Phase> phases) {

  /** While all groups type. */
  public double actionsPerSecond() {
    return groups.stream().mapToDouble(Group::actionsPerSecond).sum();
  }

  /** How many of its nodes a domain has from the start. The fault {@code add} brings the others. */
  public int firstNodesOf(int domain) {
    return domains.nodesOf(domain) - nodesAdded(phases, domain);
  }

  static int nodesAdded(List<Phase> phases, int domain) {
    return phases.stream()
        .mapToInt(phase -> Collections.frequency(phase.faults(), Fault.add(domain)))
        .sum();
  }

  /** {@code otherNodes} are by domain, for those that do not have {@code nodes}. */
  public record Domains(
      int count,
      int nodes,
      Map<Integer, Integer> otherNodes,
      int accounts,
      double skew,
      Focus focus) {
    public int nodesOf(int domain) {
      return otherNodes.getOrDefault(domain, nodes);
    }

    /** The domain of each real node, in order. */
    public List<Integer> ofNodes() {
      return real().stream()
          .flatMap(domain -> Collections.nCopies(nodesOf(domain), domain).stream())
          .toList();
    }

    public List<Integer> real() {
      return IntStream.range(0, count).filter(focus::isReal).boxed().toList();
    }

    public List<Integer> standIns() {
      return IntStream.range(0, count).filter(domain -> !focus.isReal(domain)).boxed().toList();
    }

    public double weight(int domain) {
      return StrictMath.pow(domain + 1, -skew);
    }
  }

  public record Relay(
      Range delayMs,
      double jitterMs,
      double loss,
      double lossBurstMs,
      double duplicate,
      double reorder,
      double reorderMs,
      double mbitPerSecond) {}

  public record ConversationSet(
      String name,
      int count,
      Range servers,
      Range domains,
      @Nullable Integer host,
      double skew,
      int chars,
      int history,
      boolean throughGroups) {}

  /**
   * Clients that behave alike.
   *
   * @param start the phase at whose beginning it starts typing; if 0, it connects before that
   * @param stop the phase at whose beginning it stops; the number of phases if it types to the end
   */
  public record Group(
      String name,
      int count,
      int set,
      Range domains,
      int open,
      int start,
      int stop,
      Typing typing) {
    public double actionsPerSecond() {
      return count / (1 / typing.rate() + typing.pauseSeconds() / typing.burst());
    }
  }

  public record Phase(
      String name, double seconds, List<Fault> faults, @Nullable Fill fill, boolean catchUp) {}

  public record Fill(int set, int versions) {}
}
