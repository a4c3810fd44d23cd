package org.lattice.load.report;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.load.measure.MachineResult.Role;
import org.lattice.load.measure.NodeMetrics;

/** A report as text for a terminal. */
public final class Table {
  private static final String TIMES_ROW = "  %-42s %11s %8s %8s %8s %8s %8s";

  private static final String STAGE_ROW = "  %-42s %11s %8s %8s %8s";
  private static final int MOST_NODES = 6;

  private final StringBuilder text = new StringBuilder();

  private Table() {}

  public static String of(Report report) {
    var table = new Table();
    report.phases().forEach(table::phase);
    table.text.append(Markdown.of(report));
    table.summary(report);
    return table.text.toString();
  }

  private void phase(Report.Phase phase) {
    line(
        "%n%s: %.1f s, %,d actions in %,d deltas, %.1f MB in %,d frames through the relay, %d leader changes%s",
        phase.name(),
        phase.seconds(),
        phase.actions(),
        phase.deltas(),
        phase.relayBytes() / 1e6,
        phase.relayFrames(),
        phase.leaderChanges(),
        catchUp(phase));
    line(TIMES_ROW, "", "samples", "missing", "p50 ms", "p99", "p99.9", "max");
    times("schedule lag", phase.scheduleLag());
    times("saved", phase.saved());
    times("open", phase.open());
    times("  until current", phase.openCurrent());
    times("delivered locally", phase.deliveredLocally());
    times("delivered", phase.delivered());
    times("  among those who never left", phase.neverLeft());
    if (phase.groups().size() > 1) {
      phase.groups().forEach(g -> times("  " + g.typists() + " > " + g.viewers(), g.delivered()));
    }
    times("drawn in Chromium", phase.drawn());
    use("nodes", phase, Role::isNode);
    use("leaders", phase, Role.LEADER::equals);
    use("stand-ins", phase, Role.STAND_INS::equals);
    use("relay", phase, Role.RELAY::equals);
    use("load tool", phase, Role.LOAD::equals);
    if (!phase.relayDropped().isEmpty()) {
      line("  the relay dropped %s", phase.relayDropped());
    }
    nodes(phase);
  }

  /** The nodes with the busiest loops, and all that the first of them counted. */
  private void nodes(Report.Phase phase) {
    record Node(Report.Use use, NodeFigures figures) {}
    List<Node> nodes =
        phase.processes().stream()
            .flatMap(use -> Stream.ofNullable(use.node()).map(figures -> new Node(use, figures)))
            .sorted(comparingDouble(node -> -node.figures().loopBusy()))
            .limit(MOST_NODES)
            .toList();
    for (Node node : nodes) {
      line(
          "  %-11s %-8s loop %3.0f%% busy, %.2f cores",
          node.use().name(),
          node.use().role().name().toLowerCase(Locale.ROOT),
          100 * node.figures().loopBusy(),
          node.use().cpuS() / phase.seconds());
      if (node.figures().shardsBusy().size() > 1) {
        line("    shards' loops: %s", shardLoops(node.figures()));
      }
    }
    if (!nodes.isEmpty()) {
      details(nodes.getFirst().use().name(), nodes.getFirst().figures());
    }
  }

  private static String shardLoops(NodeFigures node) {
    return node.shardsBusy().entrySet().stream()
        .map(
            shard ->
                shard.getKey()
                    + (node.leads(shard.getKey()) ? "* " : " ")
                    + Math.round(100 * shard.getValue())
                    + "%")
        .collect(Collectors.joining(", "));
  }

  private void details(String name, NodeFigures node) {
    if (!node.stages().isEmpty()) {
      line(STAGE_ROW, "stages of " + name, "samples", "mean ms", "p50", "p99");
      node.stages()
          .forEach(
              (stage, times) ->
                  line(
                      STAGE_ROW,
                      "  " + stage,
                      times.samples(),
                      ms(times.meanMs()),
                      ms(times.p50Ms()),
                      ms(times.p99Ms())));
    }
    double seconds = node.counters().getOrDefault(NodeMetrics.UPTIME, 1.0);
    line("  counters of %s, a second", name);
    node.counters()
        .forEach(
            (series, rise) -> {
              if (!series.equals(NodeMetrics.UPTIME)) {
                line(
                    "    %-62s %12.2f",
                    series.replaceAll("^lattice_|_total|\"", ""), rise / seconds);
              }
            });
  }

  private static String catchUp(Report.Phase phase) {
    if (phase.caughtUp() == null) {
      return "";
    }
    return phase.caughtUp() ? ", caught up in " + phase.caughtUpS() + " s" : ", NOT caught up";
  }

  private void times(String name, Times times) {
    if (times.samples() > 0) {
      line(
          TIMES_ROW,
          name,
          times.samples(),
          times.missing(),
          ms(times.p50Ms()),
          ms(times.p99Ms()),
          ms(times.p999Ms()),
          ms(times.maxMs()));
    }
  }

  private void use(String name, Report.Phase phase, Predicate<Role> roles) {
    List<Report.Use> processes =
        phase.processes().stream().filter(process -> roles.test(process.role())).toList();
    if (!processes.isEmpty()) {
      line(
          "  %-9s %6.2f cores; busiest %s at %.2f; longest JVM pause %.0f ms",
          name,
          processes.stream().mapToDouble(Report.Use::cpuS).sum() / phase.seconds(),
          processes.getFirst().name(),
          processes.getFirst().cpuS() / phase.seconds(),
          processes.stream().mapToDouble(Report.Use::longestPauseMs).max().orElse(0));
    }
  }

  private void summary(Report report) {
    line(
        "%npromises broken/checked: %s",
        report.promises().entrySet().stream()
            .map(p -> p.getKey() + " " + p.getValue().broken() + "/" + p.getValue().checked())
            .collect(Collectors.joining(", ")));
    line(
        "converged: %s; largest node %d MiB; %d disconnects; clocks within %.2f ms, drift %.2f ms",
        report.converged(),
        report.maxNodeRssMib(),
        report.disconnects().values().stream().mapToLong(count -> count).sum(),
        report.clock().uncertaintyMs(),
        report.clock().driftMs());
    if (report.copiesRead() < 1) {
      line(
          "copies were read in full for %.1f%% of conversations, by hash for the rest",
          100 * report.copiesRead());
    }
    report.departures().forEach(departure -> line("NOTE: %s", departure));
    report.problems().forEach(problem -> line("PROBLEM: %s", problem));
    line("%s", report.passed() ? "PASSED" : "FAILED");
    double worstP99 =
        report.phases().stream()
            .mapToDouble(p -> requireNonNullElse(p.delivered().p99Ms(), Double.POSITIVE_INFINITY))
            .max()
            .orElse(0);
    line("p99_ms=%.1f actions_per_cpu_s=%.1f", worstP99, report.actionsPerCpuS());
  }

  private static String ms(@Nullable Double ms) {
    return ms == null ? "never" : String.format(Locale.ROOT, "%.1f", ms);
  }

  @FormatMethod
  private void line(String format, Object... values) {
    text.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
